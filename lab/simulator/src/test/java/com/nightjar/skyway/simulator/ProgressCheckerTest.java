package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.replication.RestartRecord;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The progress check after one node of three has crashed beside a silent one. */
final class ProgressCheckerTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 1);
  private final ProbePlans probes = new ProbePlans(script.cluster, script.simulator.getHistory());
  private final ProgressChecker checker = new ProgressChecker(script.simulator, probes, Map.of());

  @ParameterizedTest
  @CsvSource({"35, 0, 0", "35, 100, 1", "10, 0, 1"})
  void attestsOnlyAfterRebootOrEarlyCrashBeforeVersion6(
      int silenceSeconds, int rebootPercent, long expectedAttestationCount) {
    script.cluster.setVersion(ClusterVersion.V5);
    crashMajority(silenceSeconds, rebootPercent);
    checker.requireMajorityProgress();

    assertThat(checker.getCounters().getOrDefault("attested_groups", 0L))
        .isEqualTo(expectedAttestationCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "100, 0, 1", "0, 9, 0", "0, 11, 1"})
  void attestsOnlyAfterRebootOrLongFullStop(
      int rebootPercent, int fullStopSeconds, long expectedAttestationCount) {
    crashMajority(1, rebootPercent);
    if (fullStopSeconds > 0) {
      script.getNode(0, 0).crashNode();
      script.loop.runFor(fullStopSeconds * ScriptedCluster.SECOND_MICROS);
    }
    checker.requireMajorityProgress();

    assertThat(checker.getCounters().getOrDefault("attested_groups", 0L))
        .isEqualTo(expectedAttestationCount);
  }

  /** The peer can report the node's next incarnation before the node reports that it waits. */
  @Test
  void attestsSuspendedNodeWhenRepairCoincidesWithItsNotice() {
    for (long delayMicros = 0; delayMicros < 200_000; delayMicros += 10_000) {
      ScriptedCluster fresh = new ScriptedCluster(3, 1);
      ProbePlans freshProbes = new ProbePlans(fresh.cluster, fresh.simulator.getHistory());
      ProgressChecker freshChecker = new ProgressChecker(fresh.simulator, freshProbes, Map.of());
      fresh.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 1 || receiver == 1);
      fresh.loop.runFor(ScriptedCluster.SECOND_MICROS);
      fresh.cluster.getNodes().forEach(node -> node.reportRefusedConnection(1));
      fresh.loop.runFor(2 * ScriptedCluster.SECOND_MICROS);
      fresh.getNode(0, 2).crashNode();
      fresh.cluster.getNetwork().setFilter((_, _, _) -> false);
      fresh.loop.runFor(delayMicros);
      fresh.getNode(0, 1).getProcess().listThreads().forEach(thread -> thread.stallFor(300_000));
      fresh.loop.runFor(250_000);
      freshChecker.requireMajorityProgress(fresh.cluster.getNodes().subList(0, 2));

      assertThat(freshChecker.getCounters()).containsEntry("attested_groups", 1L);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "35, false", "1, true"})
  void findsMajorityThatWaitsAfterCrashWithoutReboot(int silenceSeconds, boolean isFullStop) {
    crashMajority(silenceSeconds, 0);
    if (isFullStop) {
      script.getNode(0, 0).crashNode();
    }
    script.cluster.getNodes().forEach(node -> node.setRestartRecord(RestartRecord.NONE));

    assertThatThrownBy(checker::requireMajorityProgress).hasMessageStartingWith("NO_PROGRESS");
  }

  @Test
  void attestsNodeThatLearnsOfItsSuspensionAfterRepair() {
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 1 || receiver == 1);
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);
    script.cluster.getNodes().forEach(node -> node.reportRefusedConnection(1));
    script.loop.runFor(2 * ScriptedCluster.SECOND_MICROS);
    script.getNode(0, 2).replaceDisk(script.getNode(0, 2).createEmptyDisk());
    assertThat(script.getNode(0, 1).isVoting()).isTrue();
    checker.requireMajorityProgress();

    assertThat(checker.getCounters()).containsEntry("attested_groups", 1L);
  }

  @Test
  void attestsNodeWhoseSuspensionIsReportedJustAfterRepair() {
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 1 || receiver == 1);
    script.loop.runFor(2 * ScriptedCluster.SECOND_MICROS);
    script.cluster.getNodes().forEach(node -> node.reportRefusedConnection(1));
    script.loop.runUntil(
        () -> !script.getNode(0, 0).getRecoveryStatus().suspendedMembers().isEmpty(),
        ScriptedCluster.SECOND_MICROS);
    script.getNode(0, 2).crashNode();
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    checker.requireMajorityProgress(script.cluster.getNodes().subList(0, 2));

    assertThat(checker.getCounters()).containsEntry("attested_groups", 1L);
  }

  @Test
  void findsSuspensionThatFollowsRepair() {
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 1 || receiver == 1);
    script.loop.scheduleTask(
        ScriptedCluster.SECOND_MICROS,
        () -> script.cluster.getNodes().forEach(node -> node.reportRefusedConnection(1)));
    script.loop.scheduleTask(
        3 * ScriptedCluster.SECOND_MICROS,
        () ->
            script
                .cluster
                .getNetwork()
                .setFilter((sender, receiver, _) -> sender == 2 || receiver == 2));

    assertThatThrownBy(
            () -> checker.requireMajorityProgress(script.cluster.getNodes().subList(0, 2)))
        .hasMessageStartingWith("NO_PROGRESS");
  }

  @ParameterizedTest
  @CsvSource({"1200", "2900"})
  void needsNoLongerWaitIfClocksOfShardsDiffer(long skewMillis) {
    ScriptedCluster shards = new ScriptedCluster(1, 2);
    ProbePlans shardProbes = new ProbePlans(shards.cluster, shards.simulator.getHistory());
    ProgressChecker shardChecker = new ProgressChecker(shards.simulator, shardProbes, Map.of());
    shards.getNode(0, 0).setClockError(-1000 * skewMillis);
    shards.loop.runFor(20 * ScriptedCluster.SECOND_MICROS);

    shardChecker.requireMajorityProgress();

    assertThat(shardChecker.getCounters()).isEmpty();
  }

  private void crashMajority(int silenceSeconds, int rebootPercent) {
    script.cluster.setRebootPercent(rebootPercent);
    for (int peer = 0; peer < 2; peer++) {
      script.cluster.getNetwork().changeCut(2, peer, 1);
      script.cluster.getNetwork().changeCut(peer, 2, 1);
    }
    // The checker does not select a node with a damaged disk for the majority.
    script.getNode(0, 2).replaceDisk(script.getNode(0, 2).createEmptyDisk());
    script.loop.runFor(silenceSeconds * ScriptedCluster.SECOND_MICROS);
    script.getNode(0, 1).crashNode();
  }
}
