package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.ScriptedMember.createBallot;
import static com.nightjar.skyway.replication.ScriptedMember.createHorizon;
import static com.nightjar.skyway.replication.ScriptedMember.createPayload;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare interleavings of suspensions and proxies, as one member sees them. */
class ProxyScheduleTest {
  private static final long BALLOT = createBallot(1, 1);
  private static final long SUSPENDED_INCARNATION = (2L << 40) - 1;
  private static final int SUSPENDED_MEMBER = 2;
  private static final int MASK = 1 << SUSPENDED_MEMBER;
  private static final RecoveryReport SYNCED =
      new RecoveryReport(true, false, false, 0, MASK, 0, false, false, false, false);
  private static final RecoveryReport HOLDER =
      new RecoveryReport(true, false, false, 0, MASK, MASK, false, false, false, false);

  @Test
  void holdsProxyOnlyAfterSyncingWhatSuspendedMemberMayHaveCommitted() {
    ScriptedMember member = createVoterWithSuspendedPeer(3);
    member.receiveVotes(BALLOT, 2, 1);
    assertThat(syncAndGetProxyMask(member)).isZero();
    member.receiveFrame(1, createFrameWithLog(member));
    member.flushAfter(10_000);
    assertThat(member.lastFrame.report().recovery().proxyMask()).isZero();
    assertThat(syncAndGetProxyMask(member)).isEqualTo(MASK);

    member.incarnations[SUSPENDED_MEMBER]++;
    member.receiveVotes(BALLOT, 2, 1);
    assertThat(syncAndGetProxyMask(member)).isZero();
  }

  @Test
  void holdsProxyOnlyAfterMajorityOfVotersHasSyncedSuspension() {
    ScriptedMember member = createVoterWithSuspendedPeer(5);
    member.receiveReport(1, 0, LogTail.EMPTY);
    member.receiveFrame(3, member.createFrame(false, StreamReport.EMPTY, List.of()));
    member.peerRecoveryReport =
        new RecoveryReport(true, false, false, 0, 0, 0, false, false, false, false);
    member.receiveReport(4, 0, LogTail.EMPTY);
    member.flushAfter(10_000);
    assertThat(member.lastFrame.report().recovery().suspendedMask()).isZero();
    assertThat(syncAndGetProxyMask(member)).isZero();
    assertThat(member.lastFrame.report().recovery().suspendedMask()).isEqualTo(MASK);
    member.peerRecoveryReport = SYNCED;
    member.receiveReport(4, 0, LogTail.EMPTY);
    assertThat(syncAndGetProxyMask(member)).isEqualTo(MASK);
  }

  @Test
  void holdsNoProxyFromReportWithFenceOrLimit() {
    ScriptedMember member = createVoterWithSuspendedPeer(3);
    for (FenceState state :
        List.of(
            new FenceState(new Fence(BALLOT, 1, 1), CommitLimit.NONE),
            new FenceState(Fence.NONE, new CommitLimit(BALLOT, 1, false)))) {
      member.receiveReports(new StreamReport(BALLOT, LogTail.EMPTY, 0, state), 1);
      assertThat(syncAndGetProxyMask(member)).isZero();
    }
    member.receiveReport(1, BALLOT, LogTail.EMPTY);
    assertThat(syncAndGetProxyMask(member)).isEqualTo(MASK);
  }

  @Test
  void forgetsVoteOfSuspendedMember() {
    ScriptedMember member = ScriptedMember.createVoter(5, 1);
    Frame vote = createFrameWithLog(member);
    member.receiveFrame(SUSPENDED_MEMBER, vote);
    member.syncAndFlush();
    member.incarnations[SUSPENDED_MEMBER] = SUSPENDED_INCARNATION;
    member.receiveVotes(BALLOT, 2, 1);
    member.receiveFrame(SUSPENDED_MEMBER, vote);
    assertThat(member.committedPositions).isEmpty();
    member.receiveVotes(BALLOT, 2, 3);
    assertThat(member.committedPositions).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsProxyUnlessAnotherPeerKnowsThatItsMemberReturned(boolean hasReturned) {
    ScriptedMember member = new ScriptedMember(5, 1);
    for (int round = 0; round < 5; round++) {
      member.incarnations[SUSPENDED_MEMBER] = SUSPENDED_INCARNATION;
      member.peerRecoveryReport = HOLDER;
      member.receiveReport(1, BALLOT, LogTail.EMPTY);
      member.incarnations[SUSPENDED_MEMBER] += hasReturned ? 1 : 0;
      member.peerRecoveryReport =
          new RecoveryReport(true, false, false, 0, 0, 0, false, false, false, false);
      for (int peer = 3; peer < 5; peer++) {
        member.receiveFrame(peer, member.createFrame(false, StreamReport.EMPTY, List.of()));
      }
      member.syncAndFlush();
    }
    assertThat(member.replicator.isVoting()).isEqualTo(!hasReturned);
  }

  private static ScriptedMember createVoterWithSuspendedPeer(int memberCount) {
    ScriptedMember member = ScriptedMember.createVoter(memberCount, 1);
    member.incarnations[SUSPENDED_MEMBER] = SUSPENDED_INCARNATION;
    member.peerRecoveryReport = SYNCED;
    return member;
  }

  private static Frame createFrameWithLog(ScriptedMember member) {
    List<LogEntry> entries = List.of(createHorizon(BALLOT, 800), createPayload(BALLOT, 100));
    return member.createFrame(
        true,
        new StreamReport(BALLOT, new LogTail(BALLOT, 2), 0),
        List.of(new Segment(1, BALLOT, 0, 0, 0, 0, entries)));
  }

  private static int syncAndGetProxyMask(ScriptedMember member) {
    member.syncAndFlush();
    return member.lastFrame.report().recovery().proxyMask();
  }
}
