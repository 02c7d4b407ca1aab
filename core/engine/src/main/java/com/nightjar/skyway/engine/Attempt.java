package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.EncodedPlan;
import org.jspecify.annotations.Nullable;

/** The engine's handle for one log entry of a plan. A plan may have several attempts. */
public interface Attempt {
  long getPosition();

  EncodedPlan getPlan();

  /** Returns the zones that {@link Engine#addAttempt} was given. */
  int[] getZones();

  /** Returns the result of {@link FootprintSize#estimateExcessBytes}. */
  long getExcessBytes();

  /** Returns whether the attempt has been deferred, also if it has an outcome by now. */
  boolean isDeferred();

  /** Returns whether other partitions vote too. */
  boolean isShared();

  /** Returns whether the attempt is neither decided nor dropped. */
  boolean isUndecided();

  /** Returns the caller's own state of the attempt, which the engine never reads. */
  @Nullable Object getAttachment();

  void setAttachment(Object attachment);
}
