package com.nightjar.skyway.server.admission;

/**
 * Limits the node's submissions to what its links to a majority carry. Unlike a thread's delay,
 * their backlog is caused by this node's own requests, so its target is fixed and the rate may fall
 * much further.
 */
final class LinkRateController {
  private static final double TARGET_SECONDS = 0.15;
  private static final double MIN_RATE = 20;
  private static final double SMOOTHING_FACTOR = 0.1;

  // The feedback takes a round trip and a queueing delay, so the gains are low.
  private static final double PROPORTIONAL_GAIN = 2;
  private static final double DERIVATIVE_GAIN = 2;
  private static final double MAX_LOG_STEP = 0.2;

  /** Each consecutive interval with a backlog far below the target adds this to the step. */
  private static final double RECOVERY_ACCELERATION = 0.008;

  /** Requests only wait, and are not refused, for this many intervals of congestion. */
  private static final int OVERLOAD_INTERVAL_COUNT = 100;

  /** Limiting ends after this many intervals without congestion or a delayed request. */
  private static final int END_INTERVAL_COUNT = 20;

  private double rate = Rates.UNLIMITED;
  private double meanRate;
  private double recoveryLogStep;
  private double backlogSeconds;
  private int limitedIntervalCount;
  private int unlimitedIntervalCount;

  /** Returns a submission's use of the links, which is 1 for the body of a usual plan. */
  static double estimateCost(long byteCount) {
    return Math.max(0.25, byteCount / 1_000.0);
  }

  double getRate() {
    return rate;
  }

  /** Returns whether the demand has exceeded the rate for too long to be queued. */
  boolean isOverloaded() {
    return limitedIntervalCount >= OVERLOAD_INTERVAL_COUNT;
  }

  boolean isBacklogBelowTarget() {
    return backlogSeconds < TARGET_SECONDS;
  }

  void updateRate(Usage usage, long backlogMicros) {
    meanRate += SMOOTHING_FACTOR * (usage.startedLinkCost / usage.elapsedSeconds - meanRate);
    double previousSeconds = backlogSeconds;
    backlogSeconds = backlogMicros / 1e6;
    if (rate == Rates.UNLIMITED) {
      if (!isBacklogBelowTarget()) {
        rate = Math.max(MIN_RATE, meanRate / 2);
        recoveryLogStep = 0;
        unlimitedIntervalCount = 0;
      }
      return;
    }
    recoveryLogStep =
        backlogSeconds < TARGET_SECONDS / 3 ? recoveryLogStep + RECOVERY_ACCELERATION : 0;
    double logStep =
        recoveryLogStep
            + PROPORTIONAL_GAIN * (TARGET_SECONDS - backlogSeconds) * Usage.INTERVAL_SECONDS
            + DERIVATIVE_GAIN * (previousSeconds - backlogSeconds);
    rate =
        Math.clamp(
            rate * Math.exp(Math.clamp(logStep, -MAX_LOG_STEP, MAX_LOG_STEP)),
            MIN_RATE,
            Math.max(rate, 2 * (meanRate + MIN_RATE)));
    if (usage.isLinkLimited && backlogSeconds >= TARGET_SECONDS / 2) {
      limitedIntervalCount = Math.min(limitedIntervalCount + 1, OVERLOAD_INTERVAL_COUNT);
    }
    unlimitedIntervalCount =
        usage.isLinkLimited || backlogMicros > 0 ? 0 : unlimitedIntervalCount + 1;
    if (unlimitedIntervalCount == END_INTERVAL_COUNT) {
      rate = Rates.UNLIMITED;
      limitedIntervalCount = 0;
    }
  }
}
