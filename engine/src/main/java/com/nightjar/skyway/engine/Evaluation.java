package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One evaluation of one plan against the lower positions. The rules report their findings in {@link
 * Conflict#REPORT_ORDER}, so a failure is the plan's conflict only if nothing before it is open.
 */
final class Evaluation {
  /** A plan waits for the first open resources only. Each wake-up evaluates all of them again. */
  private static final int MAX_BLOCKER_COUNT = 8;

  final PlanView view;
  final TileFootprint footprint;

  /** The plan's own row, whose constraints in the index are not another plan's. */
  final int handle;

  /** Whether the counters of the index include the plan's own reservations. */
  final boolean isCounted;

  final List<TrackedAttempt> blockers = new ArrayList<>(0);

  /** An upper bound on the units in the triples that the plan reserves. */
  long worstCaseUnits;

  private @Nullable Conflict conflict;
  private boolean isDoomed;
  private boolean isOverLimit;

  Evaluation(PlanView view, TileFootprint footprint, int handle, boolean isCounted) {
    this.view = view;
    this.footprint = footprint;
    this.handle = handle;
    this.isCounted = isCounted;
    footprint.targets().forEach(view::ignorePlan);
  }

  /** Reports a location that fails whatever the undecided attempts come to, with a known core. */
  void reportFailure(Supplier<Conflict> createConflict) {
    isDoomed = true;
    if (blockers.isEmpty() && conflict == null) {
      conflict = createConflict.get();
    }
  }

  /** Reports a location whose result or core depends on {@code blocker}. */
  void reportBlocker(TrackedAttempt blocker) {
    if (blockers.size() < MAX_BLOCKER_COUNT && !blockers.contains(blocker)) {
      blockers.add(blocker);
    }
  }

  /** Reports that the plan is not admitted even in the best case. */
  void reportDoomed() {
    isDoomed = true;
  }

  /** Reports a component that is certainly over the limit. */
  void reportOverLimit() {
    isDoomed = true;
    isOverLimit = true;
  }

  boolean isDoomed() {
    return isDoomed;
  }

  /** Returns whether no later location can change the result. */
  boolean isComplete() {
    return conflict != null || (isDoomed && !blockers.isEmpty());
  }

  /** Returns the vote, or null if it depends on the blockers. */
  @Nullable Verdict findVote() {
    if (conflict != null) {
      return Verdict.createExcluded(conflict);
    }
    if (!blockers.isEmpty()) {
      return null;
    }
    return isOverLimit ? Verdict.QUARANTINED : Verdict.ADMITTED;
  }
}
