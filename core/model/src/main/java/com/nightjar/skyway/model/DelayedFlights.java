package com.nightjar.skyway.model;

import java.util.List;

/** The plans under which a request with {@code max_delay_seconds} can book its flight. */
public final class DelayedFlights {
  public static final int MAX_DELAY_SLOT_COUNT = 120;

  private DelayedFlights() {}

  public static Plan delayFlight(Plan flight, long delaySeconds) {
    List<Reservation> reservations =
        flight.reservations().stream()
            .map(reservation ->
                new Reservation(
                    reservation.cells(),
                    reservation.layerMask(),
                    reservation.window().shiftWindow(delaySeconds * Window.NANOS_PER_SECOND)))
            .toList();
    return flight
        .withEffects(reservations, List.of(), flight.replaces())
        .withOptions(flight.options().withAmendment(null));
  }
}
