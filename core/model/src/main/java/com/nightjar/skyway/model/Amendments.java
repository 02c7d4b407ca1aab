package com.nightjar.skyway.model;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the plans that change one version of a flight. Each keeps the flight's operator, units,
 * noise, emergency status, aircraft, exit and constraints, and omits the slots that have passed.
 *
 * <p>A plan is a pure function of the version and the request, and that function must never change:
 * a resent request would get another id, and its client would apply the change a second time.
 */
public final class Amendments {
  /** How far {@code as_of} may be ahead of the clock of the node that checks it. */
  static final Duration MAX_CLOCK_LEAD = Duration.ofSeconds(2);

  /**
   * How long a diversion in the air keeps the present route after the new one's first slot. A route
   * from coordinates has whole slots and a time margin, so its aircraft turns later than it begins.
   */
  public static final Duration DIVERSION_OVERLAP = Duration.ofMinutes(1);

  private final PlanId flightId;
  private final Plan flight;
  private final Instant asOf;
  private final long asOfNanos;
  private final Window currentSlot;
  private final Airspace airspace;
  private final Route route;

  /** The reservations of a flight with the passed ones. See {@link Amendment#startsInAir}. */
  record Route(List<Reservation> reservations, boolean startsInAir) {
    long getStartNanos() {
      return Collections.min(reservations).window().startNanos();
    }
  }

  /**
   * Prepares changes at the time {@code asOf} of {@code flight}, which was filed at {@code
   * filedAt}.
   */
  public Amendments(
      PlanId flightId, Plan flight, Instant filedAt, Instant asOf, Airspace airspace) {
    if (flight.reservations().isEmpty()) {
      throw RequestException.createInvalid(
          "plan %s has no reservations, expected a flight", flightId);
    }
    if (!flight.options().annotations().flightParts().isEmpty()) {
      throw RequestException.createInvalid(
          "plan %s has flight_parts, expected a whole flight; run 'skyway merge-parts' first",
          flightId);
    }
    this.flightId = flightId;
    this.flight = flight;
    this.asOf = asOf;
    this.airspace = airspace;
    asOfNanos = getUnixNanos(asOf);
    currentSlot = airspace.alignWindow(new Window(asOfNanos, asOfNanos + 1));
    route = restoreRoute(flight, filedAt, airspace);
  }

  private static Route restoreRoute(Plan flight, Instant filedAt, Airspace airspace) {
    // A client may have copied the field into a plan with other reservations.
    if (flight.options().amendment() instanceof Amendment amendment
        && Set.copyOf(flight.reservations())
            .containsAll(
                clipReservations(
                    amendment.passedRoute(),
                    airspace.alignWindow(Window.createOpenEnded(amendment.asOfNanos()))))) {
      return new Route(Amendment.listRoute(flight), amendment.startsInAir());
    }
    boolean isAmendment =
        !flight.replaces().stream().allMatch(flight.options()::requiresUnstartedTarget);
    long startSlot = airspace.getStartSlot(Objects.requireNonNull(flight.findFlightWindow()));
    return new Route(
        flight.reservations(),
        isAmendment && startSlot <= airspace.getStartSlot(filedAt.getEpochSecond()));
  }

  /** Checks that {@code plan} omits no slot as passed that has not ended at {@code nowNanos}. */
  public static void validateAsOf(Plan plan, long nowNanos) {
    if (plan.options().amendment() instanceof Amendment amendment
        && amendment.asOfNanos() > nowNanos + MAX_CLOCK_LEAD.toNanos()) {
      throw RequestException.createInvalid(
          "as_of is %s, expected no later time than the service time %s",
          PlanValidator.formatTime(amendment.asOfNanos()), PlanValidator.formatTime(nowNanos));
    }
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

  /** Returns the plan that {@code request} makes of {@code flight}. */
  public static Plan applyRequest(
      AmendRequest request, PlanId flightId, Plan flight, Instant filedAt, Airspace airspace) {
    return new Amendments(flightId, flight, filedAt, request.asOf(), airspace)
        .applyChange(
            Objects.requireNonNullElse(request.reference(), flight.reference()),
            request.change(),
            request.exit());
  }

  /** Returns the amendment that moves the flight and its constraints by whole seconds. */
  public Plan shiftFlight(String reference, Duration shift) {
    if (shift.toNanosPart() != 0) {
      throw RequestException.createInvalid("shift is %s, expected whole seconds", shift);
    }
    return applyChange(reference, new AmendRequest.Shift(shift.toSeconds()), null);
  }

  /**
   * Returns the plan that frees everything from {@code end} on: a cancellation if nothing is left.
   */
  public Plan releaseRemainder(String reference, Instant end) {
    return applyChange(reference, new AmendRequest.Release(end), null);
  }

  /** Returns the amendment that leaves the freezes over {@code exit} by {@code reservations}. */
  public Plan leaveFreeze(String reference, FreezeExit exit, List<Reservation> reservations) {
    return applyChange(
        reference, new AmendRequest.Diversion(reservations, /* startsInAir= */ false), exit);
  }

  /** Returns the amendment that reserves {@code reservations} instead. */
  public Plan replaceReservations(String reference, List<Reservation> reservations) {
    return applyChange(
        reference, new AmendRequest.Diversion(reservations, /* startsInAir= */ false), null);
  }

  Route getRoute() {
    return route;
  }

  /** Returns when a route that begins at {@code startNanos} has been joined at the latest. */
  long getOverlapEndNanos(long startNanos) {
    return airspace.alignWindow(new Window(startNanos, startNanos + 1)).endNanos()
        + DIVERSION_OVERLAP.toNanos();
  }

  Plan applyChange(String reference, AmendRequest.Change change, @Nullable FreezeExit exit) {
    Route newRoute =
        switch (change) {
          case AmendRequest.Shift shift -> shiftRoute(shift.seconds());
          case AmendRequest.Release release ->
              new Route(
                  clipReservations(
                      route.reservations(), new Window(0, getUnixNanos(release.after()))),
                  route.startsInAir());
          case AmendRequest.Diversion diversion -> divertRoute(diversion);
        };
    List<Constraint> constraints =
        change instanceof AmendRequest.Shift shift
            ? flight.constraints().stream()
                .map(constraint -> shiftConstraint(constraint, shift.seconds()))
                .toList()
            : flight.constraints();
    List<Reservation> remainder =
        clipReservations(newRoute.reservations(), Window.createOpenEnded(currentSlot.startNanos()));
    Amendment amendment =
        new Amendment(
            asOfNanos,
            change instanceof AmendRequest.Shift shift ? shift.seconds() : null,
            change instanceof AmendRequest.Release release ? getUnixNanos(release.after()) : null,
            newRoute.startsInAir(),
            // A plan without reservations is not as private as a flight, so it shows no route.
            remainder.isEmpty()
                ? List.of()
                : newRoute.reservations().stream()
                    .filter(
                        reservation -> reservation.window().startNanos() < currentSlot.startNanos())
                    .toList());
    return new Plan(
        flight.operator(),
        reference,
        flight.units(),
        // Under the current rules, an absent level would count as the default.
        flight.getCountedNoiseDb(airspace) == Noise.SILENT ? 0 : flight.noiseDb(),
        flight.isEmergency(),
        remainder,
        clipConstraints(constraints, currentSlot.startNanos()),
        List.of(flightId),
        new Plan.Options(
                RuleVersion.DEFAULT, remainder.isEmpty() ? null : selectExit(exit), null, false)
            .withAmendment(amendment)
            .withAircraft(remainder.isEmpty() ? null : flight.options().aircraft()));
  }

  private @Nullable FreezeExit selectExit(@Nullable FreezeExit stated) {
    return stated == null
            && flight.options().exit() instanceof FreezeExit earlier
            && asOfNanos < earlier.getExpiryNanos(airspace)
        ? earlier.withCurrent(null)
        : stated;
  }

  private Route shiftRoute(long shiftSeconds) {
    Route shifted =
        new Route(
            route.reservations().stream()
                .map(reservation ->
                    new Reservation(
                        reservation.cells(),
                        reservation.layerMask(),
                        reservation.window().shiftWindow(shiftSeconds * Window.NANOS_PER_SECOND)))
                .toList(),
            route.startsInAir());
    if (!endsAfterAsOf(shifted.reservations())) {
      throw RequestException.createInvalid(
          "flight %s has wholly ended after a shift of %d s", flightId, shiftSeconds);
    }
    if (route.startsInAir() && shiftSeconds > 0 && shifted.getStartNanos() > asOfNanos) {
      throw RequestException.createInvalid(
          "shift_seconds is %d, but the route of flight %s begins in the air at %s, so the aircraft would hold no airspace until %s; divert it instead",
          shiftSeconds,
          flightId,
          PlanValidator.formatTime(route.getStartNanos()),
          PlanValidator.formatTime(shifted.getStartNanos()));
    }
    return shifted;
  }

  private Route divertRoute(AmendRequest.Diversion diversion) {
    List<Reservation> reservations = diversion.reservations();
    PlanValidator.validateReservations(reservations, airspace);
    if (!endsAfterAsOf(reservations)) {
      throw RequestException.createInvalid(
          "the new route reserves nothing after %s; to end the flight, release it", asOf);
    }
    long startNanos = Collections.min(reservations).window().startNanos();
    boolean hasStarted = route.startsInAir() || route.getStartNanos() <= asOfNanos;
    if (!diversion.startsInAir()) {
      boolean omitsTakeOff = route.startsInAir() || startNanos > route.getStartNanos();
      return new Route(
          reservations, hasStarted && omitsTakeOff && startNanos < currentSlot.endNanos());
    }
    Window held = airspace.alignWindow(Objects.requireNonNull(flight.findFlightWindow()));
    if (startNanos > Math.max(held.endNanos(), currentSlot.endNanos() - 1)
        || (!hasStarted && startNanos <= route.getStartNanos())) {
      throw RequestException.createInvalid(
          "starts_in_air is true and the new route begins at %s, expected a time during flight %s, from %s to %s",
          PlanValidator.formatTime(startNanos),
          flightId,
          PlanValidator.formatTime(route.getStartNanos()),
          PlanValidator.formatTime(held.endNanos()));
    }
    List<Reservation> retained =
        clipReservations(
            flight.reservations(),
            new Window(currentSlot.startNanos(), getOverlapEndNanos(startNanos)));
    return new Route(Stream.concat(retained.stream(), reservations.stream()).toList(), hasStarted);
  }

  private boolean endsAfterAsOf(List<Reservation> reservations) {
    return reservations.stream()
        .anyMatch(reservation -> reservation.window().endNanos() > asOfNanos);
  }

  /** A constraint that is in force stays so until its shifted end. */
  private Constraint shiftConstraint(Constraint constraint, long shiftSeconds) {
    Window window = constraint.window();
    Window shifted = window.shiftWindow(shiftSeconds * Window.NANOS_PER_SECOND);
    PlanValidator.requireRange(
        "the Unix time of a shifted constraint",
        shifted.isOpenEnded() ? shifted.getStartSeconds() : shifted.getEndSeconds(),
        0,
        Window.MAX_UNIX_SECONDS - 1);
    return constraint.withWindow(
        window.startNanos() <= asOfNanos && shiftSeconds > 0
            ? new Window(window.startNanos(), shifted.endNanos())
            : shifted);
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

  private static long getUnixNanos(Instant time) {
    return Instant.EPOCH.until(time).toNanos();
  }
}
