package com.nightjar.skyway.replica.history;

/**
 * Spaces the pages of a copy, so that it leaves the serving generation most of the CPU. It never
 * slows the copy below a multiple of the rate at which the history was written, so the copy still
 * catches up. See journal/successor-groups.md.
 */
final class CopyPacer {
  private static final int MAX_SLOWDOWN = 4;
  private static final int MIN_SPEEDUP = 3;
  private static final long UNKNOWN_MICROS = -1;

  /** Bounds the delay of a page, because {@code workMicros} includes any pause or outage. */
  private static final long MAX_DELAY_MICROS = 1_000_000;

  private long postMicros;
  private long spanMicros;
  private long workMicros;

  /** Records the posting of a page that covers {@code historyMicros} of the history. */
  void recordPage(long nowMicros, long historyMicros) {
    postMicros = nowMicros;
    spanMicros = historyMicros;
    workMicros = UNKNOWN_MICROS;
  }

  /** Returns whether the next page, which is ready, may be posted. */
  boolean pollPermission(long nowMicros) {
    long elapsedMicros = nowMicros - postMicros;
    if (workMicros == UNKNOWN_MICROS) {
      workMicros = elapsedMicros;
    }
    return elapsedMicros >= workMicros + MAX_DELAY_MICROS
        || elapsedMicros >= Math.min(MAX_SLOWDOWN * workMicros, spanMicros / MIN_SPEEDUP);
  }
}
