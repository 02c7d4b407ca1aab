package com.nightjar.skyway.server.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the peers for the provisional suspensions that this node may have missed while it was
 * stopped, paused or cut off. New plans wait for the answers. It is thread-safe.
 */
final class SuspensionRefresher {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** The peers' offers cover a shorter gap within the 2 s that the manual promises. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** A node that is cut off again must not withhold its refusals. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private final LongSupplier clock;
  private final BooleanSupplier hasMajority;
  private final Supplier<CompletableFuture<Void>> pollStarter;
  private long checkNanos;

  /** It is written after {@link #poll}, so a reader that sees a recent time sees its poll. */
  private volatile long contactNanos;

  private volatile CompletableFuture<Void> poll = CompletableFuture.allOf();

  SuspensionRefresher(
      LongSupplier clock,
      BooleanSupplier hasMajority,
      Supplier<CompletableFuture<Void>> pollStarter) {
    this.clock = clock;
    this.hasMajority = hasMajority;
    this.pollStarter = pollStarter;
    checkNanos = clock.getAsLong();
    contactNanos = checkNanos - MAX_GAP_NANOS - 1;
  }

  /** Returns the poll for which a new plan must wait, or null. It never fails. */
  @Nullable CompletableFuture<Void> findPendingPoll() {
    if (clock.getAsLong() - contactNanos > MAX_GAP_NANOS) {
      checkContact();
    }
    CompletableFuture<Void> current = poll;
    return current.isDone() ? null : current;
  }

  /** A thread calls it once in each {@link #CHECK_INTERVAL}. */
  synchronized void checkContact() {
    long nowNanos = clock.getAsLong();
    // Just after a pause, a node lacks its majority but keeps new plans for its return.
    boolean wasPaused = nowNanos - checkNanos > MAX_GAP_NANOS;
    checkNanos = nowNanos;
    if (wasPaused || hasMajority.getAsBoolean()) {
      if (nowNanos - contactNanos > MAX_GAP_NANOS) {
        poll =
            pollStarter
                .get()
                .orTimeout(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null);
      }
      contactNanos = nowNanos;
    }
  }
}
