package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts, restarts and catch-up. All times are simulated. */
class RecoveryTest extends ClusterVersionsTest {
  @Test
  void waitsForEveryMemberAtFirstStart() {
    SimulatedGroup group = createGroup(12, 1);
    group.members.subList(0, 11).forEach(SimulatedMember::startProcess);
    group.runFor(2 * SECOND_MICROS);
    assertThat(group.members.subList(0, 11)).noneMatch(member -> member.replicator.isVoting());
    assertThat(group.getMember(0).replicator.getStatus().recoveryDetail())
        .contains("11 of 12 members", "missing: m11", "first start", "skyway cluster bootstrap");
    group.startAllMembers();
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 12})
  void losesNothingWhenAllMembersRestart(int memberCount) {
    SimulatedGroup group = startGroup(memberCount);
    assertThat(group.checker.getCommittedCount()).isGreaterThan(100);
    group.members.forEach(SimulatedMember::crashProcess);
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void needsElevenDisksAfterMajorityRestartAndToleratesFiveEmptyOnes() {
    SimulatedGroup group = startGroup(12);
    group.members.forEach(SimulatedMember::crashProcess);
    group.members.subList(0, 5).forEach(member -> member.replaceDisk(new SimulatedDisk()));
    group.members.subList(0, 10).forEach(SimulatedMember::startProcess);
    group.runFor(3 * SECOND_MICROS);
    assertThat(group.members.subList(0, 10)).noneMatch(member -> member.replicator.isVoting());
    group.getMember(10).startProcess();
    group.verifyConvergence();
  }

  @Test
  void startsFromRestoredStoresThatDifferAndStampsAboveTheHighest() {
    SimulatedGroup group = createGroup(3, 1);
    long highestPosition = (group.getWallMicros() + 2 * SECOND_MICROS) << 10;
    group.getMember(1).disk.storedPosition = highestPosition / 2;
    group.getMember(2).disk.storedPosition = highestPosition;
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    for (SimulatedMember member : group.members) {
      assertThat(member.disk.storedPosition).isGreaterThanOrEqualTo(highestPosition);
      assertThat(member.replicator.getLowestAppendPosition()).isGreaterThan(highestPosition);
    }
    assertThat(group.getMember(0).listener.snapshotRequestCount).isPositive();
    group.verifyConvergence();
  }

  @Test
  void catchesUpAfterShortGapWithBulkFramesAndNoSnapshot() {
    SimulatedGroup group = startGroup(3);
    group.payloadBytes = 10_000;
    group.getMember(0).crashProcess();
    group.runFor(5 * SECOND_MICROS);
    group.startAllMembers();
    group.verifyConvergence();
    assertThat(group.getMember(0).listener.snapshotRequestCount).isZero();
    assertThat(group.members).anyMatch(member -> member.sentBulkFrameCount > 1);
  }

  @Test
  void catchesUpWithStreamThatGrowsByTenMegabytesEachSecond() {
    SimulatedGroup group = startGroup(3);
    group.appendIntervalMicros = 0;
    group.getMember(2).crashProcess();
    for (int step = 0; step < 350; step++) {
      if (step == 150) {
        group.startAllMembers();
      }
      group.getMember(0).appendEntry(0, 100_000);
      group.runFor(10_000);
    }
    assertThat(group.getMember(2).canAppend()).isTrue();
    assertThat(group.getMember(2).listener.snapshotRequestCount).isZero();
  }

  @Test
  void requestsSnapshotAfterLongGapAndOvertakesMovingLogBase() {
    SimulatedGroup group = startGroup(3);
    group.network.scaleDelays(4);
    group.getMember(0).crashProcess();
    group.runFor(15 * SECOND_MICROS);
    group.startAllMembers();
    group.verifyConvergence();
    assertThat(group.getMember(0).listener.snapshotRequestCount).isPositive();
  }

  @Test
  void requestsSnapshotWhenStoreIsOlderThanTruncatedLog() {
    SimulatedGroup group = startGroup(3);
    group.runFor(12 * SECOND_MICROS);
    SimulatedMember member = group.getMember(0);
    member.crashProcess();
    member.replaceDisk(member.disk.copyWithStore(new SimulatedDisk()));
    member.startProcess();
    group.verifyConvergence();
    assertThat(member.listener.snapshotRequestCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000})
  void boundsLogSizeAndRestartsFromTruncatedLog(long appendIntervalMicros) {
    SimulatedGroup group = startGroup(3);
    group.appendIntervalMicros = appendIntervalMicros;
    group.runFor(15 * SECOND_MICROS);
    int recordCount = group.getMember(0).disk.records.size();
    group.runFor(45 * SECOND_MICROS);
    assertThat(group.getMember(0).disk.records.size()).isLessThan(recordCount * 3 / 2);
    group.members.forEach(SimulatedMember::crashProcess);
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void replicatesLargestPayload() {
    SimulatedGroup group = startGroup(3);
    group.getMember(2).crashProcess();
    SimulatedEntry first = group.getMember(0).appendEntry(0, Replicators.MAX_PAYLOAD_BYTES);
    SimulatedEntry second = group.getMember(0).appendEntry(0, Replicators.MAX_PAYLOAD_BYTES);
    group.runFor(SECOND_MICROS);
    group.startAllMembers();
    group.verifyConvergence();
    assertThat(group.getMember(2).disk.store).containsKeys(first.position(), second.position());
  }
}
