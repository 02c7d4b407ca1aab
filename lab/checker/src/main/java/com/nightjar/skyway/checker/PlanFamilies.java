package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.PlanId;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Groups the plans that replace each other into families. Whether a plan is active depends only on
 * its family. A family is named by part of one id, so a collision only merges two.
 */
final class PlanFamilies {
  private static final long NO_PARENT = 0;

  /** A union-find forest. A plan that is alone in its family needs no entry. */
  private final Long2LongHashMap parentByKey = new Long2LongHashMap(NO_PARENT);

  /** Any thread may call this, before the first {@link #findFamily} of another. */
  synchronized void addPlan(PlanId id, List<PlanId> targets) {
    for (PlanId target : targets) {
      long family = findFamily(id);
      long targetFamily = findFamily(target);
      if (family != targetFamily) {
        parentByKey.put(family, targetFamily);
      }
    }
  }

  /** Returns an odd number. */
  long findFamily(PlanId id) {
    long key = id.hashLow() | 1;
    for (long parent = parentByKey.get(key); parent != NO_PARENT; parent = parentByKey.get(key)) {
      key = parent;
    }
    return key;
  }
}
