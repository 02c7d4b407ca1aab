package com.nightjar.skyway.engine.index;

/** A set of resources in one bucket: one tile and layer, in the slots of one period. */
public final class Area {
  private final long tile;
  private final int layer;
  private final long period;
  private final int coarseZone;
  private final long[] masks = new long[Tiles.PERIOD_SLOT_COUNT];
  private int slotMask;
  private long unionMask;

  /** Creates an empty area that belongs to no footprint. */
  public Area(long tile, int layer, long period) {
    this(tile, layer, period, -1);
  }

  Area(long tile, int layer, long period, int coarseZone) {
    this.tile = tile;
    this.layer = layer;
    this.period = period;
    this.coarseZone = coarseZone;
  }

  /** Adds the resources of {@code mask} in each slot whose bit is set in {@code slots}. */
  public void addResources(int slots, long mask) {
    if (mask != 0 && slots != 0) {
      unionMask |= mask;
      slotMask |= slots;
      for (int rest = slots; rest != 0; rest &= rest - 1) {
        masks[Integer.numberOfTrailingZeros(rest)] |= mask;
      }
    }
  }

  public long getTile() {
    return tile;
  }

  public int getLayer() {
    return layer;
  }

  public long getPeriod() {
    return period;
  }

  public int getCoarseZone() {
    return coarseZone;
  }

  /** Returns one bit for each slot offset whose mask is not empty. */
  public int getSlotMask() {
    return slotMask;
  }

  public long getMask(int slotOffset) {
    return masks[slotOffset];
  }

  /** Returns the resources of any slot. */
  public long getUnionMask() {
    return unionMask;
  }

  public long getStartSlot() {
    return Tiles.getStartSlot(period) + Integer.numberOfTrailingZeros(slotMask);
  }

  public long getEndSlot() {
    return Tiles.getStartSlot(period) + Integer.SIZE - Integer.numberOfLeadingZeros(slotMask);
  }
}
