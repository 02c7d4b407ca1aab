package com.nightjar.skyway.engine.index;

import java.util.Arrays;

/**
 * A view of one counter for each resource and lane of a bucket. The counters of a resource are
 * consecutive <em>fields</em> of 4 to 64 bits, by lane, so that one addition updates all slots of a
 * usual box. A field's highest bit is normally 0, which lets arithmetic compare all fields of a
 * word.
 */
public final class LoadCounters {
  /** A <em>scale</em> is the binary logarithm of the bits in a field. */
  static final int MIN_SCALE = 2;

  static final int MAX_SCALE = 6;

  /** By scale, the lowest bit of each field of a word. */
  private static final long[] LOWEST_BITS = {
    -1L,
    0x5555_5555_5555_5555L,
    0x1111_1111_1111_1111L,
    0x0101_0101_0101_0101L,
    0x0001_0001_0001_0001L,
    0x0000_0001_0000_0001L,
    1L
  };

  private long[] words = {};
  private int offset;
  private int scale;

  /** The binary logarithm of the distance between two resources, at least the scale. */
  private int strideScale;

  private long lowestBits;
  private int highestBitIndex;

  /** Makes this a view of other words, which saves an allocation for each bucket. */
  LoadCounters wrapWords(long[] words, int offset, int scale, int strideScale) {
    this.words = words;
    this.offset = offset;
    this.scale = scale;
    this.strideScale = strideScale;
    lowestBits = LOWEST_BITS[scale];
    highestBitIndex = (1 << scale) - 1;
    return this;
  }

  /** Returns the highest value that a field holds with its highest bit 0. */
  static long getMaxValue(int scale) {
    return (1L << ((1 << scale) - 1)) - 1;
  }

  /** Returns the highest counter of {@code area}. */
  public long findMaximum(Area area) {
    return addArea(area, 0);
  }

  /** Returns the highest of all counters. */
  long findMaximum() {
    long maxima = 0;
    for (int index = 0; index < Tiles.TILE_CELL_COUNT << strideScale; index++) {
      maxima = selectMaxima(maxima, words[offset + index]);
    }
    return reduceMaxima(maxima);
  }

  /** Returns whether a counter of {@code area} exceeds the capacity of its cell. */
  public boolean hasOverload(Area area, CapacityTable capacities, int tileOffset) {
    int fieldBits = MAX_SCALE - scale;
    long maxValue = getMaxValue(scale);
    long overloads = 0;
    for (int index = 0; index < area.getBoxCount() && overloads == 0; index++) {
      long box = area.getBox(index);
      for (long restLanes = Boxes.getLanes(box); restLanes != 0; ) {
        int wordIndex = Long.numberOfTrailingZeros(restLanes) >>> fieldBits;
        long highestBits = Long.expand(restLanes >>> (wordIndex << fieldBits), getHighestBits());
        for (long rest = Boxes.getMask(box); rest != 0; rest &= rest - 1) {
          long headroom = maxValue - capacities.getCapacity(tileOffset, rest);
          long bias = (headroom & ~(headroom >> (Long.SIZE - 1))) * lowestBits;
          overloads |= (words[getOffset(rest) + wordIndex] + bias) & highestBits;
        }
        restLanes &= -2L << (((wordIndex + 1) << fieldBits) - 1);
      }
    }
    return overloads != 0;
  }

  /** Returns the lanes in which the counter of the lowest bit of {@code mask} exceeds the limit. */
  public long findLanesAbove(long mask, long limit) {
    if (limit < 0 || limit >= getMaxValue(scale)) {
      return limit < 0 ? -1L : 0;
    }
    long highestBits = getHighestBits();
    long bias = (getMaxValue(scale) - limit) * lowestBits;
    int wordOffset = getOffset(mask);
    long lanes = 0;
    int lane = 0;
    do {
      lanes |= Long.compress(words[wordOffset++] + bias, highestBits) << lane;
      lane += Long.SIZE >>> scale;
    } while (lane != LayerSlots.LANE_COUNT);
    return lanes;
  }

  /** Returns the resources of {@code mask} whose counter is not 0 in one of {@code lanes}. */
  public long findUsedResources(long mask, long lanes) {
    long usedMask = 0;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      usedMask |= (findLanesAbove(rest, 0) & lanes) == 0 ? 0 : Long.lowestOneBit(rest);
    }
    return usedMask;
  }

  /** Calls {@link #addValue} for each box, and returns the highest counter before that. */
  long addArea(Area area, long value) {
    long maxima = 0;
    for (int index = 0; index < area.getBoxCount(); index++) {
      long box = area.getBox(index);
      maxima = selectMaxima(maxima, addValue(Boxes.getMask(box), Boxes.getLanes(box), value));
    }
    return reduceMaxima(maxima);
  }

  /**
   * Adds {@code value}, which may be negative, to the counters of {@code mask} in {@code lanes}.
   * The value is at most {@link #getMaxValue}, and the counters must be widened once a sum exceeds
   * that. Returns a word whose highest field is the highest of those counters before the addition.
   */
  long addValue(long mask, long lanes, long value) {
    int fieldBits = MAX_SCALE - scale;
    long maxima = 0;
    for (long restLanes = lanes; restLanes != 0; ) {
      int wordIndex = Long.numberOfTrailingZeros(restLanes) >>> fieldBits;
      long ones = Long.expand(restLanes >>> (wordIndex << fieldBits), lowestBits);
      long fields = ones * getMaxValue(scale);
      long addend = ones * value;
      for (long rest = mask; rest != 0; rest &= rest - 1) {
        int wordOffset = getOffset(rest) + wordIndex;
        maxima = selectMaxima(maxima, words[wordOffset] & fields);
        words[wordOffset] += addend;
      }
      restLanes &= -2L << (((wordIndex + 1) << fieldBits) - 1);
    }
    return maxima;
  }

  /**
   * Returns whether adding {@code value} to a field of {@code maxima} exceeds the highest value.
   */
  boolean isOverflowing(long maxima, long value) {
    return ((maxima + value * lowestBits) & getHighestBits()) != 0;
  }

  /** Returns the highest field of a word. */
  private long reduceMaxima(long maxima) {
    long rest = maxima;
    for (int shift = Integer.SIZE; shift >>> scale != 0; shift >>>= 1) {
      rest = selectMaxima(rest, rest >>> shift);
    }
    return rest & getMaxValue(scale);
  }

  /** Sets the counters of {@code mask} to 0. */
  void clearResources(long mask) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      Arrays.fill(words, getOffset(rest), getOffset(rest) + (1 << scale), 0);
    }
  }

  /** Copies the counters of {@code mask} to the next scale. The target may have the same words. */
  void copyWidened(long mask, LoadCounters target) {
    long lowerHalves = target.lowestBits * (2 * getMaxValue(scale) + 1);
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      for (int index = (1 << scale) - 1; index >= 0; index--) {
        long word = words[getOffset(rest) + index];
        int targetOffset = target.getOffset(rest) + 2 * index;
        target.words[targetOffset] = Long.expand(word, lowerHalves);
        target.words[targetOffset + 1] = Long.expand(word >>> Integer.SIZE, lowerHalves);
      }
    }
  }

  private long selectMaxima(long first, long second) {
    return selectMaxima(first, second, getHighestBits(), highestBitIndex);
  }

  /** Returns the higher of each pair of fields, whose highest bits are {@code highestBits}. */
  static long selectMaxima(long first, long second, long highestBits, int highestBitIndex) {
    long isFirstHigher = ((first | highestBits) - second) & highestBits;
    long firstFields = isFirstHigher - (isFirstHigher >>> highestBitIndex);
    return second ^ ((first ^ second) & firstFields);
  }

  private long getHighestBits() {
    return lowestBits << highestBitIndex;
  }

  private int getOffset(long mask) {
    return offset + (Long.numberOfTrailingZeros(mask) << strideScale);
  }
}
