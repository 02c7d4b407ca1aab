package com.nightjar.skyway.replication;

/**
 * The highest lag of one peer's clock, as its latest frame showed it, in each window of the last
 * twelve seconds. Stalls, delay, jitter and retransmissions all raise it. One outage, however long,
 * affects one window, and the highest window is no recurring lag.
 */
final class LagHistory {
  private static final long WINDOW_MICROS = 250_000;
  private static final int WINDOW_COUNT = 48;
  private static final int RECENT_WINDOW_COUNT = 12;

  private final long[] windowMaxima = new long[WINDOW_COUNT];
  private int windowIndex;
  private long windowStartMicros;

  /** Records the lag of the previous frame at the arrival of the next. */
  void recordLag(long nowMicros, long lagMicros) {
    if (nowMicros - windowStartMicros >= WINDOW_MICROS) {
      windowStartMicros = nowMicros;
      windowIndex = (windowIndex + 1) % WINDOW_COUNT;
      windowMaxima[windowIndex] = 0;
    }
    if (lagMicros <= Timing.MAX_SUSPICION_TIMEOUT_MICROS) {
      windowMaxima[windowIndex] = Math.max(windowMaxima[windowIndex], lagMicros);
    }
  }

  /** Returns the highest lag of the last three seconds. */
  long findRecentLagMicros() {
    long highestMicros = 0;
    for (int age = 0; age < RECENT_WINDOW_COUNT; age++) {
      highestMicros =
          Math.max(highestMicros, windowMaxima[Math.floorMod(windowIndex - age, WINDOW_COUNT)]);
    }
    return highestMicros;
  }

  /** Returns the lag of the second-highest window. */
  long findRecurringLagMicros() {
    long highestMicros = 0;
    long secondMicros = 0;
    for (long lagMicros : windowMaxima) {
      secondMicros = Math.clamp(lagMicros, secondMicros, highestMicros);
      highestMicros = Math.max(highestMicros, lagMicros);
    }
    return secondMicros;
  }

  /** Returns the sum of the windows' lags above {@code thresholdMicros}, without the highest. */
  long sumRecurringExcessMicros(long thresholdMicros) {
    long sumMicros = 0;
    long highestMicros = 0;
    for (long lagMicros : windowMaxima) {
      long excessMicros = Math.max(0, lagMicros - thresholdMicros);
      sumMicros += excessMicros;
      highestMicros = Math.max(highestMicros, excessMicros);
    }
    return sumMicros - highestMicros;
  }
}
