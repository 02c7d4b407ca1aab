package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the kept amendments above the cut prove: their targets and all earlier versions with their
 * original id are inactive, even if the versions in between are lost. A target that is in doubt was
 * admitted, so its own targets are inactive too.
 */
final class LaterVersions {
  private final RetainedPlans plans;
  private final Coverage coverage;
  private final Map<PlanId, OpenAttempt> attemptsInDoubtById = new HashMap<>();
  private final Set<PlanId> replacedIds = new HashSet<>();
  private final Map<PlanId, Long> lastPositionByOriginalId = new HashMap<>();
  private final Map<PlanId, DecidedPlan> lastKeptByOriginalId = new HashMap<>();
  private final Set<PlanId> missingIds = new LinkedHashSet<>();

  LaterVersions(Reconstruction reconstruction, Coverage coverage, SalvagedHistory history, long cut)
      throws IOException {
    this.coverage = coverage;
    plans = reconstruction.plans;
    reconstruction
        .listAttemptsInDoubt()
        .forEach(attempt -> attemptsInDoubtById.putIfAbsent(attempt.getId(), attempt));
    // A flight that was replaced before oldestMicros has ended, so it cannot be filed again.
    long oldestMicros =
        Positions.getMicros(reconstruction.getLastPosition())
            - TimeUnit.SECONDS.toMicros(PlanValidator.MAX_FUTURE_SECONDS);
    List<DecidedPlan> retained = plans.listPlans(reconstruction.getLastPosition());
    for (DecidedPlan plan : retained) {
      lastPositionByOriginalId.put(OriginalIds.getOriginalId(plan.plan()), Positions.ORIGIN);
    }
    history.scanStoredPlans(
        Math.max(cut, Positions.createPosition(Math.max(0, oldestMicros), 0)), this::addPlan);
    retained.stream().filter(plan -> plan.position() > cut).forEach(this::addPlan);
    if (!missingIds.isEmpty()) {
      history.scanStoredPlans(Positions.ORIGIN, plan -> missingIds.remove(plan.getId()));
      history.scanStubs(stub -> missingIds.remove(stub.decided().getId()));
    }
  }

  /** Returns whether a later version of the retained {@code plan} is admitted. */
  boolean hasLaterVersion(DecidedPlan plan) {
    return replacedIds.contains(plan.getId())
        || plan.position()
            < lastPositionByOriginalId.getOrDefault(
                OriginalIds.getOriginalId(plan.plan()), Positions.ORIGIN);
  }

  /**
   * Returns the last kept version of the retained {@code plan}, if that is a later one. The
   * cancellation of a constraint is public, so it gets no private id.
   */
  @Nullable PlanId findLastVersion(DecidedPlan plan) {
    return lastKeptByOriginalId.get(OriginalIds.getOriginalId(plan.plan()))
                instanceof DecidedPlan last
            && last.position() > plan.position()
            && (plan.plan().decodePlan().constraints().isEmpty()
                || !last.plan().decodePlan().isPrivate())
        ? last.getId()
        : null;
  }

  /** Returns the plans that are not kept, although a later version of them is. */
  List<PlanId> listMissingIds() {
    return List.copyOf(missingIds);
  }

  private void addPlan(DecidedPlan plan) {
    if (plan.verdict().status() != Status.ADMITTED) {
      return;
    }
    PlanId originalId = OriginalIds.getOriginalId(plan.plan());
    if (!originalId.equals(plan.getId()) && lastPositionByOriginalId.containsKey(originalId)) {
      lastKeptByOriginalId.merge(
          originalId, plan, BinaryOperator.maxBy(Comparator.comparingLong(DecidedPlan::position)));
    }
    Deque<PlanId> earlierIds = new ArrayDeque<>(recordVersion(plan.plan(), plan.position()));
    while (earlierIds.poll() instanceof PlanId id) {
      if (plans.findPlanById(id) instanceof DecidedPlan earlier) {
        if (earlier.position() < plan.position()) {
          replacedIds.add(id);
        }
      } else if (attemptsInDoubtById.get(id) instanceof OpenAttempt attempt) {
        if (missingIds.add(id)) {
          earlierIds.addAll(recordVersion(attempt.payload.plan(), attempt.position));
        }
      } else if (coverage.getKnownPosition(id.getHomeZone()) < plan.position()) {
        missingIds.add(id);
      }
    }
  }

  /** Records the admitted {@code plan}, and returns the earlier versions that it names. */
  private List<PlanId> recordVersion(EncodedPlan plan, long position) {
    List<PlanId> earlierIds = new ArrayList<>(RetainedPlans.listTargetIds(plan));
    PlanId originalId = earlierIds.isEmpty() ? plan.id() : OriginalIds.getOriginalId(plan);
    if (!originalId.equals(plan.id())) {
      earlierIds.add(originalId);
      lastPositionByOriginalId.computeIfPresent(originalId, (_, last) -> Math.max(last, position));
    }
    return earlierIds;
  }
}
