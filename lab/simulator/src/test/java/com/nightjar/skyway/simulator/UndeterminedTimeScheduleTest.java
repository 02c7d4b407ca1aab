package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has a bare majority with one wrong wall clock, so its service time takes no step. */
final class UndeterminedTimeScheduleTest {
  private static final long HOUR_MICROS = 3600 * SECOND_MICROS;

  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode wrongNode = script.getNode(0, 2);
  private final List<SimulatedNode> bareMajority = List.of(script.getNode(0, 1), wrongNode);

  /** With {@code crashedRegion} 1 or 2, one member gets no clock sample from shard 1. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void decidesCrossingPlansAfterAllMachinesWereSuspended(int crashedRegion) {
    script.getNode(1, crashedRegion).crashNode();
    injectMinorityFaults(-6 * HOUR_MICROS);
    script.cluster.skipWallTime(60 * SECOND_MICROS);
    script.loop.runFor(15 * SECOND_MICROS);

    assertTimelyCrossingVerdicts();
  }

  @ParameterizedTest
  @CsvSource({"3000, 1", "4700, 0", "4700, 2"})
  void decidesCrossingPlansAfterShortSuspension(long stepMillis, int crashedRegion) {
    script.getNode(1, crashedRegion).crashNode();
    injectMinorityFaults(-6 * HOUR_MICROS);
    script.cluster.skipWallTime(1000 * stepMillis);
    script.loop.runFor(30 * SECOND_MICROS);

    assertTimelyCrossingVerdicts();
  }

  @Test
  void doesNotFollowFastWallClockAlone() {
    injectMinorityFaults(6 * HOUR_MICROS);
    script.loop.runFor(30 * SECOND_MICROS);

    bareMajority.forEach(
        node -> assertThat(getClockLeadMicros(node)).isLessThan(SECOND_MICROS / 10));
  }

  @Test
  void followsOtherShardWithinBudget() {
    injectMinorityFaults(30 * SECOND_MICROS);
    script.cluster.setClocksAhead(
        script.cluster.listGroup(script.getNode(1, 0)), 240 * SECOND_MICROS);
    script.loop.runFor(30 * SECOND_MICROS);

    bareMajority.forEach(script::assertTimelyVerdict);
    bareMajority.forEach(
        node -> assertThat(getClockLeadMicros(node)).isLessThan(241 * SECOND_MICROS));
  }

  private void assertTimelyCrossingVerdicts() {
    script.submitPlan(wrongNode, script.createFlight(3, script.getCell(0)));

    for (int round = 0; round < 10; round++) {
      for (SimulatedNode node : bareMajority) {
        var conflictingPlan =
            script.sendPlan(node, script.createFlight(1, script.getCell(0), script.getCell(1)));
        assertThat(script.awaitStatus(conflictingPlan)).isEqualTo(Status.EXCLUDED);
        assertThat(conflictingPlan.receiveMicros - conflictingPlan.sendMicros)
            .isLessThan(2 * SECOND_MICROS);
        assertThat(getClockLeadMicros(node)).isLessThan(SECOND_MICROS / 10);
      }
      script.loop.runFor(SECOND_MICROS);
    }
    wrongNode.getMachine().correctClock();
    script.checkPromises();
  }

  private void injectMinorityFaults(long clockErrorMicros) {
    script.getNode(0, 0).crashNode();
    wrongNode.setLargeClockError(clockErrorMicros);
    script.loop.runFor(3 * SECOND_MICROS);
  }

  /** Returns the position clock of {@code node} minus the true time. */
  private long getClockLeadMicros(SimulatedNode node) {
    StatusRegistry registry = Objects.requireNonNull(node.getProcess()).getRegistry();
    return registry.getClockMicros() - script.cluster.getUnixMicros();
  }
}
