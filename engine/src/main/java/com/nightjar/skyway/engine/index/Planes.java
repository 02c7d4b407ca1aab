package com.nightjar.skyway.engine.index;

/**
 * Operations on 64 counters in four consecutive words, of which word k holds bit k of each counter.
 * They have no branch and no loop, whose exit the processor would often mispredict.
 */
final class Planes {
  static final int GROUP_SIZE = 4;
  static final int MAX_VALUE = (1 << GROUP_SIZE) - 1;

  private Planes() {}

  static void clearGroup(long[] words, int offset) {
    words[offset] = 0;
    words[offset + 1] = 0;
    words[offset + 2] = 0;
    words[offset + 3] = 0;
  }

  /**
   * Adds the lowest four bits of {@code value} to the counters of {@code mask}, and 1 to those of
   * {@code carry}. Returns the counters that overflow.
   */
  static long addValue(long[] words, int offset, long mask, long value, long carry) {
    long nextCarry = addPlane(words, offset, mask & -(value & 1), carry);
    nextCarry = addPlane(words, offset + 1, mask & -(value >> 1 & 1), nextCarry);
    nextCarry = addPlane(words, offset + 2, mask & -(value >> 2 & 1), nextCarry);
    return addPlane(words, offset + 3, mask & -(value >> 3 & 1), nextCarry);
  }

  /** Returns the counters of {@code mask} that have its highest value. */
  static long selectHighest(long[] words, int offset, long mask) {
    long highest = selectSet(words[offset + 3], mask);
    highest = selectSet(words[offset + 2], highest);
    highest = selectSet(words[offset + 1], highest);
    return selectSet(words[offset], highest);
  }

  /** Returns the value that the counters of {@code mask} share, or 0 if the mask is empty. */
  static long getValue(long[] words, int offset, long mask) {
    return countNonzero(words[offset] & mask)
        | countNonzero(words[offset + 1] & mask) << 1
        | countNonzero(words[offset + 2] & mask) << 2
        | countNonzero(words[offset + 3] & mask) << 3;
  }

  /**
   * Returns the counters above their limits, and those of {@code tieMask} that equal them. The
   * limits have the same layout.
   */
  static long findAbove(long[] words, int offset, long[] limits, int limitOffset, long tieMask) {
    long above = findAbove(words[offset], limits[limitOffset], tieMask);
    above = findAbove(words[offset + 1], limits[limitOffset + 1], above);
    above = findAbove(words[offset + 2], limits[limitOffset + 2], above);
    return findAbove(words[offset + 3], limits[limitOffset + 3], above);
  }

  /** The same for one limit, of which the lowest four bits count. */
  static long findAbove(long[] words, int offset, long limit, long tieMask) {
    long above = findAbove(words[offset], -(limit & 1), tieMask);
    above = findAbove(words[offset + 1], -(limit >> 1 & 1), above);
    above = findAbove(words[offset + 2], -(limit >> 2 & 1), above);
    return findAbove(words[offset + 3], -(limit >> 3 & 1), above);
  }

  private static long findAbove(long plane, long limitPlane, long tieMask) {
    return (plane & tieMask) | ((plane | tieMask) & ~limitPlane);
  }

  private static long addPlane(long[] words, int offset, long addend, long carry) {
    long word = words[offset];
    words[offset] = word ^ addend ^ carry;
    return (word & addend) | (carry & (word ^ addend));
  }

  /** Returns the bits of {@code mask} in {@code plane}, or all of them if it has none. */
  private static long selectSet(long plane, long mask) {
    return mask & (plane | (countNonzero(plane & mask) - 1));
  }

  private static long countNonzero(long word) {
    return (word | -word) >>> (Long.SIZE - 1);
  }
}
