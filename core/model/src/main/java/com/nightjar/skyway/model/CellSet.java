package com.nightjar.skyway.model;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An immutable, sorted set of H3 cells of one resolution. */
public final class CellSet implements Comparable<CellSet> {
  private static final long[] NO_CELLS = {};

  /** Empty if {@link #tiled} has the cells. */
  private final long[] cells;

  private final @Nullable TiledCells tiled;

  private CellSet(long[] cells) {
    this.cells = cells;
    tiled = null;
  }

  private CellSet(TiledCells tiled) {
    cells = NO_CELLS;
    this.tiled = tiled;
  }

  /** Returns the set of {@code cells}, which may be unsorted and repeated. */
  public static CellSet of(long... cells) {
    return copyOf(cells, cells.length);
  }

  /** Returns the set of the first {@code count} elements of {@code cells}. */
  public static CellSet copyOf(long[] cells, int count) {
    long[] sorted = Arrays.copyOf(cells, count);
    if (isStrictlyRising(sorted)) {
      return new CellSet(sorted);
    }
    Arrays.sort(sorted);
    int distinctCount = 0;
    for (long cell : sorted) {
      if (distinctCount == 0 || sorted[distinctCount - 1] != cell) {
        sorted[distinctCount++] = cell;
      }
    }
    return new CellSet(distinctCount == count ? sorted : Arrays.copyOf(sorted, distinctCount));
  }

  /** Reads a set whose first path is relative to {@code basePath}. */
  public static CellSet readFrom(BinaryReader reader, int resolution, long basePath) {
    long[] cells = new long[reader.readCount()];
    long path = basePath;
    for (int index = 0; index < cells.length; index++) {
      path += index == 0 ? reader.readSignedVarint() : reader.readVarint();
      cells[index] = Cells.createCell(path, resolution);
    }
    return new CellSet(cells);
  }

  public static CellSet readFrom(BinaryReader reader) {
    return readFrom(reader, reader.readInt(Cells.MAX_RESOLUTION), 0);
  }

  /** Inverts {@link #writeArea}. */
  static CellSet readArea(BinaryReader reader, int resolution, long basePath) {
    CellSet listed = readFrom(reader, resolution, basePath);
    return listed.size() > 0 ? listed : new CellSet(TiledCells.readFrom(reader, resolution));
  }

  /** Writes a large set, which no format before 4 allows, as an empty one followed by its tiles. */
  void writeArea(BinaryWriter writer, int resolution, long basePath) {
    if (size() > 0 && size() <= PlanSize.MAX_SMALL_PLAN_SIZE) {
      writeTo(writer, resolution, basePath);
    } else {
      (tiled == null ? TiledCells.of(cells, resolution) : tiled).writeTo(writer.writeVarint(0));
    }
  }

  /** Returns this set of valid cells in the form that takes less memory if it is large. */
  CellSet packCells() {
    return cells.length <= PlanSize.MAX_SMALL_PLAN_SIZE
        ? this
        : new CellSet(TiledCells.of(cells, Cells.getResolution(cells[0])));
  }

  /** Writes the cells, which have one resolution, with that resolution. */
  public void writeTo(BinaryWriter writer) {
    int resolution = size() == 0 ? 0 : Cells.getResolution(getCell(0));
    writeTo(writer.writeVarint(resolution), resolution, 0);
  }

  /** Writes the differences between successive paths, starting from {@code basePath}. */
  public void writeTo(BinaryWriter writer, int resolution, long basePath) {
    writer.writeVarint(size());
    long previousPath = basePath;
    for (int index = 0; index < size(); index++) {
      long path = Cells.getPath(getCell(index), resolution);
      if (index == 0) {
        writer.writeSignedVarint(path - previousPath);
      } else {
        writer.writeVarint(path - previousPath);
      }
      previousPath = path;
    }
  }

  public int size() {
    return tiled == null ? cells.length : tiled.getCellCount();
  }

  public long getCell(int index) {
    return tiled == null ? cells[index] : tiled.getCell(index);
  }

  /** Returns the index after the last cell in the tile of the cell at {@code index}. */
  public int findTileEnd(int index) {
    if (tiled != null) {
      return tiled.findTileEnd(index);
    }
    int tileResolution = Math.max(0, Cells.getResolution(cells[index]) - PlanSize.TILE_DEPTH);
    long tile = Cells.getPath(cells[index], tileResolution);
    int endIndex = index + 1;
    while (endIndex < cells.length && Cells.getPath(cells[endIndex], tileResolution) == tile) {
      endIndex++;
    }
    return endIndex;
  }

  public boolean contains(long cell) {
    return tiled == null ? Arrays.binarySearch(cells, cell) >= 0 : tiled.containsCell(cell);
  }

  /** Returns the common cells, with one lookup for each cell of the smaller set. */
  public CellSet intersectCells(CellSet other) {
    if (size() > other.size()) {
      return other.intersectCells(this);
    }
    long[] common = new long[size()];
    int count = 0;
    for (int index = 0; index < common.length; index++) {
      common[count] = getCell(index);
      count += other.contains(common[count]) ? 1 : 0;
    }
    return count == common.length ? this : new CellSet(Arrays.copyOf(common, count));
  }

  public boolean overlapsCells(CellSet other) {
    if (size() > other.size()) {
      return other.overlapsCells(this);
    }
    for (int index = 0; index < size(); index++) {
      if (other.contains(getCell(index))) {
        return true;
      }
    }
    return false;
  }

  public LongStream stream() {
    return Arrays.stream(getArray());
  }

  @Override
  public int compareTo(CellSet other) {
    return Arrays.compare(getArray(), other.getArray());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CellSet set
        && size() == set.size()
        && Arrays.equals(getArray(), set.getArray());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(getArray());
  }

  @Override
  public String toString() {
    return stream().mapToObj(Cells::formatCell).toList().toString();
  }

  private long[] getArray() {
    return tiled == null ? cells : tiled.listCells();
  }

  private static boolean isStrictlyRising(long[] cells) {
    for (int index = 1; index < cells.length; index++) {
      if (cells[index - 1] >= cells[index]) {
        return false;
      }
    }
    return true;
  }
}
