package com.nightjar.skyway.server.transport;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the algorithm of a connection whose latency matters: BBR while it loses packets, and
 * otherwise Reno in slow start, which sends each frame at once.
 */
final class BbrSchedule {
  /** BBR almost stops for 200 ms when its state is 10 s old, to measure the round trip. */
  static final long RESTART_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long LOSS_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private boolean usesBbr;
  private long retransmissionCount;
  private long lossNanos;
  private long startNanos;

  /** Records the connection's total, and returns the algorithms to apply now, in order. */
  List<CongestionControl> addSample(long nowNanos, long totalRetransmissionCount) {
    boolean hasLoss = totalRetransmissionCount != retransmissionCount;
    retransmissionCount = totalRetransmissionCount;
    if (hasLoss) {
      lossNanos = nowNanos;
    }
    if (usesBbr ? nowNanos - startNanos < RESTART_INTERVAL_NANOS : !hasLoss) {
      return List.of();
    }
    startNanos = nowNanos;
    usesBbr = nowNanos - lossNanos < LOSS_MEMORY_NANOS;
    // A start of BBR also resets the slow-start threshold, which Reno inherits.
    return usesBbr
        ? List.of(CongestionControl.RENO, CongestionControl.BBR)
        : List.of(CongestionControl.RENO, CongestionControl.BBR, CongestionControl.RENO);
  }
}
