package com.nightjar.skyway.model;

import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The limits on the airspace of one plan. Every count depends on the durations of windows and not
 * on their starts, so no shift changes it. An unaligned window overlaps at most one more slot or
 * period than it counts, except in {@link #requireExactTripleLimit}, which binds no shift.
 */
public final class PlanSize {
  public static final int MAX_TRIPLE_COUNT = 1_000_000;
  public static final int MAX_RESERVED_CELL_COUNT = 10_000;
  public static final int MAX_INDEX_ENTRY_COUNT = 10_000;

  /** Up to this many triples and constrained cells, a plan may have any number of index entries. */
  public static final int MAX_SMALL_PLAN_SIZE = 10_000;

  /** A tile is the cells under one ancestor this many resolutions up. */
  public static final int TILE_DEPTH = 2;

  public static final int TILE_CELL_COUNT = 49;

  /** A period is 2 to this power of consecutive slots. */
  public static final int PERIOD_BITS = 4;

  /** The most cells that one plan can constrain. */
  public static final int MAX_AREA_CELL_COUNT = MAX_INDEX_ENTRY_COUNT * TILE_CELL_COUNT;

  /** A band is four consecutive layers. */
  private static final long FIRST_LAYER_OF_EACH_BAND = 0x1111_1111_1111_1111L;

  private PlanSize() {}

  /** Raises {@link RequestException}, naming the limit, if the valid effects exceed one. */
  public static void requireLimits(
      List<Reservation> reservations, List<? extends Constraint> constraints, Airspace airspace) {
    if (findExcess(reservations, constraints, airspace) instanceof RequestException error) {
      throw error;
    }
  }

  /** Returns the refusal for the first limit that the valid effects exceed, if any. */
  public static @Nullable RequestException findExcess(
      List<Reservation> reservations, List<? extends Constraint> constraints, Airspace airspace) {
    int slotSeconds = airspace.getConfig().slotSeconds();
    double tripleCount = 0;
    for (Reservation reservation : reservations) {
      tripleCount +=
          (double) countSlots(reservation.window(), slotSeconds)
              * reservation.cells().size()
              * Long.bitCount(reservation.layerMask());
    }
    if (tripleCount > MAX_SMALL_PLAN_SIZE) {
      if (exceedsCellLimit(reservations)) {
        return createCellLimitError();
      }
      tripleCount = countTriples(reservations, airspace);
    }
    if (tripleCount > MAX_TRIPLE_COUNT) {
      return createTripleLimitError();
    }
    long cellCount = 0;
    long entryCount = 0;
    for (Constraint constraint : constraints) {
      if (constraint instanceof Constraint.CellConstraint area) {
        cellCount += area.cells().size();
        entryCount += countTiles(area.cells());
      }
    }
    if (Math.max(tripleCount, (double) cellCount) <= MAX_SMALL_PLAN_SIZE) {
      return null;
    }
    for (Reservation reservation : reservations) {
      entryCount += countIndexEntries(reservation, slotSeconds);
    }
    return entryCount <= MAX_INDEX_ENTRY_COUNT
        ? null
        : RequestException.createLimitExceeded(
            "the plan has %d index entries, more than the limit of %d; reduce its area, its duration or its number of reservations",
            entryCount, MAX_INDEX_ENTRY_COUNT);
  }

  /** Raises {@link RequestException} if the overlapped slots exceed the triple limit. */
  static void requireExactTripleLimit(List<Reservation> reservations, Airspace airspace) {
    double maxTripleCount = 0;
    for (Reservation reservation : reservations) {
      maxTripleCount +=
          (double) countOverlappedSlots(reservation.window(), airspace)
              * reservation.cells().size()
              * Long.bitCount(reservation.layerMask());
    }
    if (maxTripleCount <= MAX_TRIPLE_COUNT) {
      return;
    }
    long[] tripleCount = {0};
    ReservedIntervals.visitIntervals(
        reservations,
        airspace,
        (_, _, window) -> tripleCount[0] += countOverlappedSlots(window, airspace));
    if (tripleCount[0] > MAX_TRIPLE_COUNT) {
      throw createTripleLimitError();
    }
  }

  private static long countOverlappedSlots(Window window, Airspace airspace) {
    return airspace.getEndSlot(window) - airspace.getStartSlot(window);
  }

  public static boolean exceedsCellLimit(List<Reservation> reservations) {
    LongHashSet cells = new LongHashSet();
    for (Reservation reservation : reservations) {
      for (int index = 0; index < reservation.cells().size(); index++) {
        if (cells.add(reservation.cells().getCell(index))
            && cells.size() > MAX_RESERVED_CELL_COUNT) {
          return true;
        }
      }
    }
    return false;
  }

  public static RequestException createCellLimitError() {
    return RequestException.createLimitExceeded(
        "reservations cover more than the limit of %d distinct cells", MAX_RESERVED_CELL_COUNT);
  }

  public static RequestException createTripleLimitError() {
    return RequestException.createLimitExceeded(
        "reservations cover more than the limit of %d (cell, layer, slot) triples",
        MAX_TRIPLE_COUNT);
  }

  /** Counts overlapping reservations once, and never more triples than they reserve. */
  public static long countTriples(List<Reservation> reservations, Airspace airspace) {
    int slotSeconds = airspace.getConfig().slotSeconds();
    long[] tripleCount = {0};
    ReservedIntervals.visitIntervals(
        reservations,
        airspace,
        (_, _, window) -> tripleCount[0] += countSlots(window, slotSeconds));
    return tripleCount[0];
  }

  public static long countIndexEntries(Reservation reservation, int slotSeconds) {
    return countIndexEntries(
        countTiles(reservation.cells()),
        reservation.layerMask(),
        countPeriods(reservation.window(), slotSeconds));
  }

  /** The index has an entry for each tile, band and period of a reservation. */
  public static long countIndexEntries(long tileCount, long layerMask, long periodCount) {
    long bands = layerMask | layerMask >>> 1 | layerMask >>> 2 | layerMask >>> 3;
    return tileCount * Long.bitCount(bands & FIRST_LAYER_OF_EACH_BAND) * periodCount;
  }

  public static int countTiles(CellSet cells) {
    int tileCount = 0;
    for (int index = 0; index < cells.size(); index = cells.findTileEnd(index)) {
      tileCount++;
    }
    return tileCount;
  }

  /** Returns the duration of {@code window} in slots, rounded up. */
  public static long countSlots(Window window, int slotSeconds) {
    return Math.ceilDiv(
        window.endNanos() - window.startNanos(), slotSeconds * Window.NANOS_PER_SECOND);
  }

  /** Returns the duration of {@code window} in periods, rounded up. */
  public static long countPeriods(Window window, int slotSeconds) {
    return Math.ceilDiv(countSlots(window, slotSeconds), 1 << PERIOD_BITS);
  }
}
