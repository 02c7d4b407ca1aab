package com.nightjar.skyway.model;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds until when a stored version supports what a plan's {@link Amendment} states about the
 * progress of its flight. Later changes and clearances rely on that statement.
 *
 * <p>Each limit is a {@link FilingDeadline} that depends only on the plan and the version. So the
 * service time decides, and not {@code as_of}, and a saved plan keeps its verdict.
 */
public final class StatedProgress {
  private final Plan plan;
  private final Amendment amendment;
  private final List<Reservation> route;
  private final long startNanos;
  private final Plan target;
  private final long targetFiledNanos;
  private final Amendments changes;
  private final Amendments.Route targetRoute;
  private final Airspace airspace;
  private FilingDeadline deadline = FilingDeadline.NONE;

  private StatedProgress(Plan plan, Amendment amendment, DecidedPlan version, Airspace airspace) {
    this.plan = plan;
    this.amendment = amendment;
    this.airspace = airspace;
    route = Amendment.listRoute(plan);
    startNanos = Collections.min(route).window().startNanos();
    target = version.plan().decodePlan();
    targetFiledNanos = TimeUnit.MICROSECONDS.toNanos(version.getFiledMicros());
    changes =
        new Amendments(
            version.getId(),
            target,
            Instant.EPOCH.plus(version.getFiledMicros(), ChronoUnit.MICROS),
            Instant.EPOCH.plusNanos(amendment.asOfNanos()),
            airspace);
    targetRoute = changes.getRoute();
  }

  /** Returns the deadline of {@code plan} by the flight among {@code targets} that it amends. */
  public static FilingDeadline findDeadline(
      Plan plan, List<DecidedPlan> targets, Airspace airspace) {
    if (!(plan.options().amendment() instanceof Amendment amendment)
        || plan.reservations().isEmpty()) {
      return FilingDeadline.NONE;
    }
    return targets.stream()
        .filter(target -> PlanCodec.hasReservations(target.plan().content()))
        .filter(target -> !plan.options().requiresUnstartedTarget(target.getId()))
        .map(target -> new StatedProgress(plan, amendment, target, airspace).computeDeadline())
        .max(Comparator.comparingLong(FilingDeadline::unixMicros))
        .orElse(FilingDeadline.NONE);
  }

  private FilingDeadline computeDeadline() {
    if (isCopied()) {
      // Until then, the plan has the same route with the field as without it.
      limitDeadline(
          getSlot(startNanos).startNanos() - 1,
          "amendment is not that of a change of the plan in replaces, and the route begins at %s; omit amendment from an edited plan, or amend with a later as_of",
          startNanos);
    } else if (amendment.releaseAfterNanos() == null) {
      limitToClearanceTime();
      if (amendment.shiftSeconds() instanceof Long shiftSeconds) {
        limitAdvance(-shiftSeconds * Window.NANOS_PER_SECOND);
      } else {
        limitPassedAirspace();
        limitLaterTakeOff();
      }
    }
    return deadline;
  }

  /** Returns whether no request gives this amendment and these reservations for the target. */
  private boolean isCopied() {
    try {
      AmendRequest.Change change;
      if (amendment.shiftSeconds() instanceof Long shiftSeconds) {
        change = new AmendRequest.Shift(shiftSeconds);
      } else if (amendment.releaseAfterNanos() instanceof Long releaseNanos) {
        change = new AmendRequest.Release(Instant.EPOCH.plusNanos(releaseNanos));
      } else {
        // A diversion can have any route, except the target's passed one followed by a gap.
        return amendment.equals(target.options().amendment())
            && !amendment.passedRoute().isEmpty()
            && Collections.min(plan.reservations()).window().startNanos()
                > Collections.min(target.reservations()).window().startNanos();
      }
      Plan expected = changes.applyChange(plan.reference(), change, null);
      return !amendment.equals(expected.options().amendment())
          || !Set.copyOf(plan.reservations()).equals(Set.copyOf(expected.reservations()));
    } catch (RequestException _) {
      return true;
    }
  }

  /**
   * A shift or diversion that was decided before a leg could be cleared must not follow that
   * clearance, or it would free the route that the aircraft then flies.
   */
  private void limitToClearanceTime() {
    TakeOffs.findNextClearanceNanos(target, amendment.asOfNanos(), airspace)
        .ifPresent(clearanceNanos ->
            limitDeadline(
                clearanceNanos,
                "the flight may have been cleared since %s, which is after as_of; if the change still applies, send it with a later as_of",
                clearanceNanos));
  }

  /**
   * An aircraft can have gained at most the time that it has flown. An amended target restated the
   * progress when it was filed, so repeated advances share that bound.
   */
  private void limitAdvance(long advanceNanos) {
    long knownNanos =
        target.options().amendment() == null
            ? targetRoute.getStartNanos()
            : Math.max(targetRoute.getStartNanos(), targetFiledNanos);
    if (advanceNanos > Math.max(0, amendment.asOfNanos() - knownNanos)) {
      limitDeadline(
          findFirstReleaseNanos() - 1,
          "shift_seconds moves the start of the route to %s, which has passed, expected an advance of at most the time flown since the take-off or the last amendment; shift the flight less, or divert it",
          startNanos);
    }
  }

  /** A diversion cannot count airspace as flown that the flight did not hold at the time. */
  private void limitPassedAirspace() {
    OptionalLong newSlot =
        ReservedIntervals.findFirstNewSlot(route, targetRoute.reservations(), airspace);
    if (newSlot.isPresent()) {
      long newNanos = Math.max(startNanos, airspace.getSlotStartNanos(newSlot.getAsLong()));
      boolean hasNewTakeOff = newNanos == startNanos && !amendment.startsInAir();
      limitDeadline(
          (hasNewTakeOff ? findFirstReleaseNanos() : changes.getOverlapEndNanos(newNanos)) - 1,
          "the new route leaves the flight's reservations at %s, which has passed, expected a route that begins now or later, or that repeats the passed one",
          newNanos);
    }
  }

  /**
   * A route that begins after the target's take-off, and has begun when it is filed, begins in the
   * air. If it were saved as a take-off, a delay could leave the aircraft without airspace.
   */
  private void limitLaterTakeOff() {
    if (!amendment.startsInAir()
        && (targetRoute.startsInAir() || startNanos > targetRoute.getStartNanos())) {
      long begunNanos = Math.max(getSlot(startNanos).startNanos(), targetRoute.getStartNanos());
      limitDeadline(
          begunNanos <= amendment.asOfNanos()
              ? begunNanos - 1
              : Math.max(begunNanos, amendment.asOfNanos() + Amendments.MAX_CLOCK_LEAD.toNanos()),
          "the flight may have been on the new route since %s, but as_of or amendment makes that route a take-off; omit amendment from an edited plan, or amend with a later as_of",
          begunNanos);
    }
  }

  /** Returns when the route first releases a cell and layer, so that no take-off can follow it. */
  private long findFirstReleaseNanos() {
    return ReservedIntervals.findFirstEndNanos(
        Amendments.clipReservations(
            route, new Window(startNanos, changes.getOverlapEndNanos(startNanos))),
        airspace);
  }

  private Window getSlot(long timeNanos) {
    return airspace.alignWindow(new Window(timeNanos, timeNanos + 1));
  }

  /** {@code reason} has one placeholder, for {@code timeNanos}. */
  private void limitDeadline(long deadlineNanos, String reason, long timeNanos) {
    deadline =
        deadline.selectEarlier(
            TimeUnit.NANOSECONDS.toMicros(deadlineNanos),
            () -> reason.replace("%s", PlanValidator.formatTime(timeNanos).toString()));
  }
}
