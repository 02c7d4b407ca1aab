package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Status;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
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

    script.cluster.getNodes().forEach(node -> assertTimelyVerdict(script, node));
    script.checkPromises();
  }

  @Test
  void followingDoesNotSpeedUpSlowedClocks() {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    SimulatedNode leadingNode = script.getNode(0, 2);
    script.cluster.setClocksAhead(script.cluster.getNodes(), -400 * SECOND_MICROS);
    isolateNode(script, leadingNode, 17);
    script.loop.runFor(SECOND_MICROS);
    long startMicros = getClockMicros(leadingNode);
    script.cluster.getNetwork().setQuality(0.1, 0.3);
    script.loop.runFor(20 * SECOND_MICROS);

    for (SimulatedNode node : script.cluster.getNodes()) {
      assertThat(getClockMicros(node) - startMicros).isBetween(9_800_000L, 10_020_000L);
    }
  }

  /**
   * Expects the known issue positions-lead-after-clock-error: the partition outlasts the step of
   * the clocks, so the group does not follow the node.
   */
  @Test
  void refusesPlansAfterPartitionThatOutlastsStep() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    SimulatedNode leadingNode = script.getNode(0, 2);
    script.cluster.setClocksAhead(script.cluster.getNodes(), -30 * SECOND_MICROS);
    isolateNode(script, leadingNode, 60);
    script.loop.runFor(20 * SECOND_MICROS);

    assertThat(
            script.awaitError(
                script.sendPlan(leadingNode, script.createFlight(1, script.getCell(0)))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertTimelyVerdict(script, script.getNode(0, 0));
    script.loop.runFor(42 * SECOND_MICROS);
    assertTimelyVerdict(script, leadingNode);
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
        .isGreaterThan(19 * SECOND_MICROS);
    assertThat(getClockMicros(nodes.getFirst()) - script.cluster.getUnixMicros())
        .isLessThan(SECOND_MICROS);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "0, 2, 1", "1, 0, 2", "1, 2, 0", "2, 0, 1", "2, 1, 0"})
  void forwardsPlansToNodeWithCorrectClock(int restartedIndex, int correctIndex, int fastIndex) {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    leaveOneFastNode(script, restartedIndex, correctIndex, fastIndex, 11);

    assertTimelyVerdict(script, script.getNode(0, restartedIndex));
    correctClocksAndCheckPromises(script);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "0, 2, 1", "1, 0, 2", "1, 2, 0", "2, 0, 1", "2, 1, 0"})
  void takesStreamsBackFromSurrogateWithFastClock(
      int restartedIndex, int correctIndex, int fastIndex) {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    leaveOneFastNode(script, restartedIndex, correctIndex, fastIndex, 15);
    script.loop.runFor(CLOCK_ERROR_MICROS);

    assertTimelyVerdict(script, script.getNode(0, restartedIndex));
    assertTimelyVerdict(script, script.getNode(0, correctIndex));
    correctClocksAndCheckPromises(script);
  }

  /** Expects the known issue fast-minority-clock-delays-verdicts: both streams are sealed ahead. */
  @Test
  void delaysVerdictUntilClocksReachSealsOfFastSurrogate() {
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

    var submission = script.sendPlan(nodes.get(1), script.createFlight(1, script.getCell(0)));
    script.loop.runUntil(submission::isAnswered, 15 * SECOND_MICROS);
    assertThat(submission.result == null ? null : submission.result.verdict()).isNull();
    script.loop.runFor(CLOCK_ERROR_MICROS);
    assertTimelyVerdict(script, nodes.get(1));
    correctClocksAndCheckPromises(script);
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

  /** Requires a verdict within 2 s for a new plan that touches every shard. */
  private static void assertTimelyVerdict(ScriptedCluster script, SimulatedNode node) {
    long[] cells =
        IntStream.range(0, script.cluster.getTopology().getShardCount())
            .mapToLong(script::getCell)
            .toArray();
    var submission = script.sendPlan(node, script.createFlight(1, cells));
    assertThat(script.awaitStatus(submission)).isIn(Status.ADMITTED, Status.EXCLUDED);
    assertThat(submission.receiveMicros - submission.sendMicros).isLessThan(2 * SECOND_MICROS);
  }

  private static long getClockMicros(SimulatedNode node) {
    return Objects.requireNonNull(node.getProcess()).getRegistry().getClockMicros();
  }
}
