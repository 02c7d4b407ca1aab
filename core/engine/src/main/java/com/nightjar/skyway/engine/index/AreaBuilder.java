package com.nightjar.skyway.engine.index;

import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects resources in one {@link Area} for each bucket. */
public final class AreaBuilder {
  private static final int MIN_POOL_SIZE = 16;

  /** It exceeds the areas of a usual batch. A larger pool serves only the plan that needs it. */
  private static final int MAX_POOL_SIZE = 1024;

  private static final int SLOTS_PER_AREA = 4;

  /**
   * A larger hash table is not kept, because it would spread the next plan's areas over the cache.
   */
  private static final int MIN_SLOT_COUNT = 256;

  /**
   * The areas in [{@link #startIndex}, {@link #endIndex}) are being built, and earlier ones in use.
   */
  private @Nullable Area[] pool = new Area[MIN_POOL_SIZE];

  private final ArrayDeque<long[]> spareMasks = new ArrayDeque<>();
  private int startIndex;
  private int endIndex;

  /** An open-addressing table of each area's distance from {@link #startIndex} plus 1, or 0. */
  private int[] slots = new int[MIN_SLOT_COUNT];

  /** Names the only bucket, to which {@link #addResources} adds. */
  public AreaBuilder startArea(long tile, int band, long period) {
    Area _ = getOrCreateArea(Area.createBucketKey(tile, band), period);
    return this;
  }

  /** Adds {@code mask} in the bucket's part of the layers and of the slots [startSlot, endSlot). */
  public AreaBuilder addResources(long mask, long layerMask, long startSlot, long endSlot) {
    Area area = getArea(0);
    int layers = LayerSlots.getBandLayers(area.getBand(), layerMask);
    long periodSlot = Tiles.getStartSlot(area.getPeriod());
    long firstOffset = Math.max(startSlot - periodSlot, 0);
    long lastOffset = Math.min(endSlot - periodSlot, Tiles.PERIOD_SLOT_COUNT) - 1;
    if (layers != 0 && firstOffset <= lastOffset) {
      area.addBox(Boxes.createBox(mask, layers, (int) firstOffset, (int) lastOffset));
    }
    return this;
  }

  /** Returns the resources of {@code laneMasks}, by the index of a lane in {@code area}. */
  public Area buildSubset(Area area, long[] laneMasks) {
    Area subset = getOrCreateArea(area.getBucketKey(), area.getPeriod());
    for (int index = 0; index < area.getLaneCount(); index++) {
      if (laneMasks[index] != 0) {
        subset.addBox(Boxes.createLaneBox(laneMasks[index], area.getLane(index), 1));
      }
    }
    return buildArea();
  }

  /** Returns the area of the only bucket, and empties the builder. */
  public Area buildArea() {
    Area area = finishArea(0);
    clearAreas();
    return area;
  }

  void addBox(long tile, int band, long period, long box) {
    getOrCreateArea(Area.createBucketKey(tile, band), period).addBox(box);
  }

  int getAreaCount() {
    return endIndex - startIndex;
  }

  /** Returns the area at {@code index}, which gets no further box. */
  Area finishArea(int index) {
    Area area = getArea(index);
    area.finishArea();
    return area;
  }

  /** Empties the builder after {@link #finishArea} of each area. */
  void clearAreas() {
    if (slots.length > MIN_SLOT_COUNT) {
      slots = new int[MIN_SLOT_COUNT];
    } else {
      for (int index = 0; index < getAreaCount(); index++) {
        slots[getArea(index).slotHint] = 0;
      }
    }
    startIndex = endIndex;
    if (pool.length > MAX_POOL_SIZE) {
      replacePool();
    }
  }

  /** Lets the next areas overwrite all earlier ones. */
  void recycleBuffer() {
    startIndex = 0;
    endIndex = 0;
  }

  private Area getArea(int index) {
    return Objects.requireNonNull(pool[startIndex + index]);
  }

  private Area getOrCreateArea(long key, long period) {
    int slot = getHomeSlot(key, period);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      Area area = getArea(slots[slot] - 1);
      if (area.getBucketKey() == key && area.getPeriod() == period) {
        return area;
      }
    }
    return addArea(key, period, slot);
  }

  private int getHomeSlot(long key, long period) {
    return RowTable.hashKey(key + (period << Integer.SIZE), slots.length - 1);
  }

  private Area addArea(long key, long period, int slot) {
    if (endIndex == pool.length) {
      replacePool();
    }
    Area area = pool[endIndex];
    if (area == null) {
      area = new Area(spareMasks);
      pool[endIndex] = area;
    }
    endIndex++;
    area.resetArea(key, period);
    area.slotHint = slot;
    slots[slot] = getAreaCount();
    if (getAreaCount() * SLOTS_PER_AREA == slots.length) {
      growSlots();
    }
    return area;
  }

  /** Moves the areas that are being built to a new pool. The earlier ones are never reused. */
  private void replacePool() {
    int areaCount = getAreaCount();
    @Nullable Area[] newPool =
        new Area[Math.max(2 * areaCount, Math.min(2 * pool.length, MAX_POOL_SIZE))];
    System.arraycopy(pool, startIndex, newPool, 0, areaCount);
    pool = newPool;
    startIndex = 0;
    endIndex = areaCount;
  }

  private void growSlots() {
    slots = new int[4 * slots.length];
    for (int index = 0; index < getAreaCount(); index++) {
      Area area = getArea(index);
      int slot = getHomeSlot(area.getBucketKey(), area.getPeriod());
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      area.slotHint = slot;
      slots[slot] = index + 1;
    }
  }
}
