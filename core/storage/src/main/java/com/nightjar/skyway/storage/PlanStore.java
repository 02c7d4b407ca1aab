package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.StateSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One shard's decided plans in position order: its history, checkpoint and snapshot. One thread
 * writes and calls {@link #loadIndex}. Any thread may make the other reads, which hold up the
 * writer for microseconds at most. A plan is readable as soon as it is appended, and becomes
 * durable in the background. A crash keeps exactly the plans at or below some position given to
 * {@link #advanceThrough}.
 *
 * <p>A <em>home</em> plan is one whose home zone is in this shard.
 */
public interface PlanStore extends PlanHistory, PrunableStore {
  /** Appends a plan above all earlier ones. If it is admitted, it replaces its targets. */
  void appendPlan(DecidedPlan plan);

  /** Adds the plan of a deferred attempt below the appended ones, after its targets. */
  void insertLatePlan(DecidedPlan plan);

  /**
   * Returns the attempts without a verdict. A checkpoint includes those at or below its position.
   */
  DeferredAttemptSet getDeferredAttempts();

  /** Reports that every plan at or below {@code position} is stored, or has a deferred attempt. */
  void advanceThrough(long position);

  /** Returns the position of the last {@link #advanceThrough}. */
  long getAppendPosition();

  /** Starts making everything through the last {@link #advanceThrough} durable. */
  void requestCheckpoint();

  /** Durably records that this store differs from those of its group. */
  void markDiverged(String reason);

  /** Returns the reason of {@link #markDiverged} in any earlier process, or an empty string. */
  String getDivergence();

  /** Returns the position through which a crash loses no verdict. */
  long getDurableThrough();

  /** Returns the position of the last complete checkpoint, which may have deferred attempts. */
  long getDurableAppendPosition();

  /**
   * Visits the plans in (after, through] in position order, until {@code visitor} returns false.
   */
  void scanPlans(long after, long through, Predicate<DecidedPlan> visitor);

  /**
   * Visits, as {@link #scanPlans} does, at least the plans with a window that ends after {@code
   * endSeconds}. The work between two visits is bounded.
   */
  default void scanLastingPlans(
      long endSeconds, long after, long through, Predicate<DecidedPlan> visitor) {
    scanPlans(after, through, visitor);
  }

  /**
   * Gives {@code loader} the plans whose latest window ends at or after {@code minEndSeconds}, and
   * lets it build its index. The time taken follows their number.
   */
  void loadIndex(long minEndSeconds, IndexLoader loader);

  /**
   * Visits in position order at least the plans in (after, through] that have one of {@code terms},
   * until {@code visitor} returns false.
   */
  void scanCandidates(
      List<IndexTerm> terms, long after, long through, Predicate<DecidedPlan> visitor);

  @Override
  default List<DecidedPlan> listChanges() {
    List<DecidedPlan> changes = new ArrayList<>();
    scanCandidates(
        List.of(IndexTerm.CHANGES),
        Positions.ORIGIN,
        getAppendPosition(),
        plan -> !plan.isAdmittedChange() || changes.add(plan));
    return changes;
  }

  /** Returns the replacements of stored {@code plans}, which are in position order, by position. */
  Map<Long, Replacement> findReplacements(List<DecidedPlan> plans);

  FilingTimes getFilingTimes();

  /** Returns the summary of the home plans at or below {@code position}. */
  StateSummary getSummary(long position);
}
