package com.nightjar.skyway.server.admission;

/**
 * Chooses the rate that any one operator may use. It always applies, and rises while threads have
 * idle time, so one operator's burst uses the spare capacity and no more.
 */
final class OperatorRateController {
  private static final double MIN_RATE = 2_000;
  private static final double INITIAL_RATE = 5_000;
  private static final double LOW_UTILIZATION = 0.55;
  private static final double HIGH_UTILIZATION = 0.7;

  /**
   * Below this rate, both utilization thresholds are higher by the allowance, so that a busy node
   * without a queueing delay starts 60,000 small plans within the queue's timeout. See
   * journal/large-plan-bursts.md.
   */
  private static final double BURST_RATE = 8_500;

  /**
   * Beside other operators, only a demand that lasts this many intervals raises the rate above
   * {@link #BURST_RATE}. The idle time of this node's threads says little about that of its peers
   * or its host, and a burst may wait.
   */
  private static final int SUSTAINED_INTERVAL_COUNT = 80;

  private static final int END_INTERVAL_COUNT = 20;
  private static final double MIN_RATE_OF_OTHERS = 50;
  private static final double BURST_UTILIZATION_ALLOWANCE = 0.25;
  private static final long NEGLIGIBLE_DELAY_MICROS = 5_000;
  private static final double SMOOTHING_FACTOR = 0.2;
  private static final double INCREASE_FACTOR = 1.08;
  private static final double DECREASE_FACTOR = 0.85;
  private static final double DECAY_FACTOR = 0.99;

  private double rate = INITIAL_RATE;
  private double meanRateOfOthers;
  private int excessIntervalCount;
  private int idleIntervalCount;

  double getRate() {
    return rate;
  }

  /** {@code threadUtilization} is the busiest thread's, from 0 to 1. */
  void updateRate(Usage usage, long delayMicros, double threadUtilization) {
    double rateOfOthers = (usage.startedCost - usage.maxOperatorCost) / usage.elapsedSeconds;
    meanRateOfOthers += SMOOTHING_FACTOR * (rateOfOthers - meanRateOfOthers);
    idleIntervalCount = usage.isOperatorLimited || rate > BURST_RATE ? 0 : idleIntervalCount + 1;
    if (idleIntervalCount == END_INTERVAL_COUNT) {
      excessIntervalCount = 0;
    } else if (usage.isOperatorLimited && usage.hasQueuedArrival) {
      excessIntervalCount = Math.min(excessIntervalCount + 1, SUSTAINED_INTERVAL_COUNT);
    }
    boolean isBurst =
        excessIntervalCount < SUSTAINED_INTERVAL_COUNT && meanRateOfOthers > MIN_RATE_OF_OTHERS;
    double allowance = rate < BURST_RATE ? BURST_UTILIZATION_ALLOWANCE : 0;
    double utilization = delayMicros > NEGLIGIBLE_DELAY_MICROS ? 1 : threadUtilization - allowance;
    if (!usage.isOperatorLimited) {
      rate = INITIAL_RATE + (rate - INITIAL_RATE) * DECAY_FACTOR;
    } else if (utilization < LOW_UTILIZATION) {
      rate =
          Math.min(rate * INCREASE_FACTOR, isBurst ? Math.max(rate, BURST_RATE) : Rates.UNLIMITED);
    } else if (utilization > HIGH_UTILIZATION) {
      rate *= DECREASE_FACTOR;
    }
    // An operator with less than half of the node's load is not the cause of a high utilization.
    rate = Math.max(rate, Math.max(MIN_RATE, meanRateOfOthers));
  }
}
