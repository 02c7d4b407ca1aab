package com.nightjar.skyway.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Treats reservations as time intervals of each cell and layer, so that the work does not depend on
 * the number of slots.
 */
public final class ReservedIntervals {
  /** Receives one interval of a cell and layer. */
  @FunctionalInterface
  public interface Visitor {
    void visitInterval(long cell, int layer, Window window);
  }

  private record CellLayer(long cell, int layer) {}

  private ReservedIntervals() {}

  /**
   * Visits the intervals of each cell and layer in time order. No two share a slot. A gap shorter
   * than a slot frees none under any shift, so it does not end an interval.
   */
  public static void visitIntervals(
      List<Reservation> reservations, Airspace airspace, Visitor visitor) {
    long slotNanos = airspace.getSlotStartNanos(1);
    Map<CellLayer, Window> openIntervals = new LinkedHashMap<>();
    for (Reservation reservation : reservations.stream().sorted().toList()) {
      Window window = reservation.window();
      for (int index = 0; index < reservation.cells().size(); index++) {
        for (long mask = reservation.layerMask(); mask != 0; mask &= mask - 1) {
          CellLayer key =
              new CellLayer(reservation.cells().getCell(index), Long.numberOfTrailingZeros(mask));
          Window previous = openIntervals.put(key, window);
          if (previous == null) {
            continue;
          }
          if (window.startNanos() - previous.endNanos() < slotNanos) {
            openIntervals.put(
                key,
                new Window(
                    previous.startNanos(), Math.max(previous.endNanos(), window.endNanos())));
          } else {
            visitor.visitInterval(key.cell(), key.layer(), previous);
          }
        }
      }
    }
    openIntervals.forEach((key, window) -> visitor.visitInterval(key.cell(), key.layer(), window));
  }

  /** Returns sorted, disjoint reservations of the same triples, with each interval in one. */
  public static List<Reservation> mergeReservations(
      List<Reservation> reservations, Airspace airspace) {
    Map<Window, Map<Long, Long>> layersByWindowAndCell = new HashMap<>();
    visitIntervals(
        reservations,
        airspace,
        (cell, layer, window) ->
            layersByWindowAndCell
                .computeIfAbsent(window, _ -> new HashMap<>())
                .merge(cell, 1L << layer, Long::sum));
    List<Reservation> merged = new ArrayList<>();
    layersByWindowAndCell.forEach(
        (window, layersByCell) -> merged.addAll(groupByLayers(layersByCell, window)));
    return merged.stream().sorted().toList();
  }

  /** Returns one reservation for each distinct mask in {@code layersByCell}. */
  public static List<Reservation> groupByLayers(Map<Long, Long> layersByCell, Window window) {
    Map<Long, LongStream.Builder> cellsByMask = new HashMap<>();
    layersByCell.forEach(
        (cell, mask) -> cellsByMask.computeIfAbsent(mask, _ -> LongStream.builder()).add(cell));
    return cellsByMask.entrySet().stream()
        .map(entry ->
            new Reservation(CellSet.of(entry.getValue().build().toArray()), entry.getKey(), window))
        .toList();
  }

  /** Returns when {@code reservations} first release a cell and layer. */
  static long findFirstEndNanos(List<Reservation> reservations, Airspace airspace) {
    LongSummaryStatistics ends = new LongSummaryStatistics();
    visitIntervals(reservations, airspace, (_, _, window) -> ends.accept(window.endNanos()));
    return ends.getMin();
  }

  /** Returns the first slot in which {@code reservations} have a triple that {@code held} lack. */
  static OptionalLong findFirstNewSlot(
      List<Reservation> reservations, List<Reservation> held, Airspace airspace) {
    Map<CellLayer, Deque<Window>> heldIntervals = new HashMap<>();
    visitIntervals(
        held,
        airspace,
        (cell, layer, window) ->
            heldIntervals
                .computeIfAbsent(new CellLayer(cell, layer), _ -> new ArrayDeque<>(1))
                .add(window));
    LongStream.Builder newSlots = LongStream.builder();
    visitIntervals(
        reservations,
        airspace,
        (cell, layer, window) -> {
          long slot = airspace.getStartSlot(window);
          long endSlot = airspace.getEndSlot(window);
          Deque<Window> intervals = heldIntervals.get(new CellLayer(cell, layer));
          while (intervals != null
              && !intervals.isEmpty()
              && airspace.getStartSlot(intervals.getFirst()) <= slot) {
            slot = Math.max(slot, airspace.getEndSlot(intervals.getFirst()));
            if (slot >= endSlot) {
              return;
            }
            intervals.removeFirst();
          }
          newSlots.add(slot);
        });
    return newSlots.build().min();
  }
}
