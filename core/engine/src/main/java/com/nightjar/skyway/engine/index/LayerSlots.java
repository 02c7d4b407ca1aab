package com.nightjar.skyway.engine.index;

/**
 * A <em>bucket</em> is one tile in one period and one <em>band</em> of four layers. A <em>lane</em>
 * is one of its 64 pairs of a layer and a slot, so a set of lanes is one word.
 */
public final class LayerSlots {
  public static final int LANE_COUNT = Long.SIZE;
  public static final int BAND_LAYER_COUNT = LANE_COUNT / Tiles.PERIOD_SLOT_COUNT;

  /** The lane of each layer's first slot, and the factor that moves the bit of a layer there. */
  private static final long FIRST_LANES = 1 | 1L << 16 | 1L << 32 | 1L << 48;

  private static final long LAYER_MULTIPLIER = 1 | 1L << 15 | 1L << 30 | 1L << 45;

  private LayerSlots() {}

  public static int getBand(int layer) {
    return layer / BAND_LAYER_COUNT;
  }

  public static int getBandCount(int layerCount) {
    return Math.ceilDiv(layerCount, BAND_LAYER_COUNT);
  }

  public static long getLayerMask(int band) {
    return ((1L << BAND_LAYER_COUNT) - 1) << (band * BAND_LAYER_COUNT);
  }

  public static int getLayer(int band, int lane) {
    return band * BAND_LAYER_COUNT + lane / Tiles.PERIOD_SLOT_COUNT;
  }

  public static int getSlotOffset(int lane) {
    return lane & (Tiles.PERIOD_SLOT_COUNT - 1);
  }

  /** Returns the bits of {@code layerMask} that belong to {@code band}. */
  static int getBandLayers(int band, long layerMask) {
    return (int) (layerMask >>> (band * BAND_LAYER_COUNT)) & ((1 << BAND_LAYER_COUNT) - 1);
  }

  /** Returns the lanes of the given layers of a band and the given slot offsets. */
  static long createLaneSet(int layers, int slotMask) {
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
}
