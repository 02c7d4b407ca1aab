package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.corridor.CoreSearch;
import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Rule;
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

  /**
   * Where an evaluation resumes. What has passed in the worst case cannot fail later.
   *
   * @param slot the first slot of {@code rule} that remains to be checked
   * @param cell the first cell of {@code slot} that a rule of cells has still to check, or 0
   * @param search the corridor rule's search in {@code slot}, if the evaluation paused in one
   * @param scan the candidates of the period of {@code slot}, if their search took several slices
   */
  record Progress(
      Rule rule,
      long slot,
      long cell,
      @Nullable CoreSearch search,
      CellRuleCheck.@Nullable PeriodScan scan,
      boolean isOverLimit) {
    static final Progress START =
        new Progress(Rule.TARGET_INACTIVE, Long.MIN_VALUE, 0, null, null, false);

    /** Returns the progress that checks {@link #slot} again from its start. */
    Progress withoutSearch() {
      return new Progress(rule, slot, cell, null, scan, isOverLimit);
    }

    /** Returns whether an earlier slice has checked {@link #rule} at this location. */
    boolean hasChecked(long otherSlot, long otherCell) {
      return otherSlot < slot || (otherSlot == slot && otherCell < cell);
    }

    /** Returns whether {@link #search} is for this location, or for a later one in its slot. */
    boolean hasSearched(long otherSlot, int networkIndex) {
      return search != null && otherSlot == slot && networkIndex <= search.getNetworkIndex();
    }
  }

  /** The work after which an evaluation yields to other plans, in units of about 100 ns. */
  static final int SLICE_COST = 4000;

  /** The most work, of about two seconds, that an evaluation without slices may do. */
  private static final long MAX_UNSLICED_COST = 20_000_000;

  /** The cost of a scan of a bucket. */
  static final int SCAN_COST = 20;

  final Progress progress;
  final PlanView view;
  final TileFootprint footprint;

  /** The plan's own row, whose constraints in the index are not another plan's. */
  final int handle;

  /** See {@link TrackedAttempt#targetHandle}. */
  final int targetHandle;

  /** Whether the counters of the index include the plan's own reservations. */
  final boolean isCounted;

  final List<TrackedAttempt> blockers = new ArrayList<>(0);

  /** That of the previous evaluation, until the corridor rule replaces it. */
  @Nullable ProvisionalFailure provisionalFailure;

  /** An upper bound on the units in the triples that the plan reserves. */
  long worstCaseUnits;

  /** The capacity candidates as of the plan's indexing, or null if the guard must find them. */
  final @Nullable List<Area> capacityCandidates;

  /** Whether no capacity cap can apply to {@link #capacityCandidates}. */
  final boolean isUncapped;

  /**
   * Whether to go on after a blocker, to learn if the plan is inadmissible. Only other shards gain
   * from that: in one shard a chain of waiters is settled as soon as its first blocker is.
   */
  private final boolean isExhaustive;

  private final boolean mayJoinGroup;
  private WaitGroup.@Nullable Reason waitReason;
  private @Nullable Conflict conflict;
  private boolean isInadmissible;
  private boolean isOverLimit;
  private long remainingCost;
  private @Nullable Progress suspension;

  /** Creates the evaluation of a plan that is not in the index. */
  Evaluation(PlanView view, TileFootprint footprint, Progress progress) {
    this(view, footprint, null, progress, MAX_UNSLICED_COST);
  }

  /** Creates one slice of such an evaluation. */
  Evaluation(PlanView view, TileFootprint footprint, Progress progress, int sliceCost) {
    this(view, footprint, null, progress, sliceCost);
  }

  Evaluation(PlanView view, TrackedAttempt attempt, int sliceCost) {
    this(view, attempt.getFootprint(), attempt, attempt.progress, sliceCost);
  }

  private Evaluation(
      PlanView view,
      TileFootprint footprint,
      @Nullable TrackedAttempt attempt,
      Progress progress,
      long sliceCost) {
    this.view = view;
    // Each slice starts by sorting the constraints, so it does at least as much other work.
    remainingCost = sliceCost + 2L * footprint.constraints().size();
    this.progress = progress;
    isOverLimit = progress.isOverLimit();
    this.footprint = footprint;
    handle = attempt == null ? PlanTable.NO_HANDLE : attempt.handle;
    targetHandle = attempt == null ? PlanTable.NO_HANDLE : attempt.targetHandle;
    isInadmissible = attempt != null && attempt.isInadmissible;
    provisionalFailure = attempt == null ? null : attempt.provisionalFailure;
    isCounted = attempt != null && !isInadmissible;
    isExhaustive = attempt != null && attempt.isShared;
    boolean hasConstraints = !footprint.constraints().isEmpty();
    capacityCandidates =
        attempt == null || hasConstraints || attempt.candidateRuleMask == Evaluator.ALL_RULES
            ? null
            : attempt.capacityCandidates;
    isUncapped = capacityCandidates != null && attempt != null && !attempt.overlapsCapacityCap;
    mayJoinGroup =
        !isExhaustive
            && progress.rule() == Progress.START.rule()
            && !hasConstraints
            && footprint.targets().isEmpty();
    for (int index = 0; index < footprint.targets().size(); index++) {
      view.ignorePlan(footprint.targets().get(index));
    }
  }

  /** Reports the resource of the last blocker. It follows any {@link #reportInadmissible} there. */
  void reportBlockedResource(Rule rule, ResourceCheck.Resource resource, long ownLoad) {
    if (mayJoinGroup) {
      waitReason = new WaitGroup.Reason(rule, resource, ownLoad, isInadmissible);
    }
  }

  WaitGroup.@Nullable Reason getWaitReason() {
    return waitReason;
  }

  /** Reports a location that fails whatever the undecided attempts come to, with a known core. */
  void reportFailure(Supplier<Conflict> createConflict) {
    isInadmissible = true;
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

  /** Reports a failure whose location may precede those of the findings so far. */
  void reportEarlierFailure(Conflict failure) {
    isInadmissible = true;
    if (blockers.isEmpty()
        && (conflict == null || Conflict.REPORT_ORDER.compare(failure, conflict) <= 0)) {
      conflict = failure;
    }
  }

  /** Reports a blocker whose location may precede those of the findings so far. */
  void reportEarlierBlocker(TrackedAttempt blocker) {
    conflict = null;
    reportBlocker(blocker);
  }

  /** Reports that the plan is not admitted even in the best case. */
  void reportInadmissible() {
    isInadmissible = true;
  }

  /** Reports a component that is certainly over the limit. */
  void reportOverLimit() {
    isInadmissible = true;
    isOverLimit = true;
  }

  long getRemainingCost() {
    return remainingCost;
  }

  void addCost(long cost) {
    remainingCost -= cost;
  }

  /**
   * Ends the evaluation before {@code slot} if it has used up its slice. Returns whether it is
   * complete.
   */
  boolean suspendIfDue(Rule rule, long slot) {
    return suspendIfDue(rule, slot, 0, null);
  }

  /** The same, before {@code cell} of {@code slot}. The next slice gets {@code scan}. */
  boolean suspendIfDue(Rule rule, long slot, long cell, CellRuleCheck.@Nullable PeriodScan scan) {
    if (remainingCost < 0 && !isComplete()) {
      suspension = new Progress(rule, slot, cell, null, scan, isOverLimit);
    }
    return isComplete();
  }

  /** Ends the evaluation within the corridor rule's search of {@code slot}. */
  void suspendSearch(long slot, CoreSearch search) {
    suspension = new Progress(Rule.CORRIDOR, slot, 0, search, null, isOverLimit);
  }

  /** Returns where to resume, unless the evaluation has a vote or a blocker. */
  @Nullable Progress getSuspension() {
    return blockers.isEmpty() ? suspension : null;
  }

  boolean isInadmissible() {
    return isInadmissible;
  }

  /** Returns whether no later location can change the result. */
  boolean isComplete() {
    return conflict != null
        || suspension != null
        || (!blockers.isEmpty() && (isInadmissible || !isExhaustive));
  }

  /** Returns the vote, or null if it depends on the blockers or the evaluation is suspended. */
  @Nullable Verdict findVote() {
    if (conflict != null) {
      return Verdict.createExcluded(conflict);
    }
    if (!blockers.isEmpty() || suspension != null) {
      return null;
    }
    return isOverLimit ? Verdict.QUARANTINED : Verdict.ADMITTED;
  }
}
