package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replication.OperatorStatement;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A voter whose position clock leads those of its group. */
final class PositionLeadScheduleTest {
  private static final long CLOCK_ERROR_MICROS = 44 * SECOND_MICROS;

  @ParameterizedTest
  @CsvSource({"3, 1, 17", "3, 2, 30", "5, 1, 70"})
  void decidesPlansAfterOneNodeTakesBackwardStepLate(
      int regionCount, int shardCount, int partitionSeconds) {
    ScriptedCluster script = new ScriptedCluster(regionCount, shardCount);
    script.cluster.setClocksAhead(script.cluster.getNodes(), -400 * SECOND_MICROS);
    isolateNode(script, script.getNode(0, 2), partitionSeconds);
    script.loop.runFor(5 * SECOND_MICROS);

    script.cluster.getNodes().forEach(script::assertTimelyVerdict);
    script.checkPromises();
  }

  @Test
  void followingDoesNotSpeedUpSlowedClocks() {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    SimulatedNode leadingNode = script.getNode(0, 2);
    script.cluster.setClocksAhead(script.cluster.getNodes(), -400 * SECOND_MICROS);
    isolateNode(script, leadingNode, 17);
    script.loop.runFor(SECOND_MICROS);
    long startMicros = getClockMicros(script.getNode(0, 0));
    script.cluster.getNetwork().setQuality(0.1, 0.3);
    script.loop.runFor(20 * SECOND_MICROS);

    for (SimulatedNode node : script.cluster.getNodes()) {
      long capMicros = node.equals(leadingNode) ? 300_000 : 0;
      assertThat(getClockMicros(node) - startMicros).isBetween(9_800_000L, 10_020_000L + capMicros);
    }
  }

  @Test
  void decidesPlansAfterPartitionThatOutlastsStep() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    SimulatedNode leadingNode = script.getNode(0, 2);
    script.cluster.setClocksAhead(script.cluster.getNodes(), -30 * SECOND_MICROS);
    isolateNode(script, leadingNode, 60);
    script.loop.runFor(3 * SECOND_MICROS);

    script.cluster.getNodes().forEach(script::assertTimelyVerdict);
    script.checkPromises();
  }

  @Test
  void doesNotFollowNodeThatMissesClockCorrection() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    List<SimulatedNode> nodes = script.cluster.getNodes();
    script.cluster.setClocksAhead(nodes, 20 * SECOND_MICROS);
    script.loop.runFor(11 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 1 && receiver == 2);
    nodes.subList(0, 2).forEach(node -> node.getMachine().correctClock());
    script.loop.runFor(52 * SECOND_MICROS);

    assertThat(getClockMicros(nodes.getLast()) - script.cluster.getUnixMicros())
        .isLessThan(SECOND_MICROS);
    assertThat(getClockMicros(nodes.getFirst()) - script.cluster.getUnixMicros())
        .isLessThan(SECOND_MICROS);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "0, 2, 1", "1, 0, 2", "1, 2, 0", "2, 0, 1", "2, 1, 0"})
  void forwardsPlansToNodeWithCorrectClock(int restartedIndex, int correctIndex, int fastIndex) {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    leaveOneFastNode(script, restartedIndex, correctIndex, fastIndex, 11);

    script.assertTimelyVerdict(script.getNode(0, restartedIndex));
    correctClocksAndCheckPromises(script);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "0, 2, 1", "1, 0, 2", "1, 2, 0", "2, 0, 1", "2, 1, 0"})
  void takesStreamsBackFromSurrogateWithFastClock(
      int restartedIndex, int correctIndex, int fastIndex) {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    leaveOneFastNode(script, restartedIndex, correctIndex, fastIndex, 15);

    script.assertTimelyVerdict(script.getNode(0, restartedIndex));
    script.assertTimelyVerdict(script.getNode(0, correctIndex));
    correctClocksAndCheckPromises(script);
  }

  @Test
  void decidesPlansAfterFastSurrogateHasSealedStreams() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    List<SimulatedNode> nodes = script.cluster.getNodes();
    script.cluster.setClocksAhead(nodes, CLOCK_ERROR_MICROS);
    script.loop.runFor(11 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 0 && receiver == 2);
    nodes.get(1).getMachine().correctClock();
    nodes.get(0).getMachine().correctClock();
    script.loop.runFor(11 * SECOND_MICROS);
    script.loop.runFor(2 * CLOCK_ERROR_MICROS);
    // After a pause of all nodes that is too short for a recovery, each stream has an election.
    script.cluster.skipTime(5 * SECOND_MICROS);
    script.loop.runFor(3 * SECOND_MICROS);

    script.assertTimelyVerdict(nodes.get(1));
    correctClocksAndCheckPromises(script);
  }

  /** The group follows the wrong clocks, and is then attested with the right ones. */
  @ParameterizedTest
  @CsvSource({"1, 162", "2, 173"})
  void decidesPlansAfterAttestationWithCorrectedClocks(int shardCount, int errorSeconds) {
    ScriptedCluster script = new ScriptedCluster(3, shardCount);
    List<SimulatedNode> group = script.cluster.listGroup(script.getNode(0, 0));
    script.cluster.setClocksAhead(group, errorSeconds * SECOND_MICROS);
    script.loop.runFor(10_300_000);
    script.cluster.setRebootPercent(100);
    group.forEach(SimulatedNode::crashNode);
    script.cluster.getMachines().forEach(SimulatedMachine::correctClock);
    List<SimulatedNode> majority = group.subList(0, 2);
    majority.forEach(SimulatedNode::startNode);
    script.loop.runFor(SECOND_MICROS);
    majority.forEach(node ->
        node.submitStatement(
            new OperatorStatement.CurrentDisk(node.getRecoveryStatus().incarnation())));
    script.loop.runFor(14 * SECOND_MICROS);

    majority.forEach(script::assertTimelyVerdict);
    script.checkPromises();
  }

  @Test
  void decidesPlansAfterOneShardRestartsWithSlowClocks() {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    List<SimulatedNode> group = script.cluster.listGroup(script.getNode(0, 0));
    group.forEach(SimulatedNode::crashNode);
    script.cluster.setClocksAhead(group, -600 * SECOND_MICROS);
    script.loop.runFor(20 * SECOND_MICROS);
    group.forEach(SimulatedNode::startNode);
    script.loop.runFor(5 * SECOND_MICROS);

    script.cluster.getNodes().forEach(script::assertTimelyVerdict);
    correctClocksAndCheckPromises(script);
  }

  /** One node keeps the lead of its shard, whose other nodes have returned to the true time. */
  @Test
  void decidesPlansAfterNodeReturnsFourMinutesAhead() {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    SimulatedNode leadingNode = script.getNode(0, 2);
    List<SimulatedNode> group = script.cluster.listGroup(leadingNode);
    script.cluster.setClocksAhead(group, 240 * SECOND_MICROS);
    script.loop.runFor(11 * SECOND_MICROS);
    int index = leadingNode.getMachine().getIndex();
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, _) -> sender == index || receiver == index);
    group.subList(0, 2).forEach(node -> node.getMachine().correctClock());
    script.loop.runFor(12 * SECOND_MICROS);
    script.cluster.skipTime(500 * SECOND_MICROS);
    script.loop.runFor(5 * SECOND_MICROS);
    assertThat(getClockMicros(leadingNode) - getClockMicros(group.getFirst()))
        .isGreaterThan(239 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(5 * SECOND_MICROS);

    for (SimulatedNode node : script.cluster.getNodes()) {
      script.assertTimelyVerdict(node);
      assertThat(getClockMicros(node) - script.cluster.getUnixMicros()).isLessThan(SECOND_MICROS);
    }
    correctClocksAndCheckPromises(script);
  }

  @Test
  void doesNotFollowShardThatIsBeyondBudget() {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    List<SimulatedNode> group = script.cluster.listGroup(script.getNode(1, 0));
    script.cluster.setClocksAhead(group, 86_400 * SECOND_MICROS);
    script.loop.runFor(11 * SECOND_MICROS);
    group
        .getFirst()
        .submitStatement(new OperatorStatement.CurrentTime(group.getFirst().getWallClockMicros()));
    script.loop.runFor(5 * SECOND_MICROS);

    assertThat(getClockMicros(group.getLast()) - script.cluster.getUnixMicros())
        .isGreaterThan(86_399 * SECOND_MICROS);
    assertThat(getClockMicros(script.getNode(0, 0)) - script.cluster.getUnixMicros())
        .isLessThan(SECOND_MICROS);
  }

  /**
   * Two nodes take a forward step, and one of them restarts with a correct clock after {@code
   * errorSeconds}. The other receives no frames from the third, and so keeps its service time.
   */
  private static void leaveOneFastNode(
      ScriptedCluster script,
      int restartedIndex,
      int correctIndex,
      int fastIndex,
      int errorSeconds) {
    SimulatedNode restartedNode = script.getNode(0, restartedIndex);
    SimulatedNetwork network = script.cluster.getNetwork();
    network.setFilter(
        (sender, receiver, _) -> sender == restartedIndex && receiver == correctIndex);
    script.cluster.setClocksAhead(
        List.of(restartedNode, script.getNode(0, fastIndex)), CLOCK_ERROR_MICROS);
    script.loop.runFor(errorSeconds * SECOND_MICROS);
    restartedNode.crashNode();
    restartedNode.getMachine().correctClock();
    script.loop.runFor(3 * SECOND_MICROS);
    network.setFilter((sender, receiver, _) -> sender == correctIndex && receiver == fastIndex);
    script.loop.runFor(3 * SECOND_MICROS);
    restartedNode.startNode();
    script.loop.runFor(5 * SECOND_MICROS);
  }

  private static void correctClocksAndCheckPromises(ScriptedCluster script) {
    script.cluster.getMachines().forEach(SimulatedMachine::correctClock);
    script.loop.runFor(SECOND_MICROS);
    script.cluster.skipTime(2 * CLOCK_ERROR_MICROS);
    script.checkPromises();
  }

  private static void isolateNode(ScriptedCluster script, SimulatedNode node, int seconds) {
    int index = node.getMachine().getIndex();
    SimulatedNetwork network = script.cluster.getNetwork();
    network.setFilter((sender, receiver, _) -> sender == index || receiver == index);
    script.loop.runFor(seconds * SECOND_MICROS);
    network.setFilter((_, _, _) -> false);
  }

  private static long getClockMicros(SimulatedNode node) {
    return Objects.requireNonNull(node.getProcess()).getRegistry().getClockMicros();
  }
}
