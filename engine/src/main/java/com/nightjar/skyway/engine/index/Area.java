package com.nightjar.skyway.engine.index;

/** An immutable set of resources in one bucket: a mask for each of some {@link Lanes}. */
public final class Area {
  private final long tile;
  private final int band;
  private final long period;
  private final long[] words;
  private final long lanes;
  private final long unionMask;
  private final int coarseZone;

  Area(long tile, int band, long period, long[] words, long lanes, long unionMask, int coarseZone) {
    this.tile = tile;
    this.band = band;
    this.period = period;
    this.words = words;
    this.lanes = lanes;
    this.unionMask = unionMask;
    this.coarseZone = coarseZone;
  }

  public long getTile() {
    return tile;
  }

  public int getBand() {
    return band;
  }

  public long getPeriod() {
    return period;
  }

  public int getCoarseZone() {
    return coarseZone;
  }

  /** Returns the number of lanes with resources. The methods below take an index under it. */
  public int getLaneCount() {
    return words.length;
  }

  public int getLane(int index) {
    return Lanes.getWordLane(words[index]);
  }

  public long getMask(int index) {
    return Lanes.getWordMask(words[index]);
  }

  public long getSlot(int index) {
    return Tiles.getStartSlot(period) + Lanes.getSlotOffset(getLane(index));
  }

  public int getLayer(int index) {
    return Lanes.getLayer(band, getLane(index));
  }

  /** Returns the resources of any lane. */
  public long getUnionMask() {
    return unionMask;
  }

  public long getStartSlot() {
    return Tiles.getStartSlot(period) + Integer.numberOfTrailingZeros(Lanes.getSlotMask(lanes));
  }

  public long getEndSlot() {
    return Tiles.getStartSlot(period)
        + Integer.SIZE
        - Integer.numberOfLeadingZeros(Lanes.getSlotMask(lanes));
  }

  /** Returns one bit for each lane with resources. */
  long getLanes() {
    return lanes;
  }

  /** Returns the lane words. Nobody modifies them. */
  long[] getWords() {
    return words;
  }
}
