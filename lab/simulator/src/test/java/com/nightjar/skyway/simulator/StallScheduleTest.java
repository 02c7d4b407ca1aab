package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ReferenceNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dallas stalls. It forwards its plans to Denver. */
final class StallScheduleTest {
  private static final int DALLAS = ReferenceNetwork.findRegionIndex("dallas");
  private static final int DENVER = ReferenceNetwork.findRegionIndex("denver");

  /** The network alone takes 89 ms. */
  private static final long FORWARDED_VERDICT_MICROS = 107_000;

  private final StallLoad load = new StallLoad(1);

  @ParameterizedTest
  @ValueSource(longs = {100_000, 200_000})
  void addsOnlyOneForwardToStallThatCausesTakeover(long stallMicros) {
    load.pauseNode(DALLAS, stallMicros);
    load.runLoad(SECOND_MICROS / 2);

    assertThat(load.measureLatencyMicros(_ -> true, 1))
        .isLessThan(stallMicros + FORWARDED_VERDICT_MICROS);
    assertThat(load.checkPromises().get("dropped_attempts")).isZero();
  }

  @Test
  void answersForwardedPlansAtTheirCommit() {
    startForwarding();

    assertThat(load.measureLatencyMicros(region -> region == DALLAS, 1))
        .isBetween(89_000L, FORWARDED_VERDICT_MICROS);
    load.checkPromises();
  }

  @Test
  void forwardsPlansAgainOnceTheirRecipientIsSilent() {
    startForwarding();
    load.getNode(DENVER).crashNode();
    load.runLoad(SECOND_MICROS / 2);

    // The slowest conflict with an entry that only Denver's takeover decides.
    assertThat(load.measureLatencyMicros(region -> region == DALLAS, 0.98)).isLessThan(250_000);
    load.getNode(DENVER).startNode();
    assertThat(load.checkPromises().get("retried_proposals")).isPositive();
  }

  @Test
  void forwardsNoCopiesWhileMostNodesHaveBacklog() {
    startForwarding();
    List<SimulatedProcess> processes =
        load.script.cluster.getNodes().stream().map(SimulatedNode::getProcess).toList();
    processes.forEach(process -> process.getRegistry().publishApiDelay(50_000));
    load.runLoad(SECOND_MICROS / 4);
    load.pauseNode(DENVER, 100_000);
    load.runLoad(SECOND_MICROS / 4);
    processes.forEach(process -> process.getRegistry().publishApiDelay(0));

    // A plan that was in flight may be discarded and proposed again. Copies would be about 30.
    assertThat(load.checkPromises().get("retried_proposals")).isLessThan(5);
  }

  @Test
  void steersClientsAwayFromRecurringStalls() {
    load.followsSteering = true;
    load.listThreads(DALLAS).forEach(thread -> load.stallRandomly(List.of(thread), 0.3, 10_000));
    load.runLoad(5 * SECOND_MICROS);
    load.clearLatencies();
    load.runLoad(SECOND_MICROS);

    assertThat(load.measureLatencyMicros(region -> region == DALLAS, 0.9)).isLessThan(135_000);
    load.checkPromises();
  }

  private void startForwarding() {
    load.pauseNode(DALLAS, 200_000);
    load.script.loop.runFor(SECOND_MICROS);
    load.runLoad(SECOND_MICROS / 4);
  }
}
