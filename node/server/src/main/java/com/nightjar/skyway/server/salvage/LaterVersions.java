package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * What the kept amendments above the cut prove: their targets and all earlier versions with their
 * original id are inactive, even if the versions in between are lost.
 */
final class LaterVersions {
  private final RetainedPlans plans;
  private final Coverage coverage;
  private final Set<PlanId> idsInDoubt;
  private final Map<PlanId, Long> lastPositionByOriginalId = new HashMap<>();
  private final Set<PlanId> missingIds = new LinkedHashSet<>();

  LaterVersions(Reconstruction reconstruction, Coverage coverage, SalvagedHistory history, long cut)
      throws IOException {
    this.coverage = coverage;
    plans = reconstruction.plans;
    idsInDoubt =
        reconstruction.listAttemptsInDoubt().stream()
            .map(OpenAttempt::getId)
            .collect(Collectors.toSet());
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
    return plan.position()
        < lastPositionByOriginalId.getOrDefault(
            OriginalIds.getOriginalId(plan.plan()), Positions.ORIGIN);
  }

  /** Returns the plans that are not kept, although a later version of them is. */
  List<PlanId> listMissingIds() {
    return List.copyOf(missingIds);
  }

  private void addPlan(DecidedPlan plan) {
    List<PlanId> earlierIds = new ArrayList<>(RetainedPlans.listTargetIds(plan.plan()));
    if (earlierIds.isEmpty() || plan.verdict().status() != Status.ADMITTED) {
      return;
    }
    PlanId originalId = OriginalIds.getOriginalId(plan.plan());
    if (!originalId.equals(plan.getId())) {
      earlierIds.add(originalId);
      lastPositionByOriginalId.computeIfPresent(
          originalId, (_, position) -> Math.max(position, plan.position()));
    }
    for (PlanId id : earlierIds) {
      boolean mayBeMissing =
          idsInDoubt.contains(id) || coverage.getKnownPosition(id.getHomeZone()) < plan.position();
      if (mayBeMissing && plans.findPlanById(id) == null) {
        missingIds.add(id);
      }
    }
  }
}
