package com.nightjar.skyway.model;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An immutable, sorted set of H3 cells of one resolution. */
public final class CellSet implements Comparable<CellSet> {
  private final long[] cells;

  private CellSet(long[] cells) {
    this.cells = cells;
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

  /** Writes the cells, which have one resolution, with that resolution. */
  public void writeTo(BinaryWriter writer) {
    int resolution = cells.length == 0 ? 0 : Cells.getResolution(cells[0]);
    writeTo(writer.writeVarint(resolution), resolution, 0);
  }

  /** Writes the differences between successive paths, starting from {@code basePath}. */
  public void writeTo(BinaryWriter writer, int resolution, long basePath) {
    writer.writeVarint(cells.length);
    long previousPath = basePath;
    for (int index = 0; index < cells.length; index++) {
      long path = Cells.getPath(cells[index], resolution);
      if (index == 0) {
        writer.writeSignedVarint(path - previousPath);
      } else {
        writer.writeVarint(path - previousPath);
      }
      previousPath = path;
    }
  }

  public int size() {
    return cells.length;
  }

  public long getCell(int index) {
    return cells[index];
  }

  public boolean contains(long cell) {
    return Arrays.binarySearch(cells, cell) >= 0;
  }

  /** Returns the common cells, with one lookup for each cell of the smaller set. */
  public CellSet intersectCells(CellSet other) {
    return size() <= other.size()
        ? new CellSet(stream().filter(other::contains).toArray())
        : other.intersectCells(this);
  }

  public LongStream stream() {
    return Arrays.stream(cells);
  }

  @Override
  public int compareTo(CellSet other) {
    return Arrays.compare(cells, other.cells);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CellSet set && Arrays.equals(cells, set.cells);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(cells);
  }

  @Override
  public String toString() {
    return stream().mapToObj(Cells::formatCell).toList().toString();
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
