package com.nightjar.skyway.client;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Limits the unfinished submissions. Each set of shards has its own queue, so that one shard's
 * outage delays no plan of the others, and a second one for urgent submissions. It is thread-safe.
 */
final class InFlightLimiter {
  /** One submission's share of the limit. */
  interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private record QueueKey(int shard, Set<Integer> otherShards, boolean isUrgent) {}

  private static final long REPLACEMENT_PERMIT_MILLIS = 1_000;

  private final int maxInFlightCount;
  private final LayoutCache layout;
  private final Map<QueueKey, Semaphore> permitsByQueue = new ConcurrentHashMap<>();

  InFlightLimiter(int maxInFlightCount, LayoutCache layout) {
    this.maxInFlightCount = maxInFlightCount;
    this.layout = layout;
  }

  Permit acquirePermit(WriteRoute route, boolean isUrgent, long deadlineNanos) {
    int shard = layout.getView().cluster().shardMap().getShard(route.id().getHomeZone());
    Semaphore permits =
        permitsByQueue.computeIfAbsent(
            new QueueKey(shard, route.otherShards(), isUrgent),
            _ -> new Semaphore(maxInFlightCount, true));
    try {
      if (!permits.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "%d submissions to shard %d are still unfinished at the timeout; the plan was not sent"
                .formatted(maxInFlightCount, shard));
      }
      return route.otherShards().contains(Destination.NO_SHARD)
          ? createExpiringPermit(permits)
          : permits::release;
    } catch (InterruptedException _) {
      throw RequestSender.createInterruption();
    }
  }

  /**
   * Replacements share a queue although they need different shards, so those that wait for a failed
   * one must leave it. Their number is still bounded, by their timeout.
   */
  private static Permit createExpiringPermit(Semaphore permits) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        end.completeOnTimeout(true, REPLACEMENT_PERMIT_MILLIS, TimeUnit.MILLISECONDS)
            .thenRun(permits::release);
    return () -> end.complete(true);
  }
}
