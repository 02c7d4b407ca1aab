package com.nightjar.skyway.engine.index;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The areas of a footprint as words. Each is an <em>area word</em>, with its box count and bucket
 * key, and then its {@link Boxes}. A word with a box count of 0 sets the period of those that
 * follow.
 */
public final class PackedAreas {
  private static final int KEY_BITS = 57;
  private static final long KEY_MASK = (1L << KEY_BITS) - 1;
  private static final long NO_PERIOD = Long.MIN_VALUE;

  private PackedAreas() {}

  /** Returns an array that has {@code areas} from {@code startOffset} to its end. */
  public static long[] packAreas(List<Area> areas, int startOffset) {
    int size = startOffset;
    long period = NO_PERIOD;
    for (int index = 0; index < areas.size(); index++) {
      Area area = areas.get(index);
      size += (area.getPeriod() == period ? 1 : 2) + area.getBoxCount();
      period = area.getPeriod();
    }
    long[] words = new long[size];
    int offset = startOffset;
    period = NO_PERIOD;
    for (int index = 0; index < areas.size(); index++) {
      Area area = areas.get(index);
      if (area.getPeriod() != period) {
        period = area.getPeriod();
        words[offset++] = period & KEY_MASK;
      }
      words[offset++] = (long) area.getBoxCount() << KEY_BITS | area.getBucketKey();
      for (int boxIndex = 0; boxIndex < area.getBoxCount(); boxIndex++) {
        words[offset++] = area.getBox(boxIndex);
      }
    }
    return words;
  }

  /** Returns the tiles of the areas in [startOffset, endOffset). */
  public static LongStream streamTiles(long[] words, int startOffset, int endOffset) {
    return IntStream.iterate(
            startOffset,
            offset -> offset < endOffset,
            offset -> offset + 1 + getBoxCount(words[offset]))
        .filter(offset -> getBoxCount(words[offset]) > 0)
        .mapToLong(offset -> Area.getKeyTile(getBucketKey(words[offset])));
  }

  static int getBoxCount(long word) {
    return (int) (word >>> KEY_BITS);
  }

  static long getBucketKey(long word) {
    return word & KEY_MASK;
  }

  static long getPeriod(long word) {
    return word << (Long.SIZE - KEY_BITS) >> (Long.SIZE - KEY_BITS);
  }
}
