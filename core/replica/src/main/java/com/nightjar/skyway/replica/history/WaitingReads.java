package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ResponseHandler;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reads that wait for a partition to reach their position. */
public final class WaitingReads {
  private static final int MAX_WAITING_COUNT = 10_000;
  private static final long TIMEOUT_MICROS = 5_000_000;

  /** A read that has waited this long is retried only once each interval. */
  private static final long SLOW_READ_MICROS = 150_000;

  private static final long SLOW_RETRY_INTERVAL_MICROS = 20_000;

  /**
   * The retries of one step end after this time. The next step continues with the remaining reads.
   */
  private static final long MAX_RETRY_MICROS = 20_000;

  /**
   * {@code evaluate} returns null while the read must wait. It may raise {@link RequestException}.
   */
  private record Read<T>(
      Supplier<@Nullable T> evaluate, ResponseHandler<T> handler, long startMicros) {}

  private final LongSupplier clock;
  private final BooleanSupplier hasLongOutage;
  private final IntervalTimer slowRetryTimer = new IntervalTimer(SLOW_RETRY_INTERVAL_MICROS);
  private final ArrayDeque<Read<?>> reads = new ArrayDeque<>();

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
    if (reads.isEmpty()) {
      return;
    }
    boolean isSlowRetryDue = slowRetryTimer.pollExpiry(nowMicros);
    long deadlineMicros = clock.getAsLong() + MAX_RETRY_MICROS;
    for (int count = reads.size(); count > 0; count--) {
      Read<?> read = reads.removeFirst();
      if (isSlowRetryDue || nowMicros - read.startMicros() < SLOW_READ_MICROS) {
        attemptRead(read, nowMicros);
        if (clock.getAsLong() > deadlineMicros) {
          return;
        }
      } else {
        reads.add(read);
      }
    }
  }

  public int getCount() {
    return reads.size();
  }

  /**
   * Raises {@link RequestException} if a read that started at {@code startMicros} may wait no
   * longer.
   */
  public void requireWaitAllowed(long startMicros, long nowMicros) {
    if (nowMicros - startMicros > TIMEOUT_MICROS
        || hasLongOutage.getAsBoolean()
        || reads.size() >= MAX_WAITING_COUNT) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the node has not caught up with the session, or a plan that concerns the read is undecided");
    }
  }

  private <T> void attemptRead(Read<T> read, long nowMicros) {
    T result;
    try {
      result = read.evaluate().get();
      if (result == null) {
        requireWaitAllowed(read.startMicros(), nowMicros);
        reads.add(read);
        return;
      }
    } catch (RequestException error) {
      read.handler().onError(error);
      return;
    }
    read.handler().onResult(result);
  }
}
