package com.nightjar.skyway.api;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.CompactCells;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Expands the H3 parents of one request. It counts their children first, and bounds their sum. */
public final class CellExpander {
  /** Stands for the finest resolution in each set, which in an answer is the airspace's. */
  public static final int INFERRED_RESOLUTION = 0;

  /** Overlapping reservations repeat cells, and each repetition adds to the replicated plan. */
  private static final int MAX_RESERVED_CHILD_COUNT = 10 * PlanSize.MAX_RESERVED_CELL_COUNT;

  private static final ScopedValue<LongConsumer> LISTENER = ScopedValue.newInstance();

  private long reservedChildCount;
  private long areaChildCount;

  /**
   * Runs {@code operation}, and passes the child count of each expansion in it to {@code listener}
   * beforehand. An exception of the listener prevents the expansion.
   */
  public static <T> T observeExpansions(LongConsumer listener, Supplier<T> operation) {
    return ScopedValue.where(LISTENER, listener).call(operation::get);
  }

  public CellSet expandReservation(CellSet cells, int resolution) {
    long childCount = CompactCells.countChildren(cells, resolution);
    if (childCount > PlanSize.MAX_RESERVED_CELL_COUNT) {
      throw PlanSize.createCellLimitError();
    }
    reservedChildCount += childCount;
    PlanValidator.requireLimit(
        "cells under the H3 parents in reservations", reservedChildCount, MAX_RESERVED_CHILD_COUNT);
    return expandCells(cells, resolution, childCount);
  }

  /** Expands the cells of a constraint or a read. */
  public CellSet expandArea(CellSet cells, int statedResolution) {
    int resolution =
        statedResolution == INFERRED_RESOLUTION && cells.size() > 0
            ? Cells.getResolution(cells.getCell(cells.size() - 1))
            : statedResolution;
    long childCount = CompactCells.countChildren(cells, resolution);
    areaChildCount += childCount;
    if (areaChildCount > PlanSize.MAX_AREA_CELL_COUNT) {
      throw RequestException.createLimitExceeded(
          "the H3 parents in cells stand for %d cells, more than the %d that fit the limit of %d index entries",
          areaChildCount, PlanSize.MAX_AREA_CELL_COUNT, PlanSize.MAX_INDEX_ENTRY_COUNT);
    }
    return expandCells(cells, resolution, childCount);
  }

  private static CellSet expandCells(CellSet cells, int resolution, long childCount) {
    if (childCount == 0) {
      return cells;
    }
    if (LISTENER.isBound()) {
      LISTENER.get().accept(childCount);
    }
    return CompactCells.expandCells(cells, resolution);
  }
}
