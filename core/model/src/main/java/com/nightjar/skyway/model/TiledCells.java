package com.nightjar.skyway.model;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.LongArrayList;

/**
 * The form of a large {@link CellSet}: a bit mask for each tile. Its size, and the time to decode
 * it, follow the index entries that {@link PlanSize} limits, and not the cells.
 */
final class TiledCells {
  private static final int OFFSET_BITS = PlanSize.TILE_DEPTH * Cells.DIGIT_BITS;

  /** The values of a path's last two digits, neither of which can be 7. */
  private static final long FULL_MASK = 0x7f_7f7f_7f7f_7f7fL;

  private final int resolution;

  /** The paths of the tiles, rising. */
  private final long[] tiles;

  private final long[] masks;

  /** The index of each tile's first cell, and then the number of cells. */
  private final int[] startIndexes;

  /** The last result of {@link #findTile}. It is only a hint, so threads may race on it. */
  private int recentTileIndex;

  private TiledCells(int resolution, long[] tiles, long[] masks) {
    this.resolution = resolution;
    this.tiles = tiles;
    this.masks = masks;
    startIndexes = new int[tiles.length + 1];
    for (int index = 0; index < tiles.length; index++) {
      startIndexes[index + 1] = startIndexes[index] + Long.bitCount(masks[index]);
    }
  }

  /** {@code cells} are valid, rising and of {@code resolution}. */
  static TiledCells of(long[] cells, int resolution) {
    LongArrayList tiles = new LongArrayList();
    LongArrayList masks = new LongArrayList();
    for (int index = 0; index < cells.length; ) {
      long tile = Cells.getPath(cells[index], resolution) >>> OFFSET_BITS;
      long mask = 0;
      while (index < cells.length
          && Cells.getPath(cells[index], resolution) >>> OFFSET_BITS == tile) {
        mask |= 1L << Cells.getPath(cells[index++], resolution);
      }
      tiles.addLong(tile);
      masks.addLong(mask);
    }
    return new TiledCells(resolution, tiles.toLongArray(), masks.toLongArray());
  }

  static TiledCells readFrom(BinaryReader reader, int resolution) {
    long[] tiles = new long[reader.readCount()];
    long[] masks = new long[tiles.length];
    long tile = 0;
    for (int index = 0; index < tiles.length; index++) {
      tile += reader.readVarint();
      tiles[index] = tile;
      masks[index] = reader.readVarint() ^ FULL_MASK;
    }
    return new TiledCells(resolution, tiles, masks);
  }

  /** Writes each tile's distance from the previous one, and the mask of its absent cells. */
  void writeTo(BinaryWriter writer) {
    writer.writeVarint(tiles.length);
    long previousTile = 0;
    for (int index = 0; index < tiles.length; index++) {
      writer.writeVarint(tiles[index] - previousTile).writeVarint(masks[index] ^ FULL_MASK);
      previousTile = tiles[index];
    }
  }

  int getCellCount() {
    return startIndexes[tiles.length];
  }

  long getCell(int cellIndex) {
    int tileIndex = findTile(cellIndex);
    return createCell(
        tileIndex, Long.expand(1L << (cellIndex - startIndexes[tileIndex]), masks[tileIndex]));
  }

  /** Returns the index after the last cell of the tile of {@code cellIndex}. */
  int findTileEnd(int cellIndex) {
    return startIndexes[findTile(cellIndex) + 1];
  }

  boolean containsCell(long cell) {
    long path = Cells.getPath(cell, resolution);
    int tileIndex = Arrays.binarySearch(tiles, path >>> OFFSET_BITS);
    return tileIndex >= 0
        && (masks[tileIndex] >>> path & 1) != 0
        && cell == Cells.createCell(path, resolution);
  }

  long[] listCells() {
    long[] cells = new long[getCellCount()];
    int cellCount = 0;
    for (int tileIndex = 0; tileIndex < tiles.length; tileIndex++) {
      for (long mask = masks[tileIndex]; mask != 0; mask &= mask - 1) {
        cells[cellCount++] = createCell(tileIndex, mask);
      }
    }
    return cells;
  }

  /** Returns the cell of the lowest bit of {@code mask}. */
  private long createCell(int tileIndex, long mask) {
    return Cells.createCell(
        tiles[tileIndex] << OFFSET_BITS | Long.numberOfTrailingZeros(mask), resolution);
  }

  /** Takes constant time while the cells are read in order. */
  private int findTile(int cellIndex) {
    Objects.checkIndex(cellIndex, getCellCount());
    int tileIndex = recentTileIndex;
    if (cellIndex == startIndexes[tileIndex + 1]) {
      tileIndex++;
    } else if (cellIndex < startIndexes[tileIndex] || cellIndex > startIndexes[tileIndex + 1]) {
      int result = Arrays.binarySearch(startIndexes, cellIndex);
      tileIndex = result >= 0 ? result : -result - 2;
    }
    recentTileIndex = tileIndex;
    return tileIndex;
  }
}
