package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.AirspaceConfig;

/**
 * The capacities of the cells, by tile, in the layout of {@link Planes}. A lane's counters are then
 * compared with all capacities of a tile at once.
 */
public final class CapacityTable {
  // The words of a row.
  private static final int MIN_CAPACITY = 0;
  private static final int PLANES = 1;

  /** No tile has this key. Its row holds the default capacity. */
  private static final long DEFAULT_KEY = Long.MAX_VALUE;

  private final int planeCount;
  private final RowTable rows;
  private final int defaultRow;

  CapacityTable(AirspaceConfig config, Tiles tiles) {
    long maxCapacity = config.defaultCapacity();
    for (AirspaceConfig.Capacity entry : config.capacities()) {
      maxCapacity = Math.max(maxCapacity, entry.capacity());
    }
    planeCount = SlicedCounters.getPlaneCount(maxCapacity);
    rows = new RowTable(new WordArena(), PLANES + planeCount);
    createRow(DEFAULT_KEY, config.defaultCapacity());
    for (AirspaceConfig.Capacity entry : config.capacities()) {
      tiles
          .groupCells(entry.cells())
          .forEachLong((tile, mask) -> {
            int row = rows.findRow(tile);
            row = row == RowTable.MISSING ? createRow(tile, config.defaultCapacity()) : row;
            setCapacity(row, mask, entry.capacity());
          });
    }
    defaultRow = rows.findRow(DEFAULT_KEY);
  }

  /** Returns a lower bound on the capacities of a tile. */
  public long getMinCapacity(long tile) {
    return rows.getWord(findRow(tile) + MIN_CAPACITY);
  }

  /** Returns the capacity of the cell of {@code bit}. */
  public long getCapacity(long tile, long bit) {
    return getCapacities(tile).findMaximum(0, bit);
  }

  /** Returns the capacities of a tile as the counters of lane 0. Nobody modifies them. */
  public SlicedCounters getCapacities(long tile) {
    return new SlicedCounters(rows.getWords(), findRow(tile) + PLANES, planeCount, planeCount);
  }

  private int findRow(long tile) {
    int row = rows.findRow(tile);
    return row == RowTable.MISSING ? defaultRow : row;
  }

  private int createRow(long key, long capacity) {
    int row = rows.getOrCreateRow(key);
    rows.setWord(row + MIN_CAPACITY, capacity);
    setCapacity(row, -1L, capacity);
    return row;
  }

  private void setCapacity(int row, long mask, long capacity) {
    rows.setWord(row + MIN_CAPACITY, Math.min(rows.getWord(row + MIN_CAPACITY), capacity));
    for (int plane = 0; plane < planeCount; plane++) {
      long others = rows.getWord(row + PLANES + plane) & ~mask;
      rows.setWord(row + PLANES + plane, others | (mask & -(capacity >>> plane & 1)));
    }
  }
}
