package com.nightjar.skyway.server.transport;

/**
 * Limits a bulk connection to the bandwidth that live frames leave free. BBR alone fills the link's
 * queue, in which those frames then wait. The limit falls when the round trip shows a queue, and
 * rises slowly near the rate that caused it.
 */
final class BulkPacer {
  /** A transfer proceeds at this rate whatever the queue. */
  static final long MIN_BYTES_PER_SECOND = 1_000_000;

  private static final long INITIAL_BYTES_PER_SECOND = 8_000_000;
  private static final long MAX_QUEUE_MICROS = 3_000;

  /** A shorter excess of the round trip is jitter. */
  private static final long MIN_QUEUE_DURATION_MICROS = 20_000;

  /** A delay that outlasts two of these intervals is a longer route or other senders' queue. */
  private static final long BASE_INTERVAL_MICROS = 2_000_000;

  private static final double MIN_DECREASE = 0.15;
  private static final double MAX_DECREASE = 0.5;
  private static final double MIN_INCREASE = 0.01;
  private static final double MAX_INCREASE = 0.12;

  /** The increase doubles in each round trip above this multiple of the last congested limit. */
  private static final double PROBE_MARGIN = 1.05;

  /** The limit rises only after a round trip that delivered this share of it. */
  private static final double MIN_UTILIZATION = 0.7;

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double probeEndBytesPerSecond;
  private double increase = MAX_INCREASE;
  private long peakBytesPerSecond;
  private boolean wasSending;
  private long nextIncreaseMicros = Long.MIN_VALUE;
  private long nextDecreaseMicros = Long.MIN_VALUE;
  private long queueStartMicros = Long.MAX_VALUE;
  private long intervalEndMicros = Long.MIN_VALUE;
  private long minRoundTripMicros = Long.MAX_VALUE;
  private long previousMinRoundTripMicros = Long.MAX_VALUE;

  int getBytesPerSecond() {
    return (int) bytesPerSecond;
  }

  void addSample(long nowMicros, TcpStatistics sample) {
    if (!wasSending) {
      // Until new acknowledgements arrive, the round trip is that of a last, delayed one.
      nextDecreaseMicros = nowMicros + sample.roundTripMicros() + MIN_QUEUE_DURATION_MICROS;
    }
    wasSending = sample.isSending();
    peakBytesPerSecond = Math.max(peakBytesPerSecond, sample.deliveredBytesPerSecond());
    long queueMicros =
        sample.isSending() ? measureQueueMicros(nowMicros, sample.roundTripMicros()) : 0;
    boolean hasQueue = queueMicros > MAX_QUEUE_MICROS;
    queueStartMicros = hasQueue ? Math.min(queueStartMicros, nowMicros) : Long.MAX_VALUE;
    if (!hasQueue && nowMicros >= nextIncreaseMicros) {
      if (peakBytesPerSecond >= MIN_UTILIZATION * bytesPerSecond) {
        increase =
            bytesPerSecond > probeEndBytesPerSecond
                ? Math.min(2 * increase, MAX_INCREASE)
                : MIN_INCREASE;
        bytesPerSecond *= 1 + increase;
      }
      peakBytesPerSecond = 0;
      nextIncreaseMicros = nowMicros + sample.roundTripMicros();
    } else if (queueStartMicros <= nowMicros - MIN_QUEUE_DURATION_MICROS
        && nowMicros >= nextDecreaseMicros) {
      double decrease =
          Math.clamp((double) queueMicros / sample.roundTripMicros(), MIN_DECREASE, MAX_DECREASE);
      // BBR's own probe also lowers the delivered rate, so only a long queue makes a low one
      // credible.
      double congestedBytesPerSecond =
          Math.clamp(
              (double) sample.deliveredBytesPerSecond(),
              (1 - decrease) * bytesPerSecond,
              bytesPerSecond);
      probeEndBytesPerSecond = PROBE_MARGIN * bytesPerSecond;
      bytesPerSecond = Math.max((1 - decrease) * congestedBytesPerSecond, MIN_BYTES_PER_SECOND);
      // The queue drains during one round trip, and the next one shows that.
      nextDecreaseMicros = nowMicros + 2 * sample.roundTripMicros();
    }
  }

  private long measureQueueMicros(long nowMicros, long roundTripMicros) {
    if (nowMicros >= intervalEndMicros) {
      intervalEndMicros = nowMicros + BASE_INTERVAL_MICROS;
      previousMinRoundTripMicros = minRoundTripMicros;
      minRoundTripMicros = roundTripMicros;
    }
    minRoundTripMicros = Math.min(minRoundTripMicros, roundTripMicros);
    return roundTripMicros - Math.min(minRoundTripMicros, previousMinRoundTripMicros);
  }
}
