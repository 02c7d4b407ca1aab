package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes and validates the structures that frames and log records share. */
final class FieldCodec {
  private static final EntryKind[] ENTRY_KINDS = EntryKind.values();
  private static final int BALLOT_FOLLOWS_FLAG = 0x80;
  static final int MIN_ENTRY_BYTES = 1 + Long.BYTES + Integer.BYTES;
  private static final long MAX_INDEX = 1L << 60;

  private final int memberCount;

  FieldCodec(int memberCount) {
    this.memberCount = memberCount;
  }

  /**
   * Returns a buffer with the content of {@code buffer} and capacity for {@code byteCount} more.
   */
  static ByteBuffer ensureRemaining(ByteBuffer buffer, int byteCount) {
    if (buffer.remaining() >= byteCount) {
      return buffer;
    }
    int capacity = Math.max(buffer.capacity() * 2, buffer.position() + byteCount);
    return ByteBuffer.allocate(capacity).put(buffer.flip());
  }

  static long requireRange(String field, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new MalformedDataException(
          field + " is " + value + ", expected " + minimum + " to " + maximum);
    }
    return value;
  }

  static long readUnsigned(ByteBuffer input, String field) {
    return requireRange(field, input.getLong(), 0, Long.MAX_VALUE);
  }

  static long readIndex(ByteBuffer input, String field) {
    return requireRange(field, input.getLong(), 0, MAX_INDEX);
  }

  int readStream(ByteBuffer input) {
    return (int) requireRange("stream", input.get(), 0, memberCount - 1);
  }

  long readBallot(ByteBuffer input) {
    long ballot = readUnsigned(input, "ballot");
    requireRange("leader of ballot", Ballots.getLeader(ballot), 0, memberCount - 1);
    return ballot;
  }

  static void writeIncarnations(ByteBuffer output, long[] incarnations) {
    for (long incarnation : incarnations) {
      output.putLong(incarnation);
    }
  }

  long[] readIncarnations(ByteBuffer input) {
    long[] incarnations = new long[memberCount];
    for (int member = 0; member < memberCount; member++) {
      incarnations[member] = readUnsigned(input, "incarnation");
    }
    return incarnations;
  }

  static void writeBase(ByteBuffer output, LogBase base) {
    output.putLong(base.index()).putLong(base.ballot());
    output.putLong(base.maxPosition()).putLong(base.maxPayloadPosition());
  }

  LogBase readBase(ByteBuffer input) {
    return new LogBase(
        readIndex(input, "base index"),
        readBallot(input),
        readUnsigned(input, "maxPosition"),
        readUnsigned(input, "maxPayloadPosition"));
  }

  static void writeFences(ByteBuffer output, FenceState state) {
    Fence fence = state.fence();
    CommitLimit limit = state.limit();
    output.putLong(fence.ballot()).putLong(fence.index()).putLong(fence.position());
    output.putLong(limit.ballot()).putLong(limit.index()).put((byte) (limit.isInherited() ? 1 : 0));
  }

  FenceState readFences(ByteBuffer input) {
    return new FenceState(
        new Fence(
            readBallot(input),
            readIndex(input, "fence index"),
            readUnsigned(input, "fence position")),
        new CommitLimit(readBallot(input), readIndex(input, "limit index"), input.get() != 0));
  }

  static void writeSegment(ByteBuffer output, Segment segment) {
    output.put((byte) segment.stream());
    output.putLong(segment.sourceBallot()).putLong(segment.commitIndex());
    output.putLong(segment.previousIndex()).putLong(segment.previousBallot());
    output.putLong(segment.watermark()).putInt(segment.entries().size());
    long ballot = segment.previousBallot();
    for (LogEntry entry : segment.entries()) {
      int code = getKindCode(entry.kind);
      if (entry.ballot == ballot) {
        output.put((byte) code);
      } else {
        ballot = entry.ballot;
        output.put((byte) (code | BALLOT_FOLLOWS_FLAG)).putLong(ballot);
      }
      output.putLong(entry.position).putInt(entry.payload.length).put(entry.payload);
    }
  }

  Segment readSegment(ByteBuffer input) {
    int stream = readStream(input);
    long sourceBallot = readBallot(input);
    long commitIndex = readIndex(input, "commitIndex");
    long previousIndex = readIndex(input, "previousIndex");
    long previousBallot = requireRange("previousBallot", readBallot(input), 0, sourceBallot);
    long watermark = readUnsigned(input, "watermark");
    int entryCount =
        (int) requireRange("entry count", input.getInt(), 0, input.remaining() / MIN_ENTRY_BYTES);
    List<LogEntry> entries = new ArrayList<>(entryCount);
    long ballot = previousBallot;
    for (int count = 0; count < entryCount; count++) {
      int code = input.get() & 0xff;
      if ((code & BALLOT_FOLLOWS_FLAG) != 0) {
        ballot = requireRange("entry ballot", readBallot(input), ballot + 1, sourceBallot);
      }
      entries.add(readEntry(input, code & ~BALLOT_FOLLOWS_FLAG, ballot));
    }
    return new Segment(
        stream, sourceBallot, commitIndex, previousIndex, previousBallot, watermark, entries);
  }

  private static LogEntry readEntry(ByteBuffer input, int code, long ballot) {
    EntryKind kind = ENTRY_KINDS[(int) requireRange("entry kind", code, 0, ENTRY_KINDS.length - 1)];
    long position = readUnsigned(input, "position");
    int length = input.getInt();
    int minLength = kind == EntryKind.HORIZON ? Long.BYTES : 0;
    requireRange("payload length", length, minLength, input.remaining());
    byte[] payload = new byte[length];
    input.get(payload);
    return new LogEntry(ballot, kind, position, payload);
  }

  @SuppressWarnings("EnumOrdinal") // EntryKind documents its ordinals as the encoding.
  private static int getKindCode(EntryKind kind) {
    return kind.ordinal();
  }
}
