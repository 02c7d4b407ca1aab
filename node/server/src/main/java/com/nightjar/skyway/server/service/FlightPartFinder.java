package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows one part of a split flight through its preemptions and amendments to its active plan. */
final class FlightPartFinder {
  private static final int MAX_READ_COUNT = 1000;

  /**
   * {@code activePlan} and {@code denial} are both null if the part's operator has cancelled it.
   *
   * @param planIds the saved plans of the part
   * @param firstPosition that of the first of them
   * @param lastPosition that of the last of them, which for a withdrawn part is the withdrawal
   * @param startNanos when the part started or will start, or {@link Long#MAX_VALUE} if it never
   *     does
   */
  record Result(
      List<PlanId> planIds,
      @Nullable DecidedPlan activePlan,
      ClearanceAnswer.@Nullable Denial denial,
      long through,
      long firstPosition,
      long lastPosition,
      long startNanos) {}

  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Airspace airspace;
  private final String operator;

  /** The ids under which the part may have been admitted, or its replacement. */
  private final Deque<PlanId> unreadIds = new ArrayDeque<>();

  private final List<PlanId> planIds = new ArrayList<>();
  private @Nullable EncodedPlan replacedPlan;
  private @Nullable DecidedPlan activePlan;
  private ClearanceAnswer.@Nullable Denial denial;
  private long through;
  private int readCount;
  private long firstPosition;
  private long lastPosition;
  private long startNanos = Long.MAX_VALUE;
  private long replacedStartNanos = Long.MAX_VALUE;

  FlightPartFinder(
      ReplicaCalls replica, RequestContext context, Airspace airspace, String operator) {
    this.replica = replica;
    this.context = context.withConsistency(Consistency.LATEST);
    this.airspace = airspace;
    this.operator = operator;
  }

  CompletableFuture<Result> findPart(PlanId partId) {
    unreadIds.add(partId);
    return Futures.repeatStep(this::readNextPlan)
        .thenApply(_ ->
            new Result(
                planIds, activePlan, denial, through, firstPosition, lastPosition, startNanos));
  }

  private CompletableFuture<Boolean> readNextPlan() {
    if (unreadIds.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    PlanValidator.requireLimit("plans of one part of a flight", ++readCount, MAX_READ_COUNT);
    CompletableFuture<ReadResult<PlanState>> read =
        replica.runQuery(context, new Query.PlanById(unreadIds.removeFirst()));
    replica.flushRequests();
    return read.thenApply(result -> {
      through = result.through();
      denial = visitPlan(result.value());
      return true;
    });
  }

  /** Returns the denial that holds unless a further plan is read. */
  private ClearanceAnswer.@Nullable Denial visitPlan(PlanState state) {
    DecidedPlan decided = state.decided();

    if (decided == null) {
      return ClearanceAnswer.Denial.NOT_ADMITTED;
    }
    firstPosition = planIds.isEmpty() ? decided.position() : firstPosition;
    lastPosition = decided.position();
    planIds.add(decided.getId());
    if (replacedStartNanos <= TimeUnit.MICROSECONDS.toNanos(decided.getFiledMicros())) {
      startNanos = Math.min(startNanos, replacedStartNanos);
    }
    Plan plan = decided.plan().decodePlan();
    if (replacedPlan != null && PreemptionPlans.withdrawsTarget(plan, replacedPlan)) {
      boolean hasEnded =
          TimeUnit.SECONDS.toNanos(PlanCodec.decodeLatestEndSeconds(replacedPlan.content()))
              <= replica.getTimeNanos();
      return hasEnded ? ClearanceAnswer.Denial.ENDED : ClearanceAnswer.Denial.REPLACED;
    }
    if (!plan.operator().equals(operator)) {
      return ClearanceAnswer.Denial.NOT_ADMITTED;
    }
    if (decided.verdict().status() != Status.ADMITTED) {
      if (plan.isEmergency() && plan.replaces().isEmpty()) {
        addPreemptionIds(plan);
      }
      return ClearanceAnswer.Denial.NOT_ADMITTED;
    }
    unreadIds.clear();
    if (plan.findFlightWindow() instanceof Window window) {
      if (state.replacedBy() instanceof PlanId replacementId) {
        replacedPlan = decided.plan();
        replacedStartNanos = window.startNanos();
        unreadIds.add(replacementId);
      } else {
        activePlan = decided;
        startNanos = Math.min(startNanos, window.startNanos());
      }
    }
    return null;
  }

  /** Adds the plans that {@code submit --preempt} files after the exclusion of {@code plan}. */
  private void addPreemptionIds(Plan plan) {
    int retryCount = plan.options().retryCount();
    List<PlanId> targets = plan.options().annotations().preemptionTargets();
    if (!targets.isEmpty()) {
      unreadIds.add(
          PlanCodec.encodePlan(PreemptionPlans.createPlan(plan, retryCount, targets), airspace)
              .id());
    }
    unreadIds.add(
        PlanCodec.encodePlan(PreemptionPlans.createPlan(plan, retryCount + 1, List.of()), airspace)
            .id());
  }
}
