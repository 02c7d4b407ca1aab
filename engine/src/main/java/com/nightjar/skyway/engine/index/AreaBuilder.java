package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Zones;

/** Collects the resources of one {@link Area} after another. */
public final class AreaBuilder {
  private final Tiles tiles;
  private final long[] masks = new long[Lanes.LANE_COUNT];
  private long tile;
  private int band;
  private long period;
  private long lanes;
  private long unionMask;

  public AreaBuilder(Tiles tiles) {
    this.tiles = tiles;
  }

  /** Names the bucket of the next area. */
  public AreaBuilder startArea(long newTile, int newBand, long newPeriod) {
    tile = newTile;
    band = newBand;
    period = newPeriod;
    return this;
  }

  /** Adds {@code mask} in the bucket's part of the layers and of the slots [startSlot, endSlot). */
  public AreaBuilder addResources(long mask, long layerMask, long startSlot, long endSlot) {
    return addLanes(
        mask, Lanes.createLaneSet(band, layerMask, Tiles.getSlotMask(period, startSlot, endSlot)));
  }

  /** Adds {@code mask} in each of {@code newLanes}. */
  AreaBuilder addLanes(long mask, long newLanes) {
    lanes |= newLanes;
    unionMask |= mask;
    for (long rest = newLanes; rest != 0; rest &= rest - 1) {
      masks[Long.numberOfTrailingZeros(rest)] |= mask;
    }
    return this;
  }

  /** Returns the area, and empties the builder. */
  public Area buildArea() {
    long[] words = new long[Long.bitCount(lanes)];
    long rest = lanes;
    for (int index = 0; index < words.length; index++, rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      words[index] = Lanes.createWord(lane, masks[lane]);
      masks[lane] = 0;
    }
    int coarseZone = Zones.getCoarseZone(tiles.getZone(tile));
    Area area = new Area(tile, band, period, words, lanes, unionMask, coarseZone);
    lanes = 0;
    unionMask = 0;
    return area;
  }

  boolean isBucket(long otherTile, int otherBand, long otherPeriod) {
    return ((tile ^ otherTile) | (period ^ otherPeriod) | (band ^ otherBand)) == 0;
  }
}
