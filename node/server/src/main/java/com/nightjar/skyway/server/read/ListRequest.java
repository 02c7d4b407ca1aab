package com.nightjar.skyway.server.read;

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
 */
public record ListRequest(
    @Nullable String operator,
    @Nullable Status status,
    boolean requiresActive,
    @Nullable Window flightWindow,
    @Nullable Long filedFromNanos,
    @Nullable Long filedToNanos,
    boolean includesChanges) {
  /** Creates a request for plans only. */
  public ListRequest(
      @Nullable String operator,
      @Nullable Status status,
      boolean requiresActive,
      @Nullable Window flightWindow,
      @Nullable Long filedFromNanos,
      @Nullable Long filedToNanos) {
    this(operator, status, requiresActive, flightWindow, filedFromNanos, filedToNanos, false);
  }
}
