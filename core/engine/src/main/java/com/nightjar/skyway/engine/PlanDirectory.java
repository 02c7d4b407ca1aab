package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a plan's row, attempts, verdict and replacements, in memory or in the history. */
final class PlanDirectory {
  static final int PREFETCH_BATCH_SIZE = 64;

  final PlanTable plans;
  final PlanHistory history;
  final ReplacementIndex replacements = new ReplacementIndex();

  /** The attempts that are neither applied nor dropped. */
  final AttemptTable attempts = new AttemptTable();

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  PlanDirectory(PlanTable plans, PlanHistory history) {
    this.plans = plans;
    this.history = history;
  }

  /**
   * Loads the rows of the first {@code count} attempts, which have left the cache while they
   * waited. The loop is so short that its cache misses overlap.
   */
  void prefetchRows(Iterable<TrackedAttempt> queue, int count) {
    long sum = 0;
    Iterator<TrackedAttempt> iterator = queue.iterator();
    for (int index = 0; index < count; index++) {
      TrackedAttempt attempt = iterator.next();
      sum += plans.getPosition(attempt.handle) + attempt.plan.clockOffsetMicros();
    }
    prefetchSum = sum;
  }

  /** Like {@link #prefetchRows}, and then loads the plans. */
  void prefetchAttempts(Iterable<TrackedAttempt> queue, int count) {
    prefetchRows(queue, count);
    long sum = 0;
    Iterator<TrackedAttempt> iterator = queue.iterator();
    for (int index = 0; index < count; index++) {
      sum += iterator.next().prefetchPlan();
    }
    prefetchSum = sum;
  }

  TrackedAttempt getAttempt(int handle) {
    return Objects.requireNonNull(attempts.findAttempt(handle));
  }

  /** Returns the attempts of {@code id} that are neither applied nor dropped. */
  List<TrackedAttempt> listUnappliedAttempts(PlanId id) {
    List<TrackedAttempt> unapplied = new ArrayList<>(0);
    for (int handle : plans.listHandles(id)) {
      TrackedAttempt attempt = attempts.findAttempt(handle);
      if (attempt != null) {
        unapplied.add(attempt);
      }
    }
    return unapplied;
  }

  /** Returns the attempts of {@code id} that are neither decided nor dropped. */
  List<TrackedAttempt> listUndecidedAttempts(PlanId id) {
    List<TrackedAttempt> undecided = listUnappliedAttempts(id);
    undecided.removeIf(attempt -> !attempt.isUndecided());
    return undecided;
  }

  /** Returns the plan of a decided row, or null if that has been archived. */
  @Nullable DecidedPlan findDecidedPlan(int handle) {
    TrackedAttempt attempt = attempts.findAttempt(handle);
    return attempt == null
        ? history.findPlanAtPosition(plans.getPosition(handle))
        : attempt.getDecidedPlan();
  }

  /** Returns the plan of a decided row that still has an effect. */
  DecidedPlan getDecidedPlan(int handle) {
    DecidedPlan plan = findDecidedPlan(handle);
    if (plan == null) {
      throw new IllegalStateException(
          "the history has no plan at position "
              + Positions.formatPosition(plans.getPosition(handle)));
    }
    return plan;
  }
}
