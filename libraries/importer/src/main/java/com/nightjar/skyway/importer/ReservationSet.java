package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The (cell, layer, slot) triples of one flight. */
final class ReservationSet {
  /** Bounds the work for volumes that overlap, which add no triples. */
  private static final int MAX_UPDATES_PER_TRIPLE = 50;

  private record Extent(CellSet cells, long layerMask) {}

  private final long slotSeconds;
  private final long maxTripleCount;
  private final NavigableMap<Long, Map<Long, Long>> layersBySlotAndCell = new TreeMap<>();
  private long tripleCount;

  private long updateCount;

  ReservationSet(long slotSeconds, long maxTripleCount) {
    this.slotSeconds = slotSeconds;
    this.maxTripleCount = maxTripleCount;
  }

  /** Adds each slot that overlaps [startSeconds, endSeconds), given in Unix seconds. */
  void addVolume(CellSet cells, long layerMask, double startSeconds, double endSeconds) {
    for (long slot = (long) Math.floor(startSeconds / slotSeconds);
        slot * slotSeconds < endSeconds;
        slot++) {
      Map<Long, Long> layersByCell =
          layersBySlotAndCell.computeIfAbsent(slot, _ -> new TreeMap<>());
      for (int index = 0; index < cells.size(); index++) {
        long previousMask = layersByCell.getOrDefault(cells.getCell(index), 0L);
        layersByCell.put(cells.getCell(index), previousMask | layerMask);
        tripleCount += Long.bitCount(layerMask & ~previousMask);
      }
      if (tripleCount > maxTripleCount) {
        throw RequestException.createLimitExceeded(
            "the flight covers more than the limit of %d (cell, layer, slot) triples; shorten it with --start and --end",
            maxTripleCount);
      }
      updateCount += cells.size();
      if (updateCount > MAX_UPDATES_PER_TRIPLE * maxTripleCount) {
        throw RequestException.createLimitExceeded(
            "the flight's legs and volumes sum to more than the limit of %d (cell, slot) pairs; use fewer points, or shorten it with --start and --end",
            MAX_UPDATES_PER_TRIPLE * maxTripleCount);
      }
    }
  }

  /** Returns the reservations, split in time order into lists that each fit one plan. */
  List<List<Reservation>> splitReservations() {
    List<List<Reservation>> parts = new ArrayList<>();
    ReservationSet part = new ReservationSet(slotSeconds, maxTripleCount);
    for (Map.Entry<Long, Map<Long, Long>> slot : layersBySlotAndCell.entrySet()) {
      for (Map.Entry<Long, Long> cell : slot.getValue().entrySet()) {
        if (part.tripleCount + Long.bitCount(cell.getValue()) > PlanValidator.MAX_TRIPLE_COUNT) {
          parts.add(part.listReservations());
          part = new ReservationSet(slotSeconds, maxTripleCount);
        }
        part.layersBySlotAndCell
            .computeIfAbsent(slot.getKey(), _ -> new TreeMap<>())
            .put(cell.getKey(), cell.getValue());
        part.tripleCount += Long.bitCount(cell.getValue());
      }
    }
    parts.add(part.listReservations());
    return parts;
  }

  /** Joins consecutive slots that have the same cells and layers. */
  private List<Reservation> listReservations() {
    Map<Extent, List<Window>> windowsByExtent = new HashMap<>();
    layersBySlotAndCell.forEach((slot, layersByCell) -> {
      Map<Long, LongStream.Builder> cellsByMask = new HashMap<>();
      layersByCell.forEach(
          (cell, mask) -> cellsByMask.computeIfAbsent(mask, _ -> LongStream.builder()).add(cell));
      cellsByMask.forEach((mask, cells) ->
          windowsByExtent
              .computeIfAbsent(
                  new Extent(CellSet.of(cells.build().toArray()), mask), _ -> new ArrayList<>())
              .add(Window.ofSeconds(slot * slotSeconds, (slot + 1) * slotSeconds)));
    });
    return windowsByExtent.entrySet().stream()
        .flatMap(entry ->
            Windows.mergeWindows(entry.getValue()).stream()
                .map(window ->
                    new Reservation(entry.getKey().cells(), entry.getKey().layerMask(), window)))
        .sorted()
        .toList();
  }
}
