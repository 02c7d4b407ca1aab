package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Creates the {@link PlanStubs stubs} of plans that a store still has, one page at a time. */
public final class StubScanner {
  private static final int PAGE_BYTES = 1 << 20;

  private final PlanStore store;
  private final ArchivedRange range;
  private final Predicate<PlanId> isHomePlan;
  private long position = Positions.ORIGIN;
  private long pageBytes;

  public StubScanner(PlanStore store, ArchivedRange range, ShardMap shardMap, int partition) {
    this.store = store;
    this.range = range;
    isHomePlan = id -> shardMap.getHomePartition(id) == partition;
  }

  void restartScan() {
    position = Positions.ORIGIN;
  }

  public boolean isFinished() {
    return position >= range.through();
  }

  /** Returns the stubs of the next home plans that the range removes. */
  public List<PlanRecord> readPage() {
    List<DecidedPlan> plans = new ArrayList<>();
    long after = position;
    position = range.through();
    pageBytes = 0;
    store.scanPlans(
        after,
        range.through(),
        plan -> {
          if (range.isRemoved(plan.position()) && isHomePlan.test(plan.getId())) {
            plans.add(plan);
          }
          pageBytes += plan.estimateBytes();
          position = pageBytes < PAGE_BYTES ? position : plan.position();
          return pageBytes < PAGE_BYTES;
        });
    Map<Long, Replacement> replacements = store.findReplacements(plans);
    return plans.stream()
        .map(plan -> PlanStubs.createStub(new PlanRecord(plan, replacements.get(plan.position()))))
        .toList();
  }
}
