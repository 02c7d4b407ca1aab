package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.storage.PendingRepairException;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait for a partition to reach their position. Most wait for milliseconds, and a
 * flood of reads that wait for seconds must neither refuse nor delay those.
 */
public final class WaitingReads {
  /** At this count, a slow read fails to make room for a new one. */
  private static final int MAX_WAITING_COUNT = 10_000;

  private static final long TIMEOUT_MICROS = 5_000_000;

  /** A read that has waited this long is retried only once each interval. */
  private static final long SLOW_READ_MICROS = 150_000;

  private static final long SLOW_RETRY_INTERVAL_MICROS = 20_000;

  /** The retries of slow reads get one part in this many of the thread's time. */
  private static final int SLOW_TIME_SHARE_DIVISOR = 5;

  /**
   * The retries of one step end after this time. The next step continues with the remaining reads.
   */
  private static final long MAX_RETRY_MICROS = 20_000;

  /**
   * {@code evaluate} returns null, or raises {@link PendingRepairException}, while the read must
   * wait. It may raise {@link RequestException}.
   */
  private record Read<T>(
      Supplier<@Nullable T> evaluate, ResponseHandler<T> handler, long startMicros) {}

  private final LongSupplier clock;
  private final BooleanSupplier hasLongOutage;

  private final ArrayDeque<Read<?>> recentReads = new ArrayDeque<>();

  private final ArrayDeque<Read<?>> slowReads = new ArrayDeque<>();
  private long slowRetryMicros = Long.MIN_VALUE;

  /** While {@code hasLongOutage} is true, a read fails instead of waiting. */
  public WaitingReads(LongSupplier clock, BooleanSupplier hasLongOutage) {
    this.clock = clock;
    this.hasLongOutage = hasLongOutage;
  }

  public <T> void startRead(
      Supplier<@Nullable T> evaluate, ResponseHandler<T> handler, long nowMicros) {
    attemptRead(new Read<T>(evaluate, handler, nowMicros), nowMicros);
  }

  public void retryReads(long nowMicros) {
    retryQueue(recentReads, nowMicros);
    if (nowMicros >= slowRetryMicros && !slowReads.isEmpty()) {
      long startMicros = clock.getAsLong();
      retryQueue(slowReads, nowMicros);
      long workMicros = clock.getAsLong() - startMicros;
      slowRetryMicros =
          nowMicros + Math.max(SLOW_RETRY_INTERVAL_MICROS, SLOW_TIME_SHARE_DIVISOR * workMicros);
    }
  }

  public int getCount() {
    return recentReads.size() + slowReads.size();
  }

  /**
   * Raises {@link RequestException} if a read that started at {@code startMicros} may wait no
   * longer.
   */
  public void requireWaitAllowed(long startMicros, long nowMicros) {
    if (nowMicros - startMicros > TIMEOUT_MICROS || hasLongOutage.getAsBoolean()) {
      throw createTimeoutError();
    }
  }

  private void retryQueue(ArrayDeque<Read<?>> reads, long nowMicros) {
    if (reads.isEmpty()) {
      return;
    }
    long deadlineMicros = clock.getAsLong() + MAX_RETRY_MICROS;
    for (int count = reads.size(); count > 0 && !reads.isEmpty(); count--) {
      attemptRead(reads.removeFirst(), nowMicros);
      if (clock.getAsLong() > deadlineMicros) {
        return;
      }
    }
  }

  private <T> void attemptRead(Read<T> read, long nowMicros) {
    T result;
    try {
      result = evaluateRead(read);
      if (result == null) {
        requireWaitAllowed(read.startMicros(), nowMicros);
      }
    } catch (RequestException error) {
      read.handler().onError(error);
      return;
    }
    if (result != null) {
      read.handler().onResult(result);
      return;
    }
    (nowMicros - read.startMicros() < SLOW_READ_MICROS ? recentReads : slowReads).add(read);
    if (getCount() > MAX_WAITING_COUNT) {
      (slowReads.isEmpty() ? recentReads : slowReads)
          .remove()
          .handler()
          .onError(createTimeoutError());
    }
  }

  private <T> @Nullable T evaluateRead(Read<T> read) {
    try {
      return read.evaluate().get();
    } catch (PendingRepairException pending) {
      if (clock.getAsLong() - read.startMicros() > TIMEOUT_MICROS) {
        throw pending;
      }
      return null;
    }
  }

  private static RequestException createTimeoutError() {
    return new RequestException(
        ErrorCode.UNAVAILABLE,
        "the node has not caught up with the session, or a plan that concerns the read is undecided");
  }
}
