package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest time at which a plan may get its position. A saved plan still gets its verdict after
 * that, so every limit that time can break is a deadline and not a refusal.
 *
 * @param reason the message for a new plan after the deadline
 */
public record FilingDeadline(long unixMicros, Supplier<String> reason) {
  public static final FilingDeadline NONE = new FilingDeadline(Long.MAX_VALUE, () -> "");

  /** The deadline of a plan that a node refuses if it is new. It bounds no attempt. */
  public static final long REFUSAL_MICROS = 0;

  private static final long NANOS_PER_MICRO = 1000;

  public static FilingDeadline createRefusal(String reason) {
    return new FilingDeadline(REFUSAL_MICROS, () -> reason);
  }

  /** Returns the deadline that the plan has if the plans that it replaces hold nothing. */
  public static FilingDeadline of(Plan plan) {
    List<Window> windows = new ArrayList<>();
    for (Constraint constraint : plan.constraints()) {
      windows.add(constraint.window());
    }
    return createForWindows(windows, plan.findFlightWindow());
  }

  /**
   * Returns the deadline of a plan that replaces {@code targets}. The reservations and constraints
   * that one of them already has may be of any age.
   */
  public static FilingDeadline of(Plan plan, List<Plan> targets, Airspace airspace) {
    List<Window> constraintWindows = HeldConstraints.listNewWindows(plan, targets, airspace);
    Window newFlight = findNewFlightWindow(plan, targets, airspace);
    return newFlight != null && isReleaseWithinRoute(plan, targets, airspace)
        ? createForWindows(constraintWindows, null).limitAge(newFlight)
        : createForWindows(constraintWindows, newFlight);
  }

  /** With an {@code as_of} before its target's, a release repeats slots that the target omits. */
  private static boolean isReleaseWithinRoute(Plan plan, List<Plan> targets, Airspace airspace) {
    return plan.options().amendment() instanceof Amendment amendment
        && amendment.releaseAfterNanos() != null
        && targets.stream()
            .anyMatch(target ->
                coversLoad(target, plan, airspace)
                    && ReservedIntervals.findFirstNewSlot(
                            plan.reservations(), Amendment.listRoute(target), airspace)
                        .isEmpty());
  }

  /**
   * Returns the deadline of a plan that may replace {@code target} only before it can be cleared.
   */
  public FilingDeadline limitToFlightStart(EncodedPlan target, long startNanos) {
    return selectEarlier(
        FlightStarts.getClearanceNanos(startNanos) / NANOS_PER_MICRO,
        () -> {
          PlanCodec.Header header = PlanCodec.decodeHeader(target.content());
          return "unless_started is true, and replaces has the flight \"%s\" of operator \"%s\", which started at %s or may have been cleared in the %d s before"
              .formatted(
                  header.reference(),
                  header.operator(),
                  PlanValidator.formatTime(startNanos),
                  FlightStarts.CLEARANCE_LEAD.toSeconds());
        });
  }

  public boolean isRefusal() {
    return unixMicros == REFUSAL_MICROS;
  }

  public RequestException createError() {
    return RequestException.createInvalid("%s", reason.get());
  }

  public FilingDeadline selectEarlier(long otherMicros, Supplier<String> otherReason) {
    return unixMicros <= otherMicros ? this : new FilingDeadline(otherMicros, otherReason);
  }

  private static FilingDeadline createForWindows(
      List<Window> constraintWindows, @Nullable Window newFlight) {
    FilingDeadline deadline = NONE;
    for (Window window : constraintWindows) {
      deadline = deadline.limitAge(window);
    }
    return newFlight == null
        ? deadline
        : deadline
            .limitAge(newFlight)
            .selectEarlier(
                newFlight.endNanos() / NANOS_PER_MICRO,
                () ->
                    "the flight from %s to %s has wholly ended; a new flight must end in the future, and start within the limit of 1 hour ago"
                        .formatted(
                            PlanValidator.formatTime(newFlight.startNanos()),
                            PlanValidator.formatTime(newFlight.endNanos())));
  }

  private FilingDeadline limitAge(Window window) {
    return selectEarlier(
        PlanValidator.getExpiryMicros(window), () -> PlanValidator.describeOldStart(window));
  }

  /** Returns the flight from its first slot with a triple that no target holds, if there is one. */
  public static @Nullable Window findNewFlightWindow(
      Plan plan, List<Plan> targets, Airspace airspace) {
    Window window = plan.findFlightWindow();
    if (window == null) {
      return null;
    }
    CellSet cells =
        PlanParts.listCells(plan.withEffects(plan.reservations(), List.of(), List.of()));
    List<Reservation> held =
        targets.stream()
            .filter(target -> coversLoad(target, plan, airspace))
            .flatMap(target ->
                PlanParts.selectReservations(target, cells, airspace.alignWindow(window)).stream())
            .toList();
    OptionalLong firstSlot =
        ReservedIntervals.findFirstNewSlot(plan.reservations(), held, airspace);
    return firstSlot.isEmpty()
        ? null
        : new Window(
            Math.max(window.startNanos(), airspace.getSlotStartNanos(firstSlot.getAsLong())),
            window.endNanos());
  }

  /** Returns whether {@code plan} passes every rule in each triple in which {@code target} does. */
  private static boolean coversLoad(Plan target, Plan plan, Airspace airspace) {
    return target.units() >= plan.units()
        && target.getCountedNoiseDb(airspace) >= plan.getCountedNoiseDb(airspace);
  }
}
