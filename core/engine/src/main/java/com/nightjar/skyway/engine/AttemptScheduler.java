package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.TrackedAttempt.Phase;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Moves attempts through their {@link Phase}s, up to their verdicts. */
final class AttemptScheduler {
  /**
   * A pass ends after this many woken shared attempts had to wait again. Each vote from another
   * shard wakes all waiters of a full cell, although only the lowest can advance; evaluating the
   * rest would delay the next vote. See journal/scaling.md.
   */
  private static final int MAX_BLOCKED_SHARED_COUNT = 24;

  /**
   * An attempt further above the indexed position may stay unindexed for long, so its footprint is
   * estimated on arrival.
   */
  private static final long MAX_UNCOUNTED_LEAD = Positions.createPosition(500_000, 0);

  /** An indexed footprint of this many areas, without constraints, has almost no excess bytes. */
  private static final int MAX_UNCOUNTED_AREA_COUNT = 16;

  private final Airspace airspace;
  private final PlanDirectory directory;
  private final ChangeLog changes;
  private final EnginePositions positions;
  private final AttemptQueues queues;
  private final EngineListener listener;
  private final Retention retention;
  private final StatisticsRecorder statistics;

  private final Evaluator evaluator;
  private final int sliceCost;

  /** Attempts to evaluate again. Position order lets one pass settle a chain of any length. */
  private final PriorityQueue<WaitGroup> wokenGroups = new PriorityQueue<>();

  /** Attempts with a vote whose commit or lower sibling has just been reported. */
  private final ArrayDeque<TrackedAttempt> readyAttempts = new ArrayDeque<>();

  private final ArrayDeque<TrackedAttempt> duplicateAttempts = new ArrayDeque<>();

  private final SuspendedAttempts suspendedAttempts = new SuspendedAttempts();

  AttemptScheduler(
      Airspace airspace,
      PlanDirectory directory,
      ChangeLog changes,
      EnginePositions positions,
      AttemptQueues queues,
      EngineListener listener,
      Retention retention,
      StatisticsRecorder statistics,
      Evaluator evaluator,
      int sliceCost) {
    this.sliceCost = sliceCost;
    this.airspace = airspace;
    this.directory = directory;
    this.changes = changes;
    this.positions = positions;
    this.queues = queues;
    this.listener = listener;
    this.retention = retention;
    this.statistics = statistics;

    this.evaluator = evaluator;
  }

  /** Creates an attempt, and links it to the other attempts of its plan and to its targets. */
  TrackedAttempt registerAttempt(long position, EncodedPlan plan, int[] zones, boolean isShared) {
    int[] siblings = directory.plans.listHandles(plan.id());
    long latestEndSeconds = PlanCodec.decodeLatestEndSeconds(plan.content());
    List<PlanId> targets = PlanCodec.decodeTargets(plan.content());
    long operatorHash = PlanCodec.hashOperator(plan.content());
    int handle = retention.addRow(plan.id(), operatorHash, position, latestEndSeconds);

    TrackedAttempt attempt =
        new TrackedAttempt(position, plan, targets, handle, zones, isShared, airspace);
    directory.attempts.setAttempt(handle, attempt);
    statistics.recordAdded();
    if (plan.id().isChange()) {
      attempt.candidateRuleMask = Evaluator.ALL_RULES;
      attempt.path = Evidence.Path.RESIDUE;
      changes.addAttempt(attempt);
    }
    if (directory.replacements.isUndecidedTarget(plan.id())) {
      directory.plans.setFlag(handle, PlanTable.Flag.TARGETED);
    }
    if (!attempt.targets.isEmpty()) {
      attempt.candidateRuleMask |= LoadGuard.getRuleBit(Rule.TARGET_INACTIVE);
      for (PlanId target : attempt.targets) {
        boolean isDecided = false;
        for (int targetHandle : directory.plans.listHandles(target)) {
          directory.plans.setFlag(targetHandle, PlanTable.Flag.TARGETED);
          attempt.targetHandle = targetHandle;
          isDecided |= directory.plans.hasFlag(targetHandle, PlanTable.Flag.DECIDED);
        }
        directory.replacements.addUndecided(attempt, target, isDecided);
      }
    }
    if (linkSiblings(attempt, siblings)
        || (!retention.isRowRetained(latestEndSeconds, targets)
            && directory.history.findPlanById(plan.id()) != null)) {
      // The caller has no handle yet, so onDropped is called in the next step.
      removeFromWorstCase(attempt);
      attempt.isDuplicate = true;
      duplicateAttempts.add(attempt);
    }
    return attempt;
  }

  /** Counts the memory that a new attempt will need, if it may wait for long. */
  void countFootprint(TrackedAttempt attempt) {
    if (attempt.position - positions.indexedPosition > MAX_UNCOUNTED_LEAD) {
      statistics.recordExcessBytes(attempt);
    }
  }

  void prefetchAttempts(List<TrackedAttempt> attempts) {
    directory.prefetchAttempts(attempts, attempts.size());
  }

  void commitAttempt(TrackedAttempt attempt) {
    requireNotLate(attempt);
    attempt.isCommitted = true;
    if (attempt.getPhase() == Phase.EVALUATED) {
      readyAttempts.add(attempt);
    }
  }

  boolean hasSuspendedEvaluation() {
    return !suspendedAttempts.isEmpty();
  }

  /** Runs the next slices of the suspended evaluations, if there are any. */
  void resumeEvaluation() {
    if (!suspendedAttempts.isEmpty()) {
      suspendedAttempts.resumeAttempts(this::evaluateAttempt);
    }
  }

  /**
   * Runs the steps that earlier steps have enabled. Returns whether it stopped because it has
   * evaluated {@code maxWokenCount} waiting attempts.
   */
  boolean runPendingSteps(int maxWokenCount) {
    while (!duplicateAttempts.isEmpty()) {
      TrackedAttempt attempt = duplicateAttempts.removeFirst();
      if (attempt.isUndecided()) {
        dropAttempt(attempt);
      }
    }
    int blockedCount = 0;
    for (int wokenCount = 0; ; wokenCount++) {
      while (!readyAttempts.isEmpty()) {
        finishReadyAttempts();
      }
      if (wokenGroups.isEmpty() || blockedCount == MAX_BLOCKED_SHARED_COUNT) {
        return false;
      }
      if (wokenCount == maxWokenCount) {
        return true;
      }
      blockedCount += evaluateFirstWaiter(wokenGroups.remove()) ? 1 : 0;
    }
  }

  private void finishReadyAttempts() {
    int count = Math.min(readyAttempts.size(), PlanDirectory.PREFETCH_BATCH_SIZE);
    directory.prefetchRows(readyAttempts, count);
    for (int index = 0; index < count; index++) {
      finishAttempt(readyAttempts.removeFirst());
    }
  }

  /** Takes an attempt that cannot be admitted out of every later attempt's worst case. */
  void removeFromWorstCase(TrackedAttempt attempt) {
    if (!attempt.isInadmissible) {
      attempt.isInadmissible = true;
      retention.removePlan(attempt.handle);
      if (attempt.plan.id().isChange()) {
        changes.removeAttempt(attempt);
      }
      if (attempt.getPhase() == Phase.EVALUATING) {
        retention.removeEntries(attempt.handle, attempt.getFootprint());
      }
      directory.replacements.removeAttempt(attempt);
      WaitGroup.wakeGroups(attempt, wokenGroups);
    }
  }

  void dropAttempt(TrackedAttempt attempt) {
    removeFromWorstCase(attempt);
    attempt.enterPhase(Phase.DROPPED);
    if (attempt.isDeferred) {
      queues.removeDeferred(attempt);
    }
    directory.plans.dropRow(attempt.handle);
    directory.attempts.setAttempt(attempt.handle, null);
    statistics.recordDropped(attempt);
    if (attempt.hasSibling) {
      readyAttempts.addAll(directory.listUndecidedAttempts(attempt.plan.id()));
    }
    listener.onDropped(attempt);
  }

  /** Records a decision, and tells the listener if {@code isReported}. */
  void decideAttempt(TrackedAttempt attempt, DecidedPlan plan, boolean isReported) {
    requireNotLate(attempt);
    if (plan.verdict().status() != Status.ADMITTED) {
      removeFromWorstCase(attempt);
    } else if (attempt.isInadmissible) {
      throw new IllegalStateException(
          "plan %s is admitted, but was marked inadmissible".formatted(plan.getId()));
    } else {
      directory.plans.setFlag(attempt.handle, PlanTable.Flag.ADMITTED);
      directory.replacements.markAdmitted(attempt);
      if (plan.getId().isChange()) {
        changes.admitAttempt(attempt, plan);
      }
      WaitGroup.wakeGroups(attempt, wokenGroups);
    }
    attempt.setDecidedPlan(plan);
    if (attempt.isDeferred) {
      queues.decidedDeferred.add(attempt);
    }
    directory.plans.setFlag(attempt.handle, PlanTable.Flag.DECIDED);
    statistics.recordDecided(attempt, plan);
    if (isReported) {
      listener.onDecided(attempt, plan);
    }
    if (attempt.hasSibling) {
      // The lower attempts are void, and the higher ones are duplicates.
      directory.listUndecidedAttempts(plan.getId()).forEach(this::dropAttempt);
    }
  }

  /** Returns whether a sibling at or below the attempt is decided. */
  private boolean linkSiblings(TrackedAttempt attempt, int[] siblings) {
    boolean isDuplicate = false;
    for (int sibling : siblings) {
      attempt.hasSibling = true;
      if (directory.plans.hasFlag(sibling, PlanTable.Flag.DECIDED)) {
        isDuplicate |= directory.plans.getPosition(sibling) <= attempt.position;
      } else {
        directory.getAttempt(sibling).hasSibling = true;
      }
    }
    return isDuplicate;
  }

  /** Evaluates an attempt that has just been indexed. */
  void startEvaluation(TrackedAttempt attempt) {
    if (!attempt.isDuplicate) {
      attempt.enterPhase(Phase.EVALUATING);
      if (attempt.getFootprint().areas().size() > MAX_UNCOUNTED_AREA_COUNT
          || !attempt.getFootprint().constraints().isEmpty()) {
        statistics.recordExcessBytes(attempt);
      }
      evaluateAttempt(attempt);
    }
  }

  /** Queues the evaluation of an attempt that a load has indexed without the guard. */
  void scheduleEvaluation(TrackedAttempt attempt) {
    attempt.enterPhase(Phase.EVALUATING);
    attempt.candidateRuleMask = Evaluator.ALL_RULES;
    wokenGroups.add(new WaitGroup(attempt, null));
  }

  private void evaluateAttempt(TrackedAttempt attempt) {
    if (attempt.candidateRuleMask == 0) {
      attempt.setVote(Verdict.ADMITTED, positions.appendPosition, changes.getLastRulePosition());
      finishAttempt(attempt);
    } else {
      handleEvaluation(attempt, evaluateRules(attempt, createView(attempt)));
    }
  }

  /** Returns whether the attempt is shared and must wait again. */
  private boolean evaluateFirstWaiter(WaitGroup group) {
    TrackedAttempt attempt = group.wakeFirst();
    Evaluation evaluation =
        attempt.getPhase() == Phase.EVALUATING ? evaluateRules(attempt, createView(attempt)) : null;
    if (evaluation != null && group.hasReason(evaluation.getWaitReason())) {
      group.waitFor(evaluation.blockers.getFirst());
      return false;
    }
    if (group.removeFirst()) {
      wokenGroups.add(group);
    }
    if (evaluation == null) {
      return false;
    }
    handleEvaluation(attempt, evaluation);
    return attempt.isShared && attempt.getPhase() == Phase.EVALUATING;
  }

  private PlanView createView(TrackedAttempt attempt) {
    PlanView view = new PlanView(directory, attempt.position);
    if (attempt.hasSibling) {
      // This attempt gets a verdict only if the lower ones are void.
      view.ignorePlan(attempt.plan.id());
    }
    return view;
  }

  private Evaluation evaluateRules(TrackedAttempt attempt, PlanView view) {
    Evaluation evaluation = new Evaluation(view, attempt, sliceCost);
    evaluator.evaluateRules(evaluation, attempt.candidateRuleMask);
    return evaluation;
  }

  private void handleEvaluation(TrackedAttempt attempt, Evaluation evaluation) {
    boolean wasInadmissible = attempt.isInadmissible;
    attempt.worstCaseUnits = Math.max(attempt.worstCaseUnits, evaluation.worstCaseUnits);
    if (attempt.path == Evidence.Path.CERTIFIED) {
      if (evaluation.isInadmissible()) {
        attempt.path = Evidence.Path.INADMISSIBLE;
      } else if (!evaluation.blockers.isEmpty() || evaluation.view.hasUsedRelease()) {
        attempt.path = Evidence.Path.RESIDUE;
      }
    }
    attempt.provisionalFailure = evaluation.provisionalFailure;
    Evaluation.Progress suspension = evaluation.getSuspension();
    if (suspension != null) {
      suspendedAttempts.addAttempt(attempt, suspension);
    }
    for (int index = 0; index < evaluation.blockers.size(); index++) {
      new WaitGroup(attempt, evaluation.getWaitReason()).waitFor(evaluation.blockers.get(index));
    }
    if (evaluation.isInadmissible()) {
      removeFromWorstCase(attempt);
    } else if (attempt.isShared && evaluation.blockers.size() == 1) {
      offerConditionalVote(attempt, evaluation.blockers.getFirst());
    }
    Verdict vote = evaluation.findVote();
    if (vote != null) {
      attempt.setVote(vote, positions.appendPosition, changes.getLastRulePosition());
    }
    finishAttempt(attempt);
    if (attempt.isShared
        && attempt.isInadmissible
        && !wasInadmissible
        && attempt.getPhase() != Phase.VOTED) {
      listener.onInadmissible(attempt);
    }
  }

  /**
   * Evaluates the attempt for both outcomes of {@code blocker}. It tries once, because an attempt
   * on a busy resource has further blockers behind the first, and never where a solver might run.
   */
  private void offerConditionalVote(TrackedAttempt attempt, TrackedAttempt blocker) {
    if (attempt.hasTriedConditionalVote
        || attempt.hasSibling
        || !blocker.isShared
        || (attempt.candidateRuleMask & LoadGuard.getRuleBit(Rule.CORRIDOR)) != 0) {
      return;
    }
    attempt.hasTriedConditionalVote = true;
    Verdict voteIfAdmitted = findAssumedVote(attempt, blocker, true);
    Verdict voteOtherwise =
        voteIfAdmitted == null ? null : findAssumedVote(attempt, blocker, false);
    if (voteIfAdmitted != null && voteOtherwise != null) {
      listener.onConditionalVote(attempt, blocker, voteIfAdmitted, voteOtherwise);
    }
  }

  private @Nullable Verdict findAssumedVote(
      TrackedAttempt attempt, TrackedAttempt blocker, boolean isBlockerAdmitted) {
    PlanView view = new PlanView(directory, attempt.position);
    view.assumeOutcome(blocker.handle, isBlockerAdmitted);
    return evaluateRules(attempt, view).findVote();
  }

  /** Publishes the vote of a committed attempt that is its plan's lowest. */
  private void finishAttempt(TrackedAttempt attempt) {
    if (attempt.getPhase() != Phase.EVALUATED || !attempt.isCommitted) {
      return;
    }
    if (attempt.hasSibling
        && directory.listUndecidedAttempts(attempt.plan.id()).stream()
            .anyMatch(sibling -> sibling.position < attempt.position)) {
      // It gets a verdict only if the lower attempts are void, so its guard still holds then.
      attempt.path = attempt.path == Evidence.Path.CERTIFIED ? Evidence.Path.GUARDED : attempt.path;
      return;
    }
    Verdict vote = attempt.getVote();
    if (attempt.isShared) {
      attempt.enterPhase(Phase.VOTED);
      listener.onVote(attempt, vote, attempt.createEvidence(0));
    } else {
      Evidence evidence = attempt.createEvidence(listener.getDecisionDelayMillis(attempt));
      decideAttempt(attempt, new DecidedPlan(attempt.plan, attempt.position, vote, evidence), true);
    }
  }

  private static void requireNotLate(TrackedAttempt attempt) {
    if (attempt.isLate && !attempt.isDuplicate) {
      throw new IllegalStateException(
          "the attempt at position %s is not void, but was added after its position was closed"
              .formatted(Positions.formatPosition(attempt.position)));
    }
  }

  DecidedPlan createDecidedPlan(TrackedAttempt attempt, Verdict verdict, Evidence evidence) {
    return new DecidedPlan(
        attempt.plan,
        attempt.position,
        verdict,
        evidence.withDecisionDelay(listener.getDecisionDelayMillis(attempt)));
  }
}
