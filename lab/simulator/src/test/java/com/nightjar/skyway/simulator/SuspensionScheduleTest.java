package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Status;
import org.junit.jupiter.api.Test;

/** A serving node whose group suspends it. */
final class SuspensionScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 1);

  @Test
  void recoversWithoutRefusingPlanThatItHadAppended() {
    SimulatedNode node = script.getNode(0, 0);
    long incarnation = node.getRecoveryStatus().incarnation();
    script.cluster.getNetwork().setFilter((_, receiver, _) -> receiver == node.getIndex());
    var submission = script.sendPlan(node, script.createFlight(3, script.getCell(0)));
    script.loop.runFor(50_000);
    script
        .cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) -> sender == node.getIndex() || receiver == node.getIndex());
    script.loop.runFor(SECOND_MICROS / 4);
    script.cluster.getNodes().forEach(peer -> peer.reportRefusedConnection(node.getIndex()));
    script.loop.runFor(SECOND_MICROS);
    assertThat(script.getNode(0, 1).getRecoveryStatus().suspendedMembers())
        .containsExactly("region-0-0");
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(3 * SECOND_MICROS);

    assertThat(node.getRecoveryStatus().incarnation()).isGreaterThan(incarnation);
    assertThat(
            submission.result != null || script.awaitError(submission) == ErrorCode.OUTCOME_UNKNOWN)
        .isTrue();
    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(1, script.getCell(0)))))
        .isEqualTo(Status.EXCLUDED);
    script.checkPromises();
  }
}
