package com.nightjar.skyway.replication;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the member's state from log records. The write-ahead log may have dropped any prefix
 * that a checkpoint allowed, so a stream's first segment can start anywhere. Its base is then
 * provisional until a later checkpoint describes the dropped entries. A log that has lost any other
 * prefix lacks a checkpoint, or keeps a provisional base, and is then no witness.
 */
final class LogReplay {
  private final MemberState member;
  private final List<StreamReplica> streams;
  private final FieldCodec fields;
  private final long[] commitIndexes;
  private final boolean[] isBaseProvisional;

  /** Whether the last record, and so every record, predates the witness mark. */
  private boolean isFirstVersion;

  private long firstSequence = -1;
  private boolean hasCheckpoint;
  private @Nullable ForcedRecovery forcedRecovery;

  LogReplay(MemberState member, List<StreamReplica> streams) {
    this.member = member;
    this.streams = streams;
    this.fields = new FieldCodec(member.memberCount);
    this.commitIndexes = new long[member.memberCount];
    this.isBaseProvisional = new boolean[member.memberCount];
  }

  void replayRecord(long sequence, ByteBuffer record) {
    ByteBuffer input = record.slice();
    member.durableSequence = sequence;
    firstSequence = firstSequence < 0 ? sequence : firstSequence;
    try {
      isFirstVersion = RecordFormat.readVersion(input) == RecordFormat.FIRST_VERSION;
      while (input.hasRemaining()) {
        replayOperation(sequence, input);
      }
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("log record " + sequence + " ends in a field", e);
    }
  }

  @Nullable ForcedRecovery findForcedRecovery() {
    return forcedRecovery;
  }

  /** Reports the logs to the listener. A log that lost its checkpoint counts as an empty one. */
  void finishReplay() {
    member.isWitness = isWitness();
    for (StreamReplica stream : streams) {
      boolean isDamaged = isBaseProvisional[stream.stream];
      if (isDamaged) {
        resetLog(stream, LogBase.EMPTY, false);
      }
      stream.finishReplay(commitIndexes[stream.stream], isDamaged);
    }
  }

  /** Returns whether the replayed records hold the end of a recovery, and every later vote. */
  boolean isWitness() {
    boolean hasRecovered =
        isFirstVersion
            ? streams.stream().anyMatch(stream -> stream.getPromisedBallot() != 0)
            : member.isWitness;
    return hasRecovered
        && !lacksCheckpoint()
        && streams.stream().noneMatch(stream -> isBaseProvisional[stream.stream]);
  }

  /** Returns whether the log has lost a prefix, and has no checkpoint that could replace it. */
  boolean lacksCheckpoint() {
    return firstSequence > 1 && !hasCheckpoint;
  }

  private void replayOperation(long sequence, ByteBuffer input) {
    byte code = input.get();
    switch (code) {
      case RecordFormat.MEMBER -> replayMember(input);
      case RecordFormat.WITNESS -> member.isWitness = input.get() != 0;
      case RecordFormat.FORCED_RECOVERY -> {
        forcedRecovery = ForcedRecovery.readFrom(input);
        member.originPosition = Math.max(member.originPosition, forcedRecovery.lossBound());
      }
      case RecordFormat.RESUMPTION_COUNT ->
          member.resumptionCount = FieldCodec.readUnsigned(input, "resumptionCount");
      case RecordFormat.MACHINES ->
          System.arraycopy(
              fields.readIncarnations(input), 0, member.machineIncarnations, 0, member.memberCount);
      case RecordFormat.PROMISE -> readStream(input).raisePromise(fields.readBallot(input));
      case RecordFormat.FENCE -> readStream(input).setFences(fields.readFences(input));
      case RecordFormat.SEGMENT -> replaySegment(sequence, fields.readSegment(input));
      case RecordFormat.RESET -> resetLog(readStream(input), fields.readBase(input), false);
      case RecordFormat.BASE -> replayBase(readStream(input), fields.readBase(input));
      default ->
          throw new MalformedDataException(
              "log record " + sequence + " has unknown operation code " + code);
    }
  }

  private StreamReplica readStream(ByteBuffer input) {
    return streams.get(fields.readStream(input));
  }

  private void replayMember(ByteBuffer input) {
    FieldCodec.requireRange("memberCount", input.get(), member.memberCount, member.memberCount);
    System.arraycopy(fields.readIncarnations(input), 0, member.incarnations, 0, member.memberCount);
    member.originPosition =
        Math.max(member.originPosition, FieldCodec.readUnsigned(input, "originPosition"));
  }

  private void replaySegment(long sequence, Segment segment) {
    StreamReplica stream = streams.get(segment.stream());
    stream.raisePromise(segment.sourceBallot());
    if (stream.log.containsEntry(segment.previousIndex(), segment.previousBallot())) {
      stream.log.truncateAfter(segment.previousIndex());
    } else {
      LogBase base = new LogBase(segment.previousIndex(), segment.previousBallot(), 0, 0);
      resetLog(stream, base, base.index() > 0);
    }
    for (LogEntry entry : segment.entries()) {
      stream.log.appendEntry(entry);
      stream.log.getPackedEntries().setRecordSequence(stream.log.getLastIndex(), sequence);
    }
    long commitIndex = Math.min(segment.commitIndex(), segment.getLastIndex());
    commitIndexes[stream.stream] = Math.max(commitIndexes[stream.stream], commitIndex);
  }

  private void replayBase(StreamReplica stream, LogBase base) {
    hasCheckpoint = true;
    if (base.index() >= stream.log.getBase().index()) {
      stream.log.setBase(base);
      isBaseProvisional[stream.stream] = false;
    }
  }

  private void resetLog(StreamReplica stream, LogBase base, boolean isProvisional) {
    stream.log.resetLog(base);
    stream.raisePromise(base.ballot());
    commitIndexes[stream.stream] = 0;
    isBaseProvisional[stream.stream] = isProvisional;
  }
}
