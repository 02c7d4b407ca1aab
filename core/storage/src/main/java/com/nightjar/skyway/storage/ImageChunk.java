package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.IndexRecords;
import java.nio.ByteBuffer;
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

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  static long addToHash(long hash, BlockDescriptor descriptor) {
    long mixed = (Long.rotateLeft(hash, 29) ^ descriptor.lastPosition()) * HASH_MULTIPLIER;
    return (Long.rotateLeft(mixed, 29) ^ descriptor.checksum()) * HASH_MULTIPLIER;
  }

  /** Returns the size of the chunk that starts {@code buffer}, unchecked. */
  static long peekByteCount(ByteBuffer buffer) {
    return HEADER_BYTES + buffer.getLong(Long.BYTES) * Long.BYTES;
  }

  /**
   * Decodes all of {@code buffer} into {@code words}. Returns null if it is damaged or of another
   * version.
   */
  static @Nullable ImageChunk decodeChunk(ByteBuffer buffer, long[] words) {
    if (buffer.getInt(0) != IndexRecords.VERSION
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

  int getByteCount() {
    return HEADER_BYTES + (endOffset - startOffset) * Long.BYTES;
  }

  /** Fills a {@code buffer} of {@link #getByteCount} bytes. */
  void encodeChunk(ByteBuffer buffer) {
    buffer.putInt(IndexRecords.VERSION).putInt(0).putLong(endOffset - startOffset);
    buffer.putLong(firstBlock).putLong(endBlock).putLong(blockHash).putLong(minEndSeconds);
    buffer.asLongBuffer().put(words, startOffset, endOffset - startOffset);
    buffer.putInt(Integer.BYTES, computeChecksum(buffer)).rewind();
  }

  private static int computeChecksum(ByteBuffer buffer) {
    return DurableFiles.computeChecksum(buffer, Long.BYTES, buffer.limit() - Long.BYTES);
  }
}
