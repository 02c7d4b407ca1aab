package com.nightjar.skyway.checker;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Splits zones or slots into ranges with about equal numbers of plans. It is thread-safe. */
final class RangeSplitter {
  private final Map<Long, Long> planCountByKey = new ConcurrentHashMap<>();

  void addPlan(long key) {
    planCountByKey.merge(key, 1L, Long::sum);
  }

  /**
   * Returns the start of each range, and then the end of the last. The ranges cover every key, and
   * the last ones may be empty.
   */
  long[] computeBounds(int rangeCount) {
    long[] bounds = new long[rangeCount + 1];
    Arrays.fill(bounds, Long.MAX_VALUE);
    bounds[0] = Long.MIN_VALUE;
    long remainingCount = planCountByKey.values().stream().mapToLong(Long::longValue).sum();
    long planCount = 0;
    int index = 0;
    for (Map.Entry<Long, Long> entry : new TreeMap<>(planCountByKey).entrySet()) {
      if (planCount > 0
          && index + 1 < rangeCount
          && (2 * planCount + entry.getValue()) * (rangeCount - index) >= 2 * remainingCount) {
        bounds[++index] = entry.getKey();
        remainingCount -= planCount;
        planCount = 0;
      }
      planCount += entry.getValue();
    }
    return bounds;
  }
}
