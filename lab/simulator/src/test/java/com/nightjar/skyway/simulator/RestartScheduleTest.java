package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Status;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts of a whole group. */
final class RestartScheduleTest {
  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false"})
  void recoversAfterRebootOfAllNodesThatReachEachOtherOnlyThroughOne(
      int regionCount, boolean isOneWay) {
    ScriptedCluster script = new ScriptedCluster(regionCount, 1);
    List<SimulatedNode> nodes = script.cluster.getNodes();
    script.submitPlan(nodes.getLast(), script.createFlight(3, script.getCell(0)));
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, _) ->
            sender != 0 && receiver != 0 && (!isOneWay || sender < receiver));
    nodes.forEach(SimulatedNode::restartNode);
    script.loop.runFor(15 * SECOND_MICROS);

    assertThat(nodes).allMatch(SimulatedNode::isVoting);
    var conflictingPlan =
        script.sendPlan(nodes.getFirst(), script.createFlight(1, script.getCell(0)));
    assertThat(script.awaitStatus(conflictingPlan)).isEqualTo(Status.EXCLUDED);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.checkPromises();
  }
}
