package com.nightjar.skyway.link;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Encodes the prefix of a message as its difference from the previous message. A link delivers
 * every message once and in order, so the instances at its two ends hold the same bytes.
 *
 * <p>A delta has the prefix's number of 8-byte words in one byte. Each group of eight words then
 * has a mask of the changed words. A changed word has the offset and the length of its changed
 * range in one byte, and that range's XOR with the previous one. The prefix ends with the first
 * word in which every byte has changed.
 */
@SuppressWarnings("ByteBufferBackingArray") // The link allocates these buffers, at offset 0.
final class PrefixDelta {
  private static final int MAX_WORD_COUNT = 255;

  static final int MAX_PREFIX_BYTES = MAX_WORD_COUNT * Long.BYTES;
  static final int MAX_DELTA_BYTES =
      1 + Math.ceilDiv(MAX_WORD_COUNT, Byte.SIZE) + MAX_WORD_COUNT + MAX_PREFIX_BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int LENGTH_BITS = 3;
  private static final int FIELD_MASK = (1 << LENGTH_BITS) - 1;

  private final byte[] previous = new byte[MAX_PREFIX_BYTES];

  /**
   * Consumes a prefix of the big-endian {@code message}, and makes its delta the content of {@code
   * output}. Which words change is unpredictable, so the loop has no branch for it.
   */
  void encodePrefix(ByteBuffer message, ByteBuffer output) {
    byte[] delta = output.array();
    int maxWordCount = Math.min(message.remaining() / Long.BYTES, MAX_WORD_COUNT);
    int wordCount = 0;
    int maskOffset = 0;
    int offset = 1;
    for (long difference = 0; wordCount < maxWordCount && hasZeroByte(difference); wordCount++) {
      if (wordCount % Byte.SIZE == 0) {
        maskOffset = offset++;
        delta[maskOffset] = 0;
      }
      long word = Long.reverseBytes(message.getLong());
      difference = word ^ (long) WORDS.get(previous, wordCount * Long.BYTES);
      WORDS.set(previous, wordCount * Long.BYTES, word);
      int first = Long.numberOfTrailingZeros(difference) / Byte.SIZE;
      int length = Long.BYTES - Long.numberOfLeadingZeros(difference) / Byte.SIZE - first;
      int changeBit = (int) ((difference | -difference) >>> (Long.SIZE - 1));
      delta[maskOffset] = (byte) (delta[maskOffset] | changeBit << (wordCount % Byte.SIZE));
      delta[offset] = (byte) (first << LENGTH_BITS | (length - 1));
      WORDS.set(delta, offset + 1, difference >>> (first * Byte.SIZE));
      offset += changeBit * (1 + length);
    }
    delta[0] = (byte) wordCount;
    output.clear().limit(offset);
  }

  /**
   * Replaces the delta at the start of {@code message} by its prefix, and returns false if it is
   * malformed. The buffer needs {@link #MAX_PREFIX_BYTES} before its position, and a capacity of
   * {@link #MAX_DELTA_BYTES} after it.
   */
  boolean expandPrefix(ByteBuffer message) {
    byte[] delta = message.array();
    int offset = message.position();
    int wordCount = Byte.toUnsignedInt(delta[offset++]);
    for (int groupStart = 0; groupStart < wordCount; groupStart += Byte.SIZE) {
      for (int mask = Byte.toUnsignedInt(delta[offset++]); mask != 0; mask &= mask - 1) {
        int index = groupStart + Integer.numberOfTrailingZeros(mask);
        if (index >= wordCount) {
          return false;
        }
        int first = (delta[offset] >> LENGTH_BITS) & FIELD_MASK;
        int length = (delta[offset] & FIELD_MASK) + 1;
        long range = (long) WORDS.get(delta, offset + 1) & (-1L >>> (-length * Byte.SIZE));
        long word = (long) WORDS.get(previous, index * Long.BYTES);
        WORDS.set(previous, index * Long.BYTES, word ^ (range << (first * Byte.SIZE)));
        offset += 1 + length;
      }
    }
    if (offset > message.limit()) {
      return false;
    }
    int prefixBytes = wordCount * Long.BYTES;
    message.position(offset - prefixBytes).put(offset - prefixBytes, previous, 0, prefixBytes);
    return true;
  }

  private static boolean hasZeroByte(long word) {
    return ((word - 0x0101010101010101L) & ~word & 0x8080808080808080L) != 0;
  }
}
