package com.nightjar.skyway.storage;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The records of one group commit, in a buffer that is aligned for direct I/O.
 *
 * <p>Layout: CRC32C of the rest (4 bytes), byte count without padding (4), the segment's salt (8),
 * first sequence number (8), then each record as length (4) and content. Zeros pad the frame to
 * {@link #BLOCK_BYTES}, so no write touches a block that holds durable records. If the padding has
 * 8 bytes, its last ones repeat the next block's {@link BlockPrefixes prefix}. On disk, all after
 * the sequence number is XORed with {@link LogSegment#getMask}.
 */
final class LogFrame {
  static final int BLOCK_BYTES = 4096;

  private static final int LENGTH_OFFSET = 4;
  private static final int SALT_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final int HEADER_BYTES = 24;
  private static final byte[] PADDING = new byte[BLOCK_BYTES];

  private ByteBuffer buffer = allocateAligned(64 * BLOCK_BYTES).position(HEADER_BYTES);
  private int recordCount;

  static ByteBuffer allocateAligned(int byteCount) {
    return Arena.ofAuto().allocate(byteCount, BLOCK_BYTES).asByteBuffer();
  }

  static int roundUpToBlock(int byteCount) {
    return (byteCount + BLOCK_BYTES - 1) & -BLOCK_BYTES;
  }

  /** Returns whether a frame of this use of the file starts at {@code offset}, intact or not. */
  static boolean hasHeader(ByteBuffer content, int offset, LogSegment segment) {
    return content.limit() - offset >= HEADER_BYTES
        && content.getLong(offset + SALT_OFFSET) == segment.salt();
  }

  /** Returns the intact frame at {@code offset} of {@code content}, unmasked in place, or null. */
  static @Nullable ByteBuffer findFrame(ByteBuffer content, int offset, LogSegment segment) {
    return hasHeader(content, offset, segment)
        ? unmaskFrame(content, offset, segment.getMask(segment.salt()))
        : null;
  }

  /** Returns whether an intact frame of an earlier use of the file starts at {@code offset}. */
  static boolean hasOldFrame(ByteBuffer content, int offset, LogSegment segment) {
    return unmaskFrame(content, offset, segment.getMask(content.getLong(offset + SALT_OFFSET)))
        != null;
  }

  /**
   * Returns whether the block at {@code offset} starts as it did when the frame before it was
   * written.
   */
  static boolean hasRecordedPrefix(ByteBuffer content, int offset, LogSegment segment) {
    long prefix = content.getLong(offset - Long.BYTES) ^ segment.salt();
    return prefix != BlockPrefixes.UNKNOWN && prefix == content.getLong(offset);
  }

  private static @Nullable ByteBuffer unmaskFrame(ByteBuffer content, int offset, long mask) {
    int availableBytes = (content.limit() - offset) & -Long.BYTES;
    int byteCount = content.getInt(offset + LENGTH_OFFSET);
    if (byteCount < HEADER_BYTES || byteCount > availableBytes) {
      return null;
    }
    ByteBuffer frame = content.slice(offset, (byteCount + Long.BYTES - 1) & -Long.BYTES);
    applyMask(frame, mask);
    if (frame.getInt(0) == computeChecksum(frame, byteCount)) {
      return frame.limit(byteCount);
    }
    // A damaged length may cover intact frames.
    applyMask(frame, mask);
    return null;
  }

  static long getFirstSequence(ByteBuffer frame) {
    return frame.getLong(SEQUENCE_OFFSET);
  }

  /** Replays an intact frame, and returns the sequence number after its last record. */
  static long replayFrame(ByteBuffer frame, LogReplayer replayer) {
    long sequence = getFirstSequence(frame);
    for (int offset = HEADER_BYTES; offset < frame.limit(); ) {
      int byteCount = frame.getInt(offset);
      replayer.replayRecord(sequence++, frame.slice(offset + Integer.BYTES, byteCount));
      offset += Integer.BYTES + byteCount;
    }
    return sequence;
  }

  /** Copies the remaining bytes of {@code record}, without changing its position. */
  void addRecord(ByteBuffer record) {
    int byteCount = record.remaining();
    int endOffset = buffer.position() + Integer.BYTES + byteCount;
    if (endOffset > buffer.capacity()) {
      buffer = allocateAligned(roundUpToBlock(endOffset + endOffset / 2)).put(buffer.flip());
    }
    buffer.putInt(byteCount).put(buffer.position(), record, record.position(), byteCount);
    buffer.position(endOffset);
    recordCount++;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns the size of the records with their lengths. */
  int getRecordBytes() {
    return buffer.position() - HEADER_BYTES;
  }

  int getPaddedBytes() {
    return roundUpToBlock(buffer.position());
  }

  /** Completes the header and the padding, and returns the bytes to write at {@code offset}. */
  ByteBuffer encodeFrame(LogSegment segment, long firstSequence, int offset) {
    int byteCount = buffer.position();
    buffer.putInt(LENGTH_OFFSET, byteCount).putLong(SALT_OFFSET, segment.salt());
    buffer.putLong(SEQUENCE_OFFSET, firstSequence).putInt(0, computeChecksum(buffer, byteCount));
    buffer.put(byteCount, PADDING, 0, getPaddedBytes() - byteCount);
    ByteBuffer frame = buffer.slice(0, getPaddedBytes());
    if (frame.limit() - byteCount >= Long.BYTES) {
      frame.putLong(
          frame.limit() - Long.BYTES, segment.prefixes().getPrefix(offset + frame.limit()));
    }
    applyMask(frame, segment.getMask(segment.salt()));
    return frame;
  }

  void clear() {
    buffer.position(HEADER_BYTES);
    recordCount = 0;
  }

  private static void applyMask(ByteBuffer frame, long mask) {
    for (int offset = HEADER_BYTES; offset < frame.limit(); offset += Long.BYTES) {
      frame.putLong(offset, frame.getLong(offset) ^ mask);
    }
  }

  private static int computeChecksum(ByteBuffer frame, int byteCount) {
    return DurableFiles.computeChecksum(frame, LENGTH_OFFSET, byteCount - LENGTH_OFFSET);
  }
}
