package com.nightjar.skyway.server.admission;

/** What admission knows of a request. It reads the whole body only of one that cannot start. */
public interface RequestContent {
  int getByteCount();

  /** Returns whether the request adds a plan to the log. */
  boolean isSubmission();

  /**
   * Returns whether the request goes before new flights: a clearance, a constraint, a withdrawal, a
   * change of the configuration, an emergency, or an amendment in the air or without a new route.
   * This follows from what the request does, so there is no label to forge.
   */
  boolean isUrgent();

  /** Returns the first H3 cell that the request names, or 0. */
  long findFirstCell();

  /** Returns a hash that is equal for all attempts of the request. */
  int computeFingerprint();
}
