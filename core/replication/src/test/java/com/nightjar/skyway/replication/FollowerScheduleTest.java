package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.ScriptedMember.createBallot;
import static com.nightjar.skyway.replication.ScriptedMember.createHorizon;
import static com.nightjar.skyway.replication.ScriptedMember.createPayload;
import static com.nightjar.skyway.replication.ScriptedMember.getPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Rare interleavings as a follower of stream 1 sees them, in a group of 12. */
class FollowerScheduleTest {
  private static final long BALLOT_B = createBallot(1, 1);
  private static final long BALLOT_C = createBallot(2, 2);
  private static final long BALLOT_D = createBallot(3, 3);
  private static final LogEntry HORIZON = createHorizon(BALLOT_B, 800);
  private static final LogEntry ENTRY = createPayload(BALLOT_B, 50);

  private final ScriptedMember member = ScriptedMember.createVoter(12, 1);

  @Test
  void commitsAtSeventhDurableVote() {
    member.receiveLog(1, 0, 0, HORIZON, ENTRY);
    member.receiveVotes(BALLOT_B, 2, 1, 2, 3, 4, 5, 6);
    assertThat(member.committedPositions).isEmpty();
    member.syncAndFlush();
    assertThat(member.committedPositions).containsExactly(ENTRY.position);
  }

  @Test
  void keepsTruncatedEntryUndecidedUntilLaterBallotCommitsIt() {
    member.receiveLog(1, 1, getPosition(60), HORIZON, ENTRY);
    member.receiveLog(2, 1, 0, HORIZON, LogEntry.createSeal(BALLOT_C, getPosition(500)));
    member.syncAndFlush();
    assertThat(member.discardedPositions).isEmpty();
    assertThat(member.watermark).isEqualTo(getPosition(60));

    member.receiveLog(3, 3, 0, HORIZON, ENTRY, LogEntry.createSeal(BALLOT_D, getPosition(600)));
    assertThat(member.seenPositions).containsExactly(ENTRY.position);
    assertThat(member.committedPositions).containsExactly(ENTRY.position);
    assertThat(member.watermark).isEqualTo(HORIZON.position);
  }

  @Test
  void discardsTruncatedEntriesWhenCommittedEntryContradictsThem() {
    LogEntry second = createPayload(BALLOT_B, 51);
    member.receiveLog(1, 1, 0, HORIZON, ENTRY, second);
    member.receiveLog(2, 2, 0, HORIZON, LogEntry.createSeal(BALLOT_C, getPosition(900)));
    assertThat(member.discardedPositions).containsExactly(ENTRY.position, second.position);
    assertThat(member.watermark).isEqualTo(getPosition(900));
  }

  @Test
  void relaysNoWatermarkThatRestsOnTruncatedEntry() {
    member.receiveLog(1, 1, getPosition(60), HORIZON, ENTRY);
    assertThat(fetchSegment().watermark()).isEqualTo(getPosition(60));
    member.receiveLog(2, 1, 0, HORIZON, LogEntry.createSeal(BALLOT_C, getPosition(500)));
    assertThat(fetchSegment().watermark()).isZero();
  }

  @Test
  void ignoresWatermarkUntilGapBeforeItIsFilled() {
    Segment afterGap = new Segment(1, BALLOT_B, 1, 2, BALLOT_B, getPosition(60), List.of());
    member.receiveFrame(1, member.createFrame(true, StreamReport.EMPTY, List.of(afterGap)));
    assertThat(member.watermark).isZero();
    member.receiveLog(4, 0, 0, HORIZON, ENTRY);
    assertThat(member.watermark).isEqualTo(getPosition(60));
  }

  @Test
  void discardsCountedVotesOfMembersThatLostTheirDisks() {
    member.receiveLog(1, 0, 0, HORIZON, ENTRY);
    member.syncAndFlush();
    member.receiveVotes(BALLOT_B, 2, 1, 10, 11);
    member.incarnations[10]++;
    member.incarnations[11]++;
    member.receiveVotes(BALLOT_B, 2, 2, 3, 4, 5);
    assertThat(member.committedPositions).isEmpty();
    member.receiveVotes(BALLOT_B, 2, 10);
    assertThat(member.committedPositions).containsExactly(ENTRY.position);
  }

  @Test
  void ignoresDelayedVoteOfOlderIncarnation() {
    member.receiveLog(1, 0, 0, HORIZON, ENTRY);
    member.syncAndFlush();
    StreamReport vote = new StreamReport(BALLOT_B, new LogTail(BALLOT_B, 2), 0);
    Frame delayed = member.createFrame(true, vote, List.of());
    member.incarnations[11]++;
    member.receiveVotes(BALLOT_B, 2, 1, 2, 3, 4, 5);
    member.receiveFrame(11, delayed);
    assertThat(member.committedPositions).isEmpty();
  }

  /** Figure 8 of the Raft paper. EPaxos issue 20 confused the same two ballots. */
  @Test
  void countsNoCopyThatWasMadeUnderHigherPromise() {
    member.receiveLog(1, 0, 0, HORIZON, ENTRY);
    for (int peer = 1; peer < 12; peer++) {
      member.receiveReport(peer, BALLOT_D, new LogTail(BALLOT_B, 2));
    }
    member.syncAndFlush();
    assertThat(member.committedPositions).isEmpty();
  }

  @Test
  void keepsLogWhenDeposedLeaderSendsConflictingEntries() {
    member.receiveLog(2, 0, 0, HORIZON, LogEntry.createSeal(BALLOT_C, getPosition(500)));
    member.receiveLog(1, 0, 0, HORIZON, ENTRY);
    member.syncAndFlush();
    assertThat(member.getSentReport().tail()).isEqualTo(new LogTail(BALLOT_C, 2));
  }

  /** SOFAJRaft 1243 granted a vote that it had failed to save. */
  @Test
  void reportsPromiseOnlyAfterSync() {
    member.receiveReport(2, BALLOT_C, LogTail.EMPTY);
    member.flushAfter(10_000);
    assertThat(member.getSentReport().promisedBallot()).isZero();
    member.syncAndFlush();
    assertThat(member.getSentReport().promisedBallot()).isEqualTo(BALLOT_C);
  }

  /** EPaxos issue 20 did not store the accepted ballot beside the promised one. */
  @Test
  void restoresPromisedAndAcceptedBallotsSeparately() {
    member.receiveLog(1, 0, 0, HORIZON, ENTRY);
    member.receiveReport(3, BALLOT_D, LogTail.EMPTY);
    member.syncAndFlush();
    member.restartProcess(0);
    assertThat(member.getSentReport())
        .isEqualTo(new StreamReport(BALLOT_D, new LogTail(BALLOT_B, 2), 0));
  }

  /** Aeron 1898 replayed a follower's log past the committed position. */
  @Test
  void replaysUncommittedTailAsSeenOnly() {
    LogEntry uncommitted = createPayload(BALLOT_B, 51);
    member.receiveLog(1, 2, 0, HORIZON, ENTRY, uncommitted);
    member.syncAndFlush();
    member.restartProcess(0);
    assertThat(member.seenPositions).containsExactly(ENTRY.position, uncommitted.position);
    assertThat(member.committedPositions).containsExactly(ENTRY.position);
  }

  /** etcd 13766 skipped an entry because it trusted an applied index instead of the stored data. */
  @Test
  void replaysEveryCommittedEntryAboveStoredPosition() {
    LogEntry lower = createPayload(BALLOT_B, 40);
    member.receiveLog(1, 3, 0, HORIZON, ENTRY, lower);
    member.replicator.releaseThrough(ENTRY.position);
    member.syncAndFlush();
    member.restartProcess(lower.position);
    assertThat(member.committedPositions).containsExactly(ENTRY.position);
  }

  @Test
  void stopsWhenTwoCommittedEntriesConflict() {
    member.receiveLog(1, 2, 0, HORIZON, ENTRY);
    LogEntry seal = LogEntry.createSeal(BALLOT_C, getPosition(900));
    assertThatThrownBy(() -> member.receiveLog(2, 2, 0, HORIZON, seal))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("different committed entries at index 2");
  }

  @Test
  void reportsNoWatermarkWhileStoreLacksEarlierEntries() {
    member.peerOriginPosition = getPosition(0);
    member.receiveLog(1, 1, getPosition(10), HORIZON);
    assertThat(member.watermark).isZero();
    member.replicator.releaseThrough(getPosition(0));
    assertThat(member.watermark).isEqualTo(getPosition(10));
  }

  @Test
  void offersNoBaseThatReplacesPayloadAbovePeersStore() {
    LogEntry coveredHorizon = new LogEntry(ENTRY.ballot, EntryKind.HORIZON, 0, HORIZON.payload);
    member.receiveLog(1, 3, 0, HORIZON, ENTRY, coveredHorizon);

    assertThat(fetchSegment(2).entries()).hasSize(1);
    assertThat(member.lastFrame.offers()).isEmpty();
  }

  private Segment fetchSegment() {
    return fetchSegment(0);
  }

  private Segment fetchSegment(long commitIndex) {
    Frame frame = member.createFrame(true, StreamReport.EMPTY, List.of());
    List<FetchRequest> requests = List.of(new FetchRequest(1, commitIndex, List.of()));
    member.receiveFrame(
        5,
        new Frame(
            frame.sequence(),
            false,
            frame.incarnations(),
            frame.machineIncarnations(),
            frame.clocks(),
            frame.report(),
            List.of(),
            requests,
            List.of()));
    return member.lastFrame.segments().getFirst();
  }
}
