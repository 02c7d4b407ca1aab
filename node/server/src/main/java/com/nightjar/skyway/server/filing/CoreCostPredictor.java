package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.model.PlanId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Predicts the cost of a plan's core from the last verdicts of its account in its home zone.
 * Nothing in a small plan shows that it meets a full cell of high capacity. It is thread-safe.
 */
final class CoreCostPredictor {
  private static final double SMOOTHING_FACTOR = 0.25;
  private static final double MIN_COST = 1;
  private static final int MAX_ENTRY_COUNT = 4096;

  private record Key(String account, int homeZone) {}

  /** It is empty unless cores are large. */
  private final Map<Key, Double> costByKey = new ConcurrentHashMap<>();

  double predictCost(String account, PlanId id) {
    return costByKey.isEmpty()
        ? 0
        : costByKey.getOrDefault(new Key(account, id.getHomeZone()), 0.0);
  }

  /** Follows each verdict. */
  void recordCost(String account, PlanId id, double cost) {
    if (cost == 0 && costByKey.isEmpty()) {
      return;
    }
    if (costByKey.size() > MAX_ENTRY_COUNT) {
      costByKey.clear();
    }
    costByKey.compute(
        new Key(account, id.getHomeZone()),
        (_, previous) -> {
          double mean = previous == null ? cost : previous + SMOOTHING_FACTOR * (cost - previous);
          return mean < MIN_COST ? null : mean;
        });
  }
}
