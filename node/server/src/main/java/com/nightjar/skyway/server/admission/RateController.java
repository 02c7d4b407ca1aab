package com.nightjar.skyway.server.admission;

/**
 * Derives the {@link Rates} from the node's load, once in each interval.
 *
 * <p>The operator rate always applies. It rises while threads have idle time, so one operator's
 * burst uses the spare capacity and no more. The node rate applies only once a queueing delay
 * persists, and then steers that delay to a target. As in TCP Vegas, the target is longer at a
 * lower rate. So nodes that steer one delay converge to equal rates, and a delay that the load does
 * not cause cannot stop a node.
 */
final class RateController {
  static final long INTERVAL_MICROS = 25_000;
  static final double MIN_OPERATOR_RATE = 2_000;

  private static final double INTERVAL_SECONDS = INTERVAL_MICROS / 1e6;
  private static final double SMOOTHING_FACTOR = 0.2;

  private static final double INITIAL_OPERATOR_RATE = 5_000;
  private static final double LOW_UTILIZATION = 0.55;
  private static final double HIGH_UTILIZATION = 0.7;

  /**
   * Below this operator rate, both utilization thresholds are higher by the allowance, so that a
   * busy node without a queueing delay starts 60,000 small plans within the queue's timeout. See
   * journal/large-plan-bursts.md.
   */
  private static final double BURST_OPERATOR_RATE = 8_500;

  /**
   * Beside other operators, only a demand that lasts this many intervals raises the rate above
   * {@link #BURST_OPERATOR_RATE}. The idle time of this node's threads says little about that of
   * its peers or its host, and a burst may wait.
   */
  private static final int SUSTAINED_INTERVAL_COUNT = 80;

  private static final double MIN_RATE_OF_OTHERS = 50;

  private static final double BURST_UTILIZATION_ALLOWANCE = 0.25;

  private static final double NEGLIGIBLE_DELAY_SECONDS = 0.005;
  private static final double OPERATOR_INCREASE_FACTOR = 1.08;
  private static final double OPERATOR_DECREASE_FACTOR = 0.85;
  private static final double OPERATOR_DECAY_FACTOR = 0.99;

  private static final double MIN_NODE_RATE = 100;
  private static final double BASE_TARGET_SECONDS = 0.04;
  private static final double TARGET_QUEUED_COST = 200;
  private static final double MIN_START_DELAY_SECONDS = 0.1;

  /** Limiting starts after this many intervals of congestion, unless the delay fell. */
  private static final int START_INTERVAL_COUNT = 7;

  /** Limiting ends after this many intervals in which the node rate delayed nothing. */
  private static final int END_INTERVAL_COUNT = 20;

  /** The backlog of a pause or a takeover drains in fewer intervals, and causes no refusal. */
  private static final int OVERLOAD_INTERVAL_COUNT = 100;

  // The delay's slope is about the logarithm of load over capacity. With a feedback latency of
  // 150 ms, these gains damp it almost critically.
  private static final double PROPORTIONAL_GAIN = 5;
  private static final double DERIVATIVE_GAIN = 3.5;
  private static final double MAX_LOG_STEP = 0.1;

  private double nodeRate = Rates.UNLIMITED;
  private double operatorRate = INITIAL_OPERATOR_RATE;
  private double meanRate;
  private double meanRateOfOthers;
  private double previousDelaySeconds;
  private double onsetDelaySeconds;
  private int excessIntervalCount;
  private int idleIntervalCount;
  private int congestedIntervalCount;
  private int limitedIntervalCount;
  private int unlimitedIntervalCount;

  Rates getRates() {
    return new Rates(nodeRate, operatorRate);
  }

  /** Returns whether the demand has exceeded the node rate for too long to be queued. */
  boolean isOverloaded() {
    return limitedIntervalCount >= OVERLOAD_INTERVAL_COUNT;
  }

  /** Returns whether the last queueing delay was shorter than the node rate's target. */
  boolean isDelayBelowTarget() {
    return previousDelaySeconds < getTargetSeconds(nodeRate);
  }

  /** {@code utilization} is the busiest thread's, from 0 to 1. */
  void updateRates(
      FairQueue.Usage usage, long elapsedMicros, long delayMicros, double utilization) {
    double costToRate = 1e6 / elapsedMicros;
    meanRate += SMOOTHING_FACTOR * (usage.totalCost() * costToRate - meanRate);
    meanRateOfOthers +=
        SMOOTHING_FACTOR
            * ((usage.totalCost() - usage.maxOperatorCost()) * costToRate - meanRateOfOthers);
    double delaySeconds = delayMicros / 1e6;
    double allowance = operatorRate < BURST_OPERATOR_RATE ? BURST_UTILIZATION_ALLOWANCE : 0;
    updateOperatorRate(
        usage, delaySeconds > NEGLIGIBLE_DELAY_SECONDS ? 1 : utilization - allowance);
    if (nodeRate == Rates.UNLIMITED) {
      detectCongestion(delaySeconds);
    } else {
      steerNodeRate(usage.isNodeLimited(), delaySeconds, utilization);
    }
    previousDelaySeconds = delaySeconds;
  }

  private void updateOperatorRate(FairQueue.Usage usage, double utilization) {
    boolean isLimited = usage.isOperatorLimited();
    idleIntervalCount = isLimited || operatorRate > BURST_OPERATOR_RATE ? 0 : idleIntervalCount + 1;
    if (idleIntervalCount == END_INTERVAL_COUNT) {
      excessIntervalCount = 0;
    } else if (isLimited && usage.hasQueuedArrival()) {
      excessIntervalCount = Math.min(excessIntervalCount + 1, SUSTAINED_INTERVAL_COUNT);
    }
    boolean isBurst =
        excessIntervalCount < SUSTAINED_INTERVAL_COUNT && meanRateOfOthers > MIN_RATE_OF_OTHERS;
    if (!isLimited) {
      operatorRate =
          INITIAL_OPERATOR_RATE + (operatorRate - INITIAL_OPERATOR_RATE) * OPERATOR_DECAY_FACTOR;
    } else if (utilization < LOW_UTILIZATION) {
      operatorRate =
          Math.min(
              operatorRate * OPERATOR_INCREASE_FACTOR,
              isBurst ? Math.max(operatorRate, BURST_OPERATOR_RATE) : Rates.UNLIMITED);
    } else if (utilization > HIGH_UTILIZATION) {
      operatorRate *= OPERATOR_DECREASE_FACTOR;
    }
    // An operator with less than half of the node's load is not the cause of a high utilization.
    operatorRate = Math.max(operatorRate, Math.max(MIN_OPERATOR_RATE, meanRateOfOthers));
  }

  private void detectCongestion(double delaySeconds) {
    if (delaySeconds < Math.max(MIN_START_DELAY_SECONDS, getTargetSeconds(meanRate))) {
      congestedIntervalCount = 0;
    } else if (++congestedIntervalCount == 1) {
      onsetDelaySeconds = delaySeconds;
    } else if (congestedIntervalCount == START_INTERVAL_COUNT) {
      congestedIntervalCount = 0;
      // The slope of a queue's delay is 1 - capacity / load.
      double slope =
          (delaySeconds - onsetDelaySeconds) / ((START_INTERVAL_COUNT - 1) * INTERVAL_SECONDS);
      if (slope >= 0) {
        nodeRate = Math.max(MIN_NODE_RATE, meanRate * Math.max(0.5, 1 - slope));
        unlimitedIntervalCount = 0;
      }
    }
  }

  private static double getTargetSeconds(double rate) {
    return BASE_TARGET_SECONDS + TARGET_QUEUED_COST / Math.max(rate, MIN_NODE_RATE);
  }

  private void steerNodeRate(boolean isLimited, double delaySeconds, double utilization) {
    double targetSeconds = getTargetSeconds(nodeRate);
    double logStep =
        PROPORTIONAL_GAIN * (targetSeconds - delaySeconds) * INTERVAL_SECONDS
            + DERIVATIVE_GAIN * (previousDelaySeconds - delaySeconds);
    if (delaySeconds < targetSeconds / 4) {
      // A short queue does not show how far the rate is below the capacity.
      logStep +=
          isOverloaded() && utilization > LOW_UTILIZATION / 2 ? MAX_LOG_STEP / 4 : MAX_LOG_STEP;
    }
    nodeRate =
        Math.clamp(
            nodeRate * Math.exp(Math.clamp(logStep, -MAX_LOG_STEP, MAX_LOG_STEP)),
            MIN_NODE_RATE,
            2 * (meanRate + MIN_NODE_RATE));
    if (isLimited && delaySeconds >= targetSeconds / 2) {
      limitedIntervalCount = Math.min(limitedIntervalCount + 1, OVERLOAD_INTERVAL_COUNT);
    }
    unlimitedIntervalCount =
        isLimited || delaySeconds > targetSeconds ? 0 : unlimitedIntervalCount + 1;
    if (unlimitedIntervalCount == END_INTERVAL_COUNT) {
      nodeRate = Rates.UNLIMITED;
      limitedIntervalCount = 0;
    }
  }
}
