package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.ScriptedMember.createBallot;
import static com.nightjar.skyway.replication.ScriptedMember.createHorizon;
import static com.nightjar.skyway.replication.ScriptedMember.createPayload;
import static com.nightjar.skyway.replication.ScriptedMember.getPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Rare interleavings as the owner of stream 0 sees them, in a group of 3. */
class LeaderScheduleTest {
  private static final long OLD_BALLOT = createBallot(1, 0);
  private static final byte[] PAYLOAD = {1};

  /** Ratis 1261 counted the vote of a reformatted replica in an election. */
  @Test
  void countsNoPromiseOfRecoveringMember() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    long ballot = syncCandidacy(member);
    StreamReport promise = new StreamReport(ballot, LogTail.EMPTY, 0);
    member.receiveFrame(1, member.createFrame(false, promise, List.of()));
    member.syncAndFlush();
    assertThat(member.replicator.canAppend()).isFalse();
    member.receiveReport(1, ballot, LogTail.EMPTY);
    member.syncAndFlush();
    assertThat(member.replicator.canAppend()).isTrue();
  }

  @Test
  void leadsOnlyAfterAdoptingHighestPromisedLog() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    long ballot = syncCandidacy(member);
    member.receiveReport(1, ballot, new LogTail(OLD_BALLOT, 1));
    member.syncAndFlush();
    assertThat(member.replicator.canAppend()).isFalse();
    member.receiveLog(2, 0, 0, createHorizon(OLD_BALLOT, 800));
    member.syncAndFlush();
    assertThat(member.replicator.canAppend()).isTrue();
  }

  /** CockroachDB 66512 began a lease below a timestamp that an earlier lease had closed. */
  @Test
  void stampsAboveEveryInheritedHorizonAndEntry() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    member.receiveLog(2, 0, 0, createHorizon(OLD_BALLOT, 800), createPayload(OLD_BALLOT, 900));
    winElection(member);
    assertThat(member.replicator.getLowestAppendPosition()).isEqualTo(getPosition(900) + 1);
  }

  /** CockroachDB 62570 treated the start of a lease as closed before that was safe. */
  @Test
  void sendsNoWatermarkUnderInheritedHorizon() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    member.receiveLog(2, 1, 0, createHorizon(OLD_BALLOT, 800));
    winElection(member);
    member.syncAndFlush();
    assertThat(member.watermark).isZero();
  }

  @Test
  void holdsWatermarkAtCommittedHorizon() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    member.receiveVotes(winElection(member), 1, 1);
    long horizon = member.lastFrame.segments().getFirst().entries().getFirst().position;
    member.syncAndFlush();
    assertThat(member.watermark).isBetween(getPosition(0), horizon - 1);
    member.flushAfter(5_000_000);
    assertThat(member.watermark).isEqualTo(horizon);
  }

  /** CockroachDB 63672 closed a timestamp while writes with lower stamps were still to come. */
  @Test
  void rejectsEntryAtOrBelowSentWatermark() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    member.receiveVotes(winElection(member), 1, 1);
    long stamp = member.replicator.getLowestAppendPosition();
    member.syncAndFlush();
    assertThat(member.watermark).isGreaterThan(stamp);
    assertThatThrownBy(() -> member.replicator.appendEntry(member.watermark, PAYLOAD))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("position is " + member.watermark);
  }

  /** CockroachDB 48561 stopped closing timestamps after it adopted another node's epoch. */
  @Test
  void leadsAgainAfterLearningOfHigherIncarnationOfItself() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    long ballot = winElection(member);
    member.incarnations[0] += 5L << 40;
    member.receiveReport(1, ballot, LogTail.EMPTY);
    assertThat(member.replicator.isVoting()).isFalse();
    assertThat(member.replicator.canAppend()).isFalse();
    member.syncAndFlush();
    member.receiveReport(1, ballot, LogTail.EMPTY);
    member.receiveReport(2, ballot, LogTail.EMPTY);
    member.syncAndFlush();
    assertThat(winElection(member)).isGreaterThan(ballot);
    assertThat(member.replicator.getStatus().incarnation()).isEqualTo(7);
  }

  /** etcd 14370 acknowledged in a cluster of one before its log was durable. */
  @Test
  void commitsInGroupOfOneOnlyAfterSync() {
    ScriptedMember member = new ScriptedMember(1, 0);
    member.syncAndFlush();
    member.syncAndFlush();
    long position = member.replicator.getLowestAppendPosition();
    member.replicator.appendEntry(position, PAYLOAD);
    member.flushAfter(10_000);
    member.flushAfter(10_000);
    assertThat(member.committedPositions).isEmpty();
    member.syncAndFlush();
    assertThat(member.committedPositions).containsExactly(position);
  }

  @Test
  void truncatesLogToLimitOfPromiseInRecordOfFirstEntry() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    member.receiveLog(2, 1, 0, createHorizon(OLD_BALLOT, 800), createPayload(OLD_BALLOT, 20));
    long ballot = winElectionWithLimit(member);
    member.syncAndFlush();
    assertThat(member.getSentReport().tail()).isEqualTo(new LogTail(ballot, 2));
    assertThat(member.replicator.getLowestAppendPosition()).isGreaterThan(getPosition(800));
    member.receiveVotes(ballot, 2, 1);
    assertThat(member.discardedPositions).containsExactly(getPosition(20));
  }

  @Test
  void ignoresLimitOfBallotBeforeItsTail() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    long tailBallot = createBallot(2, 0);
    member.receiveLog(
        2,
        0,
        0,
        createHorizon(OLD_BALLOT, 800),
        createHorizon(tailBallot, 900),
        createPayload(tailBallot, 850));
    member.syncAndFlush();
    long ballot = winElectionWithLimit(member);
    assertThat(ballot).isGreaterThan(tailBallot);
    member.receiveVotes(ballot, 4, 1, 2);
    assertThat(member.committedPositions).containsExactly(getPosition(850));
  }

  @Test
  void stopsAppendingAndSuspectsOwnBallotOnceItHasLimit() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    long ballot = winElection(member);
    FenceState fenced = new FenceState(new Fence(ballot, 1, getPosition(900)), CommitLimit.NONE);
    member.receiveReports(new StreamReport(ballot, new LogTail(ballot, 1), 0, fenced), 1, 2);
    member.syncAndFlush();
    member.receiveVotes(ballot, 1, 1, 2);
    member.syncAndFlush();
    assertThat(member.replicator.canAppend()).isFalse();
    assertThat(MemberMasks.containsMember(member.lastFrame.report().suspectMask(), 0)).isTrue();
  }

  @Test
  void limitsWatermarkLeadToCommittedHorizonAndStampsAboveItAfterLeadEnds() {
    ScriptedMember member = ScriptedMember.createVoter(3, 0);
    long ballot = winElection(member);
    long horizon = member.lastFrame.segments().getFirst().entries().getFirst().position;
    member.peerLinkReport = new LinkReport(0, 0, 0, WatermarkLead.MAX_LEAD_MICROS, 0, 0, false);
    for (int count = 0; count < 10; count++) {
      member.receiveVotes(ballot, 1, 1, 2);
      member.flushAfter(Timing.LAG_REFRESH_INTERVAL_MICROS);
    }
    assertThat(member.watermark).isEqualTo(horizon);
    member.peerLinkReport = LinkReport.EMPTY;
    member.receiveVotes(ballot, 1, 1, 2);
    member.flushAfter(Timing.LAG_REFRESH_INTERVAL_MICROS);
    assertThat(member.replicator.getClockMicros()).isLessThan(Positions.getMicros(horizon));
    assertThat(member.replicator.getLowestAppendPosition()).isEqualTo(horizon + 1);
  }

  /** Wins with a promise that limits {@link #OLD_BALLOT} to its first entry. */
  private static long winElectionWithLimit(ScriptedMember member) {
    long ballot = syncCandidacy(member);
    FenceState limited = new FenceState(Fence.NONE, new CommitLimit(OLD_BALLOT, 1, true));
    member.receiveReports(new StreamReport(ballot, new LogTail(OLD_BALLOT, 1), 0, limited), 1);
    member.syncAndFlush();
    return ballot;
  }

  private static long syncCandidacy(ScriptedMember member) {
    member.syncAndFlush();
    return member.getSentReport().promisedBallot();
  }

  private static long winElection(ScriptedMember member) {
    long ballot = syncCandidacy(member);
    member.receiveReport(1, ballot, LogTail.EMPTY);
    member.syncAndFlush();
    assertThat(member.replicator.canAppend()).isTrue();
    return ballot;
  }
}
