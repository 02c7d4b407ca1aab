package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.ScriptedMember.createBallot;
import static com.nightjar.skyway.replication.ScriptedMember.createHorizon;
import static com.nightjar.skyway.replication.ScriptedMember.createPayload;
import static com.nightjar.skyway.replication.ScriptedMember.getPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The rules of the fence as a follower of stream 1 sees them, in a group of 5. */
class FenceScheduleTest {
  private static final long BALLOT = createBallot(1, 1);
  private static final long NEXT_BALLOT = createBallot(2, 2);
  private static final LogEntry HORIZON = createHorizon(BALLOT, 800);
  private static final LogEntry PAYLOAD = createPayload(BALLOT, 20);

  private final ScriptedMember member = ScriptedMember.createVoter(5, 1);

  @Test
  void reportsFenceAfterItsSyncAndVotesForNothingBeyondIt() {
    member.receiveLog(1, 1, 0, HORIZON);
    hearOnlyPeers(2, 3, 4);
    assertThat(getSentFence()).isEqualTo(Fence.NONE);
    member.syncAndFlush();
    assertThat(getSentFence()).isEqualTo(new Fence(BALLOT, 1, HORIZON.position));
    member.receiveLog(1, 1, 0, HORIZON, PAYLOAD);
    member.syncAndFlush();
    member.receiveVotes(BALLOT, 2, 1, 2);
    assertThat(member.committedPositions).isEmpty();
    member.receiveVotes(BALLOT, 2, 3);
    assertThat(member.committedPositions).containsExactly(PAYLOAD.position);
  }

  @Test
  void fencesNothingWhileMostPeersAreSilent() {
    member.receiveLog(1, 1, 0, HORIZON);
    hearOnlyPeers(2);
    member.syncAndFlush();
    assertThat(getSentFence()).isEqualTo(Fence.NONE);
  }

  @Test
  void releasesFenceOnlyWhenHorizonBeyondTheSpanCommits() {
    member.receiveLog(1, 1, 0, HORIZON);
    hearOnlyPeers(2, 3, 4);
    LogEntry[] log = {HORIZON, createHorizon(BALLOT, 1_090), createHorizon(BALLOT, 1_110)};
    member.receiveLog(1, 2, getPosition(500), log);
    syncChanges();
    assertThat(getSentFence().index()).isEqualTo(1);
    member.receiveLog(1, 3, 0, log);
    syncChanges();
    assertThat(getSentFence()).isEqualTo(Fence.NONE);
  }

  @Test
  void keepsFenceAtSealThatLiesBelowCommittedHorizon() {
    member.receiveLog(1, 2, 0, HORIZON, LogEntry.createSeal(BALLOT, getPosition(10)));
    hearOnlyPeers(2, 3, 4);
    member.receiveVotes(BALLOT, 2, 1);
    syncChanges();
    assertThat(getSentFence()).isEqualTo(new Fence(BALLOT, 2, HORIZON.position));
  }

  @Test
  void recordsHighestIndexOfMajorityOfFencesWithoutClosingStream() {
    member.receiveLog(1, 1, 0, HORIZON, PAYLOAD);
    member.receiveReports(createFenceReport(1, 800), 2, 3);
    syncChanges();
    assertThat(getSentLimit()).isEqualTo(CommitLimit.NONE);
    member.receiveReports(createFenceReport(2, 800), 4);
    syncChanges();
    assertThat(getSentLimit()).isEqualTo(new CommitLimit(BALLOT, 2, false));
    assertThat(member.watermark).isZero();
  }

  @Test
  void countsNoFenceThatMayHaveBeenReleased() {
    member.receiveReports(createFenceReport(1, 800), 2);
    member.receiveReports(createFenceReport(9, 1_110), 3, 4);
    syncChanges();
    assertThat(getSentLimit()).isEqualTo(CommitLimit.NONE);
  }

  @Test
  void countsNoInheritedFence() {
    member.receiveReports(createFenceReport(0, 800), 2);
    member.receiveReports(createFenceReport(1, 800), 3, 4);
    syncChanges();
    assertThat(getSentLimit()).isEqualTo(CommitLimit.NONE);
  }

  @Test
  void countsNoFenceOfEarlierIncarnation() {
    member.receiveReports(createFenceReport(1, 800), 2, 3);
    member.incarnations[2]++;
    member.receiveReports(createFenceReport(1, 800), 4);
    syncChanges();
    assertThat(getSentLimit()).isEqualTo(CommitLimit.NONE);
  }

  @Test
  void recordsNoLimitAfterPromisingLaterBallot() {
    member.receiveLog(1, 1, 0, HORIZON);
    member.receiveReport(1, NEXT_BALLOT, new LogTail(BALLOT, 1));
    member.receiveReports(createFenceReport(1, 800), 2, 3, 4);
    syncChanges();
    assertThat(getSentLimit()).isEqualTo(CommitLimit.NONE);
  }

  @Test
  void closesAtCommittedHorizonOnMajorityOfLimitsThatAreNotInherited() {
    member.receiveLog(1, 1, 0, HORIZON, createHorizon(BALLOT, 900));
    member.receiveReports(createLimitReport(2, false), 2, 3);
    member.receiveReports(createLimitReport(2, true), 4);
    syncChanges();
    assertThat(member.watermark).isZero();
    member.receiveReports(createLimitReport(2, false), 1);
    syncChanges();
    assertThat(member.watermark).isEqualTo(HORIZON.position);
  }

  @Test
  void closesOnlyWithEveryEntryThroughHighestLimit() {
    member.receiveLog(1, 1, 0, HORIZON);
    member.receiveReports(createLimitReport(1, false), 2, 3);
    member.receiveReports(createLimitReport(2, false), 4);
    syncChanges();
    assertThat(member.watermark).isZero();
    member.receiveLog(1, 1, 0, HORIZON, PAYLOAD);
    syncChanges();
    assertThat(member.seenPositions).containsExactly(PAYLOAD.position);
    assertThat(member.watermark).isEqualTo(HORIZON.position);
  }

  @Test
  void hidesPayloadBelowRelayedWatermarkAndStopsIfItCommits() {
    member.receiveLog(2, 1, HORIZON.position, HORIZON);
    member.receiveLog(1, 1, 0, HORIZON, PAYLOAD, createPayload(BALLOT, 801));
    assertThat(member.seenPositions).containsExactly(getPosition(801));
    assertThatThrownBy(() -> member.receiveLog(1, 2, 0, HORIZON, PAYLOAD))
        .hasMessageContaining("committed position " + PAYLOAD.position + " after it was closed");
  }

  @Test
  void keepsFenceAndLimitUntilEntryOfLaterBallotCommits() {
    recordOwnFenceAndLimit();
    LogEntry seal = LogEntry.createSeal(NEXT_BALLOT, getPosition(400));
    member.receiveLog(2, 1, 0, HORIZON, seal);
    syncChanges();
    assertThat(getSentFence().ballot()).isEqualTo(BALLOT);
    assertThat(getSentLimit().ballot()).isEqualTo(BALLOT);
    member.receiveLog(2, 2, 0, HORIZON, seal);
    syncChanges();
    assertThat(member.getSentReport().fences()).isEqualTo(FenceState.NONE);
  }

  @Test
  void inheritsOwnFenceAndLimitAtRestart() {
    recordOwnFenceAndLimit();
    verifyInheritanceAtRestart();
  }

  @Test
  void keepsFenceAndLimitInCheckpoint() {
    recordOwnFenceAndLimit();
    member.receiveReport(2, NEXT_BALLOT, new LogTail(BALLOT, 1));
    member.flushAfter(2 * Timing.RETENTION_MICROS);
    member.syncAndFlush();
    verifyInheritanceAtRestart();
  }

  @Test
  void inheritsHighestFenceAndLowestLimitOfAnswersAndSyncsThemBeforeVoting() {
    member.receiveLog(1, 1, 0, HORIZON, PAYLOAD);
    member.syncAndFlush();
    member.restartProcess(0);
    member.receiveReports(createLimitReport(1, false), 1);
    member.receiveReports(createLimitReport(2, false), 2);
    member.receiveReports(createFenceReport(2, 900), 3);
    member.receiveReports(createFenceReport(1, 800), 4);
    member.flushAfter(10_000);
    assertThat(member.replicator.isVoting()).isFalse();
    member.syncAndFlush();
    assertThat(member.replicator.isVoting()).isTrue();
    assertThat(getSentFence().position()).isEqualTo(getPosition(900));
    assertThat(getSentLimit()).isEqualTo(new CommitLimit(BALLOT, 1, true));
    assertThat(member.getSentReport().getVoteIndex(BALLOT)).isZero();
  }

  @Test
  void suspectsLiveOwnerOnceNoMajorityIsWithoutFence() {
    member.receiveLog(1, 1, HORIZON.position, HORIZON);
    member.receiveReports(createFenceReport(0, 800), 2, 3);
    syncChanges();
    assertThat(isStreamSuspected()).isFalse();
    member.receiveReports(createFenceReport(0, 800), 4);
    syncChanges();
    assertThat(isStreamSuspected()).isTrue();
  }

  private void verifyInheritanceAtRestart() {
    member.restartProcess(0);
    member.receiveVotes(BALLOT, 1, 2, 3, 4);
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isTrue();
    assertThat(getSentFence()).isEqualTo(new Fence(BALLOT, 0, HORIZON.position));
    assertThat(getSentLimit()).isEqualTo(new CommitLimit(BALLOT, 1, true));
  }

  private void recordOwnFenceAndLimit() {
    member.receiveLog(1, 1, 0, HORIZON);
    hearOnlyPeers(2, 3, 4);
    member.receiveReports(createFenceReport(1, 800), 2, 3);
    syncChanges();
    assertThat(getSentLimit()).isEqualTo(new CommitLimit(BALLOT, 1, false));
  }

  /** Lets the fence timeout pass for every other peer. */
  private void hearOnlyPeers(int... peers) {
    for (int count = 0; count < 9; count++) {
      member.receiveVotes(BALLOT, 1, peers);
      member.flushAfter(10_000);
    }
  }

  private void syncChanges() {
    member.syncAndFlush();
    member.syncAndFlush();
  }

  private boolean isStreamSuspected() {
    return MemberMasks.containsMember(member.lastFrame.report().suspectMask(), member.stream);
  }

  private Fence getSentFence() {
    return member.getSentReport().fences().fence();
  }

  private CommitLimit getSentLimit() {
    return member.getSentReport().fences().limit();
  }

  private static StreamReport createFenceReport(long index, long offsetMillis) {
    Fence fence = new Fence(BALLOT, index, getPosition(offsetMillis));
    return new StreamReport(
        BALLOT, new LogTail(BALLOT, 1), 0, new FenceState(fence, CommitLimit.NONE));
  }

  private static StreamReport createLimitReport(long index, boolean isInherited) {
    CommitLimit limit = new CommitLimit(BALLOT, index, isInherited);
    return new StreamReport(BALLOT, new LogTail(BALLOT, 1), 0, new FenceState(Fence.NONE, limit));
  }
}
