package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replication.SimulatedDisk.StoredRecord;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log whose first segments were deleted, although no checkpoint had released them. */
class LostLogPrefixTest {
  private static final int MEMBER_COUNT = 3;

  private final SimulatedGroup group = SimulatedGroup.startGroup(MEMBER_COUNT);
  private final SimulatedMember damaged = group.getMember(0);

  @Test
  void waitsIfOnlyOtherVoteForEntryIsOnLostDisk() {
    group.getMember(2).crashProcess();
    commitEntry(group, damaged);
    group.getMember(1).crashProcess();
    group.runFor(3 * SECOND_MICROS);
    damaged.disk.truncateBefore(Long.MAX_VALUE);
    // The peer's new incarnation makes the member write its witness mark again.
    group.getMember(1).restartProcess(new SimulatedDisk());
    group.runFor(SECOND_MICROS / 10);
    damaged.crashProcess();

    group.startAllMembers();

    requireWaiting(group, group.members, "empty: m0, m1");
  }

  @Test
  void countsAsWitnessAgainOnceItHasRecovered() {
    commitEntry(group, damaged);
    damaged.crashProcess();
    damaged.disk.truncateBefore(damaged.disk.records.getLast().sequence());
    damaged.startProcess();
    group.waitUntil("the member votes", SECOND_MICROS, damaged::isVoting);

    assertThat(replayRecords(List.copyOf(damaged.disk.records)).isWitness()).isTrue();
  }

  @Test
  void countsSuffixAsWitnessOnlyIfItHoldsEveryVote() {
    group.runFor(2 * Timing.RETENTION_MICROS);
    commitEntry(group, damaged);
    group.members.subList(1, MEMBER_COUNT).forEach(SimulatedMember::crashProcess);
    damaged.appendEntry(0, group.payloadBytes);
    // The member drops the committed entries, and writes checkpoints beside the others.
    for (long micros = 0; micros < 2 * Timing.RETENTION_MICROS; micros += SECOND_MICROS) {
      group.runFor(SECOND_MICROS);
      List<StoredRecord> records = List.copyOf(damaged.disk.records);
      StoppedLog whole = replayRecords(records);
      assertThat(whole.isWitness()).isTrue();

      for (int length = 1; length < records.size(); length += 1 + length / 20) {
        int index = records.size() - length;
        List<StoredRecord> suffix = records.subList(index, records.size());
        StoppedLog log = replayRecords(suffix);
        if (log.isWitness()) {
          assertThat(listVotes(log)).as("from record %d", index).isEqualTo(listVotes(whole));
        }
        LogInspector inspector = new LogInspector(MEMBER_COUNT);
        suffix.forEach(
            record -> inspector.inspectRecord(record.sequence(), ByteBuffer.wrap(record.bytes())));
        assertThat(inspector.isWitness()).isEqualTo(log.isWitness());
      }
    }
  }

  private static StoppedLog replayRecords(List<StoredRecord> records) {
    StoppedLog log = new StoppedLog(MEMBER_COUNT);
    records.forEach(record -> log.replayRecord(record.sequence(), ByteBuffer.wrap(record.bytes())));
    log.finishReplay();
    return log;
  }

  private static List<StreamReport> listVotes(StoppedLog log) {
    return log.streams.stream()
        .map(stream ->
            new StreamReport(
                stream.getPromisedBallot(), stream.log.getTail(), 0, stream.getFences()))
        .toList();
  }
}
