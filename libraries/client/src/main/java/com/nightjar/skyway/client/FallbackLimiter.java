package com.nightjar.skyway.client;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps the requests of a failed shard from overloading the nodes at the configured addresses.
 * Those help only a client that cannot reach the shard's own nodes, and one request finds that out.
 * It is thread-safe.
 */
final class FallbackLimiter {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final LongSupplier nanoClock;
  private long probeNanos;
  private volatile boolean isServedByFallback;

  FallbackLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    probeNanos = nanoClock.getAsLong() - PROBE_INTERVAL_NANOS;
  }

  /** Returns whether the shard's last final response came through a fallback. */
  boolean isServedByFallback() {
    return isServedByFallback;
  }

  void recordResponse(boolean isFromFallback) {
    isServedByFallback = isFromFallback;
  }

  /** Returns whether a request may try the fallbacks in its current round. */
  synchronized boolean tryAcquireFallback() {
    long nowNanos = nanoClock.getAsLong();
    boolean isDue = nowNanos - probeNanos >= PROBE_INTERVAL_NANOS;
    if (isDue) {
      probeNanos = nowNanos;
    }
    return isDue || isServedByFallback;
  }
}
