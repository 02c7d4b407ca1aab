package com.nightjar.skyway.storage;

import java.nio.ByteBuffer;

/**
 * The first 8 bytes of each block of a segment file, as they are on disk. A frame repeats those of
 * the block after it, so that a reader can tell a recycled file's old content from a destroyed
 * frame. One thread at a time uses it.
 */
final class BlockPrefixes {
  /** The value for a block whose content is not recorded. */
  static final long UNKNOWN = 0;

  private final long[] prefixes;

  /** Records nothing beyond the first {@code byteCount} bytes of the file. */
  BlockPrefixes(int byteCount) {
    prefixes = new long[byteCount / LogFrame.BLOCK_BYTES];
  }

  /** Records that the file has {@code content} from {@code offset} on. */
  void recordContent(ByteBuffer content, long offset) {
    int firstIndex = (int) (offset / LogFrame.BLOCK_BYTES);
    int count = Math.min(content.limit() / LogFrame.BLOCK_BYTES, prefixes.length - firstIndex);
    for (int index = 0; index < count; index++) {
      prefixes[firstIndex + index] = content.getLong(index * LogFrame.BLOCK_BYTES);
    }
  }

  long getPrefix(int offset) {
    int index = offset / LogFrame.BLOCK_BYTES;
    return index < prefixes.length ? prefixes[index] : UNKNOWN;
  }
}
