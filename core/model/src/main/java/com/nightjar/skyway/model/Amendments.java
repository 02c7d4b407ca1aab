package com.nightjar.skyway.model;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the plans that change a flight. Each keeps the flight's operator, units, noise, emergency
 * status, exit and constraints, and omits the slots that have passed.
 */
public final class Amendments {
  private static final long PLACEHOLDER_NANOS = 1000;

  private final PlanId flightId;
  private final Plan flight;
  private final long currentSlotStartNanos;
  private final long nowNanos;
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
    nowNanos = Instant.EPOCH.until(now).toNanos();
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
   *
   * @param statedShiftNanos by how much its total shift exceeds its target's, if it states one
   */
  public static List<Reservation> restoreRoute(
      Plan amendment,
      Instant filedAt,
      List<Reservation> targetRoute,
      @Nullable Long statedShiftNanos) {
    List<Reservation> statedRoute =
        shiftReservations(targetRoute, Objects.requireNonNullElse(statedShiftNanos, 0L));
    if (isPlaceholder(amendment)) {
      return statedRoute;
    }
    Window window = Objects.requireNonNull(amendment.findFlightWindow());
    boolean hasStarted = hasStarted(amendment, filedAt);
    Window remainder =
        hasStarted ? window : new Window(Instant.EPOCH.until(filedAt).toNanos(), window.endNanos());
    Predicate<List<Reservation>> matchesAmendment =
        route -> hasEqualRemainder(route, amendment.reservations(), remainder);
    long endChangeNanos = window.endNanos() - getEndNanos(targetRoute);
    // An amendment that keeps the end only records the total of an earlier shift.
    if (endChangeNanos == 0 && matchesAmendment.test(targetRoute)) {
      return targetRoute;
    }
    if (statedShiftNanos != null && matchesAmendment.test(statedRoute)) {
      return clipReservations(statedRoute, new Window(0, window.endNanos()));
    }
    List<Reservation> shiftedRoute = shiftReservations(targetRoute, endChangeNanos);
    Window past = new Window(0, window.startNanos());
    if (!matchesAmendment.test(shiftedRoute)) {
      List<Reservation> passed = hasStarted ? clipReservations(statedRoute, past) : List.of();
      return mergeReservations(amendment.reservations(), passed);
    }
    // In the last leg a shift equals a change of the end, so the route has the past of both.
    return mayOnlyChangeEnd(amendment, filedAt, statedRoute)
        ? mergeReservations(
            shiftedRoute, clipReservations(extendRoute(statedRoute, window.endNanos()), past))
        : shiftedRoute;
  }

  /**
   * Returns whether {@code amendment} omits passed slots, and may extend or shorten {@code
   * targetRoute} without moving it.
   */
  public static boolean mayOnlyChangeEnd(
      Plan amendment, Instant filedAt, List<Reservation> targetRoute) {
    Window window = Objects.requireNonNull(amendment.findFlightWindow());
    long commonEndNanos = Math.min(getEndNanos(targetRoute), window.endNanos());
    return hasStarted(amendment, filedAt)
        && hasEqualRemainder(
            extendRoute(targetRoute, window.endNanos()),
            amendment.reservations(),
            commonEndNanos > window.startNanos()
                ? new Window(window.startNanos(), commonEndNanos)
                : window);
  }

  /** Compares two routes within {@code remainder}, however each divides a leg in time. */
  public static boolean hasEqualRemainder(
      List<Reservation> route, List<Reservation> otherRoute, Window remainder) {
    return normalizeRemainder(route, remainder).equals(normalizeRemainder(otherRoute, remainder));
  }

  private static Set<Reservation> normalizeRemainder(List<Reservation> route, Window remainder) {
    return Set.copyOf(
        mergeReservations(
            List.of(),
            clipReservations(route, remainder).stream()
                .sorted(Comparator.comparingLong(reservation -> reservation.window().startNanos()))
                .toList()));
  }

  /** Makes the last reservations of {@code route} end no earlier than {@code endNanos}. */
  private static List<Reservation> extendRoute(List<Reservation> route, long endNanos) {
    long routeEndNanos = getEndNanos(route);
    return route.stream()
        .map(reservation ->
            reservation.window().endNanos() == routeEndNanos
                ? extendReservation(reservation, reservation.window().startNanos(), endNanos)
                : reservation)
        .toList();
  }

  /** Each of {@code additions} extends an adjoining reservation of its cells, if there is one. */
  private static List<Reservation> mergeReservations(
      List<Reservation> route, List<Reservation> additions) {
    List<Reservation> merged = new ArrayList<>(route);
    for (Reservation addition : additions) {
      Window window = addition.window();
      IntStream.range(0, merged.size())
          .filter(index -> adjoinsReservation(merged.get(index), addition))
          .findFirst()
          .ifPresentOrElse(
              index ->
                  merged.set(
                      index,
                      extendReservation(merged.get(index), window.startNanos(), window.endNanos())),
              () -> merged.add(addition));
    }
    return List.copyOf(merged);
  }

  private static boolean adjoinsReservation(Reservation reservation, Reservation other) {
    return reservation.window().startNanos() <= other.window().endNanos()
        && other.window().startNanos() <= reservation.window().endNanos()
        && reservation.layerMask() == other.layerMask()
        && reservation.cells().equals(other.cells());
  }

  private static Reservation extendReservation(
      Reservation reservation, long startNanos, long endNanos) {
    return new Reservation(
        reservation.cells(),
        reservation.layerMask(),
        new Window(
            Math.min(reservation.window().startNanos(), startNanos),
            Math.max(reservation.window().endNanos(), endNanos)));
  }

  /** Allows for a filer's clock that is up to 1 s ahead of {@code time}. */
  public static boolean hasStarted(Plan plan, Instant time) {
    return plan.findFlightWindow() instanceof Window window
        && window.getStartSeconds() <= time.getEpochSecond() + 1;
  }

  /**
   * Returns whether {@code plan} stands for a part that was shifted wholly into the past. Unlike a
   * cancellation, it can be amended when a delay brings the part back.
   */
  public static boolean isPlaceholder(Plan plan) {
    return plan.options().annotations().totalShiftNanos() != null
        && plan.findFlightWindow() instanceof Window window
        && window.endNanos() - window.startNanos() == PLACEHOLDER_NANOS;
  }

  /**
   * Returns the total shift that {@code plan} states or inherits.
   *
   * @param findTarget gives the flight that a plan amends, or null
   */
  public static long resolveTotalShiftNanos(Plan plan, Function<Plan, @Nullable Plan> findTarget) {
    for (Plan version = plan; version != null; version = findTarget.apply(version)) {
      if (version.options().annotations().totalShiftNanos() instanceof Long shiftNanos) {
        return shiftNanos;
      }
    }
    return 0;
  }

  /** Returns {@code plan} with another {@link PlanAnnotations#totalShiftNanos}. */
  public static Plan annotateTotalShift(Plan plan, @Nullable Long totalShiftNanos) {
    return plan.withAnnotations(plan.options().annotations().withTotalShift(totalShiftNanos));
  }

  private static long getEndNanos(List<Reservation> route) {
    return route.stream()
        .mapToLong(reservation -> reservation.window().endNanos())
        .max()
        .orElseThrow();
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

  /** Returns the end of the flight, or of the part for which it is a placeholder. */
  public long readEndNanos() {
    return getEndNanos(isPlaceholder(flight) ? readRoute.get() : flight.reservations());
  }

  /** Returns the start of the flight, including the passed slots that its amendments omitted. */
  public long readStartNanos() {
    return readRoute.get().stream()
        .mapToLong(reservation -> reservation.window().startNanos())
        .min()
        .orElseThrow();
  }

  /**
   * Returns the amendment that moves the flight and its constraints by {@code shift}, which may be
   * negative. Of a split flight it moves this part, relative to the others.
   */
  public Plan shiftFlight(String reference, Duration shift) {
    Plan amendment = createShift(reference, shift);
    if (amendment.reservations().isEmpty()) {
      throw createEndedError(flightId, shift);
    }
    return annotateTotalShift(amendment, null);
  }

  public static RequestException createEndedError(PlanId flightId, Duration shift) {
    return RequestException.createInvalid(
        "flight %s has wholly ended after a shift of %s", flightId, shift);
  }

  /**
   * Returns the amendment of one part in a shift of its whole flight, which is a placeholder if the
   * part has then ended.
   */
  public Plan shiftPart(String reference, long shiftNanos, long totalShiftNanos) {
    Plan amendment =
        annotateTotalShift(createShift(reference, Duration.ofNanos(shiftNanos)), totalShiftNanos);
    if (amendment.findFlightWindow() instanceof Window window && window.endNanos() > nowNanos) {
      return amendment;
    }
    Reservation first = Collections.min(flight.reservations());
    long startNanos = first.window().startNanos();
    Reservation placeholder =
        new Reservation(
            CellSet.of(first.cells().getCell(0)),
            Long.lowestOneBit(first.layerMask()),
            new Window(startNanos, startNanos + PLACEHOLDER_NANOS));
    return amendment.withEffects(
        List.of(placeholder), amendment.constraints(), amendment.replaces());
  }

  /** A constraint that is in force stays so until its shifted end. */
  private Constraint shiftConstraint(Constraint constraint, long shiftNanos) {
    Window shifted = constraint.window().shiftWindow(shiftNanos);
    return constraint.withWindow(
        constraint.window().startNanos() <= nowNanos && shiftNanos > 0
            ? new Window(constraint.window().startNanos(), shifted.endNanos())
            : shifted);
  }

  private Plan createShift(String reference, Duration shift) {
    // A delay moves passed reservations into the present.
    List<Reservation> route =
        shift.isPositive() || isPlaceholder(flight) ? readRoute.get() : flight.reservations();
    Plan amendment =
        createAmendment(
            reference,
            shiftReservations(route, shift.toNanos()),
            flight.constraints().stream()
                .map(constraint -> shiftConstraint(constraint, shift.toNanos()))
                .toList(),
            flight.options().exit());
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
    return createAmendment(reference, reservations, flight.constraints(), exit);
  }

  /** Returns the amendment that reserves {@code reservations} instead. */
  public Plan replaceReservations(String reference, List<Reservation> reservations) {
    return createAmendment(reference, reservations, flight.constraints(), flight.options().exit());
  }

  private Plan createAmendment(
      String reference,
      List<Reservation> reservations,
      List<Constraint> constraints,
      @Nullable FreezeExit exit) {
    Window remainder = Window.createOpenEnded(currentSlotStartNanos);
    return new Plan(
            flight.operator(),
            reference,
            flight.units(),
            noiseDb,
            flight.isEmergency(),
            clipReservations(reservations, remainder),
            clipConstraints(constraints, currentSlotStartNanos),
            List.of(flightId),
            new Plan.Options(RuleVersion.CURRENT, exit, null, false))
        .withAnnotations(
            PlanAnnotations.NONE
                .withTotalShift(flight.options().annotations().totalShiftNanos())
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
