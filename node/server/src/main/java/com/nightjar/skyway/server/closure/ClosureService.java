package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.ClosureAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RequestTime;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.read.ReadService;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.UnknownPlanException;
import com.nightjar.skyway.server.request.Workers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Closes areas so that any number of repetitions leave one freeze to cancel. */
public final class ClosureService {
  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final PlanService plans;
  private final ReadService reads;
  private final Workers workers;

  public ClosureService(
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      PlanService plans,
      ReadService reads,
      Workers workers) {
    this.airspace = airspace;
    this.replica = replica;
    this.plans = plans;
    this.reads = reads;
    this.workers = workers;
  }

  /** {@code asOfNanos} is the service time at which the request was first sent, or null for now. */
  public CompletableFuture<PlanAnswer> closeArea(
      RequestContext context, Plan plan, @Nullable Long asOfNanos) {
    if (Closures.findOnlyFreeze(plan) == null || !plan.replaces().isEmpty()) {
      throw RequestException.createInvalid(
          "expected a plan with one constraint, a freeze, and without reservations and replaces");
    }
    Airspace current = airspace.get();
    PlanValidator.validatePlan(plan, current);
    context.caller().authorizeFiling(plan);
    RequestTime time = RequestTimes.createRequestTime(replica, context, asOfNanos);
    return new ClosureFiling(
            current, replica, plans, reads, workers.getExecutor(context), context, plan, time)
        .closeArea()
        .thenApply(answer -> {
          if (answer.replacedBy() != null
              && asOfNanos == null
              && RequestTimes.isArrivalUnknown(context)) {
            throw new RequestException(
                ErrorCode.UNAVAILABLE,
                "the area was reopened while this node was paused, and the request has no as_of that shows which was later; send it again to close the area");
          }
          return answer;
        });
  }

  /**
   * Yields the plans to cancel in place of {@code id}: the last of its chain of replacements, and
   * the freeze of any concurrent request that failed before it merged the two.
   */
  public CompletableFuture<ClosureAnswer> getClosure(RequestContext context, PlanId id) {
    context.caller().authorizeReading();
    CompletableFuture<List<PlanId>> targets =
        replica
            .runQuery(context.withConsistency(Consistency.LATEST), new Query.PlanById(id))
            .thenComposeAsync(
                result -> {
                  if (!(result.value().decided() instanceof DecidedPlan decided)) {
                    throw new UnknownPlanException(
                        "no decided plan has id " + id, AppliedSet.of(result.through()));
                  }
                  context.caller().authorizeReading(decided);
                  Plan plan = decided.plan().decodePlan();
                  return Closures.findOnlyFreeze(plan) == null
                      ? followReplacement(
                          context, plan, result.value().replacedBy(), result.through(), List.of(id))
                      : listConcurrentVersions(context, decided, result.through())
                          .thenCompose(listing -> selectTargets(context, id, plan, listing));
                },
                workers.getExecutor(context));
    replica.flushRequests();
    return RemovedPlans.reportRemoval(replica, context, id, targets.thenApply(ClosureAnswer::new));
  }

  /** Waits for the leases of the requests that may have missed the first version of the chain. */
  private CompletableFuture<ClosureVersions.Listing> listConcurrentVersions(
      RequestContext context, DecidedPlan closure, long position) {
    ClosureVersions versions =
        new ClosureVersions(replica, workers.getExecutor(context), closure.plan());
    return versions
        .listVersions(context, position)
        .thenCompose(listing -> {
          long leaseEnd =
              findLastVersion(closure.getId(), listing.versionById()) instanceof ClosureVersion last
                  ? last.getLeaseEnd(ClosureVersion.MAX_LEASE_MICROS)
                  : Positions.ORIGIN;
          return leaseEnd > listing.through()
              ? awaitClock(context, leaseEnd)
                  .thenCompose(_ -> versions.listVersions(context, leaseEnd))
              : CompletableFuture.completedFuture(listing);
        });
  }

  /** A read that waited for {@code position} itself could exceed the replica's timeout. */
  private CompletableFuture<?> awaitClock(RequestContext context, long position) {
    long delayMicros =
        Math.clamp(
            Positions.getMicros(position) - Positions.getMicros(replica.getClockPosition()),
            0,
            ClosureVersion.MAX_LEASE_MICROS);
    return CompletableFuture.runAsync(
        () -> {},
        CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS, context.executor()));
  }

  private CompletableFuture<List<PlanId>> selectTargets(
      RequestContext context, PlanId id, Plan plan, ClosureVersions.Listing listing) {
    if (!(findLastVersion(id, listing.versionById()) instanceof ClosureVersion last)) {
      return CompletableFuture.completedFuture(List.of(id));
    }
    Replacement replacement = last.replacement();
    List<PlanId> activeIds =
        listing.versionById().values().stream()
            // A freeze that follows the reopening is another closure.
            .filter(version ->
                version.isActive()
                    && (replacement == null || version.position() < replacement.position()))
            .filter(version ->
                plan.isContingency()
                    ? version.window().overlapsWindow(last.window())
                    : version.isConcurrentWith(last))
            .map(ClosureVersion::id)
            .toList();
    return followReplacement(
        context,
        plan,
        replacement == null ? null : replacement.id(),
        listing.through(),
        activeIds.isEmpty() ? List.of(last.id()) : activeIds);
  }

  private static @Nullable ClosureVersion findLastVersion(
      PlanId id, Map<PlanId, ClosureVersion> versionById) {
    ClosureVersion last = versionById.get(id);
    while (last != null
        && last.replacement() instanceof Replacement next
        && versionById.containsKey(next.id())) {
      last = versionById.get(next.id());
    }
    return last;
  }

  /**
   * Yields {@code targets}, unless the plan {@code nextId} continues the closure {@code plan} with
   * other cells or labels, as a sync of zones does.
   */
  private CompletableFuture<List<PlanId>> followReplacement(
      RequestContext context,
      Plan plan,
      @Nullable PlanId nextId,
      long through,
      List<PlanId> targets) {
    if (nextId == null || !Closures.hasOnlyFreezes(plan)) {
      return CompletableFuture.completedFuture(targets);
    }
    return replica
        .readDecidedPlans(context, List.of(nextId), ReadBound.ofSession(through))
        .thenComposeAsync(
            planById ->
                planById.get(nextId) instanceof DecidedPlan decided
                        && decided.plan().decodePlan() instanceof Plan next
                        && next.operator().equals(plan.operator())
                        && Closures.hasOnlyFreezes(next)
                    ? getClosure(context, nextId).thenApply(ClosureAnswer::plans)
                    : CompletableFuture.completedFuture(targets),
            workers.getExecutor(context));
  }
}
