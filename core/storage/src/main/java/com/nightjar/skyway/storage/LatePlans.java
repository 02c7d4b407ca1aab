package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.StateSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The plans that a store received after higher ones, and that its scans merge by position. They are
 * in memory until a checkpoint has stored them. One thread writes, and any thread reads.
 */
final class LatePlans {
  /** Lists the lowest late plans in (after, through] that a checkpoint has stored. */
  interface StoredPlans {
    List<DecidedPlan> listLatePlans(long after, long through, int limit);
  }

  /** The positions of about a second have one summary. The mask is part of the stored format. */
  static final long INTERVAL_MASK = -1L << (20 + Positions.NODE_BITS);

  private static final int PAGE_SIZE = 64;

  private final Predicate<PlanId> isHomePlan;
  private final StoredPlans storedPlans;
  private final NavigableMap<Long, DecidedPlan> recentPlans = new ConcurrentSkipListMap<>();
  private final Map<PlanId, DecidedPlan> recentPlansById = new ConcurrentHashMap<>();
  private final Map<PlanId, Replacement> recentReplacements = new ConcurrentHashMap<>();

  /** By its first position, the summary of each interval that has a late plan, recent or stored. */
  private final NavigableMap<Long, StateSummary> summaryByInterval;

  LatePlans(
      Predicate<PlanId> isHomePlan,
      StoredPlans storedPlans,
      Map<Long, StateSummary> storedSummaries) {
    this.isHomePlan = isHomePlan;
    this.storedPlans = storedPlans;
    summaryByInterval = new ConcurrentSkipListMap<>(storedSummaries);
  }

  void addPlan(DecidedPlan plan) {
    recentPlans.put(plan.position(), plan);
    recentPlansById.put(plan.getId(), plan);
    for (PlanId target : plan.listReplacedIds()) {
      recentReplacements.put(target, Replacement.of(plan));
    }
    addToSummaries(plan, summaryByInterval);
  }

  List<DecidedPlan> listRecentPlans(long through) {
    return List.copyOf(recentPlans.headMap(through, true).values());
  }

  /** Returns the summaries of {@code plans} alone, by the first position of each interval. */
  NavigableMap<Long, StateSummary> computeSummaries(List<DecidedPlan> plans) {
    NavigableMap<Long, StateSummary> summaries = new TreeMap<>();
    plans.forEach(plan -> addToSummaries(plan, summaries));
    return summaries;
  }

  /** Drops {@code plans} from memory, once a checkpoint has stored them. */
  void removeStoredPlans(List<DecidedPlan> plans) {
    for (DecidedPlan plan : plans) {
      recentPlans.remove(plan.position());
      recentPlansById.remove(plan.getId());
      plan.listReplacedIds().forEach(recentReplacements::remove);
    }
  }

  boolean hasRecentPlan() {
    return !recentPlans.isEmpty();
  }

  @Nullable DecidedPlan findRecentPlan(PlanId id) {
    return recentPlansById.get(id);
  }

  @Nullable Replacement findRecentReplacement(PlanId target, long targetPosition) {
    Replacement replacement = recentReplacements.get(target);
    return replacement != null && replacement.position() > targetPosition ? replacement : null;
  }

  @Nullable DecidedPlan findPlanAtPosition(long position) {
    DecidedPlan plan = recentPlans.get(position);
    return plan != null ? plan : listPage(position - 1, position).pollFirst();
  }

  /** Returns the summary of the late home plans at or below {@code position}. */
  StateSummary getSummary(long position) {
    long interval = position & INTERVAL_MASK;
    List<StateSummary> summaries = new ArrayList<>(summaryByInterval.headMap(interval).values());
    scanPlans(interval - 1, position, _ -> {}, plan -> summaries.add(computeSummary(plan)));
    return summaries.stream().reduce(StateSummary.EMPTY, StateSummary::addSummary);
  }

  /** Visits the late plans in (after, through] and the plans of {@code orderedScan}, in order. */
  void scanPlans(
      long after,
      long through,
      Consumer<Predicate<DecidedPlan>> orderedScan,
      Predicate<DecidedPlan> visitor) {
    new MergingScan(listPage(after, through), position -> listPage(position, through), visitor)
        .runScan(orderedScan);
  }

  /** Like {@link #scanPlans}, for a scan by index, which finds the stored late plans itself. */
  void scanRecentPlans(
      long after,
      long through,
      Consumer<Predicate<DecidedPlan>> indexScan,
      Predicate<DecidedPlan> visitor) {
    ArrayDeque<DecidedPlan> plans =
        new ArrayDeque<>(recentPlans.subMap(after, false, Math.max(after, through), true).values());
    new MergingScan(plans, _ -> new ArrayDeque<>(), visitor).runScan(indexScan);
  }

  /**
   * Returns the lowest few plans in (after, through]. They move from memory to disk, so it looks
   * there first.
   */
  private ArrayDeque<DecidedPlan> listPage(long after, long through) {
    Long interval =
        after < through ? summaryByInterval.ceilingKey((after + 1) & INTERVAL_MASK) : null;
    if (interval == null || interval > through) {
      return new ArrayDeque<>(0);
    }
    Map<Long, DecidedPlan> plans = new TreeMap<>();
    recentPlans.subMap(after, false, through, true).values().stream()
        .limit(PAGE_SIZE)
        .forEach(plan -> plans.put(plan.position(), plan));
    storedPlans
        .listLatePlans(after, through, PAGE_SIZE)
        .forEach(plan -> plans.put(plan.position(), plan));
    return new ArrayDeque<>(plans.values().stream().limit(PAGE_SIZE).toList());
  }

  private void addToSummaries(DecidedPlan plan, Map<Long, StateSummary> summaries) {
    summaries.merge(
        plan.position() & INTERVAL_MASK, computeSummary(plan), StateSummary::addSummary);
  }

  private StateSummary computeSummary(DecidedPlan plan) {
    return isHomePlan.test(plan.getId())
        ? StateSummary.EMPTY.addPlan(plan, plan.listReplacedIds())
        : StateSummary.EMPTY;
  }
}
