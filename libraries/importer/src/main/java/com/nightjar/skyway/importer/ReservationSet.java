package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ReservedIntervals;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The (cell, layer, slot) triples of one flight. */
final class ReservationSet {
  private record Extent(CellSet cells, long layerMask) {}

  private final Airspace airspace;
  private final List<Reservation> volumes = new ArrayList<>();

  private Instant takeOff = Instant.MAX;

  ReservationSet(Airspace airspace) {
    this.airspace = airspace;
  }

  void addLegStart(Instant start) {
    takeOff = start.isBefore(takeOff) ? start : takeOff;
  }

  Instant getTakeOff() {
    return takeOff;
  }

  /** Adds each slot that overlaps [startSeconds, endSeconds), given in Unix seconds. */
  void addVolume(CellSet cells, long layerMask, double startSeconds, double endSeconds) {
    if (endSeconds - startSeconds > airspace.getSlotStartSeconds(PlanSize.MAX_TRIPLE_COUNT)
        || endSeconds > Window.OPEN_END_SECONDS) {
      throw PlanSize.createTripleLimitError();
    }
    long startSlot = airspace.getStartSlot((long) Math.floor(startSeconds));
    long endSlot = airspace.getEndSlot((long) Math.ceil(endSeconds));
    if (startSlot < endSlot) {
      volumes.add(new Reservation(cells, layerMask, createWindow(startSlot, endSlot)));
    }
  }

  /** Returns the reservations of one plan, or raises {@link RequestException} past its limits. */
  List<Reservation> listReservations() {
    if (PlanSize.exceedsCellLimit(volumes)) {
      throw PlanSize.createCellLimitError();
    }
    List<Reservation> intervals = ReservedIntervals.mergeReservations(volumes, airspace);
    PlanSize.requireLimits(intervals, List.of(), airspace);
    // A plan's id depends on the form of its reservations, and a resent request must keep its id.
    return PlanSize.countTriples(intervals, airspace) <= PlanSize.MAX_SMALL_PLAN_SIZE
        ? groupBySlot(intervals)
        : intervals;
  }

  /** Lists the cells of each slot, and joins consecutive slots with the same cells and layers. */
  private List<Reservation> groupBySlot(List<Reservation> intervals) {
    Map<Long, Map<Long, Long>> layersBySlotAndCell = new HashMap<>();
    ReservedIntervals.visitIntervals(
        intervals,
        airspace,
        (cell, layer, window) -> {
          for (long slot = airspace.getStartSlot(window);
              slot < airspace.getEndSlot(window);
              slot++) {
            layersBySlotAndCell
                .computeIfAbsent(slot, _ -> new HashMap<>())
                .merge(cell, 1L << layer, Long::sum);
          }
        });
    Map<Extent, List<Window>> windowsByExtent = new HashMap<>();
    layersBySlotAndCell.forEach((slot, layersByCell) -> {
      for (Reservation group :
          ReservedIntervals.groupByLayers(layersByCell, createWindow(slot, slot + 1))) {
        windowsByExtent
            .computeIfAbsent(new Extent(group.cells(), group.layerMask()), _ -> new ArrayList<>())
            .add(group.window());
      }
    });
    return windowsByExtent.entrySet().stream()
        .flatMap(entry ->
            Windows.mergeWindows(entry.getValue()).stream()
                .map(window ->
                    new Reservation(entry.getKey().cells(), entry.getKey().layerMask(), window)))
        .sorted()
        .toList();
  }

  private Window createWindow(long startSlot, long endSlot) {
    return new Window(airspace.getSlotStartNanos(startSlot), airspace.getSlotStartNanos(endSlot));
  }
}
