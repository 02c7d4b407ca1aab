package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** When frames are sent in a group of 12. Peers 3 and 9 complete the majority of member 0. */
class FrameTimingTest {
  private final SimulatedGroup group = SimulatedGroup.startGroup(12);
  private final SimulatedMember owner = group.getMember(0);

  @Test
  void commitsWithinOneMajorityRoundTripAndTwoFlushesUnderLoad() {
    group.appendIntervalMicros = 100;
    long floorMicros = 2 * group.network.delayMicros[0][3] + owner.syncMicros;
    for (int count = 0; count < 20; count++) {
      long startMicros = group.getNowMicros();
      SimulatedEntry entry = owner.appendEntry(0, 16);
      group.runFor(100_300);
      assertThat(owner.listener.commitTimesMicros.get(entry.id()) - startMicros)
          .isBetween(floorMicros, floorMicros + 2 * group.flushIntervalMicros);
    }
  }

  @Test
  void sendsOnlyHeartbeatsAndSyncsHorizonsTogetherWhenIdle() {
    group.appendIntervalMicros = 0;
    group.runFor(SECOND_MICROS);
    assertThat(Arrays.stream(countFramesOfOneSecond()).sum()).isBetween(11 * 40L, 11 * 80L);
    assertThat(owner.syncCount).isBetween(10L, 22L);
  }

  @Test
  void defersFramesOnlyOnLinksThatNoCommitWaitsFor() {
    group.appendIntervalMicros = 100;
    long[] frameCounts = countFramesOfOneSecond();
    long flushCount = SECOND_MICROS / group.flushIntervalMicros;
    assertThat(frameCounts[3]).isGreaterThan(flushCount);
    assertThat(frameCounts[1]).isBetween(flushCount / 4, flushCount / 3);
    assertThat(frameCounts[6]).isBetween(flushCount / 4, flushCount / 3);
  }

  @Test
  void givesVotesTheSlackThatEntriesHaveNotUsed() {
    VerdictTimer timer = new VerdictTimer(1, 3_000);
    timer.submitIntervalMicros = 100;
    for (SimulatedMember member : timer.group.members) {
      Arrays.fill(member.sentFrameCounts, 0);
      member.syncCount = 0;
    }
    timer.runLoad(SECOND_MICROS);

    long frameCount = 0;
    long syncCount = 0;
    for (SimulatedMember member : timer.group.members) {
      frameCount += Arrays.stream(member.sentFrameCounts).sum();
      syncCount += member.syncCount;
    }
    assertThat(frameCount).isLessThan(20_500);
    assertThat(syncCount).isLessThan(4_500);
    assertThat(timer.measureLatencyMicros(_ -> true, 0.99)).isLessThan(89_500);
  }

  @Test
  void relaysNoBacklogOfLeaderThatStalls() {
    VerdictTimer timer = new VerdictTimer(1, 3_000);
    timer.payloadBytesByMember = member -> member == 5 ? 2_000 : 16;
    timer.submitIntervalMicros = 200;
    long steadyBytes = countBytesOfOtherMembers(timer, 5);

    timer.pauseRepeatedly(5, 60_000, 250_000);

    assertThat(countBytesOfOtherMembers(timer, 5)).isLessThan(steadyBytes * 3 / 2);
  }

  @Test
  void stopsDeferringFramesToSubstituteOfCrashedVoters() {
    group.appendIntervalMicros = 100;
    group.getMember(3).crashProcess();
    group.getMember(9).crashProcess();
    group.runFor(SECOND_MICROS);
    assertThat(countFramesOfOneSecond()[4])
        .isGreaterThan(SECOND_MICROS / group.flushIntervalMicros);
  }

  @Test
  void requestsUrgentSyncOnlyFromVotersThatCompleteMajority() {
    group.appendIntervalMicros = 0;
    group.runFor(SECOND_MICROS);
    group.members.forEach(member -> member.syncWakeupCount = 0);
    owner.appendEntry(0, 16);
    group.runFor(SECOND_MICROS / 10);
    assertThat(group.members.stream().filter(member -> member.syncWakeupCount > 0))
        .containsExactly(group.getMember(3), group.getMember(9));
  }

  @Test
  void pacesFetchResponsesToRejoiningMember() {
    group.payloadBytes = 4_000;
    group.appendIntervalMicros = 500;
    group.getMember(1).crashProcess();
    group.runFor(3 * SECOND_MICROS);
    group.appendIntervalMicros = 0;
    group.startAllMembers();
    long maxBytesPerFlush = 0;
    for (int count = 0; count < 500; count++) {
      long startCount = countBulkBytes();
      group.runFor(group.flushIntervalMicros);
      maxBytesPerFlush = Math.max(maxBytesPerFlush, countBulkBytes() - startCount);
    }
    assertThat(countBulkBytes()).isGreaterThan(15 << 20);
    assertThat(maxBytesPerFlush).isLessThan(4L * FetchResponder.CHUNK_BYTES);
    group.verifyConvergence();
  }

  @Test
  void sendsNoEntriesThatSnapshotCovers() {
    group.payloadBytes = 1_000;
    group.appendIntervalMicros = 1_000;
    group.getMember(1).crashProcess();
    group.runFor(Timing.RETENTION_MICROS + SECOND_MICROS);
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    // The logs retain 8 MB.
    assertThat(countBulkBytes()).isLessThan(2 << 20);
    group.verifyConvergence();
  }

  private static long countBytesOfOtherMembers(VerdictTimer timer, int excludedMember) {
    long[][] wireBytes = timer.connections.wireBytes;
    Arrays.stream(wireBytes).forEach(row -> Arrays.fill(row, 0));
    timer.runLoad(SECOND_MICROS);
    Arrays.fill(wireBytes[excludedMember], 0);
    return Arrays.stream(wireBytes).flatMapToLong(Arrays::stream).sum();
  }

  private long countBulkBytes() {
    return group.members.stream().mapToLong(member -> member.sentBulkByteCount).sum();
  }

  private long[] countFramesOfOneSecond() {
    Arrays.fill(owner.sentFrameCounts, 0);
    owner.syncCount = 0;
    group.runFor(SECOND_MICROS);
    return owner.sentFrameCounts.clone();
  }
}
