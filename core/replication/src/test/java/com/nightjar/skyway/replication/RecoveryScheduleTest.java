package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.ScriptedMember.createBallot;
import static com.nightjar.skyway.replication.ScriptedMember.createHorizon;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rare interleavings as a member with an empty disk sees them, in a group of 12. */
class RecoveryScheduleTest {
  private static final long BALLOT = createBallot(1, 1);

  private static final long DAY_MICROS = 86_400_000_000L;

  private final ScriptedMember member = new ScriptedMember(12, 1);

  /** CASSANDRA-20908: a node that lost its log must not answer for what it may have answered. */
  @Test
  void votesOnlyAfterStoringLogsOfSixVoters() {
    member.receiveVotes(BALLOT, 1, 1, 2, 3, 4, 5, 6);
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isFalse();
    member.receiveLog(7, 0, 0, createHorizon(BALLOT, 800));
    member.flushAfter(10_000);
    assertThat(member.replicator.isVoting()).isFalse();
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isTrue();
  }

  @Test
  void votesOnlyAfterStoringHighestPromise() {
    receivePromises(1, 6);
    member.flushAfter(10_000);
    assertThat(member.replicator.isVoting()).isFalse();
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isTrue();
  }

  @Test
  void discardsAnswerOfPeerThatRestartedSince() {
    receivePromises(1, 5);
    member.incarnations[1]++;
    receivePromises(6, 6);
    member.finishRecovery();
    assertThat(member.replicator.getStatus().recoveryDetail()).contains("voting: 2, 3, 4, 5, 6;");
    assertThat(member.replicator.isVoting()).isFalse();
  }

  /** etcd 20418 accepted a late response because a retry reused the request's identifier. */
  @Test
  void ignoresAnswersToEarlierStart() {
    Frame stale = member.createFrame(true, new StreamReport(BALLOT, LogTail.EMPTY, 0), List.of());
    member.restartProcess(0);
    for (int peer = 1; peer < 12; peer++) {
      member.receiveFrame(peer, stale);
    }
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isFalse();
  }

  /** A voter's clock never decreases, so it must not start from a wrong wall clock. */
  @Test
  void keepsClockOfPeersThroughPauseBeforeVoting() {
    member.clockErrorMicros = DAY_MICROS;
    receivePromises(1, 6);
    member.flushAfter(3_000_000);
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isTrue();
    assertThat(member.replicator.getClockMicros()).isLessThan(member.getTrueMicros() + 100_000);
  }

  @Test
  void keepsClockOfPeersThatRestartWhileSnapshotIsRequired() {
    member.clockErrorMicros = DAY_MICROS;
    member.peerOriginPosition = ScriptedMember.getPosition(0);
    receivePromises(1, 6);
    member.finishRecovery();
    Arrays.fill(member.incarnations, 1, 12, 1);
    member.receiveFrame(1, createFrameWithoutEcho(false));
    member.replicator.releaseThrough(member.peerOriginPosition);
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isTrue();
    assertThat(member.replicator.getClockMicros()).isLessThan(member.getTrueMicros() + 100_000);
  }

  /** Peers can learn the incarnation from a third member, but only an echo gives a clock sample. */
  @Test
  void countsNoAnswerWithoutClockSample() {
    for (int peer = 1; peer <= 6; peer++) {
      member.receiveFrame(peer, createFrameWithoutEcho(true));
    }
    member.finishRecovery();
    assertThat(member.replicator.isVoting()).isFalse();
  }

  /** A pause during the first round trip looks like a delay, and half of it like a clock offset. */
  @Test
  void startsFromNoClockSampleThatSpansPause() {
    Frame echoedFrame = member.lastFrame;
    member.flushAfter(DAY_MICROS);
    member.lastFrame = echoedFrame;
    for (int round = 0; round < 2; round++) {
      receivePromises(1, 6);
      member.finishRecovery();
    }
    assertThat(member.replicator.isVoting()).isTrue();
    assertThat(member.replicator.getClockMicros()).isLessThan(member.getTrueMicros() + 100_000);
  }

  private Frame createFrameWithoutEcho(boolean isVoting) {
    Frame frame =
        member.createFrame(isVoting, new StreamReport(BALLOT, LogTail.EMPTY, 0), List.of());
    return new Frame(
        frame.sequence(),
        false,
        frame.incarnations(),
        frame.machineIncarnations(),
        new ClockSample(
            1,
            member.getTrueMicros(),
            member.getTrueMicros(),
            member.getTrueMicros(),
            0,
            member.getTrueMicros(),
            0,
            0),
        frame.report(),
        List.of(),
        List.of(),
        List.of());
  }

  private void receivePromises(int firstPeer, int lastPeer) {
    for (int peer = firstPeer; peer <= lastPeer; peer++) {
      member.receiveReport(peer, BALLOT, LogTail.EMPTY);
    }
  }
}
