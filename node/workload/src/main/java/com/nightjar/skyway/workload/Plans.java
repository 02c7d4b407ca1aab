package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** Constructors that the scenarios share. All airspaces use the default grid and slots. */
final class Plans {
  static final int SLOT_SECONDS = AirspaceConfig.DEFAULT.slotSeconds();
  static final int LAYER_COUNT = AirspaceConfig.DEFAULT.layerCount();
  static final long LEAD_SECONDS = 600;

  /** The slots after the lead time that stay within the limit of 30 days. */
  static final int USABLE_SLOT_COUNT = 42_000;

  static final String AUTHORITY = "authority";

  /** Starts the reference of every plan that a later plan may replace. */
  static final String TARGET_PREFIX = "t";

  private static final int SEGMENT_CELL_COUNT = 6;

  /** The time to cross a cell at 20 m/s. */
  private static final int CELL_SECONDS = 17;

  private static final int MARGIN_SECONDS = 10;

  private Plans() {}

  static AirspaceConfig createAirspace(
      Map<Long, Long> capacityByCell, List<AirspaceConfig.CorridorNetwork> networks) {
    Map<Long, LongArrayList> cellsByCapacity = new TreeMap<>();
    capacityByCell.forEach((cell, capacity) ->
        cellsByCapacity.computeIfAbsent(capacity, _ -> new LongArrayList()).add(cell));
    List<AirspaceConfig.Capacity> capacities = new ArrayList<>();
    cellsByCapacity.forEach((capacity, cells) ->
        capacities.add(new AirspaceConfig.Capacity(CellSet.of(cells.toLongArray()), capacity)));
    AirspaceConfig defaults = AirspaceConfig.DEFAULT;
    return new AirspaceConfig(
        defaults.cellResolution(),
        defaults.layerCount(),
        defaults.layerHeightMeters(),
        defaults.slotSeconds(),
        defaults.defaultCapacity(),
        defaults.maxLinkedCorridors(),
        capacities,
        networks);
  }

  /** Returns {@code slotCount} whole slots, starting {@code firstSlot} after the lead time. */
  static Window createSlotWindow(long firstSlot, long slotCount) {
    long startSeconds = LEAD_SECONDS + firstSlot * SLOT_SECONDS;
    return Window.ofSeconds(startSeconds, startSeconds + slotCount * SLOT_SECONDS);
  }

  static Reservation shiftReservation(Reservation reservation, long seconds) {
    Window window = reservation.window().shiftWindow(seconds * Window.NANOS_PER_SECOND);
    return new Reservation(reservation.cells(), reservation.layerMask(), window);
  }

  static Plan createFlight(
      String operator, String reference, int units, int noiseDb, List<Reservation> reservations) {
    return new Plan(operator, reference, units, noiseDb, false, reservations, List.of(), List.of());
  }

  /** Reserves {@code route} in segments, and returns the time of arrival at its end. */
  static long addLeg(
      HexGrid grid,
      List<HexPoint> route,
      int layer,
      long startSeconds,
      List<Reservation> reservations) {
    long timeSeconds = startSeconds;
    for (int first = 0; first < route.size(); first += SEGMENT_CELL_COUNT) {
      List<HexPoint> segment =
          route.subList(first, Math.min(route.size(), first + SEGMENT_CELL_COUNT));
      long endSeconds = timeSeconds + (long) segment.size() * CELL_SECONDS;
      Window window = Window.ofSeconds(timeSeconds - MARGIN_SECONDS, endSeconds + MARGIN_SECONDS);
      reservations.add(new Reservation(grid.getCells(segment), 1L << layer, window));
      timeSeconds = endSeconds;
    }
    return timeSeconds;
  }
}
