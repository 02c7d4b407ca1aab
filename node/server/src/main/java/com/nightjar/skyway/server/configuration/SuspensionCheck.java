package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Checks a suspended operator's plan. It may concern only flights that have started, and add
 * airspace only for an exit.
 */
public final class SuspensionCheck {
  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Airspace airspace;
  private final Plan plan;

  public SuspensionCheck(
      ReplicaCalls replica, RequestContext context, Airspace airspace, Plan plan) {
    this.replica = replica;
    this.context = context;
    this.airspace = airspace;
    this.plan = plan;
  }

  public static boolean namesFlight(Plan plan) {
    return plan.isContingency() || !plan.replaces().isEmpty();
  }

  public CompletableFuture<?> checkPlan() {
    List<PlanId> ids =
        Stream.concat(plan.replaces().stream(), Stream.ofNullable(plan.options().contingencyFor()))
            .distinct()
            .toList();
    return replica
        .readDecidedPlans(context, ids, context.withConsistency(Consistency.LATEST).getBound())
        .thenCompose(planById -> {
          requirePermitted(planById.size() == ids.size());
          List<Plan> targets =
              planById.values().stream().map(named -> named.plan().decodePlan()).toList();
          requirePermitted(
              targets.stream().allMatch(target -> target.operator().equals(plan.operator()))
                  && addsNoConstraint(targets));
          return new ExitCheck(replica, context, airspace, plan)
              .addsOnlyExit(targets)
              .thenAccept(this::requirePermitted)
              .thenCompose(_ ->
                  Futures.visitAll(
                      planById.values().stream()
                          .filter(named -> !named.plan().decodePlan().isContingency())
                          .iterator(),
                      this::hasStarted));
        })
        .thenAccept(this::requirePermitted);
  }

  private boolean addsNoConstraint(List<Plan> targets) {
    return plan.isContingency()
        || plan.constraints().stream().allMatch(constraint -> isRepeated(constraint, targets));
  }

  private static boolean isRepeated(Constraint constraint, List<Plan> targets) {
    return targets.stream()
        .anyMatch(target ->
            Amendments.clipConstraints(target.constraints(), constraint.window().startNanos())
                .contains(constraint));
  }

  private CompletableFuture<Boolean> hasStarted(DecidedPlan flight) {
    FlightStarts starts = new FlightStarts(replica.getTimeNanos());
    starts.addFlight(flight.getId(), flight.plan().decodePlan(), flight.getFiledMicros());
    return Futures.repeatStep(() -> readNextVersion(starts))
        .thenApply(_ -> starts.hasStarted(flight.getId()));
  }

  private CompletableFuture<Boolean> readNextVersion(FlightStarts starts) {
    if (!(starts.findNextTarget() instanceof PlanId id)) {
      return CompletableFuture.completedFuture(false);
    }
    return replica
        .readDecidedPlans(
            context, List.of(id), context.withConsistency(Consistency.LATEST).getBound())
        .thenApply(planById -> {
          if (planById.get(id) instanceof DecidedPlan version) {
            starts.addTarget(version.plan().decodePlan(), version.getFiledMicros());
          } else {
            starts.skipArchivedTarget();
          }
          return true;
        });
  }

  private void requirePermitted(boolean isPermitted) {
    if (!isPermitted) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "operator \"%s\" is suspended; it can only shorten a flight that has started, or file its exit or contingency"
              .formatted(plan.operator()));
    }
  }
}
