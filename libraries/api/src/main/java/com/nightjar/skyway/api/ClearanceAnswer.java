package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a flight may take off, as of every plan that was acknowledged before the request.
 *
 * @param denial null exactly if {@code cleared}
 * @param current the active flight at the end of the plan's chain of amendments, if it was replaced
 * @param closed the closures over the rest of the flight
 */
public record ClearanceAnswer(
    PlanId id,
    boolean cleared,
    @Nullable Denial denial,
    @Nullable PlanId replacedBy,
    @Nullable PlanId current,
    List<ClosedArea> closed,
    AppliedSet appliedSet) {
  /** Why a plan clears no take-off. */
  public enum Denial {
    NOT_ADMITTED,
    REPLACED,
    NO_RESERVATIONS,
    ENDED,
    CLOSED
  }
}
