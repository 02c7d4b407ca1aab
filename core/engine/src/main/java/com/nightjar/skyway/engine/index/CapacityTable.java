package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.AirspaceConfig;
import org.agrona.collections.IntArrayList;

/** The capacities of the cells, by tile. */
public final class CapacityTable {
  /** The result of {@link #getHub} for a tile whose cells have equal capacities. */
  public static final int NO_HUB = 0;

  /** A tile's values are the capacity of each cell, and then a lower bound on them. */
  private static final int MIN_CAPACITY = Tiles.TILE_CELL_COUNT;

  private static final int DEFAULT_OFFSET = 0;

  /**
   * A row is the offset of a tile's values, and in the upper half the result of {@link #getHub}.
   */
  private final RowTable rows = new RowTable(new WordArena(), 1);

  private final int[] values;

  CapacityTable(AirspaceConfig config, Tiles tiles) {
    IntArrayList list = new IntArrayList();
    addValues(list, config.defaultCapacity());
    for (AirspaceConfig.Capacity entry : config.capacities()) {
      int capacity = Math.toIntExact(entry.capacity());
      for (int index = 0; index < entry.cells().size(); index++) {
        long cell = entry.cells().getCell(index);
        int row = rows.getOrCreateRow(tiles.getTile(cell));
        if (rows.getWord(row) == DEFAULT_OFFSET) {
          rows.setWord(row, list.size());
          addValues(list, config.defaultCapacity());
        }
        int offset = (int) rows.getWord(row);
        list.setInt(offset + Long.numberOfTrailingZeros(tiles.getCellBit(cell)), capacity);
        list.setInt(offset + MIN_CAPACITY, Math.min(list.getInt(offset + MIN_CAPACITY), capacity));
      }
    }
    values = list.toIntArray();
    rows.visitRows(0, rows.getSlotCount(), this::addHub);
  }

  /** Returns the argument of {@link #getCapacity} for the cells of a tile. */
  public int findOffset(long tile) {
    return getOffset(findDescriptor(tile));
  }

  /** Returns the argument of {@link #getOffset} and {@link #getHub} for a tile. */
  public long findDescriptor(long tile) {
    int row = rows.findRow(tile);
    return row == RowTable.MISSING ? DEFAULT_OFFSET : rows.getWord(row);
  }

  public static int getOffset(long descriptor) {
    return (int) descriptor;
  }

  /**
   * Returns a cell with the tile's highest capacity, as a hub of {@link LaneBounds}. That capacity
   * is at least {@link #getMinCapacity} plus the hub's surplus.
   */
  public static int getHub(long descriptor) {
    return (int) (descriptor >>> Integer.SIZE);
  }

  /** Returns the capacity of the cell of the lowest bit of {@code mask}. */
  public long getCapacity(int tileOffset, long mask) {
    return values[tileOffset + Long.numberOfTrailingZeros(mask)];
  }

  /** Returns a lower bound on the capacities of a tile. */
  public long getMinCapacity(long tile) {
    return values[findOffset(tile) + MIN_CAPACITY];
  }

  private void addHub(int row) {
    int offset = getOffset(rows.getWord(row));
    int hubIndex = 0;
    for (int index = 1; index < Tiles.TILE_CELL_COUNT; index++) {
      hubIndex = values[offset + index] > values[offset + hubIndex] ? index : hubIndex;
    }
    int hub =
        LaneBounds.createHub(hubIndex, values[offset + hubIndex] - values[offset + MIN_CAPACITY]);
    rows.setWord(row, (long) hub << Integer.SIZE | offset);
  }

  private static void addValues(IntArrayList list, long capacity) {
    for (int index = 0; index <= MIN_CAPACITY; index++) {
      list.addInt(Math.toIntExact(capacity));
    }
  }
}
