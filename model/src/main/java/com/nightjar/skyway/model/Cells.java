package com.nightjar.skyway.model;

import com.uber.h3core.H3Core;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Operations on H3 cell indexes. */
public final class Cells {
  /** The H3 library, which is thread-safe. */
  public static final H3Core H3 = loadLibrary();

  public static final int MAX_RESOLUTION = 15;
  public static final int DIGIT_BITS = 3;

  private static final int RESOLUTION_OFFSET = 52;
  private static final long CELL_MODE = 1L << 59;

  private Cells() {}

  public static int getResolution(long cell) {
    return (int) (cell >>> RESOLUTION_OFFSET) & MAX_RESOLUTION;
  }

  /**
   * Returns the base cell and the first {@code resolution} digits of {@code cell}. Paths sort as
   * their cells do, and dropping the last digit gives the parent's path.
   */
  public static long getPath(long cell, int resolution) {
    return (cell & ((1L << RESOLUTION_OFFSET) - 1)) >>> getUnusedBitCount(resolution);
  }

  /** Inverts {@link #getPath}. */
  public static long createCell(long path, int resolution) {
    int unusedBitCount = getUnusedBitCount(resolution);
    return CELL_MODE
        | (long) resolution << RESOLUTION_OFFSET
        | path << unusedBitCount
        | ((1L << unusedBitCount) - 1);
  }

  public static String formatCell(long cell) {
    return Long.toHexString(cell);
  }

  private static int getUnusedBitCount(int resolution) {
    return DIGIT_BITS * (MAX_RESOLUTION - resolution);
  }

  private static H3Core loadLibrary() {
    try {
      return H3Core.newInstance();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot load the H3 native library", exception);
    }
  }
}
