package com.nightjar.skyway.client;

import java.util.function.LongSupplier;

/**
 * Limits the repeated attempts of one client's requests to one set of shards, so that an overload
 * is not multiplied. It is thread-safe.
 */
final class RetryBudget {
  private static final double RETRIES_PER_ANSWER = 0.1;
  private static final double RETRIES_PER_NANOSECOND = 10e-9;

  private final int capacity;
  private final LongSupplier nanoClock;
  private double balance;
  private long lastNanos;

  /** Allows a burst of {@code capacity} retries, and then 10 a second and one for 10 answers. */
  RetryBudget(int capacity, LongSupplier nanoClock) {
    this.capacity = capacity;
    this.nanoClock = nanoClock;
    balance = capacity;
    lastNanos = nanoClock.getAsLong();
  }

  synchronized void recordResponse() {
    balance = Math.min(capacity, balance + RETRIES_PER_ANSWER);
  }

  synchronized boolean tryAcquireRetry() {
    long nowNanos = nanoClock.getAsLong();
    balance = Math.min(capacity, balance + (nowNanos - lastNanos) * RETRIES_PER_NANOSECOND);
    lastNanos = nowNanos;
    if (balance < 1) {
      return false;
    }
    balance--;
    return true;
  }
}
