package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.model.PlanPriority;

/** What admission knows of a request. It reads the whole body only of one that cannot start. */
public interface RequestContent {
  int getByteCount();

  /** Returns whether the request adds a plan to the log. */
  boolean isSubmission();

  /** Returns whether the request is a clearance, or has a plan of {@link PlanPriority#URGENT}. */
  boolean isUrgent();

  /** Returns whether it shifts or releases a flight, which counts as urgent until that is read. */
  default boolean isRetiming() {
    return false;
  }

  /** Returns the first H3 cell that the request names, or 0. */
  long findFirstCell();

  /** Returns a hash that is equal for all attempts of the request. */
  int computeFingerprint();
}
