package com.nightjar.skyway.server.feed;

import com.nightjar.skyway.model.Positions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Tells the subscribers of the feed how far the lowest partition lags. It is thread-safe. */
final class PartitionLag {
  /** A partition is not stale when only its shard's clocks are behind, by however much. */
  private static final long MAX_LAG_MICROS = 7_000_000;

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Supplier<CompletableFuture<Long>> readLeadingPosition;
  private CompletableFuture<?> probe = CompletableFuture.allOf();
  private long probeDueNanos = System.nanoTime();
  private volatile long leadingPosition = Positions.ORIGIN;

  PartitionLag(Supplier<CompletableFuture<Long>> readLeadingPosition) {
    this.readLeadingPosition = readLeadingPosition;
  }

  /**
   * Returns whether the last probe found a partition far above {@code position}. It never waits.
   */
  synchronized boolean isLagging(long position) {
    if (probe.isDone() && System.nanoTime() - probeDueNanos >= 0) {
      probeDueNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
      probe = readLeadingPosition.get().thenAccept(result -> leadingPosition = result);
    }
    return Positions.getMicros(leadingPosition - position) > MAX_LAG_MICROS;
  }
}
