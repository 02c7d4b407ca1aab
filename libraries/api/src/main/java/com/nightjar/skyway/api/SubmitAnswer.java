package com.nightjar.skyway.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.nightjar.skyway.model.PlanId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a submission. {@code position} and {@code originalId} are null while the plan is
 * pending.
 *
 * @param active null unless the plan is admitted; false if {@code replacedBy} has replaced it
 * @param current the active amendment of this plan, or of the inactive target that excluded it;
 *     {@link PlanId#REDACTED} if an outage keeps the node from determining it, or the token may not
 *     read it
 * @param closed the closures that an active emergency crosses; null for other plans, and if they
 *     could not be read in time
 * @param hasUnreadClosures whether the node could not read them, for formats without absent lists
 */
public record SubmitAnswer(
    PlanId id,
    PlanStatus status,
    @Nullable Boolean active,
    @Nullable String position,
    String session,
    @Nullable ConflictAnswer conflict,
    @Nullable PlanId replacedBy,
    @Nullable PlanId current,
    @Nullable PlanId originalId,
    @Nullable List<ClosedArea> closed,
    @JsonIgnore boolean hasUnreadClosures) {
  /** Creates an answer without {@code closed}. */
  public SubmitAnswer(
      PlanId id,
      PlanStatus status,
      @Nullable Boolean active,
      @Nullable String position,
      String session,
      @Nullable ConflictAnswer conflict,
      @Nullable PlanId replacedBy,
      @Nullable PlanId current,
      @Nullable PlanId originalId) {
    this(
        id,
        status,
        active,
        position,
        session,
        conflict,
        replacedBy,
        current,
        originalId,
        null,
        false);
  }

  /** Creates the answer for a first version that has no replacement. */
  public SubmitAnswer(
      PlanId id,
      PlanStatus status,
      @Nullable String position,
      String session,
      @Nullable ConflictAnswer conflict) {
    this(
        id,
        status,
        status.getActiveField(null),
        position,
        session,
        conflict,
        null,
        null,
        position == null ? null : id);
  }

  public SubmitAnswer withClosures(List<ClosedArea> closures) {
    return new SubmitAnswer(
        id,
        status,
        active,
        position,
        session,
        conflict,
        replacedBy,
        current,
        originalId,
        closures,
        false);
  }

  public SubmitAnswer withUnreadClosures() {
    return new SubmitAnswer(
        id,
        status,
        active,
        position,
        session,
        conflict,
        replacedBy,
        current,
        originalId,
        null,
        true);
  }
}
