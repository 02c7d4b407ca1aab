package com.nightjar.skyway.server.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Delays the refusals of clients that retry at once, whose attempts would otherwise take the CPU
 * that deciding needs. It sends them as fast as their retries find capacity.
 */
final class RefusalPacer {
  /**
   * Counts from the request's arrival. It is below the default {@code wait_ms}, for which clients
   * are prepared to wait.
   */
  static final long MAX_DELAY_MICROS = 8_000_000;

  private static final double MIN_RATE = 100;

  /** The stream state of a request whose refusal is delayed. */
  private static final int REFUSAL_BYTES = 1_000;

  /** The increase in one interval, as a share of the cost that starts. */
  private static final double INCREASE_SHARE = 0.05;

  /** Fewer early retries of an operator may be errors of the {@link RetryDetector}. */
  private static final int MIN_EARLY_RETRY_COUNT = 8;

  private static final int MANY_EARLY_RETRIES_COUNT = 256;

  private static final double MAX_SHARE = 1.5;
  private static final double DECREASE_FACTOR = 0.9;

  private final Queue<QueuedRequest> requests =
      new PriorityQueue<>(Comparator.comparingLong(request -> request.arrivalMicros));
  private final Map<String, Integer> earlyRetryCountByOperator = new HashMap<>();
  private final TokenBucket bucket = new TokenBucket(/* burstSeconds= */ 0.05);
  private final long maxDelayedCount;
  private int earlyRetryCount;
  private double rate = MIN_RATE;

  RefusalPacer(long maxBytes) {
    maxDelayedCount = maxBytes / REFUSAL_BYTES;
  }

  int getDelayedCount() {
    return requests.size();
  }

  void addRefusal(QueuedRequest request) {
    requests.add(request);
    if (request.isEarlyRetry) {
      earlyRetryCount++;
      earlyRetryCountByOperator.merge(request.operator, 1, Integer::sum);
    }
  }

  /** Returns whether the refusals of several early retries of {@code operator} wait. */
  boolean isRetryingEarly(String operator) {
    return earlyRetryCountByOperator.getOrDefault(operator, 0) >= MIN_EARLY_RETRY_COUNT;
  }

  boolean hasManyEarlyRetries() {
    return earlyRetryCount >= MANY_EARLY_RETRIES_COUNT;
  }

  void updateRate(boolean hasSpareCapacity, double startedRate) {
    rate =
        hasSpareCapacity && !requests.isEmpty()
            ? Math.min(rate + INCREASE_SHARE * startedRate, MIN_RATE + MAX_SHARE * startedRate)
            : Math.max(MIN_RATE, rate * DECREASE_FACTOR);
  }

  void flushRefusals(Consumer<QueuedRequest> sender) {
    requests.forEach(sender);
    requests.clear();
    earlyRetryCount = 0;
    earlyRetryCountByOperator.clear();
  }

  void pollRefusals(long nowMicros, Consumer<QueuedRequest> sender) {
    while (!requests.isEmpty()) {
      if (bucket.hasTokens(rate, nowMicros)) {
        bucket.removeTokens(1);
      } else if (requests.size() <= maxDelayedCount
          && requests.element().arrivalMicros + MAX_DELAY_MICROS > nowMicros) {
        return;
      }
      QueuedRequest request = requests.remove();
      if (request.isEarlyRetry) {
        earlyRetryCount--;
        earlyRetryCountByOperator.computeIfPresent(
            request.operator, (_, count) -> count == 1 ? null : count - 1);
      }
      sender.accept(request);
    }
  }
}
