package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter that takes a backward step of the service time later than its group. */
final class PositionLeadScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 1);

  /** Expects the known issue positions-lead-after-clock-error: the node reaches a majority. */
  @Test
  void refusesPlansUntilClocksAreCorrected() {
    List<SimulatedNode> nodes = script.cluster.getNodes();
    SimulatedNode leadingNode = nodes.getLast();
    long cell = script.getCell(0);
    script.cluster.setClocksAhead(nodes, -400 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 2 || receiver == 2);
    script.loop.runFor(17 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(SimulatedCluster.PROGRESS_TIMEOUT_MICROS);

    assertThat(script.awaitError(script.sendPlan(leadingNode, script.createFlight(1, cell))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(script.awaitStatus(script.sendPlan(nodes.getFirst(), script.createFlight(1, cell))))
        .isEqualTo(Status.ADMITTED);

    nodes.forEach(node -> node.getMachine().correctClock());
    script.loop.runFor(15 * SECOND_MICROS);
    assertThat(script.awaitStatus(script.sendPlan(leadingNode, script.createFlight(1, cell))))
        .isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }
}
