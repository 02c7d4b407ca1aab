package com.nightjar.skyway.server.admission;

/**
 * Measures the node's capacity: the rate at which the queueing delay stays at a target. There is no
 * limit until a delay persists, or coincides with a surge.
 *
 * <p>As in TCP Vegas, the target is longer at a lower rate. So nodes that steer one delay converge
 * to equal rates, and a delay that the load does not cause cannot stop a node.
 */
final class NodeRateController {
  private static final double MIN_RATE = 100;
  private static final double BASE_TARGET_SECONDS = 0.02;
  private static final double TARGET_QUEUED_COST = 100;
  private static final double SMOOTHING_FACTOR = 0.2;
  private static final double SLOW_SMOOTHING_FACTOR = 0.025;
  private static final double MIN_START_DELAY_SECONDS = 0.1;
  private static final double IDLE_UTILIZATION = 0.275;

  /** Without a surge, limiting starts after this many intervals of a delay that does not fall. */
  private static final int START_INTERVAL_COUNT = 7;

  /** Limiting ends after this many intervals in which the rate delayed nothing. */
  private static final int END_INTERVAL_COUNT = 20;

  /** The backlog of a pause or a takeover drains in fewer intervals, and causes no refusal. */
  private static final int OVERLOAD_INTERVAL_COUNT = 100;

  private static final int SURGE_OVERLOAD_INTERVAL_COUNT = 6;

  // The delay's slope is about the logarithm of load over capacity. With a feedback latency of
  // 150 ms, these gains damp it almost critically.
  private static final double PROPORTIONAL_GAIN = 5;
  private static final double DERIVATIVE_GAIN = 3.5;
  private static final double MAX_LOG_STEP = 0.1;

  /**
   * The rate follows a delay that changes by at most this much in an interval. Starved threads and
   * late reports make a long delay jump up and down, and clamped steps would cancel each other.
   */
  private static final double MAX_DELAY_STEP_SECONDS = MAX_LOG_STEP / DERIVATIVE_GAIN;

  private double rate = Rates.UNLIMITED;
  private double meanRate;
  private double slowMeanRate;
  private double previousDelaySeconds;
  private double onsetDelaySeconds;
  private int congestedIntervalCount;
  private int limitedIntervalCount;
  private int unlimitedIntervalCount;
  private boolean isOverloaded;

  double getRate() {
    return rate;
  }

  /** Returns the cost that has started in about the last second. */
  double getStartedRate() {
    return slowMeanRate;
  }

  /** Returns whether the demand has exceeded the rate for too long to be queued. */
  boolean isOverloaded() {
    return isOverloaded;
  }

  boolean isDelayBelowTarget() {
    return previousDelaySeconds < getTargetSeconds(rate);
  }

  void updateRate(Usage usage, long delayMicros, double utilization, boolean isSurge) {
    double startedRate = usage.startedCost / usage.elapsedSeconds;
    meanRate += SMOOTHING_FACTOR * (startedRate - meanRate);
    slowMeanRate += SLOW_SMOOTHING_FACTOR * (startedRate - slowMeanRate);
    double delaySeconds = delayMicros / 1e6;
    if (rate != Rates.UNLIMITED) {
      delaySeconds =
          Math.clamp(
              delaySeconds,
              previousDelaySeconds - MAX_DELAY_STEP_SECONDS,
              previousDelaySeconds + MAX_DELAY_STEP_SECONDS);
      steerRate(delaySeconds, utilization);
      detectOverload(usage, delaySeconds, isSurge);
    } else if (isSurge && delaySeconds > getTargetSeconds(meanRate)) {
      rate = Math.max(MIN_RATE, Math.max(slowMeanRate, meanRate / 2));
    } else {
      detectCongestion(delaySeconds);
    }
    previousDelaySeconds = delaySeconds;
  }

  private void detectCongestion(double delaySeconds) {
    if (delaySeconds < Math.max(MIN_START_DELAY_SECONDS, 2 * getTargetSeconds(meanRate))) {
      congestedIntervalCount = 0;
    } else if (++congestedIntervalCount == 1) {
      onsetDelaySeconds = delaySeconds;
    } else if (congestedIntervalCount == START_INTERVAL_COUNT) {
      congestedIntervalCount = 0;
      // The slope of a queue's delay is 1 - capacity / load.
      double slope =
          (delaySeconds - onsetDelaySeconds)
              / ((START_INTERVAL_COUNT - 1) * Usage.INTERVAL_SECONDS);
      if (slope >= 0) {
        rate = Math.max(MIN_RATE, meanRate * Math.max(0.5, 1 - slope));
      }
    }
  }

  private static double getTargetSeconds(double atRate) {
    return BASE_TARGET_SECONDS + TARGET_QUEUED_COST / Math.max(atRate, MIN_RATE);
  }

  private void steerRate(double delaySeconds, double utilization) {
    double targetSeconds = getTargetSeconds(rate);
    double logStep =
        Math.max(
                -MAX_LOG_STEP,
                PROPORTIONAL_GAIN * (targetSeconds - delaySeconds) * Usage.INTERVAL_SECONDS)
            + DERIVATIVE_GAIN * (previousDelaySeconds - delaySeconds);
    if (delaySeconds < targetSeconds / 4) {
      // A short queue does not show how far the rate is below the capacity.
      logStep += isOverloaded && utilization > IDLE_UTILIZATION ? MAX_LOG_STEP / 4 : MAX_LOG_STEP;
    }
    rate =
        Math.clamp(
            rate * Math.exp(Math.min(logStep, MAX_LOG_STEP)), MIN_RATE, 2 * (meanRate + MIN_RATE));
  }

  private void detectOverload(Usage usage, double delaySeconds, boolean isSurge) {
    double targetSeconds = getTargetSeconds(rate);
    if (!isOverloaded && usage.isNodeLimited && delaySeconds >= targetSeconds / 2) {
      isOverloaded =
          ++limitedIntervalCount
              >= (isSurge ? SURGE_OVERLOAD_INTERVAL_COUNT : OVERLOAD_INTERVAL_COUNT);
    }
    unlimitedIntervalCount =
        usage.isNodeLimited
                || (isOverloaded && usage.hasDelayedRefusals)
                || delaySeconds > targetSeconds
            ? 0
            : unlimitedIntervalCount + 1;
    if (unlimitedIntervalCount == END_INTERVAL_COUNT) {
      rate = Rates.UNLIMITED;
      limitedIntervalCount = 0;
      unlimitedIntervalCount = 0;
      isOverloaded = false;
    }
  }
}
