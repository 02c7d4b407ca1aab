package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.PlanStore;
import java.util.Collections;
import java.util.List;

/** Finds, for one listing, the first deferred attempt whose outcome can change it. */
final class DeferredOverlap {
  /** Bounds the work. Once this much is decoded, the next attempt is assumed to matter. */
  private static final long MAX_EXAMINED_BYTES = 2 << 20;

  private final PlanStore store;
  private final Airspace airspace;
  private final PlanFilter filter;
  private long examinedBytes;

  DeferredOverlap(PlanStore store, Airspace airspace, PlanFilter filter) {
    this.store = store;
    this.airspace = airspace;
    this.filter = filter;
  }

  /**
   * Returns the highest position, up to {@code appendPosition}, at which a later scan of the store
   * is exact. An attempt leaves the deferred set only after its plan is stored.
   */
  long findExactPosition(long appendPosition) {
    for (DeferredAttempt attempt :
        store.getDeferredAttempts().listAttemptsAbove(Positions.ORIGIN)) {
      if (attempt.position() > appendPosition || mayChangeListing(attempt)) {
        return Math.min(appendPosition, attempt.position() - 1);
      }
    }
    return appendPosition;
  }

  private boolean mayChangeListing(DeferredAttempt attempt) {
    EncodedPlan plan = EntryPayload.readFrom(new BinaryReader(attempt.payload())).plan();
    List<PlanId> targets = PlanCodec.decodePreamble(plan.content()).replaces();
    return exceedsBudget(plan)
        || mayBeListed(
            new DecidedPlan(plan, attempt.position(), Verdict.ADMITTED, Evidence.EMPTY), targets)
        || targets.stream().anyMatch(this::mayListTarget);
  }

  private boolean mayBeListed(DecidedPlan admitted, List<PlanId> targets) {
    return switch (filter) {
      case PlanFilter.ByInactiveTarget plans -> !Collections.disjoint(plans.targets(), targets);
      case PlanFilter.ByFields fields ->
          FilterRules.matchesPlan(
              new PlanFilter.ByFields(
                  fields.operator(), null, fields.flightWindow(), fields.filingWindow()),
              admitted,
              airspace);
      default -> FilterRules.matchesPlan(filter, admitted, airspace);
    };
  }

  private boolean mayListTarget(PlanId id) {
    return store.findPlanById(id) instanceof DecidedPlan target
        && (exceedsBudget(target.plan()) || FilterRules.matchesPlan(filter, target, airspace));
  }

  private boolean exceedsBudget(EncodedPlan plan) {
    examinedBytes += plan.content().length;
    return examinedBytes > MAX_EXAMINED_BYTES;
  }
}
