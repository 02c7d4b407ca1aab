package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.engine.FootprintSize;
import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Bounds the memory of the large plans that a partition has proposed, but that the memory limit may
 * not count yet. Each partition of each region gets an equal share of what the index has left, so
 * all of them together cannot exhaust the heap before a full node's announcement arrives.
 */
final class InFlightBudget {
  /** By then every healthy node counts the plan as undecided, and has announced its level. */
  private static final long CHARGE_TIMEOUT_MICROS = 2_000_000;

  /** A full index still has this fraction of its limit, as the reserve. */
  private static final int MIN_BUDGET_DIVISOR = 16;

  private static final long UPDATE_INTERVAL_MICROS = 20_000;

  private record Charge(PendingPlan plan, long byteCount) {}

  private final ReplicaConfig config;
  private final Supplier<EngineStatistics> getNodeStatistics;
  private final int shareCount;
  private final long minBytes;
  private final IntervalTimer updateTimer = new IntervalTimer(UPDATE_INTERVAL_MICROS);
  private final ArrayDeque<Charge> charges = new ArrayDeque<>();
  private final CellGroups groups = new CellGroups();
  private long chargedBytes;
  private long maxBytes;

  InFlightBudget(ReplicaConfig config, Supplier<EngineStatistics> getNodeStatistics) {
    this.config = config;
    this.getNodeStatistics = getNodeStatistics;
    shareCount =
        config.getRegionCount() * config.shardMap().listShardPartitions(config.getShard()).length;
    minBytes = config.indexLimitBytes() / MIN_BUDGET_DIVISOR / shareCount;
  }

  /** Counts a new plan until it has a verdict, or raises {@link RequestException}. */
  void chargePlan(PendingPlan plan) {
    while (!charges.isEmpty()
        && (charges.getFirst().plan().isRemoved
            || plan.startMicros - charges.getFirst().plan().startMicros > CHARGE_TIMEOUT_MICROS)) {
      chargedBytes -= charges.removeFirst().byteCount();
    }
    long byteCount =
        FootprintSize.estimateExcessBytes(plan.submit.plan(), config.airspace(), groups);
    if (byteCount == 0) {
      return;
    }
    if (updateTimer.pollExpiry(plan.startMicros)) {
      EngineStatistics statistics = getNodeStatistics.get();
      // Freed memory counts half, because it serves only requests of some sizes.
      long freeBytes =
          config.indexLimitBytes() - statistics.indexBytes() + statistics.freeBytes() / 2;
      maxBytes = Math.max(freeBytes / shareCount, minBytes);
    }
    // Bookings must not keep out a closure or an emergency.
    if (chargedBytes > maxBytes
        && (chargedBytes - charges.getLast().byteCount() > maxBytes + minBytes
            || !plan.getPriority().mayUseReserve())) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the large plans in flight may need %d bytes of memory, and the limit is %d; the plan is not saved"
              .formatted(chargedBytes, maxBytes));
    }
    charges.add(new Charge(plan, byteCount));
    chargedBytes += byteCount;
  }
}
