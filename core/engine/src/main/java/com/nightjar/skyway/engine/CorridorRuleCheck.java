package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.corridor.CoreSearch;
import com.nightjar.skyway.engine.corridor.FormulaBuilder;
import com.nightjar.skyway.engine.corridor.Result;
import com.nightjar.skyway.engine.corridor.WorkBudget;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Evaluates the corridor rule for one plan, over all its networks in {@link Conflict#REPORT_ORDER}.
 *
 * <p>It takes one {@link SlotBlock} at a time, and skips the slots after it in which no clause
 * starts or ends and nothing is reserved. Their result is no worse than that of its last slot.
 */
final class CorridorRuleCheck {
  private final ResourceIndex resources;
  private final RuleCertificates certificates;
  private final ComponentWalker walker;
  private final NetworkReservations reservations;
  private final FormulaBuilder builder = new FormulaBuilder();

  CorridorRuleCheck(ResourceIndex resources, RuleCertificates certificates) {
    this.resources = resources;
    this.certificates = certificates;
    walker = new ComponentWalker(resources.tileTable.getClauses(), certificates);
    reservations = new NetworkReservations(resources, certificates);
  }

  void checkRule(Evaluation evaluation) {
    if (resolveProvisionalFailure(evaluation)) {
      return;
    }
    Evaluation.Progress progress = evaluation.progress;
    CoreSearch pausedSearch = progress.search();
    if (pausedSearch != null) {
      runSearch(evaluation, progress.slot(), pausedSearch);
    }
    if (evaluation.isComplete()) {
      return;
    }
    CorridorFootprint footprint = new CorridorFootprint(evaluation.footprint);
    long slot =
        footprint.findNextSlot(progress.rule() == Rule.CORRIDOR ? progress.slot() : Long.MIN_VALUE);
    while (slot != Long.MAX_VALUE) {
      slot = footprint.findNextSlot(checkBlock(evaluation, footprint, slot));
      if (slot != Long.MAX_VALUE && evaluation.suspendIfDue(Rule.CORRIDOR, slot)) {
        return;
      }
    }
  }

  /** Returns false if the plan needs a whole evaluation. */
  private static boolean resolveProvisionalFailure(Evaluation evaluation) {
    ProvisionalFailure failure = evaluation.provisionalFailure;
    evaluation.provisionalFailure = null;
    if (failure == null || !evaluation.blockers.isEmpty()) {
      return false;
    }
    TrackedAttempt blocker = null;
    for (int index = 0; index < failure.memberHandles().size(); index++) {
      PlanView.Presence presence =
          evaluation.view.getPresence(failure.memberHandles().getInt(index));
      if (presence == PlanView.Presence.ABSENT) {
        return false;
      }
      if (presence == PlanView.Presence.POSSIBLE) {
        blocker = NetworkCheck.selectHigher(blocker, evaluation.view.getBlocker());
      }
    }
    if (blocker == null) {
      runSearch(evaluation, failure.slot(), failure.search());
      return true;
    }
    // A committed blocker may stay undecided for long, so the best case is worth checking again.
    if (blocker.isCommitted) {
      return false;
    }
    evaluation.provisionalFailure = failure;
    evaluation.reportBlocker(blocker);
    return true;
  }

  /** Returns the first slot after the block in which the result may be worse. */
  private long checkBlock(Evaluation evaluation, CorridorFootprint footprint, long firstSlot) {
    SlotBlock block = SlotBlock.createBlock(firstSlot);
    Map<Integer, List<CorridorTerm>> termsByNetwork = footprint.readTerms(block, firstSlot);
    long endSlot = block.getEndSlot();
    long changeSlot =
        footprint.findNextSlot(endSlot) > endSlot
            ? endSlot
            : Math.min(
                footprint.findNextChange(block),
                resources.reservations.findNextPeriodStart(endSlot));
    List<NetworkCheck> networks = new ArrayList<>(1);
    for (Map.Entry<Integer, List<CorridorTerm>> entry : termsByNetwork.entrySet()) {
      int networkIndex = entry.getKey();
      List<CorridorTerm> terms = entry.getValue();
      changeSlot = walker.addLowerTerms(evaluation, networkIndex, block, terms, changeSlot);
      reservations.addCountedTerms(evaluation, networkIndex, block, terms);
      networks.add(
          new NetworkCheck(
              resources.airspace, builder, certificates, evaluation, networkIndex, block, terms));
    }
    checkCandidates(evaluation, networks);
    return changeSlot;
  }

  private void checkCandidates(Evaluation evaluation, List<NetworkCheck> networks) {
    long slot = findCandidateSlot(networks);
    while (slot != Long.MAX_VALUE) {
      for (NetworkCheck network : networks) {
        CoreSearch search =
            network.findCandidateSlot() == slot ? network.checkCandidate(reservations) : null;
        if (search != null && !evaluation.progress.hasSearched(slot, search.getNetworkIndex())) {
          runSearch(evaluation, slot, search);
        }
        if (evaluation.isComplete()) {
          return;
        }
      }
      slot = findCandidateSlot(networks);
      if (slot != Long.MAX_VALUE && evaluation.suspendIfDue(Rule.CORRIDOR, slot)) {
        return;
      }
    }
  }

  private static long findCandidateSlot(List<NetworkCheck> networks) {
    long slot = Long.MAX_VALUE;
    for (NetworkCheck network : networks) {
      slot = Math.min(slot, network.findCandidateSlot());
    }
    return slot;
  }

  /**
   * Reports the result of {@code ownSearch}, or suspends the evaluation in it. It pauses after one
   * slice, also in an evaluation that has more work left.
   */
  private static void runSearch(Evaluation evaluation, long slot, CoreSearch ownSearch) {
    WorkBudget budget =
        new WorkBudget(
            Math.clamp(
                evaluation.getRemainingCost(),
                CorridorGuard.MAX_SEARCH_COST,
                Evaluation.SLICE_COST));
    CoreSearch search = ownSearch.continueSearch(budget) ? ownSearch : ownSearch.shareSearch();
    boolean isFinished = search.isFinished();
    evaluation.addCost(budget.getUsedCost());
    if (search.getResult() == Result.OVER_LIMIT) {
      evaluation.reportOverLimit();
    } else if (search.getResult() == Result.UNSATISFIABLE && isFinished) {
      evaluation.reportFailure(
          () -> Conflict.createCorridor(slot, search.getNetworkIndex(), search.listCore()));
    } else if (search.getResult() == Result.UNSATISFIABLE) {
      evaluation.reportInadmissible();
    }
    if (!isFinished) {
      evaluation.suspendSearch(slot, search);
    }
  }
}
