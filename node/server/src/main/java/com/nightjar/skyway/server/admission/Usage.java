package com.nightjar.skyway.server.admission;

/** What the {@link FairQueue} did in one interval of the controllers. */
final class Usage {
  static final long INTERVAL_MICROS = 25_000;
  static final double INTERVAL_SECONDS = INTERVAL_MICROS / 1e6;

  /** Longer than {@link #INTERVAL_SECONDS} after a pause. */
  double elapsedSeconds = INTERVAL_SECONDS;

  int arrivalCount;
  int maxOperatorArrivalCount;
  double startedCost;
  double maxOperatorCost;
  double startedLinkCost;

  // Whether each of the rates delayed a request.
  boolean isNodeLimited;
  boolean isOperatorLimited;
  boolean isLinkLimited;

  boolean hasQueuedArrival;
  boolean hasDelayedRefusals;
}
