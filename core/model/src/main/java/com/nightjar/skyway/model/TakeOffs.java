package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds whether a flight still holds the airspace of a take-off. No node knows whether the aircraft
 * has flown the passed part of its route, so only a complete route supports a clearance.
 */
public final class TakeOffs {
  private TakeOffs() {}

  /** Returns whether the current leg of {@code flight} has released a cell and layer. */
  public static boolean hasPassed(Plan flight, long nowNanos, Airspace airspace) {
    List<Reservation> leg = findCurrentLeg(Amendment.listRoute(flight), nowNanos, airspace);
    return leg.stream().anyMatch(reservation -> reservation.window().endNanos() <= nowNanos)
        && ReservedIntervals.findFirstEndNanos(leg, airspace) <= nowNanos;
  }

  /**
   * Returns the last leg whose clearance time has passed, or else the first. A slot without a
   * reservation separates two legs.
   */
  private static List<Reservation> findCurrentLeg(
      List<Reservation> route, long nowNanos, Airspace airspace) {
    List<Reservation> leg = new ArrayList<>();
    long endSlot = Long.MAX_VALUE;
    for (Reservation reservation : route.stream().sorted().toList()) {
      Window window = reservation.window();
      if (airspace.getStartSlot(window) > endSlot) {
        if (FlightStarts.getClearanceNanos(window.startNanos()) >= nowNanos) {
          break;
        }
        leg.clear();
      }
      endSlot = Math.max(leg.isEmpty() ? 0 : endSlot, airspace.getEndSlot(window));
      leg.add(reservation);
    }
    return leg;
  }
}
