package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.PlanStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Predicate;

/** Finds, for each listing, the first deferred attempt whose outcome can change it. */
final class DeferredOverlap {
  /** The result of a search that has made progress, and must be repeated. */
  static final long UNKNOWN_POSITION = -1;

  /**
   * One search summarizes this much, and decodes this much of the plans that its summaries pass.
   */
  private static final long MAX_DECODED_BYTES = 2 << 20;

  private final PlanStore store;
  private final Airspace airspace;

  /** The summaries of an attempt's plan and targets. They are freed with the attempt. */
  private final Map<DeferredAttempt, List<PlanSummary>> summariesByAttempt = new WeakHashMap<>();

  private long summarizedBytes;
  private long examinedBytes;

  DeferredOverlap(PlanStore store, Airspace airspace) {
    this.store = store;
    this.airspace = airspace;
  }

  /**
   * Returns the highest position, up to {@code appendPosition}, at which a later scan of the store
   * is exact, or {@link #UNKNOWN_POSITION}. An attempt leaves the deferred set only after its plan
   * is stored.
   *
   * @param omittedPosition the scan may lack the attempts at or below it
   */
  long findExactPosition(PlanFilter filter, long omittedPosition, long appendPosition) {
    Predicate<PlanSummary> prefilter = PlanSummary.createPrefilter(filter, airspace);
    summarizedBytes = 0;
    examinedBytes = 0;
    for (DeferredAttempt attempt : store.getDeferredAttempts().listAttemptsAbove(omittedPosition)) {
      if (attempt.position() > appendPosition) {
        break;
      }
      if (summarizedBytes > MAX_DECODED_BYTES) {
        return UNKNOWN_POSITION;
      }
      List<PlanSummary> summaries =
          summariesByAttempt.computeIfAbsent(attempt, this::summarizePlans);
      if ((summaries.isEmpty() || summaries.stream().anyMatch(prefilter))
          && mayChangeListing(attempt, filter)) {
        return attempt.position() - 1;
      }
    }
    return appendPosition;
  }

  /** Returns none if a target is not stored yet, or if the targets are too large. */
  private List<PlanSummary> summarizePlans(DeferredAttempt attempt) {
    EncodedPlan plan = decodePlan(attempt);
    List<PlanSummary> summaries = new ArrayList<>(List.of(PlanSummary.of(plan, airspace)));
    long maxBytes = summarizedBytes + 2 * MAX_DECODED_BYTES;
    summarizedBytes += plan.content().length;
    for (PlanId id : PlanCodec.decodeTargets(plan.content())) {
      if (summarizedBytes > maxBytes || !(store.findPlanById(id) instanceof DecidedPlan target)) {
        return List.of();
      }
      summarizedBytes += target.plan().content().length;
      summaries.add(PlanSummary.of(target.plan(), airspace));
    }
    return summaries;
  }

  private boolean mayChangeListing(DeferredAttempt attempt, PlanFilter filter) {
    EncodedPlan plan = decodePlan(attempt);
    List<PlanId> targets = PlanCodec.decodeTargets(plan.content());
    return exceedsBudget(plan)
        || mayBeListed(
            new DecidedPlan(plan, attempt.position(), Verdict.ADMITTED, Evidence.EMPTY),
            targets,
            filter)
        || targets.stream().anyMatch(id -> mayListTarget(id, filter));
  }

  private static EncodedPlan decodePlan(DeferredAttempt attempt) {
    return EntryPayload.readFrom(new BinaryReader(attempt.payload())).plan();
  }

  private boolean mayBeListed(DecidedPlan admitted, List<PlanId> targets, PlanFilter filter) {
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

  private boolean mayListTarget(PlanId id, PlanFilter filter) {
    return store.findPlanById(id) instanceof DecidedPlan target
        && (exceedsBudget(target.plan()) || FilterRules.matchesPlan(filter, target, airspace));
  }

  /** Beyond the budget, an attempt is assumed to matter. */
  private boolean exceedsBudget(EncodedPlan plan) {
    examinedBytes += plan.content().length;
    return examinedBytes > MAX_DECODED_BYTES;
  }
}
