package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.EngineReader;
import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.engine.ExceededQuota;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Refuses the plans of an operator that holds more than its share of memory or of a zone. */
final class QuotaCheck {
  /**
   * In all partitions of a node, an operator may hold this many times the free memory. So it cannot
   * fill the node, and the largest holder is refused first.
   */
  private static final int FREE_MEMORY_FACTOR = 3;

  /** An operator may always hold this fraction of the node's limit. */
  private static final int MIN_SHARE_DIVISOR = 16;

  private static final long UPDATE_INTERVAL_MICROS = 20_000;

  private final long indexLimitBytes;
  private final int partitionCount;
  private final EngineReader engine;
  private final Supplier<EngineStatistics> getNodeStatistics;
  private final Counters counters;
  private final InFlightBudget inFlightBudget;
  private final IntervalTimer updateTimer = new IntervalTimer(UPDATE_INTERVAL_MICROS);
  private long maxBytes = Long.MAX_VALUE;

  QuotaCheck(
      ReplicaConfig config,
      EngineReader engine,
      Supplier<EngineStatistics> getNodeStatistics,
      Counters counters) {
    indexLimitBytes = config.indexLimitBytes();
    partitionCount = config.shardMap().listShardPartitions(config.getShard()).length;
    this.engine = engine;
    this.getNodeStatistics = getNodeStatistics;
    this.counters = counters;
    inFlightBudget = new InFlightBudget(config, getNodeStatistics);
  }

  /**
   * Raises {@link RequestException} if {@code plan} exceeds a quota of its operator, or this
   * partition's share of the free memory.
   */
  void chargePlan(PendingPlan plan) {
    requireQuota(plan.submit.plan(), plan.startMicros);
    inFlightBudget.chargePlan(plan);
  }

  void requireQuota(EncodedPlan plan, long nowMicros) {
    if (updateTimer.pollExpiry(nowMicros)) {
      EngineStatistics statistics = getNodeStatistics.get();
      // Freed memory counts half, because it serves only requests of some sizes.
      long freeBytes = indexLimitBytes - statistics.indexBytes() + statistics.freeBytes() / 2;
      maxBytes =
          Math.max(indexLimitBytes / MIN_SHARE_DIVISOR, FREE_MEMORY_FACTOR * freeBytes)
              / partitionCount;
    }
    ExceededQuota quota = findExceededQuota(plan);
    if (quota != null) {
      counters.incrementCounter(Counter.QUOTA_REFUSALS);
      String unit =
          switch (quota.resource()) {
            case MEMORY -> "bytes of the memory for live plans in this area";
            case AIRSPACE -> "unit-triples with large plans in one zone of this plan";
          };
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "operator %s holds %d %s, and its quota is %d; the plan is not saved"
              .formatted(quota.operator(), quota.heldAmount(), unit, quota.limit()));
    }
  }

  private @Nullable ExceededQuota findExceededQuota(EncodedPlan plan) {
    Configuration configuration = engine.getConfiguration();
    OperatorSettings settings =
        configuration.getSettingsByOperator().isEmpty()
            ? null
            : configuration.findOperatorSettings(PlanCodec.decodeOperator(plan.content()));
    if (settings == null) {
      return engine.findExceededQuota(plan, maxBytes, null);
    }
    Long nodeBytes = settings.maxMemoryBytes();
    return engine.findExceededQuota(
        plan,
        nodeBytes == null ? maxBytes : nodeBytes / partitionCount,
        settings.maxZoneUnitTriples());
  }
}
