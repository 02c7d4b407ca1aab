package com.nightjar.skyway.server.http;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop poll at most once in each interval. A wake-up costs more CPU than a
 * request does, and while the loop sleeps here neither a client nor the executor has to wake it. An
 * idle loop still answers at once. See journal/rush-tuning.md.
 */
final class BatchingSelectStrategy implements SelectStrategy {
  private static final long INTERVAL_NANOS = 800_000;

  private final SelectStrategy defaultStrategy =
      DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();
  private long lastPollNanos = System.nanoTime();

  @Override
  public int calculateStrategy(IntSupplier selectSupplier, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return defaultStrategy.calculateStrategy(selectSupplier, true);
    }
    long remainingNanos = lastPollNanos + INTERVAL_NANOS - System.nanoTime();
    LockSupport.parkNanos(remainingNanos);
    lastPollNanos = System.nanoTime();
    int readyCount = selectSupplier.get();
    // Netty checks for tasks again before it blocks.
    return readyCount > 0 ? readyCount : SelectStrategy.SELECT;
  }
}
