package com.nightjar.skyway.model;

import java.util.Comparator;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Converts between a set of cells and a form in which H3 parents stand for all their children. */
public final class CompactCells {
  /** Requests and answers list a set of up to this many cells one by one. */
  public static final int MAX_PLAIN_CELL_COUNT = 10_000;

  /** At 18 bytes of JSON for each, this leaves space in a request for the other fields. */
  public static final int MAX_LISTED_CELL_COUNT = 50_000;

  private static final int CHILD_COUNT = 7;

  private CompactCells() {}

  /**
   * Returns whether the sets of {@code plan} fit a request only if the small ones have parents too.
   */
  public static boolean needsParents(Plan plan) {
    long listedCount = countReservedCells(plan.reservations());
    for (Constraint constraint : plan.constraints()) {
      if (constraint instanceof Constraint.CellConstraint area) {
        int cellCount = area.cells().size();
        listedCount +=
            cellCount <= MAX_PLAIN_CELL_COUNT ? cellCount : compactCells(area.cells()).length;
      }
    }
    return listedCount > MAX_LISTED_CELL_COUNT;
  }

  /** Is {@link #needsParents(Plan)} for a route alone. */
  public static boolean needsParents(List<Reservation> route) {
    return countReservedCells(route) > MAX_LISTED_CELL_COUNT;
  }

  /** Returns the form in which {@code cells} are written alone. */
  public static long[] compactCells(CellSet cells) {
    return compactCells(cells, /* needsParents= */ false);
  }

  /**
   * Returns the form in which {@code cells} are written. Its first cell is never a parent, so a
   * reader needs no airspace to know the resolution.
   */
  public static long[] compactCells(CellSet cells, boolean needsParents) {
    if (!needsParents && cells.size() <= MAX_PLAIN_CELL_COUNT) {
      return cells.stream().toArray();
    }
    LongArrayList stack = new LongArrayList();
    for (int index = 0; index < cells.size(); ) {
      boolean isFullTile =
          index > 0 && cells.findTileEnd(index) - index == PlanSize.TILE_CELL_COUNT;
      long cell =
          isFullTile
              ? getAncestor(cells.getCell(index), PlanSize.TILE_DEPTH)
              : cells.getCell(index);
      index += isFullTile ? PlanSize.TILE_CELL_COUNT : 1;
      while (stack.size() >= CHILD_COUNT && endsWithSiblings(stack, cell)) {
        for (int count = 1; count < CHILD_COUNT; count++) {
          stack.popLong();
        }
        cell = getAncestor(cell, 1);
      }
      stack.addLong(cell);
    }
    return stack.toLongArray();
  }

  /** Returns how many cells of {@code resolution} the parents among {@code cells} stand for. */
  public static long countChildren(CellSet cells, int resolution) {
    long childCount = 0;
    // Cells sort by resolution first.
    for (int index = 0;
        index < cells.size() && isParent(cells.getCell(index), resolution);
        index++) {
      // The cap exceeds every limit, and keeps the sum from overflowing.
      childCount +=
          Math.min(
              Integer.MAX_VALUE, Cells.H3.cellToChildrenSize(cells.getCell(index), resolution));
    }
    return childCount;
  }

  /** Replaces each parent by its children. The caller must bound {@link #countChildren} first. */
  public static CellSet expandCells(CellSet cells, int resolution) {
    LongArrayList expanded = new LongArrayList();
    // In this order, the children of disjoint cells need no sorting.
    List<Long> ordered =
        cells.stream()
            .boxed()
            .sorted(Comparator.comparingLong(cell -> Cells.getPath(cell, Cells.MAX_RESOLUTION)))
            .toList();
    for (long cell : ordered) {
      if (!isParent(cell, resolution)) {
        PlanValidator.validateCell("cells", cell, resolution);
      }
    }
    for (long cell : ordered) {
      addChildren(cell, resolution, expanded);
    }
    return CellSet.of(expanded.toLongArray()).packCells();
  }

  private static long countReservedCells(List<Reservation> route) {
    long cellCount = 0;
    for (Reservation reservation : route) {
      cellCount += reservation.cells().size();
    }
    return cellCount;
  }

  private static long getAncestor(long cell, int depth) {
    int resolution = Cells.getResolution(cell) - depth;
    return Cells.createCell(Cells.getPath(cell, resolution), resolution);
  }

  private static boolean isParent(long cell, int resolution) {
    return Cells.getResolution(cell) < resolution && Cells.isValidCell(cell);
  }

  private static void addChildren(long cell, int resolution, LongArrayList output) {
    int cellResolution = Cells.getResolution(cell);
    if (cellResolution == resolution) {
      output.addLong(cell);
      return;
    }
    long firstPath = Cells.getPath(cell, cellResolution) << Cells.DIGIT_BITS;
    for (int digit = 0; digit < CHILD_COUNT; digit++) {
      long child = Cells.createCell(firstPath + digit, cellResolution + 1);
      // A pentagon has six children.
      if (Cells.isValidCell(child)) {
        addChildren(child, resolution, output);
      }
    }
  }

  /** Returns whether {@code cell} is a last child, and {@code stack} ends with the six others. */
  private static boolean endsWithSiblings(LongArrayList stack, long cell) {
    int resolution = Cells.getResolution(cell);
    long path = Cells.getPath(cell, resolution);
    boolean isComplete = resolution > 0 && path % (1 << Cells.DIGIT_BITS) == CHILD_COUNT - 1;
    for (int distance = 1; isComplete && distance < CHILD_COUNT; distance++) {
      isComplete =
          stack.getLong(stack.size() - distance) == Cells.createCell(path - distance, resolution);
    }
    return isComplete;
  }
}
