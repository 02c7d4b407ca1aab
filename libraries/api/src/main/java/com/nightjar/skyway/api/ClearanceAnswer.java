package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a flight may take off now, as of every plan that was acknowledged before the request.
 *
 * @param denial null exactly if {@code cleared}
 * @param current the active flight at the end of the plan's chain of amendments, if it was replaced
 * @param validFrom the time after which the flight can be cleared, or null without reservations
 * @param closed the closures over the rest of the flight. An emergency is cleared despite those
 *     that do not bind it
 */
public record ClearanceAnswer(
    PlanId id,
    boolean cleared,
    @Nullable Denial denial,
    @Nullable PlanId replacedBy,
    @Nullable PlanId current,
    @Nullable Instant validFrom,
    List<ClosedArea> closed,
    AppliedSet appliedSet) {
  /** Why a plan clears no take-off. */
  public enum Denial {
    NOT_ADMITTED,
    REPLACED,
    NO_RESERVATIONS,
    ENDED,
    /** The plan is one part of a split flight, which {@code skyway merge-parts} must merge. */
    UNMERGED_PART,
    CLOSED,
    /** Only {@code validFrom} has not passed. */
    TOO_EARLY,
    /** No other denial applies, but the flight no longer holds the beginning of its route. */
    TAKE_OFF_PASSED
  }

  public ClearanceAnswer withoutClosures() {
    return new ClearanceAnswer(
        id, cleared, denial, replacedBy, current, validFrom, List.of(), appliedSet);
  }
}
