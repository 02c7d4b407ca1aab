package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.IndexRecords;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IndexRecords} in [startOffset, endOffset), of the plans in the blocks [firstBlock,
 * endBlock) that end at or after {@code minEndSeconds}.
 *
 * @param blockHash the {@link #addToHash} of those blocks, which binds the chunk to their content
 */
@SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
record ImageChunk(
    long firstBlock,
    long endBlock,
    long blockHash,
    long minEndSeconds,
    long[] words,
    int startOffset,
    int endOffset) {
  /** A chunk ends with the block that takes its plans to this size. */
  static final int BLOCK_BYTES = 256 << 10;

  /** The version and a CRC32C of the rest, the number of words, and the first four components. */
  static final int HEADER_BYTES = 6 * Long.BYTES;

  /** It exceeds the words of any chunk, and bounds what a damaged header makes a load allocate. */
  private static final int MAX_SIZE = 4 << 20;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  static long addToHash(long hash, BlockDescriptor descriptor) {
    long mixed = (Long.rotateLeft(hash, 29) ^ descriptor.lastPosition()) * HASH_MULTIPLIER;
    return (Long.rotateLeft(mixed, 29) ^ descriptor.checksum()) * HASH_MULTIPLIER;
  }

  /** Returns the size of the chunk at {@code offset}, or 0 if its header is implausible. */
  static int peekByteCount(ByteBuffer buffer, int offset) {
    long size = buffer.order(ByteOrder.LITTLE_ENDIAN).getLong(offset + Long.BYTES);
    return size < 0 || size > MAX_SIZE ? 0 : getByteCount((int) size);
  }

  /**
   * Decodes all of {@code buffer} into {@code words}. Returns null if it is damaged or of another
   * version.
   */
  static @Nullable ImageChunk decodeChunk(ByteBuffer buffer, long[] words) {
    if (buffer.order(ByteOrder.LITTLE_ENDIAN).getInt(0) != IndexRecords.VERSION
        || buffer.getInt(Integer.BYTES) != computeChecksum(buffer)) {
      return null;
    }
    int size = (int) buffer.position(Long.BYTES).getLong();
    ImageChunk chunk =
        new ImageChunk(
            buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong(), words, 0, size);
    buffer.asLongBuffer().get(words, 0, size);
    return chunk;
  }

  /** Returns the size with the padding that direct I/O needs. */
  int getByteCount() {
    return getByteCount(endOffset - startOffset);
  }

  private static int getByteCount(int size) {
    return LogFrame.roundUpToBlock(HEADER_BYTES + size * Long.BYTES);
  }

  /** Fills a {@code buffer} of {@link #getByteCount} bytes. */
  void encodeChunk(ByteBuffer buffer) {
    buffer
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(IndexRecords.VERSION)
        .putInt(0)
        .putLong(endOffset - startOffset);
    buffer.putLong(firstBlock).putLong(endBlock).putLong(blockHash).putLong(minEndSeconds);
    buffer.asLongBuffer().put(words, startOffset, endOffset - startOffset);
    MemorySegment.ofBuffer(buffer)
        .asSlice((long) (endOffset - startOffset) * Long.BYTES)
        .fill((byte) 0);
    buffer.putInt(Integer.BYTES, computeChecksum(buffer)).rewind();
  }

  private static int computeChecksum(ByteBuffer buffer) {
    return DurableFiles.computeChecksum(buffer, Long.BYTES, buffer.limit() - Long.BYTES);
  }
}
