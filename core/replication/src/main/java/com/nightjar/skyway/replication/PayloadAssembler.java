package com.nightjar.skyway.replication;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Joins the fragments of one peer's {@link PayloadSender}, and restores the frame that refers to
 * them. After a lost fragment that frame loses its segments, which a fetch replaces. Both messages
 * need cluster version 6, and start with a byte that is no version of a frame.
 *
 * <pre>
 * FRAGMENT  | int64 id | int32 payload length | int32 offset | bytes
 * REFERENCE | int64 id | int32 CRC-32C | int32 segment index | int32 entry index | frame
 * </pre>
 */
final class PayloadAssembler {
  private static final byte FRAGMENT = -1;
  private static final byte REFERENCE = -2;
  private static final int MAX_HEADER_BYTES = 1 + Long.BYTES + 3 * Integer.BYTES;

  private long transferId;
  private @Nullable ByteBuffer payload;

  static ByteBuffer encodeFragment(long id, byte[] payload, int offset, int byteCount) {
    return ByteBuffer.allocate(MAX_HEADER_BYTES + byteCount)
        .put(FRAGMENT)
        .putLong(id)
        .putInt(payload.length)
        .putInt(offset)
        .put(payload, offset, byteCount)
        .flip();
  }

  static ByteBuffer encodeReference(
      long id, byte[] payload, Frame frame, int segmentIndex, int entryIndex, FrameCodec codec) {
    ByteBuffer encoded =
        codec.encodeFrame(replacePayload(frame, segmentIndex, entryIndex, new byte[0]));
    return ByteBuffer.allocate(MAX_HEADER_BYTES + encoded.remaining())
        .put(REFERENCE)
        .putLong(id)
        .putInt(computeChecksum(payload))
        .putInt(segmentIndex)
        .putInt(entryIndex)
        .put(encoded)
        .flip();
  }

  /** Returns the frame in {@code message}, or null if that is a fragment. */
  @Nullable Frame decodeMessage(ByteBuffer message, FrameCodec codec) {
    byte type = message.hasRemaining() ? message.get(message.position()) : 0;
    if (type != FRAGMENT && type != REFERENCE) {
      return codec.decodeFrame(message);
    }
    ByteBuffer input = message.slice().position(1);
    try {
      if (type == REFERENCE) {
        return decodeReference(input, codec);
      }
      addFragment(input);
      return null;
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("message of " + input.limit() + " bytes ends in a field", e);
    }
  }

  private void addFragment(ByteBuffer input) {
    long id = input.getLong();
    int length = input.getInt();
    int offset = input.getInt();
    FieldCodec.requireRange("payload length", length, 1, Replicators.MAX_PAYLOAD_BYTES);
    if (offset == 0 && (payload == null || id != transferId)) {
      transferId = id;
      payload = ByteBuffer.allocate(length);
    }
    if (payload != null && id == transferId && offset == payload.position()) {
      FieldCodec.requireRange("fragment length", input.remaining(), 1, payload.remaining());
      payload.put(input);
    }
  }

  private Frame decodeReference(ByteBuffer input, FrameCodec codec) {
    long id = input.getLong();
    int checksum = input.getInt();
    int segmentIndex = input.getInt();
    int entryIndex = input.getInt();
    Frame frame = codec.decodeFrame(input);
    FieldCodec.requireRange("segment index", segmentIndex, 0, frame.segments().size() - 1);
    List<LogEntry> entries = frame.segments().get(segmentIndex).entries();
    FieldCodec.requireRange("entry index", entryIndex, 0, entries.size() - 1);
    ByteBuffer received = id == transferId ? payload : null;
    if (received == null
        || received.hasRemaining()
        || computeChecksum(received.array()) != checksum) {
      return replaceSegments(frame, List.of());
    }
    payload = null;
    return replacePayload(frame, segmentIndex, entryIndex, received.array());
  }

  private static Frame replacePayload(Frame frame, int segmentIndex, int entryIndex, byte[] bytes) {
    Segment segment = frame.segments().get(segmentIndex);
    List<LogEntry> entries = new ArrayList<>(segment.entries());
    LogEntry entry = entries.get(entryIndex);
    entries.set(entryIndex, new LogEntry(entry.ballot, entry.kind, entry.position, bytes));
    List<Segment> segments = new ArrayList<>(frame.segments());
    segments.set(
        segmentIndex,
        new Segment(
            segment.stream(),
            segment.sourceBallot(),
            segment.commitIndex(),
            segment.previousIndex(),
            segment.previousBallot(),
            segment.watermark(),
            entries));
    return replaceSegments(frame, segments);
  }

  private static Frame replaceSegments(Frame frame, List<Segment> segments) {
    return new Frame(
        frame.sequence(),
        frame.isFetchResponse(),
        frame.incarnations(),
        frame.machineIncarnations(),
        frame.clocks(),
        frame.report(),
        segments,
        frame.requests(),
        frame.offers());
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
