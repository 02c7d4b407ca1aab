package com.nightjar.skyway.server.read;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import org.jspecify.annotations.Nullable;

/**
 * The criteria of a listing. Null means any.
 *
 * @param flightWindow selects the admitted flights that reserve a slot of it
 * @param filedFromNanos the earliest filing time
 * @param filedToNanos the filing time at which the listing ends, exclusive
 * @param includesChanges whether the changes of the configuration are listed too
 * @param referencePrefix the start of the references, or empty
 */
public record ListRequest(
    @Nullable String operator,
    @Nullable Status status,
    boolean requiresActive,
    @Nullable Window flightWindow,
    @Nullable Long filedFromNanos,
    @Nullable Long filedToNanos,
    boolean includesChanges,
    String referencePrefix) {
  /** Creates a request for plans only. */
  public ListRequest(
      @Nullable String operator,
      @Nullable Status status,
      boolean requiresActive,
      @Nullable Window flightWindow,
      @Nullable Long filedFromNanos,
      @Nullable Long filedToNanos) {
    this(operator, status, requiresActive, flightWindow, filedFromNanos, filedToNanos, false, "");
  }

  public ListRequest withReferencePrefix(String prefix) {
    return new ListRequest(
        operator,
        status,
        requiresActive,
        flightWindow,
        filedFromNanos,
        filedToNanos,
        includesChanges,
        prefix);
  }

  boolean matchesReference(DecidedPlan plan) {
    return referencePrefix.isEmpty()
        || PlanCodec.decodeHeader(plan.plan().content()).reference().startsWith(referencePrefix);
  }
}
