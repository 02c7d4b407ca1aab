package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the longest prefix of a history whose flights ended before a cutoff, and the plans in it
 * that must be kept: those that still have an effect, or that would be decided again if they were
 * resent.
 */
public final class ArchivePlanner {
  /**
   * A plan that may have to be kept.
   *
   * @param isPermanent whether it is kept even if it is replaced or reviewed
   */
  private record Candidate(long position, List<PlanId> targets, boolean isPermanent) {}

  private final ArchivedRange previous;
  private final long cutoffSeconds;
  private final Map<PlanId, Candidate> candidateById = new LinkedHashMap<>();

  /** The plans that last beyond the cutoff, and are active or wait for a review. */
  private final Set<PlanId> openIds = new HashSet<>();

  private long through;
  private long planCount;
  private StateSummary summary;

  /** Continues {@code previous}, through which the history has {@code previousSummary}. */
  public ArchivePlanner(ArchivedRange previous, StateSummary previousSummary, long cutoffSeconds) {
    this.previous = previous;
    this.cutoffSeconds = cutoffSeconds;
    through = previous.through();
    summary = previousSummary;
  }

  /** Adds the next plan in position order. Returns false, and adds nothing, if it is too recent. */
  public boolean addPlan(DecidedPlan decided) {
    if (previous.isRemoved(decided.position())) {
      return true;
    }
    Plan plan = decided.plan().decodePlan();
    long cutoffMicros = TimeUnit.SECONDS.toMicros(cutoffSeconds);
    if (decided.position() > through) {
      Window flight = plan.findFlightWindow();
      if (decided.getFiledMicros() >= cutoffMicros
          || (flight != null && flight.getEndSeconds() > cutoffSeconds)) {
        return false;
      }
      through = decided.position();
      planCount++;
      summary = summary.addPlan(decided, plan.replaces());
    }
    Window window = plan.findEnclosingWindow();
    boolean isLasting = window != null && window.getEndSeconds() > cutoffSeconds;
    boolean isPermanent =
        decided.getId().isChange()
            || (isLasting && FilingDeadline.of(plan).unixMicros() > cutoffMicros);
    if (isLasting || isPermanent || plan.replaces().stream().anyMatch(candidateById::containsKey)) {
      candidateById.put(
          decided.getId(), new Candidate(decided.position(), plan.replaces(), isPermanent));
    }
    trackOpenPlans(decided, plan, isLasting);
    return true;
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
    Set<PlanId> keptIds = new HashSet<>();
    List<Long> keptPositions = new ArrayList<>();
    candidateById.forEach((id, candidate) -> {
      if (candidate.isPermanent
          || openIds.contains(id)
          || candidate.targets.stream().anyMatch(keptIds::contains)) {
        keptIds.add(id);
        keptPositions.add(candidate.position);
      }
    });
    return new ArchivedRange(
        through, Math.max(cutoffSeconds, previous.cutoffSeconds()), keptPositions);
  }

  private void trackOpenPlans(DecidedPlan decided, Plan plan, boolean isLasting) {
    Conflict conflict = decided.verdict().conflict();
    if (conflict == null && isLasting) {
      openIds.add(decided.getId());
    }
    if (decided.verdict().status() == Status.ADMITTED) {
      plan.replaces().forEach(openIds::remove);
    } else if (conflict != null && conflict.target() != null) {
      // That target is not active, so this is a review if it is quarantined.
      openIds.remove(conflict.target());
    }
  }
}
