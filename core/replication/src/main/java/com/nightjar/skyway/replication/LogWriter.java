package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the changes of all streams to the write-ahead log, and tracks which are durable. A crash
 * keeps a prefix of the records, so the durable state is always a state that the member once had.
 */
final class LogWriter {
  private static final int MAX_SEGMENT_BYTES = 1 << 20;
  private static final int MAX_FIXED_BYTES = 4 << 10;
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;
  private static final int PENDING_RECORD_OVERHEAD_BYTES = 256;

  /** The effects of one record, which apply when it is synced. */
  private static final class PendingRecord {
    final List<StreamChange> changes = new ArrayList<>(2);
    long sequence;
    long appendedAtMicros;
    int byteCount;
    long @Nullable [] incarnations;
    boolean isWitness;
    long truncationSequence = Long.MIN_VALUE;
  }

  /** Receives the votes that a sync has made durable. */
  interface VoteConsumer {
    void acceptVote(int leader, long deadlineMicros);
  }

  /**
   * One stream's part of a record.
   *
   * @param isStateChange a promise, ballot, fence or limit has changed, which all peers wait for
   * @param voteDeadlineMicros when the leader needs the vote, or {@link Long#MAX_VALUE}
   */
  private record StreamChange(
      StreamReplica stream, StreamReport report, boolean isStateChange, long voteDeadlineMicros) {}

  private final ReplicationEnvironment environment;
  private final MemberState member;
  private final MemberClock clock;
  private final FramePacer pacer;
  private final List<StreamReplica> streams;
  private final ArrayDeque<PendingRecord> pendingRecords = new ArrayDeque<>();
  private final StreamReport[] loggedReports;
  private long[] loggedIncarnations;
  private long[] loggedMachines = Frame.NO_MACHINES;
  private long loggedOriginPosition;
  private boolean isWitnessLogged;
  private ByteBuffer output = ByteBuffer.allocate(64 << 10);
  private PendingRecord openRecord = new PendingRecord();
  private long lastSequence = Long.MIN_VALUE;
  private long unsyncedBytes;
  private long lastSyncLatencyMicros;
  private long syncDeadlineMicros = Long.MAX_VALUE;

  LogWriter(
      ReplicationEnvironment environment,
      MemberState member,
      MemberClock clock,
      FramePacer pacer,
      List<StreamReplica> streams) {
    this.environment = environment;
    this.member = member;
    this.clock = clock;
    this.pacer = pacer;
    this.streams = streams;
    this.loggedIncarnations = new long[member.memberCount];
    this.loggedReports = new StreamReport[member.memberCount];
    Arrays.fill(loggedReports, StreamReport.EMPTY);
  }

  /** Returns whether the disk is so far behind that no more entries should be accepted. */
  boolean isBacklogFull() {
    return unsyncedBytes > MAX_UNSYNCED_BYTES;
  }

  boolean canAcceptCatchUp() {
    return unsyncedBytes < MAX_UNSYNCED_BYTES / 4;
  }

  /** Appends everything that changed since the last call: usually one record, or none. */
  void writeChanges() {
    if (loggedOriginPosition != member.originPosition
        || isWitnessLogged != member.isWitness
        || !Arrays.equals(loggedIncarnations, member.incarnations)
        || (member.isTrackingMachines()
            && !Arrays.equals(loggedMachines, member.machineIncarnations))) {
      writeMember();
    }
    for (StreamReplica stream : streams) {
      if (stream.getLoggedIndex() != stream.log.getLastIndex()
          || stream.getPromisedBallot() != loggedReports[stream.stream].promisedBallot()
          || !stream.getFences().equals(loggedReports[stream.stream].fences())
          || stream.hasUnloggedReset()) {
        writeStream(stream);
      }
    }
    appendOpenRecord();
  }

  /**
   * Appends a record that, with the records of the retained entries, holds the whole state. The log
   * is truncated when that record is durable.
   */
  void writeCheckpoint() {
    writeChanges();
    writeMember();
    long firstSequence = lastSequence;
    for (StreamReplica stream : streams) {
      StreamLog log = stream.log;
      writePromise(stream);
      writeFences(stream);
      if (log.getLastIndex() > log.getBase().index()) {
        long sequence = log.getPackedEntries().getRecordSequence(log.getBase().index() + 1);
        firstSequence = Math.min(firstSequence, sequence);
        // This empty segment shows a replay that the records of the retained entries are missing.
        writeSegment(stream.createSegment(log.getLastIndex(), 0));
      }
      writeBase(RecordFormat.BASE, stream);
    }
    openRecord.truncationSequence = firstSequence;
    appendOpenRecord();
  }

  /** See {@link Replicator#pollSyncRequest}. A sync is assumed to take half a poll interval. */
  SyncRequest pollSyncRequest() {
    long slackMicros = syncDeadlineMicros - clock.getNowMicros() - member.pollIntervalMicros / 2;
    if (slackMicros >= member.pollIntervalMicros) {
      return SyncRequest.NONE;
    }
    syncDeadlineMicros = Long.MAX_VALUE;
    return slackMicros < 0 ? SyncRequest.URGENT : SyncRequest.BACKGROUND;
  }

  void refreshSyncLatency() {
    member.syncLatencyMicros = Math.max(lastSyncLatencyMicros, getUnsyncedAgeMicros());
  }

  private long getUnsyncedAgeMicros() {
    PendingRecord oldest = pendingRecords.peek();
    return oldest == null ? 0 : clock.getNowMicros() - oldest.appendedAtMicros;
  }

  void handleSynced(long sequence, VoteConsumer votes) {
    if (!pendingRecords.isEmpty() && pendingRecords.element().sequence <= sequence) {
      lastSyncLatencyMicros = getUnsyncedAgeMicros();
    }
    while (!pendingRecords.isEmpty() && pendingRecords.element().sequence <= sequence) {
      PendingRecord record = pendingRecords.remove();
      unsyncedBytes -= record.byteCount;
      member.durableSequence = record.sequence;
      if (record.incarnations != null) {
        member.durableIncarnations = record.incarnations;
        member.isWitnessDurable = record.isWitness;
        member.changeCount++;
      }
      for (StreamChange change : record.changes) {
        change.stream().setDurableReport(change.report());
        if (change.isStateChange()) {
          member.changeCount++;
        }
        if (change.voteDeadlineMicros() != Long.MAX_VALUE) {
          votes.acceptVote(change.stream().getLeader(), change.voteDeadlineMicros());
        }
      }
      if (record.truncationSequence != Long.MIN_VALUE) {
        environment.truncateLogBefore(record.truncationSequence);
      }
    }
  }

  private void writeMember() {
    requireSync(clock.getNowMicros());
    loggedIncarnations = member.incarnations.clone();
    loggedOriginPosition = member.originPosition;
    openRecord.incarnations = loggedIncarnations;
    startOperation(RecordFormat.MEMBER, 0).put((byte) member.memberCount);
    FieldCodec.writeIncarnations(output, loggedIncarnations);
    output.putLong(loggedOriginPosition);
    isWitnessLogged = member.isWitness;
    openRecord.isWitness = isWitnessLogged;
    startOperation(RecordFormat.WITNESS, 0).put((byte) (isWitnessLogged ? 1 : 0));
    if (member.resumptionCount > 0) {
      startOperation(RecordFormat.RESUMPTION_COUNT, 0).putLong(member.resumptionCount);
    }
    if (member.isTrackingMachines()) {
      loggedMachines = member.machineIncarnations.clone();
      FieldCodec.writeIncarnations(startOperation(RecordFormat.MACHINES, 0), loggedMachines);
    }
  }

  private void writeStream(StreamReplica stream) {
    StreamReport previous = loggedReports[stream.stream];
    StreamLog log = stream.log;
    boolean isVoteAwaited = false;
    boolean isStateChange = previous.tail().ballot() != log.getLastBallot();
    if (stream.getPromisedBallot() != previous.promisedBallot()) {
      writePromise(stream);
      isStateChange = true;
    }
    if (stream.hasUnloggedReset()) {
      writeBase(RecordFormat.RESET, stream);
    }
    long index = stream.getLoggedIndex();
    while (index < log.getLastIndex()) {
      if (output.position() >= MAX_SEGMENT_BYTES) {
        appendOpenRecord();
      }
      Segment segment = stream.createSegment(index, MAX_SEGMENT_BYTES);
      writeSegment(segment);
      for (LogEntry entry : segment.entries()) {
        log.getPackedEntries().setRecordSequence(++index, lastSequence);
        isVoteAwaited |= entry.kind != EntryKind.HORIZON;
      }
    }
    stream.markLoggedThrough(index);
    // A release must not be durable before the entries that justify it.
    if (!stream.getFences().equals(previous.fences())) {
      writeFences(stream);
      isStateChange = true;
    }
    StreamReport report =
        new StreamReport(stream.getPromisedBallot(), log.getTail(), 0, stream.getFences());
    loggedReports[stream.stream] = report;
    long deadlineMicros = Long.MAX_VALUE;
    if (isStateChange || isVoteAwaited) {
      deadlineMicros =
          clock.getNowMicros() + (isStateChange ? 0 : pacer.getVoteDelayMicros(stream.getLeader()));
      requireSync(deadlineMicros);
    }
    openRecord.changes.add(new StreamChange(stream, report, isStateChange, deadlineMicros));
  }

  private void requireSync(long deadlineMicros) {
    syncDeadlineMicros = Math.min(syncDeadlineMicros, deadlineMicros);
  }

  private void writeSegment(Segment segment) {
    FieldCodec.writeSegment(startOperation(RecordFormat.SEGMENT, segment.getByteCount()), segment);
  }

  private void writePromise(StreamReplica stream) {
    startOperation(RecordFormat.PROMISE, 0).put((byte) stream.stream);
    output.putLong(stream.getPromisedBallot());
  }

  private void writeFences(StreamReplica stream) {
    FieldCodec.writeFences(
        startOperation(RecordFormat.FENCE, 0).put((byte) stream.stream), stream.getFences());
  }

  private void writeBase(byte code, StreamReplica stream) {
    FieldCodec.writeBase(startOperation(code, 0).put((byte) stream.stream), stream.log.getBase());
  }

  private ByteBuffer startOperation(byte code, int variableBytes) {
    output = FieldCodec.ensureRemaining(output, MAX_FIXED_BYTES + variableBytes);
    if (output.position() == 0) {
      output.put(RecordFormat.VERSION);
    }
    return output.put(code);
  }

  private void appendOpenRecord() {
    if (output.position() == 0) {
      return;
    }
    requireSync(clock.getNowMicros() + Timing.MAX_SYNC_DELAY_MICROS);
    PendingRecord record = openRecord;
    openRecord = new PendingRecord();
    record.byteCount = output.position() + PENDING_RECORD_OVERHEAD_BYTES;
    lastSequence = environment.appendRecord(output.flip());
    output.clear();
    record.sequence = lastSequence;
    record.appendedAtMicros = clock.getNowMicros();
    unsyncedBytes += record.byteCount;
    pendingRecords.add(record);
  }
}
