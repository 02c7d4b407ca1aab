package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.Objects;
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

  /** Expects the known issue majority-waits-for-attestation, without a refused connection. */
  @Test
  void waitsForAttestationAfterPeerLeavesDuringPartition() {
    SimulatedNode leavingNode = script.getNode(0, 0);
    SimulatedNode isolatedNode = script.getNode(0, 1);
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 1 || receiver == 1);
    Objects.requireNonNull(leavingNode.getProcess())
        .postToSequencer(new SequencerMessage.StartHandover());
    // The process ends before the third node holds the proxy of isolatedNode.
    script.loop.runUntil(
        () -> script.getNode(0, 2).getRecoveryStatus().suspendedMembers().contains("region-1-0"),
        5 * SECOND_MICROS);
    leavingNode.crashNode();
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(40 * SECOND_MICROS);

    assertThat(isolatedNode.isVoting()).isFalse();
    isolatedNode.submitStatement(
        new OperatorStatement.CurrentDisk(isolatedNode.getRecoveryStatus().incarnation()));
    script.loop.runFor(5 * SECOND_MICROS);
    var submission = script.sendPlan(isolatedNode, script.createFlight(1, script.getCell(0)));
    assertThat(script.awaitStatus(submission)).isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  /** Seed 7102953 of 0.3.0: the median of two wall clocks, without a quorum, was the slow one. */
  @Test
  void keepsServiceTimeWhileItRecoversBesideOneSlowClock() {
    SimulatedNode node = script.getNode(0, 0);
    SimulatedNode slowNode = script.getNode(0, 1);
    SimulatedNode thirdNode = script.getNode(0, 2);
    // The new process of node never gets a clock sample of thirdNode.
    thirdNode.crashNode();
    node.crashNode();
    startAndAttestNode(node);
    script
        .cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) -> sender == node.getIndex() || receiver == node.getIndex());
    startAndAttestNode(thirdNode);
    script.cluster.getNodes().forEach(peer -> peer.reportRefusedConnection(node.getIndex()));
    script.loop.runFor(3 * SECOND_MICROS);
    thirdNode.crashNode();
    slowNode.crashNode();
    slowNode.setLargeClockError(-221 * SECOND_MICROS);
    slowNode.startNode();
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(3 * SECOND_MICROS);
    assertThat(node.isVoting()).isFalse();
    assertThat(node.isServing()).isTrue();

    assertThat(node.getProcess().getStatus().replication().serviceMicros())
        .isCloseTo(script.cluster.getUnixMicros(), within(SECOND_MICROS));
    slowNode.getMachine().correctClock();
    script.checkPromises();
  }

  private void startAndAttestNode(SimulatedNode node) {
    node.startNode();
    script.loop.runFor(SECOND_MICROS);
    node.submitStatement(new OperatorStatement.CurrentDisk(node.getRecoveryStatus().incarnation()));
    script.loop.runUntil(node::isServing, 20 * SECOND_MICROS);
    assertThat(node.isServing()).isTrue();
  }
}
