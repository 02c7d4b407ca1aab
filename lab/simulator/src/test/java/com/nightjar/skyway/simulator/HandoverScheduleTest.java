package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.LayoutScheduleTest.finishChange;
import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Layout changes during which machines are down or lose their disks. */
final class HandoverScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 1);

  /** The schedule of seed 20028025 at 3a0da642. */
  @Test
  void resumesAfterMemberCrashesBeforeItsFirstVote() {
    LayoutChange change = startChange(0, 1, 2);
    script.loop.runFor(SECOND_MICROS / 10);
    eraseDisk(script.getNode(0, 2));
    admitFlightInSuccessor(change);

    eraseDisk(script.getNode(0, 0));
    script.getNode(0, 1).restartNode();

    UnusedDiskOperator.scheduleChecks(script.cluster);
    checkFlightSurvives();
  }

  /** The schedule of seed 20123193 at 3a0da642. */
  @Test
  void resumesAfterFounderIsErasedInChangeThatFollowsAbandonedOne() {
    LayoutChange abandoned = startChange(0, 1, 2);
    eraseDisk(abandoned.getSuccessor().getNodes().getLast());
    abandoned.setDecision(LayoutChange.Decision.ABANDON);
    script.cluster.requireProgress("the abandonment", 10 * SECOND_MICROS, abandoned::isFinished);
    admitFlightInSuccessor(startChange(0, 1, 2));

    eraseDisk(script.getNode(0, 1));

    UnusedDiskOperator.scheduleChecks(script.cluster);
    checkFlightSurvives();
  }

  /** The schedule of seed 20134517 at 3a0da642. */
  @Test
  void diskStaysUnusedAcrossRestartsBeforeItsFirstVote() {
    changeLayoutWithoutLastNode();
    script.getNode(0, 0).restartNode();
    eraseDisk(script.getNode(0, 1));

    for (int count = 0; count < 3; count++) {
      script.getNode(0, 2).restartNode();
      script.loop.runFor(2 * SECOND_MICROS);
    }

    UnusedDiskOperator.scheduleChecks(script.cluster);
    checkFlightSurvives();
  }

  /** The schedule of seed 30000257 at 3a0da642. */
  @Test
  void resumesFromNewMachineInSecondChange() {
    finishChange(script, startChange(0, 1, 2));
    eraseDisk(script.getNode(0, 1));
    admitFlightInSuccessor(startChange(2, 3, 1));

    eraseDisk(script.getNode(0, 0));
    script.getNode(0, 1).restartNode();

    UnusedDiskOperator.scheduleChecks(script.cluster);
    checkFlightSurvives();
  }

  @Test
  void resumesAfterNewMachineCrashesBeforeItsFirstVote() {
    LayoutChange change = startChange(0, 1, 3);
    script.loop.runFor(SECOND_MICROS / 10);
    change.getSuccessor().getNodes().getLast().crashNode();
    admitFlightInSuccessor(change);

    eraseDisk(script.getNode(0, 1));

    UnusedDiskOperator.scheduleChecks(script.cluster);
    checkFlightSurvives();
  }

  @Test
  void unusedDiskCompletesMajorityOnlyByAttestation() {
    changeLayoutWithoutLastNode();
    script.getNode(0, 0).crashNode();
    List<SimulatedNode> majority = script.cluster.getNodes().subList(1, 3);
    majority.forEach(SimulatedNode::restartNode);
    requireNoVoter(majority);

    majority.forEach(node ->
        node.submitStatement(
            new OperatorStatement.CurrentDisk(node.getRecoveryStatus().incarnation())));

    script.cluster.requireProgress(
        "the attested votes",
        10 * SECOND_MICROS,
        () -> majority.stream().allMatch(SimulatedNode::isVoting));
    checkFlightSurvives();
  }

  @Test
  void waitsIfAllFoundersAreErased() {
    changeLayoutWithoutLastNode();

    script.cluster.getNodes().subList(0, 2).forEach(HandoverScheduleTest::eraseDisk);
    script.cluster.getNodes().forEach(SimulatedNode::startNode);

    requireNoVoter(script.cluster.getNodes());
  }

  @Test
  void copiesFromBeforeChangeMakeNoFirstStart() {
    LayoutChange change = startChange(0, 1, 2);
    List<SimulatedNode> nodes = change.getSuccessor().getNodes();
    List<SimulatedDisk> copies =
        nodes.stream()
            .map(node -> node.getDisk().copyDurableState(script.cluster.getRandom()))
            .toList();
    admitFlightInSuccessor(change);

    nodes.forEach(node -> node.replaceDisk(copies.get(node.getIndex())));
    nodes.forEach(SimulatedNode::startNode);

    requireNoVoter(nodes);
  }

  @Test
  void copyFromBeforeChangeIsNoWitness() {
    LayoutChange change = startChange(0, 1, 2);
    List<SimulatedNode> nodes = change.getSuccessor().getNodes();
    SimulatedDisk copy = nodes.get(1).getDisk().copyDurableState(script.cluster.getRandom());
    finishChange(script, change);
    script.simulator.startCluster();
    nodes.get(2).crashNode();
    submitFullFlight(Status.ADMITTED);

    eraseDisk(nodes.get(0));
    nodes.get(1).replaceDisk(copy);
    nodes.forEach(SimulatedNode::startNode);
    UnusedDiskOperator.scheduleChecks(script.cluster);

    requireNoVoter(nodes);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500, 1000})
  void finishesChangeAfterOnlyGatewayCrashes(long crashMillis) {
    submitFullFlight(Status.ADMITTED);
    SimulatedNode gateway = script.getNode(0, 0);
    LayoutChange change = startChange(3, 4, 0);
    script.cluster.requireProgress("the announcement", 10 * SECOND_MICROS, change::isReady);
    script.loop.runFor(3 * SECOND_MICROS);
    script.loop.scheduleTask(crashMillis * 1000, gateway::crashNode);

    finishChange(script, change);

    submitFullFlight(Status.EXCLUDED);
    script.checkPromises();
  }

  private LayoutChange startChange(Integer... regions) {
    LayoutChange change =
        new LayoutChange(
            script.cluster,
            script.simulator.getHistory(),
            new SmallAirspace(1, 2, 0),
            LayoutChange.selectMachines(script.cluster, List.of(regions), 1));
    change.setDecision(LayoutChange.Decision.WAIT);
    return change;
  }

  private void changeLayoutWithoutLastNode() {
    script.getNode(0, 2).crashNode();
    admitFlightInSuccessor(startChange(0, 1, 2));
  }

  private void admitFlightInSuccessor(LayoutChange change) {
    finishChange(script, change);
    submitFullFlight(Status.ADMITTED);
  }

  private void checkFlightSurvives() {
    script.simulator.startCluster();
    script.loop.runFor(3 * SECOND_MICROS);
    submitFullFlight(Status.EXCLUDED);
    script.checkPromises();
  }

  private void submitFullFlight(Status expected) {
    assertThat(
            script.awaitStatus(
                script.sendPlan(script.getNode(0, 0), script.createFlight(3, script.getCell(0)))))
        .isEqualTo(expected);
  }

  private void requireNoVoter(List<SimulatedNode> nodes) {
    assertThat(
            script.loop.runUntil(
                () -> nodes.stream().anyMatch(SimulatedNode::isVoting), 10 * SECOND_MICROS))
        .isFalse();
  }

  private static void eraseDisk(SimulatedNode node) {
    node.replaceDisk(node.createEmptyDisk());
  }
}
