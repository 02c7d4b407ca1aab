package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.ScriptedMember.createBallot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rare interleavings of a recovery from disks, as one member of three sees them. */
class WitnessScheduleTest {
  private static final long BALLOT = createBallot(1, 1);

  private static final long NEXT_EPOCH_BALLOT = (1L << 48) | 1;

  private final ScriptedMember member = new ScriptedMember(3, 1);

  @Test
  void takesNoEntryFromCopyOfDiskThatMissedForcedRecovery() {
    member.receiveReport(1, NEXT_EPOCH_BALLOT, LogTail.EMPTY);
    member.peerRecoveryReport = RecoveryReport.EMPTY;
    member.receiveLog(2, 1, 0, ScriptedMember.createPayload(BALLOT, 100));
    member.syncAndFlush();
    assertThat(member.committedPositions).isEmpty();
  }

  @Test
  void stopsIfDiskMissedForcedRecovery() {
    member.receiveReport(2, BALLOT, LogTail.EMPTY);
    assertThatThrownBy(() -> member.receiveReport(1, NEXT_EPOCH_BALLOT, LogTail.EMPTY))
        .hasMessageContaining("keep its data directory");
  }

  @Test
  void votesOnlyAfterSameIncarnationsEchoLaterTime() {
    receiveWaitingReports(1, 2);
    member.finishRecovery();
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isFalse();

    // Member 1 confirms before the new incarnation of member 2 answers, so they may never coexist.
    member.incarnations[2]++;
    receiveWaitingReports(1, 2);
    member.finishRecovery();
    receiveWaitingReports(2);
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isFalse();

    receiveWaitingReports(1);
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isTrue();
  }

  @Test
  void neitherVotesNorReportsWitnessMarkBeforeItsSync() {
    member.receiveReport(1, BALLOT, LogTail.EMPTY);
    member.receiveReport(2, BALLOT, LogTail.EMPTY);
    member.syncAndFlush();
    member.flushAfter(10_000);
    assertThat(member.replicator.getStatus().recoveryDetail()).isEqualTo("syncing the log");
    assertThat(member.lastFrame.report().recovery().isWitness()).isFalse();
    member.restartProcess(0);
    assertThat(member.lastFrame.report().recovery().isWitness()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsLogOfFirstVersionAsWitnessIfItHoldsPromise(boolean hasPromise) {
    ByteBuffer record = ByteBuffer.allocate(64).put(RecordFormat.FIRST_VERSION);
    record.put(RecordFormat.MEMBER).put((byte) 3).put(new byte[4 * Long.BYTES]);
    if (hasPromise) {
      record.put(RecordFormat.PROMISE).put((byte) 1).putLong(BALLOT);
    }
    member.replaceLog(record.flip());
    for (int start = 0; start < 2; start++) {
      member.restartProcess(0);
      assertThat(member.lastFrame.report().recovery().isWitness()).isEqualTo(hasPromise);
      receiveWaitingReports(1);
      member.syncAndFlush();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 4", "false, 8"})
  void stopsWhenAnotherProcessKeepsTakingItsIncarnation(boolean hasVoted, int conflictCount) {
    ScriptedMember process = hasVoted ? ScriptedMember.createVoter(3, 1) : member;
    for (int conflict = 1; conflict < conflictCount; conflict++) {
      receiveHigherOwnIncarnation(process, 77);
    }
    assertThatThrownBy(() -> receiveHigherOwnIncarnation(process, 77))
        .hasMessageContaining("another process runs as node");
  }

  @Test
  void keepsRunningThroughRepeatedSuspensionsAndIncarnationsOfEndedProcesses() {
    for (int nonce = 1; nonce <= 20; nonce++) {
      receiveHigherOwnIncarnation(member, nonce <= 10 ? nonce : (1L << 40) - 1);
    }
    assertThat(member.replicator.getStatus().incarnation()).isEqualTo(41);
  }

  private static void receiveHigherOwnIncarnation(ScriptedMember process, long nonce) {
    process.incarnations[0] = ((process.replicator.getStatus().incarnation() + 1) << 40) | nonce;
    process.receiveReport(1, 0, LogTail.EMPTY);
  }

  private void receiveWaitingReports(int... peers) {
    for (int peer : peers) {
      StreamReport report = new StreamReport(BALLOT, LogTail.EMPTY, 0);
      member.receiveFrame(peer, member.createFrame(false, report, List.of()));
    }
  }
}
