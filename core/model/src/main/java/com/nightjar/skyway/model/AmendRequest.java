package com.nightjar.skyway.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of one version of a flight. The same request for the same version gives the same plan.
 *
 * @param asOf the time at which the change was decided. The plan omits the slots that had ended by
 *     then
 * @param exit null to keep the exit of the version, if it has one
 * @param reference null to keep the reference of the version
 */
public record AmendRequest(
    Instant asOf, Change change, @Nullable FreezeExit exit, @Nullable String reference) {
  /** What a request changes. */
  public sealed interface Change {}

  /** Moves the whole route and the plan's constraints by {@code seconds}, which may be negative. */
  public record Shift(long seconds) implements Change {
    public Shift {
      PlanValidator.requireRange(
          "shift_seconds",
          seconds,
          -PlanValidator.MAX_FUTURE_SECONDS,
          PlanValidator.MAX_FUTURE_SECONDS);
    }
  }

  /** Frees the airspace from {@code after} on. */
  public record Release(Instant after) implements Change {}

  /**
   * Reserves another route.
   *
   * @param startsInAir whether the aircraft follows its present route until the new one begins
   */
  public record Diversion(List<Reservation> reservations, boolean startsInAir) implements Change {}

  public static AmendRequest ofShift(Instant asOf, long shiftSeconds) {
    return new AmendRequest(asOf, new Shift(shiftSeconds), null, null);
  }

  public static AmendRequest ofRelease(Instant asOf, Instant releaseAfter) {
    return new AmendRequest(asOf, new Release(releaseAfter), null, null);
  }

  public static AmendRequest ofDiversion(Instant asOf, List<Reservation> reservations) {
    return new AmendRequest(
        asOf, new Diversion(reservations, /* startsInAir= */ false), null, null);
  }

  public AmendRequest withChange(Change newChange) {
    return new AmendRequest(asOf, newChange, exit, reference);
  }

  public AmendRequest withExit(@Nullable FreezeExit newExit) {
    return new AmendRequest(asOf, change, newExit, reference);
  }

  public AmendRequest withReference(@Nullable String newReference) {
    return new AmendRequest(asOf, change, exit, newReference);
  }
}
