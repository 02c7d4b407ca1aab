package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Zones;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongLongConsumer;

/**
 * The coordinates of the index. A <em>tile</em> is the resources that share one bit mask: the 49
 * cells under one ancestor two resolutions up, or 32 corridors of one network. A tile lies in one
 * zone. A <em>period</em> is {@link #PERIOD_SLOT_COUNT} consecutive slots.
 */
public final class Tiles {
  private static final int PERIOD_BITS = PlanSize.PERIOD_BITS;
  public static final int PERIOD_SLOT_COUNT = 1 << PERIOD_BITS;
  public static final int TILE_CORRIDOR_COUNT = 32;
  static final int TILE_CELL_COUNT = PlanSize.TILE_CELL_COUNT;

  /** The values of a path's last two digits, neither of which can be 7. */
  private static final long VALID_OFFSETS = 0x7f_7f7f_7f7f_7f7fL;

  private static final long CORRIDOR_FLAG = 1L << 52;
  private static final int NETWORK_TILE_COUNT =
      Airspace.MAX_NETWORK_CORRIDOR_COUNT / TILE_CORRIDOR_COUNT;

  private final int resolution;
  private final int offsetBitCount;

  /** The shifts that turn a tile into the path of its zone, and that path into the zone. */
  private final int zonePathShift;

  private final int zoneShift;

  public Tiles(int cellResolution) {
    resolution = cellResolution;
    offsetBitCount = Cells.DIGIT_BITS * Math.min(cellResolution, PlanSize.TILE_DEPTH);
    int zoneResolution = Zones.getZoneResolution(cellResolution);
    zonePathShift = Cells.DIGIT_BITS * (cellResolution - zoneResolution) - offsetBitCount;
    zoneShift = Cells.DIGIT_BITS * (Zones.getZoneResolution(Cells.MAX_RESOLUTION) - zoneResolution);
  }

  /** Returns the tile of {@code cell}. Tiles, and the bits in a tile, sort as their cells do. */
  public long getTile(long cell) {
    return getPathTile(Cells.getPath(cell, resolution));
  }

  public long getCellBit(long cell) {
    return getPathBit(Cells.getPath(cell, resolution));
  }

  /** Returns the tile of the cell with {@code path}, as {@link Cells#getPath} returns it. */
  long getPathTile(long path) {
    return path >>> offsetBitCount;
  }

  /** Returns whether a tile is one group of {@link CellGroups}. */
  boolean hasFullTiles() {
    return offsetBitCount == CellGroups.GROUP_BITS;
  }

  long getPathBit(long path) {
    return getGroupMask(1L << (path & ((1L << offsetBitCount) - 1)));
  }

  /** Converts a mask with one bit for each value of the last two digits to a tile's mask. */
  static long getGroupMask(long offsets) {
    return Long.compress(offsets, VALID_OFFSETS);
  }

  /** Returns the cell of the lowest bit of {@code mask}. */
  public long getCell(long tile, long mask) {
    int offset = Long.numberOfTrailingZeros(Long.expand(mask, VALID_OFFSETS));
    return Cells.createCell(tile << offsetBitCount | offset, resolution);
  }

  /** Returns the mask of all cells of a tile. */
  public long getAllCellsMask() {
    return getGroupMask(-1L >>> (Long.SIZE - (1 << offsetBitCount)));
  }

  /** Returns the mask of each tile that contains one of {@code cells}. */
  public Long2LongHashMap groupCells(CellSet cells) {
    Long2LongHashMap maskByTile = new Long2LongHashMap(0);
    for (int index = 0; index < cells.size(); ) {
      int endIndex = cells.findTileEnd(index);
      long mask =
          endIndex - index == TILE_CELL_COUNT ? getAllCellsMask() : getMask(cells, index, endIndex);
      maskByTile.put(getTile(cells.getCell(index)), mask);
      index = endIndex;
    }
    return maskByTile;
  }

  private long getMask(CellSet cells, int startIndex, int endIndex) {
    long mask = 0;
    for (int index = startIndex; index < endIndex; index++) {
      mask |= getCellBit(cells.getCell(index));
    }
    return mask;
  }

  public int getZone(long tile) {
    return isCorridorTile(tile)
        ? Zones.getNetworkZone(getNetworkIndex(tile))
        : (int) (tile >>> zonePathShift) << zoneShift;
  }

  public static long getCorridorTile(int networkIndex, int corridorIndex) {
    return CORRIDOR_FLAG
        | ((long) networkIndex * NETWORK_TILE_COUNT + corridorIndex / TILE_CORRIDOR_COUNT);
  }

  public static long getCorridorBit(int corridorIndex) {
    return 1L << (corridorIndex % TILE_CORRIDOR_COUNT);
  }

  /** Visits, rising, each tile that contains one of {@code corridors}, with their mask. */
  public static void visitCorridorTiles(
      int networkIndex, BitSet corridors, LongLongConsumer visitor) {
    for (int index = corridors.nextSetBit(0); index >= 0; ) {
      long tile = getCorridorTile(networkIndex, index);
      long mask = 0;
      for (;
          index >= 0 && getCorridorTile(networkIndex, index) == tile;
          index = corridors.nextSetBit(index + 1)) {
        mask |= getCorridorBit(index);
      }
      visitor.accept(tile, mask);
    }
  }

  /** Returns the index, in its network, of the corridor of the lowest bit of {@code mask}. */
  public static int getCorridor(long corridorTile, long mask) {
    return (int) (corridorTile % NETWORK_TILE_COUNT) * TILE_CORRIDOR_COUNT
        + Long.numberOfTrailingZeros(mask);
  }

  public static boolean isCorridorTile(long tile) {
    return (tile & CORRIDOR_FLAG) != 0;
  }

  public static int getNetworkIndex(long corridorTile) {
    return (int) ((corridorTile & ~CORRIDOR_FLAG) / NETWORK_TILE_COUNT);
  }

  public static long getPeriod(long slot) {
    return slot >> PERIOD_BITS;
  }

  public static int getSlotOffset(long slot) {
    return (int) slot & (PERIOD_SLOT_COUNT - 1);
  }

  public static long getStartSlot(long period) {
    return period * PERIOD_SLOT_COUNT;
  }

  /** Returns one bit for each slot of {@code period} in [startSlot, endSlot). */
  static int getSlotMask(long period, long startSlot, long endSlot) {
    int startOffset = Math.clamp(startSlot - getStartSlot(period), 0, PERIOD_SLOT_COUNT);
    int endOffset = Math.clamp(endSlot - getStartSlot(period), 0, PERIOD_SLOT_COUNT);
    return ((1 << endOffset) - 1) & (-1 << startOffset);
  }
}
