package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts that go to a region whose round-trip time the stamping node has not measured. */
final class RestampScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 2);

  @ParameterizedTest
  @ValueSource(longs = {200, 400, 1500})
  void savesCrossingPlanWhileRemoteShardIsAhead(long skewMillis) {
    SimulatedNode homeNode = script.getNode(0, 0);
    script
        .cluster
        .listGroup(script.getNode(1, 0))
        .forEach(node -> node.setClockError(1000 * skewMillis));
    script.loop.runFor(12 * SECOND_MICROS);
    // A suspension discards the link to the crashed member, with its round-trip time.
    SimulatedNode crashedNode = script.getNode(0, 1);
    crashedNode.crashNode();
    script.getNode(1, 0).crashNode();
    script.loop.runFor(SECOND_MICROS);
    script
        .cluster
        .listGroup(homeNode)
        .forEach(node -> node.reportRefusedConnection(crashedNode.getIndex()));
    script.loop.runFor(3 * SECOND_MICROS);

    var submission =
        script.sendPlan(homeNode, script.createFlight(1, script.getCell(0), script.getCell(1)));
    assertThat(script.awaitStatus(submission)).isEqualTo(Status.ADMITTED);
  }
}
