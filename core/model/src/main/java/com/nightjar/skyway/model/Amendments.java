package com.nightjar.skyway.model;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the plans that change a flight. Each keeps the flight's operator, units, noise, emergency
 * status, exit and constraints, and omits the slots that have passed.
 */
public final class Amendments {
  private final PlanId flightId;
  private final Plan flight;
  private final long currentSlotStartNanos;
  private final int noiseDb;
  private final Supplier<List<Reservation>> readRoute;

  /** Prepares changes of {@code flight} at the time {@code now}. */
  public Amendments(PlanId flightId, Plan flight, Instant now, Airspace airspace) {
    this(flightId, flight, now, airspace, flight::reservations);
  }

  /**
   * {@code readRoute} gives the flight's reservations with the passed ones that its amendments
   * omitted.
   */
  public Amendments(
      PlanId flightId,
      Plan flight,
      Instant now,
      Airspace airspace,
      Supplier<List<Reservation>> readRoute) {
    this.readRoute = readRoute;
    this.flightId = flightId;
    this.flight = flight;
    // Under the current rules, an absent level would count as the default.
    noiseDb = flight.getCountedNoiseDb(airspace) == Noise.SILENT ? 0 : flight.noiseDb();
    currentSlotStartNanos = airspace.getSlotStartNanos(airspace.getStartSlot(now.getEpochSecond()));
  }

  /** Returns the parts of {@code reservations} that lie in {@code window}. */
  public static List<Reservation> clipReservations(List<Reservation> reservations, Window window) {
    return reservations.stream()
        .filter(reservation -> reservation.window().overlapsWindow(window))
        .map(reservation ->
            new Reservation(
                reservation.cells(),
                reservation.layerMask(),
                new Window(
                    Math.max(reservation.window().startNanos(), window.startNanos()),
                    Math.min(reservation.window().endNanos(), window.endNanos()))))
        .toList();
  }

  /**
   * Returns the slots for which an admitted plan is on the record: from that of its admission to
   * that of its replacement. So no later plan changes the record of a slot that has passed.
   */
  public static Window getRecordWindow(
      long filedMicros, @Nullable Replacement replacement, Airspace airspace) {
    return new Window(
        airspace.getSlotStartNanos(getSlot(filedMicros, airspace)),
        replacement == null
            ? Window.OPEN_END_NANOS
            : airspace.getSlotStartNanos(getSlot(replacement.getFiledMicros(), airspace) + 1));
  }

  /**
   * Returns the reservations of {@code amendment} with the part of {@code targetRoute} that it
   * omits as passed.
   */
  public static List<Reservation> restoreRoute(Plan amendment, List<Reservation> targetRoute) {
    Window window = Objects.requireNonNull(amendment.findFlightWindow());
    long targetEndNanos =
        targetRoute.stream()
            .mapToLong(reservation -> reservation.window().endNanos())
            .max()
            .orElseThrow();
    List<Reservation> shifted = shiftReservations(targetRoute, window.endNanos() - targetEndNanos);

    return Set.copyOf(clipReservations(shifted, window))
            .equals(Set.copyOf(amendment.reservations()))
        ? shifted
        : Stream.concat(
                clipReservations(targetRoute, new Window(0, window.startNanos())).stream(),
                amendment.reservations().stream())
            .toList();
  }

  private static List<Reservation> shiftReservations(
      List<Reservation> reservations, long shiftNanos) {
    return reservations.stream()
        .map(reservation ->
            new Reservation(
                reservation.cells(),
                reservation.layerMask(),
                reservation.window().shiftWindow(shiftNanos)))
        .toList();
  }

  /** Returns the amendment that moves the flight by {@code shift}, which may be negative. */
  public Plan shiftFlight(String reference, Duration shift) {
    // A delay moves passed reservations into the present.
    List<Reservation> shifted =
        shiftReservations(
            shift.isPositive() ? readRoute.get() : flight.reservations(), shift.toNanos());
    Plan amendment = replaceReservations(reference, shifted);
    if (amendment.reservations().isEmpty()) {
      throw RequestException.createInvalid(
          "flight %s has wholly ended after a shift of %s", flightId, shift);
    }
    // The flight's first part may or may not be shifted too, so the earlier start holds.
    PlanAnnotations annotations = amendment.options().annotations();
    return shift.isNegative() && annotations.flightStartNanos() instanceof Long startNanos
        ? amendment.withAnnotations(
            annotations.withFlightStart(Math.max(0, startNanos + shift.toNanos())))
        : amendment;
  }

  /**
   * Returns the plan that frees everything from {@code end} on: a cancellation if nothing is left.
   */
  public Plan releaseRemainder(String reference, Instant end) {
    long endNanos = Instant.EPOCH.until(end).toNanos();
    return replaceReservations(
        reference, clipReservations(flight.reservations(), new Window(0, endNanos)));
  }

  /** Returns the amendment that leaves the freezes over {@code exit} by {@code reservations}. */
  public Plan leaveFreeze(String reference, FreezeExit exit, List<Reservation> reservations) {
    return createAmendment(reference, reservations, exit);
  }

  /** Returns the amendment that reserves {@code reservations} instead. */
  public Plan replaceReservations(String reference, List<Reservation> reservations) {
    return createAmendment(reference, reservations, flight.options().exit());
  }

  private Plan createAmendment(
      String reference, List<Reservation> reservations, @Nullable FreezeExit exit) {
    Window remainder = Window.createOpenEnded(currentSlotStartNanos);
    return new Plan(
            flight.operator(),
            reference,
            flight.units(),
            noiseDb,
            flight.isEmergency(),
            clipReservations(reservations, remainder),
            clipConstraints(flight.constraints(), currentSlotStartNanos),
            List.of(flightId),
            new Plan.Options(RuleVersion.CURRENT, exit, null, false))
        .withAnnotations(
            PlanAnnotations.NONE
                .withFlightParts(FlightParts.listPartIds(flightId, flight))
                .withFlightStart(flight.options().annotations().flightStartNanos()));
  }

  /** Returns the parts of {@code constraints} from {@code startNanos} on. */
  public static List<Constraint> clipConstraints(List<Constraint> constraints, long startNanos) {
    return constraints.stream()
        .filter(constraint -> constraint.window().endNanos() > startNanos)
        .map(constraint -> omitPassedSlots(constraint, startNanos))
        .toList();
  }

  private static Constraint omitPassedSlots(Constraint constraint, long startNanos) {
    Constraint.Terms terms = constraint.terms();
    Window window =
        new Window(Math.max(terms.window().startNanos(), startNanos), terms.window().endNanos());
    return constraint.withTerms(new Constraint.Terms(window, terms.schedule(), terms.reason()));
  }

  private static long getSlot(long unixMicros, Airspace airspace) {
    return airspace.getStartSlot(TimeUnit.MICROSECONDS.toSeconds(unixMicros));
  }
}
