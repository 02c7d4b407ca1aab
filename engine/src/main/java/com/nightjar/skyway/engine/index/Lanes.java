package com.nightjar.skyway.engine.index;

/**
 * A <em>bucket</em> is one tile in one period and one <em>band</em> of four layers. A <em>lane</em>
 * is one of its 64 pairs of a layer and a slot, so a set of lanes is one word. A <em>lane word</em>
 * holds a lane's number and a mask of the tile's resources, and is never negative.
 */
public final class Lanes {
  public static final int LANE_COUNT = Long.SIZE;
  public static final int BAND_LAYER_COUNT = LANE_COUNT / Tiles.PERIOD_SLOT_COUNT;

  private static final int LANE_SHIFT = 57;
  private static final long ALL_RESOURCES = (1L << LANE_SHIFT) - 1;

  /** The lane of each layer's first slot, and the factor that moves the bit of a layer there. */
  private static final long FIRST_LANES = 1 | 1L << 16 | 1L << 32 | 1L << 48;

  private static final long LAYER_MULTIPLIER = 1 | 1L << 15 | 1L << 30 | 1L << 45;

  private Lanes() {}

  public static int getBand(int layer) {
    return layer / BAND_LAYER_COUNT;
  }

  public static int getBandCount(int layerCount) {
    return Math.ceilDiv(layerCount, BAND_LAYER_COUNT);
  }

  static long getLayerMask(int band) {
    return ((1L << BAND_LAYER_COUNT) - 1) << (band * BAND_LAYER_COUNT);
  }

  public static int getLane(int layer, long slot) {
    return layer % BAND_LAYER_COUNT * Tiles.PERIOD_SLOT_COUNT + Tiles.getSlotOffset(slot);
  }

  public static int getLayer(int band, int lane) {
    return band * BAND_LAYER_COUNT + lane / Tiles.PERIOD_SLOT_COUNT;
  }

  public static int getSlotOffset(int lane) {
    return lane & (Tiles.PERIOD_SLOT_COUNT - 1);
  }

  /** Returns the lanes of {@code band} in the layers of {@code layerMask} and the given slots. */
  public static long createLaneSet(int band, long layerMask, int slotMask) {
    long layers = layerMask >>> (band * BAND_LAYER_COUNT) & ((1 << BAND_LAYER_COUNT) - 1);
    return (layers * LAYER_MULTIPLIER & FIRST_LANES) * slotMask;
  }

  /** Returns one bit for each slot offset that one of {@code lanes} has. */
  static int getSlotMask(long lanes) {
    long slots = 0;
    for (int layer = 0; layer < BAND_LAYER_COUNT; layer++) {
      slots |= lanes >>> (layer * Tiles.PERIOD_SLOT_COUNT);
    }
    return (int) slots & ((1 << Tiles.PERIOD_SLOT_COUNT) - 1);
  }

  static long createWord(int lane, long mask) {
    return (long) lane << LANE_SHIFT | mask;
  }

  /** Returns the lane of a lane word, or at least {@link #LANE_COUNT} for a negative word. */
  static int getWordLane(long word) {
    return (int) (word >>> LANE_SHIFT);
  }

  static long getWordMask(long word) {
    return word & ALL_RESOURCES;
  }
}
