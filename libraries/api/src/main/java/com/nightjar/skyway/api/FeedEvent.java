package com.nightjar.skyway.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.nightjar.skyway.model.PlanId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event of the feed. {@link #getId} resumes the feed after it.
 *
 * @param plan the plan decided at {@code position}, or null in a progress event
 * @param replaced the caller's plans that {@code plan} withdrew, or null in a progress event
 * @param covered the caller's flights that were active under a closure of {@code plan} at its
 *     position, or null in a progress event
 * @param reopened the closures that {@code plan} lifted from the caller's flights, or null for none
 * @param cursor the id, or null if that is {@code position}
 */
public record FeedEvent(
    Type type,
    String position,
    @Nullable ListedPlan plan,
    @Nullable List<PlanId> replaced,
    @Nullable List<PlanId> covered,
    @Nullable List<PlanId> reopened,
    @Nullable String cursor) {
  /** Returns the value of {@code after} that resumes the feed. */
  @JsonIgnore
  public String getId() {
    return cursor == null ? position : cursor;
  }

  /** The kinds of events. */
  public enum Type {
    /** A plan that the caller may read was decided. */
    VERDICT,
    /** A plan of the authority replaced plans of the caller. */
    REPLACEMENT,
    /** Another operator's freeze or cap of 0 covers active flights of the caller. */
    CLOSURE,
    /** Every event at or below the position has been sent. */
    PROGRESS,
    /** Another operator lifted a closure that covered active flights of the caller. */
    REOPENED
  }
}
