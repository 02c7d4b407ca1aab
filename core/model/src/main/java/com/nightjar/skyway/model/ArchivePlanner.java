package com.nightjar.skyway.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the longest prefix of a history whose flights ended before a cutoff, and the plans in it
 * that must be kept: changes, plans whose constraints last beyond the cutoff, and plans that name a
 * kept one, which would be decided again if they were resent.
 */
public final class ArchivePlanner {

  private final ArchivedRange previous;
  private final long cutoffSeconds;
  private final Map<PlanId, Long> keptPositionById = new LinkedHashMap<>();

  private final int maxEditCount;

  private int addedCount;
  private int releasedCount;
  private boolean hasPostponedRelease;
  private long through;
  private long planCount;
  private StateSummary summary;

  /** Continues {@code previous}, through which the history has {@code previousSummary}. */
  public ArchivePlanner(ArchivedRange previous, StateSummary previousSummary, long cutoffSeconds) {
    this(previous, previousSummary, cutoffSeconds, Integer.MAX_VALUE);
  }

  /**
   * Ends the prefix once it keeps {@code maxEditCount} more plans, and releases at most as many.
   */
  public ArchivePlanner(
      ArchivedRange previous, StateSummary previousSummary, long cutoffSeconds, int maxEditCount) {
    this.maxEditCount = maxEditCount;
    this.previous = previous;
    this.cutoffSeconds = cutoffSeconds;
    through = previous.through();
    summary = previousSummary;
  }

  /**
   * Adds the next plan in position order. Returns false, and adds nothing, if it is too recent or
   * the edit is full.
   */
  public boolean addPlan(DecidedPlan decided) {
    if (previous.isRemoved(decided.position())) {
      return true;
    }
    Plan plan = decided.plan().decodePlan();
    long cutoffMicros = TimeUnit.SECONDS.toMicros(cutoffSeconds);
    if (decided.position() > through) {
      if (hasPostponedRelease
          && (through > previous.through() || decided.position() > through + 1)) {
        // An edit must extend the range, so this one leaves the new plans to the next.
        through = Math.max(through, previous.through() + 1);
        return false;
      }
      Window flight = plan.findFlightWindow();
      if (addedCount == maxEditCount
          || decided.getFiledMicros() >= cutoffMicros
          || (flight != null && flight.getEndSeconds() > cutoffSeconds)) {
        return false;
      }
      through = decided.position();
      planCount++;
      summary = summary.addPlan(decided, plan.replaces());
    }
    boolean wasKept = decided.position() <= previous.through();
    boolean isNeeded = isNeeded(decided.getId(), plan, cutoffSeconds, keptPositionById.keySet());
    if (isNeeded || (wasKept && releasedCount == maxEditCount)) {
      hasPostponedRelease |= !isNeeded;
      keptPositionById.put(decided.getId(), decided.position());
      addedCount += wasKept ? 0 : 1;
    } else if (wasKept) {
      releasedCount++;
    }
    return true;
  }

  /** Returns whether an archive must keep {@code plan}, given the lower plans that it keeps. */
  public static boolean isNeeded(PlanId id, Plan plan, long cutoffSeconds, Set<PlanId> keptIds) {
    return (plan.findEnclosingWindow() instanceof Window window
            && window.getEndSeconds() > cutoffSeconds)
        || id.isChange()
        || plan.replaces().stream().anyMatch(keptIds::contains);
  }

  /** Returns the number of plans above the previous range. */
  public long getPlanCount() {
    return planCount;
  }

  /** Returns the summary of the history through the last added plan. */
  public StateSummary getSummary() {
    return summary;
  }

  public RetentionEdit createEdit() {
    return RetentionEdit.of(previous, createRange(), summary);
  }

  public ArchivedRange createRange() {
    return new ArchivedRange(
        through,
        Math.max(cutoffSeconds, previous.cutoffSeconds()),
        List.copyOf(keptPositionById.values()));
  }
}
