package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The take-offs of a flight, one for each leg. A leg may have started from its {@link
 * FlightStarts#getClearanceNanos clearance time}. That time is the deadline of each change that
 * assumes otherwise, and the leg is cleared only by a read that covers it.
 */
public final class TakeOffs {
  private TakeOffs() {}

  /**
   * Returns whether the current leg of {@code flight} has released a cell and layer. No node knows
   * whether the aircraft has flown the passed part, so only a complete leg supports a clearance.
   */
  public static boolean hasPassed(Plan flight, long nowNanos, Airspace airspace) {
    List<Reservation> leg = findCurrentLeg(Amendment.listRoute(flight), nowNanos, airspace);
    return leg.stream().anyMatch(reservation -> reservation.window().endNanos() <= nowNanos)
        && ReservedIntervals.findFirstEndNanos(leg, airspace) <= nowNanos;
  }

  /** Returns the clearance time of the leg that a clearance at {@code nowNanos} is for. */
  public static long findCurrentClearanceNanos(Plan flight, long nowNanos, Airspace airspace) {
    return getClearanceNanos(findCurrentLeg(flight.reservations(), nowNanos, airspace));
  }

  /** Returns the first clearance time of {@code flight} after {@code timeNanos}. */
  static OptionalLong findNextClearanceNanos(Plan flight, long timeNanos, Airspace airspace) {
    return splitLegs(flight.reservations(), airspace).stream()
        .mapToLong(TakeOffs::getClearanceNanos)
        .filter(clearanceNanos -> clearanceNanos > timeNanos)
        .findFirst();
  }

  /** A leg is current from its clearance time, or from the end of the one before it. */
  private static List<Reservation> findCurrentLeg(
      List<Reservation> route, long nowNanos, Airspace airspace) {
    return splitLegs(route, airspace).stream()
        .reduce((earlier, later) ->
            getClearanceNanos(later) < nowNanos
                    || earlier.stream()
                        .allMatch(reservation -> reservation.window().endNanos() <= nowNanos)
                ? later
                : earlier)
        .orElseThrow();
  }

  /** A stop lasts at least one slot, but need not be aligned, so that a shift keeps the legs. */
  private static List<List<Reservation>> splitLegs(List<Reservation> route, Airspace airspace) {
    long minStopNanos = airspace.getSlotStartNanos(1);
    List<List<Reservation>> legs = new ArrayList<>();
    long endNanos = 0;
    for (Reservation reservation : route.stream().sorted().toList()) {
      if (legs.isEmpty() || reservation.window().startNanos() - endNanos >= minStopNanos) {
        legs.add(new ArrayList<>());
      }
      legs.getLast().add(reservation);
      endNanos = Math.max(endNanos, reservation.window().endNanos());
    }
    return legs;
  }

  private static long getClearanceNanos(List<Reservation> leg) {
    return FlightStarts.getClearanceNanos(leg.getFirst().window().startNanos());
  }
}
