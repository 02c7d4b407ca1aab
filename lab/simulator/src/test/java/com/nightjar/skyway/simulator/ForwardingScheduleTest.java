package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A healthy node closes its stream ahead of its slow clock, so another region stamps its crossing
 * plans.
 */
final class ForwardingScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode homeNode = script.getNode(0, 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void decidesCrossingPlanWhileStampingRegionLacksOtherShard(int stampingRegion) {
    script.cluster.setClocksAhead(script.cluster.getNodes(), -60 * SECOND_MICROS);
    script.loop.runFor(30 * SECOND_MICROS);
    // homeNode receives frames only from stampingRegion, and no clock samples of shard 1, so its
    // clocks miss the correction.
    List<Integer> blockedSenders =
        List.of(script.getNode(0, 3 - stampingRegion).getIndex(), script.getNode(1, 0).getIndex());
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, _) ->
            blockedSenders.contains(sender) && receiver == homeNode.getIndex());
    script.cluster.getNodes().stream()
        .filter(node -> !node.equals(homeNode))
        .forEach(node -> node.getMachine().correctClock());
    script.loop.runFor(15 * SECOND_MICROS);
    script.getNode(1, stampingRegion).crashNode();
    script.loop.runFor(3 * SECOND_MICROS);

    var exchange = script.sendPlan(homeNode, createPlanWithHomeInFirstShard());

    assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
    assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(2 * SECOND_MICROS);
    assertThat(
            Objects.requireNonNull(homeNode.getProcess())
                .getStatus()
                .counters()
                .get("forwarded_plans"))
        .isPositive();
    homeNode.getMachine().correctClock();
    script.checkPromises();
  }

  private Plan createPlanWithHomeInFirstShard() {
    long laterSeconds = ScriptedCluster.WINDOW.getStartSeconds() + 120;
    return script.createPlan(
        1,
        List.of(
            new Reservation(CellSet.of(script.getCell(0)), 1, ScriptedCluster.WINDOW),
            new Reservation(
                CellSet.of(script.getCell(1)),
                1,
                Window.ofSeconds(laterSeconds, laterSeconds + 60))),
        List.of());
  }
}
