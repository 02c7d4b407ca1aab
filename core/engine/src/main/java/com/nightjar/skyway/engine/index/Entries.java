package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Noise;

/**
 * The layout of a bucket's entries. An entry is one plan's {@link Area}: a header word, which is
 * negative and holds the plan's handle, noise and units, followed by its {@link Boxes}. The bits
 * that hold the layers of a box are 0 in a header.
 */
final class Entries {
  private static final int UNITS_MASK = 0x3ff;
  private static final int NOISE_SHIFT = 10;
  private static final int NOISE_MASK = 0x7f;
  private static final int HANDLE_SHIFT = 17;

  private Entries() {}

  /** A corridor is only reserved or not, so its counters count plans. */
  static long createHeader(long tile, int handle, int noiseDb, int units) {
    return Long.MIN_VALUE
        | (long) handle << HANDLE_SHIFT
        | (long) (noiseDb - Noise.EXEMPT) << NOISE_SHIFT
        | (Tiles.isCorridorTile(tile) ? 1 : units);
  }

  static boolean isHeader(long word) {
    return word < 0;
  }

  /** Returns {@code word} if it is a header, and otherwise {@code header}, without a branch. */
  static long selectHeader(long header, long word) {
    return header ^ ((header ^ word) & (word >> (Long.SIZE - 1)));
  }

  static int getHandle(long header) {
    return (int) (header >>> HANDLE_SHIFT);
  }

  static int getUnits(long header) {
    return (int) header & UNITS_MASK;
  }

  static long getEnergy(long header) {
    return Noise.getEnergy(getNoiseDb(header));
  }

  static int getNoiseDb(long header) {
    return ((int) (header >>> NOISE_SHIFT) & NOISE_MASK) + Noise.EXEMPT;
  }

  /**
   * Writes the offsets of the entries in [startOffset, endOffset) to {@code output}, and then
   * {@code endOffset}. Returns the number of entries.
   */
  static int listHeaders(long[] words, int startOffset, int endOffset, int[] output) {
    int count = 0;
    for (int offset = startOffset; offset < endOffset; offset++) {
      output[count] = offset;
      count += (int) (words[offset] >>> (Long.SIZE - 1));
    }
    output[count] = endOffset;
    return count;
  }

  /** Returns the lanes of the entry in [startOffset, endOffset). */
  static long getLanes(long[] words, int startOffset, int endOffset) {
    long lanes = 0;
    for (int offset = startOffset + 1; offset < endOffset; offset++) {
      lanes |= Boxes.getLanes(words[offset]);
    }
    return lanes;
  }
}
