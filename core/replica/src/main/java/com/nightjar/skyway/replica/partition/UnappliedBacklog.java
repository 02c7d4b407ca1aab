package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.DeferralForecast;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.MemoryLevel;
import java.util.TreeMap;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/** Estimates the memory of the entries above the append position, and of the deferred ones. */
final class UnappliedBacklog {
  /** About 160,000 plans of the usual size. */
  private static final long MAX_BYTES = 128 << 20;

  /** What the entries above the append position may take, however much the deferred ones do. */
  private static final long MIN_UNDEFERRED_BYTES = MAX_BYTES / 4;

  // The deferred bytes above which a new plan is refused, by its forecast and priority.
  private static final long MAX_WAITING_BYTES = 32 << 20;
  private static final long MAX_OVERLAPPING_BYTES = 64 << 20;
  private static final long MAX_RESERVE_WAITING_BYTES = 128 << 20;

  /** Plans across partitions can also wait for a partition that no forecast has reached. */
  private static final long MAX_SHARED_BYTES = 192 << 20;

  /** One burst of {@link #MAX_BYTES} can be deferred, and then takes twice as much. */
  private static final long MAX_DEFERRED_BYTES = MAX_OVERLAPPING_BYTES + 2 * MAX_BYTES;

  private static final long MIN_OPERATOR_FOOTPRINT_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final long BUCKET_WIDTH = Positions.createPosition(100_000, 0);

  private static final int CACHE_SIZE = 8;

  private static final class Bucket {
    final long index;
    long entryCount;
    long byteCount;

    Bucket(long index) {
      this.index = index;
    }
  }

  private final TreeMap<Long, Bucket> bucketByIndex = new TreeMap<>();

  /** Some values of the map, by the remainder of their index. The streams fill several at once. */
  private final @Nullable Bucket[] cachedBuckets = new Bucket[CACHE_SIZE];

  private long entryCount;
  private long byteCount;
  private long deferredByteCount;

  /** The part of {@link #deferredByteCount} whose entries name several partitions or networks. */
  private long sharedByteCount;

  private long deferredFootprintBytes;

  /** By {@link PlanCodec#hashOperator}, the parts of {@link #deferredFootprintBytes}. */
  private final Long2LongCounterMap footprintBytesByOperator = new Long2LongCounterMap(0);

  void addEntry(long position, int payloadBytes) {
    long entryBytes = (long) ENTRY_OVERHEAD_BYTES + payloadBytes;
    long index = position / BUCKET_WIDTH;
    Bucket bucket = cachedBuckets[Math.floorMod(index, CACHE_SIZE)];
    if (bucket == null || bucket.index != index) {
      bucket = bucketByIndex.computeIfAbsent(index, Bucket::new);
      cachedBuckets[Math.floorMod(index, CACHE_SIZE)] = bucket;
    }
    bucket.entryCount++;
    bucket.byteCount += entryBytes;
    entryCount++;
    byteCount += entryBytes;
  }

  void removeThrough(long appendPosition) {
    while (!bucketByIndex.isEmpty() && bucketByIndex.firstKey() < appendPosition / BUCKET_WIDTH) {
      Bucket bucket = bucketByIndex.pollFirstEntry().getValue();
      entryCount -= bucket.entryCount;
      byteCount -= bucket.byteCount;
      cachedBuckets[Math.floorMod(bucket.index, CACHE_SIZE)] = null;
    }
  }

  /** Returns about how many entries are above the append position. */
  long getEntryCount() {
    return entryCount;
  }

  void addDeferredEntry(Attempt attempt) {
    addDeferredBytes(attempt, getDeferredBytes(attempt));
    addFootprintBytes(attempt, attempt.getExcessBytes());
  }

  void removeDeferredEntry(Attempt attempt) {
    addDeferredBytes(attempt, -getDeferredBytes(attempt));
    addFootprintBytes(attempt, -attempt.getExcessBytes());
  }

  /** Returns whether this node must append no more entries. */
  boolean isFull() {
    return byteCount > Math.max(MIN_UNDEFERRED_BYTES, MAX_BYTES - deferredByteCount)
        || deferredByteCount > MAX_DEFERRED_BYTES;
  }

  /** Returns the lowest forecast at which {@code plan} is refused, or null if there is none. */
  @Nullable DeferralForecast findRefusedForecast(PendingPlan plan) {
    if (deferredByteCount <= MAX_WAITING_BYTES && !isFootprintLimitReached(plan.submit.plan())) {
      return null;
    }
    if (plan.getPriority().mayUseReserve()) {
      return deferredByteCount > MAX_RESERVE_WAITING_BYTES ? DeferralForecast.WAITING : null;
    }
    return deferredByteCount > MAX_OVERLAPPING_BYTES
        ? DeferralForecast.OVERLAPPING
        : DeferralForecast.WAITING;
  }

  /**
   * Returns whether the deferred footprints are at their limit, and the plan's operator has many.
   */
  private boolean isFootprintLimitReached(EncodedPlan plan) {
    return deferredFootprintBytes > MAX_BYTES / 4
        && footprintBytesByOperator.get(PlanCodec.hashOperator(plan.content()))
            > MIN_OPERATOR_FOOTPRINT_BYTES;
  }

  /**
   * Returns which further plans may wait for the votes of other partitions.
   *
   * @param hasProbes whether {@link MemoryLevel#FULL} makes each partition of a plan forecast it
   */
  MemoryLevel getSharedLevel(boolean hasProbes) {
    if (sharedByteCount > (hasProbes ? MAX_SHARED_BYTES : MAX_OVERLAPPING_BYTES)) {
      return MemoryLevel.EXHAUSTED;
    }
    return sharedByteCount > MAX_WAITING_BYTES ? MemoryLevel.FULL : MemoryLevel.NORMAL;
  }

  private void addDeferredBytes(Attempt attempt, long difference) {
    deferredByteCount += difference;
    sharedByteCount += attempt.getZones().length > 1 ? difference : 0;
  }

  private void addFootprintBytes(Attempt attempt, long difference) {
    deferredFootprintBytes += difference;
    footprintBytesByOperator.addAndGet(
        PlanCodec.hashOperator(attempt.getPlan().content()), difference);
  }

  /** The store has a second copy of the payload. */
  private static long getDeferredBytes(Attempt attempt) {
    return ENTRY_OVERHEAD_BYTES + 2L * attempt.getPlan().content().length;
  }
}
