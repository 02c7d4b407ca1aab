package com.nightjar.skyway.api;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The ASCII names of a frequent object's fields, in a form that takes two comparisons each. */
final class FieldNames {
  /** A name, its closing quote and its colon must fit, or else the name never matches. */
  static final int PATTERN_BYTES = 2 * Long.BYTES;

  private final List<String> names;

  /** For each name, two little-endian words and then their masks. */
  private final long[] patterns;

  FieldNames(List<String> names) {
    this.names = names;
    ByteBuffer buffer =
        ByteBuffer.allocate(2 * PATTERN_BYTES * names.size()).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < names.size(); index++) {
      byte[] text = (names.get(index) + "\":").getBytes(StandardCharsets.US_ASCII);
      int offset = 2 * PATTERN_BYTES * index;
      buffer.put(offset, text, 0, Math.min(text.length, PATTERN_BYTES));
      for (int position = 0; text.length <= PATTERN_BYTES && position < text.length; position++) {
        buffer.put(offset + PATTERN_BYTES + position, (byte) -1);
      }
    }
    patterns = new long[buffer.capacity() / Long.BYTES];
    buffer.asLongBuffer().get(patterns);
  }

  List<String> getNames() {
    return names;
  }

  /**
   * Returns the index of the name with which two words start, or -1. The search begins at {@code
   * likelyIndex}.
   */
  int findIndex(long firstWord, long secondWord, int likelyIndex) {
    for (int offset = 4 * likelyIndex, rest = patterns.length; rest > 0; rest -= 4, offset += 4) {
      offset = offset == patterns.length ? 0 : offset;
      if ((firstWord & patterns[offset + 2]) == patterns[offset]
          && (secondWord & patterns[offset + 3]) == patterns[offset + 1]) {
        return offset / 4;
      }
    }
    return -1;
  }

  /** Returns the length of a name with its closing quote and its colon. */
  int getPatternLength(int index) {
    return (Long.bitCount(patterns[4 * index + 2]) + Long.bitCount(patterns[4 * index + 3]))
        / Byte.SIZE;
  }
}
