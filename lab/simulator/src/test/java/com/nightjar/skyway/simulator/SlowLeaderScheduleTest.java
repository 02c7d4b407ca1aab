package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Status;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter whose position clock stays behind those of a majority. */
final class SlowLeaderScheduleTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void decidesWhileOneVoterMissesClockCorrection(int regionCount) {
    ScriptedCluster script = new ScriptedCluster(regionCount, 1);
    List<SimulatedNode> nodes = script.cluster.getNodes();
    SimulatedNode slowNode = nodes.getFirst();
    List<SimulatedNode> correctedNodes = nodes.subList(1, regionCount);
    script.submitPlan(slowNode, script.createFlight(3, script.getCell(0)));
    script.cluster.setClocksAhead(nodes, -60 * SECOND_MICROS);
    script.loop.runFor(50 * SECOND_MICROS);
    // Node 0 receives frames from a bare majority, which includes its own wrong clock.
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, _) -> receiver == 0 && sender > regionCount / 2);
    correctedNodes.forEach(node -> node.getMachine().correctClock());
    script.loop.runFor(15 * SECOND_MICROS);

    for (int round = 0; round < 20; round++) {
      correctedNodes.forEach(node -> assertTimelyVerdict(script, node));
      assertThat(getFirstStreamLeader(nodes.getLast())).isZero();
      script.loop.runFor(SECOND_MICROS / 2);
    }

    slowNode.getMachine().correctClock();
    script.loop.runFor(5 * SECOND_MICROS);
    assertThat(getFirstStreamLeader(nodes.getLast())).isZero();
    script.checkPromises();
  }

  private static void assertTimelyVerdict(ScriptedCluster script, SimulatedNode node) {
    var conflictingPlan = script.sendPlan(node, script.createFlight(1, script.getCell(0)));
    assertThat(script.awaitStatus(conflictingPlan)).isEqualTo(Status.EXCLUDED);
    assertThat(conflictingPlan.receiveMicros - conflictingPlan.sendMicros)
        .isLessThan(SECOND_MICROS);
  }

  private static int getFirstStreamLeader(SimulatedNode observer) {
    return Objects.requireNonNull(observer.getProcess())
        .getStatus()
        .replication()
        .streams()
        .getFirst()
        .leader();
  }
}
