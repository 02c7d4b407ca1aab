package com.nightjar.skyway.server.admission;

/**
 * Tells a rise of the demand from the other causes of a queueing delay, such as a pause or a
 * takeover, whose backlog drains by itself.
 */
final class SurgeDetector {
  private static final double RECENT_SECONDS = 0.5;
  private static final double USUAL_SECONDS = 10;
  private static final double SURGE_FACTOR = 1.4;

  /** Below this rate a node counts as idle, and a rise by less is noise. */
  private static final double MIN_RATE = 100;

  /** A node that was idle has no usual rate, and is slow until its code is compiled. */
  private static final double WARM_UP_SECONDS = 3;

  /** A longer time with under a quarter of the usual arrivals is a pause. */
  private static final double MIN_PAUSE_SECONDS = 0.1;

  /** The requests that a pause held back may take this multiple of its duration to arrive. */
  private static final double CATCH_UP_FACTOR = 3;

  private static final double MAX_CATCH_UP_SECONDS = 2.5;

  /** Exceeds the delay at which the node's rate holds the sockets. */
  private static final long MIN_INPUT_BACKLOG_MICROS = 100_000;

  private double recentRate;
  private double usualRate;
  private double activeSeconds;
  private double pauseSeconds;
  private double catchUpSeconds;
  private boolean hasInputBacklog;
  private double inputBacklogSeconds;

  /** Behind full sockets, the arrivals show the API's speed instead of the demand. */
  void recordInputDelay(long delayMicros) {
    hasInputBacklog = delayMicros >= MIN_INPUT_BACKLOG_MICROS;
  }

  void recordArrivals(int arrivalCount, double elapsedSeconds) {
    double rate = arrivalCount / elapsedSeconds;
    pauseSeconds = rate < usualRate / 4 ? pauseSeconds + elapsedSeconds : 0;
    double gapSeconds = Math.max(pauseSeconds, elapsedSeconds - Usage.INTERVAL_SECONDS);
    catchUpSeconds =
        Math.max(
            catchUpSeconds - elapsedSeconds,
            gapSeconds < MIN_PAUSE_SECONDS
                ? 0
                : Math.min(MAX_CATCH_UP_SECONDS, CATCH_UP_FACTOR * gapSeconds));
    recentRate += Math.min(1, elapsedSeconds / RECENT_SECONDS) * (rate - recentRate);
    usualRate += Math.min(1, elapsedSeconds / USUAL_SECONDS) * (rate - usualRate);
    inputBacklogSeconds = hasInputBacklog ? inputBacklogSeconds + elapsedSeconds : 0;
    activeSeconds = usualRate < MIN_RATE ? 0 : activeSeconds + elapsedSeconds;
    if (activeSeconds < WARM_UP_SECONDS) {
      usualRate = recentRate;
    }
  }

  double getInputBacklogSeconds() {
    return inputBacklogSeconds;
  }

  double getRecentRate() {
    return recentRate;
  }

  boolean isSurge() {
    return catchUpSeconds == 0
        && (recentRate > SURGE_FACTOR * usualRate + MIN_RATE
            || inputBacklogSeconds > MAX_CATCH_UP_SECONDS);
  }
}
