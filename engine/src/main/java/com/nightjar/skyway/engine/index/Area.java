package com.nightjar.skyway.engine.index;

import java.util.Arrays;

/**
 * A set of resources in one bucket: a mask for each of some {@link Lanes}. It is a view of words
 * that an {@link AreaBuilder} wrote.
 */
public final class Area {
  // The words before the lane words.
  static final int BUCKET_KEY = 0;

  /** The period in the upper half, and the coarse zone in the lower. */
  static final int PERIOD_AND_ZONE = 1;

  static final int LANES = 2;
  static final int UNION_MASK = 3;
  static final int HEADER_SIZE = 4;

  private static final int BAND_BITS = 4;

  private final long[] words;
  private final int offset;

  Area(long[] words, int offset) {
    this.words = words;
    this.offset = offset;
  }

  /** Returns the key of a bucket within its period. */
  static long createBucketKey(long tile, int band) {
    return tile << BAND_BITS | band;
  }

  static long getKeyTile(long bucketKey) {
    return bucketKey >>> BAND_BITS;
  }

  static int getKeyBand(long bucketKey) {
    return (int) bucketKey & ((1 << BAND_BITS) - 1);
  }

  public long getTile() {
    return getKeyTile(getBucketKey());
  }

  public int getBand() {
    return getKeyBand(getBucketKey());
  }

  public long getPeriod() {
    return words[offset + PERIOD_AND_ZONE] >> Integer.SIZE;
  }

  public int getCoarseZone() {
    return (int) words[offset + PERIOD_AND_ZONE];
  }

  /** Returns the number of lanes with resources. The methods below take an index under it. */
  public int getLaneCount() {
    return Long.bitCount(getLanes());
  }

  public int getLane(int index) {
    return Lanes.getWordLane(words[getLaneOffset() + index]);
  }

  public long getMask(int index) {
    return Lanes.getWordMask(words[getLaneOffset() + index]);
  }

  public long getSlot(int index) {
    return Tiles.getStartSlot(getPeriod()) + Lanes.getSlotOffset(getLane(index));
  }

  public int getLayer(int index) {
    return Lanes.getLayer(getBand(), getLane(index));
  }

  /** Returns the resources of any lane. */
  public long getUnionMask() {
    return words[offset + UNION_MASK];
  }

  public long getStartSlot() {
    return Tiles.getStartSlot(getPeriod())
        + Integer.numberOfTrailingZeros(Lanes.getSlotMask(getLanes()));
  }

  public long getEndSlot() {
    return Tiles.getStartSlot(getPeriod())
        + Integer.SIZE
        - Integer.numberOfLeadingZeros(Lanes.getSlotMask(getLanes()));
  }

  long getBucketKey() {
    return words[offset + BUCKET_KEY];
  }

  /** Returns one bit for each lane with resources. */
  long getLanes() {
    return words[offset + LANES];
  }

  /** Returns the array whose lane words start at {@link #getLaneOffset}. */
  long[] getWords() {
    return words;
  }

  int getLaneOffset() {
    return offset + HEADER_SIZE;
  }

  /** Returns an equal area that does not share the builder's buffer. */
  Area copyArea() {
    return new Area(Arrays.copyOfRange(words, offset, getLaneOffset() + getLaneCount()), 0);
  }
}
