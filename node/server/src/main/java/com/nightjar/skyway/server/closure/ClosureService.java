package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.ClosureAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.server.closure.ClosureVersions.Version;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.read.ReadService;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.UnknownPlanException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Closes areas so that any number of repetitions leave one freeze to cancel. */
public final class ClosureService {
  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final PlanService plans;
  private final ReadService reads;
  private final Executor workers;

  public ClosureService(
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      PlanService plans,
      ReadService reads,
      Executor workers) {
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
    long sentNanos = Objects.requireNonNullElse(asOfNanos, replica.getTimeNanos());
    return new ClosureFiling(current, replica, plans, reads, workers, context, plan, sentNanos)
        .closeArea();
  }

  /**
   * Yields the plans to cancel in place of {@code id}: its last extension or change of permits, and
   * the freeze of any concurrent request that failed before it merged the two.
   */
  public CompletableFuture<ClosureAnswer> getClosure(RequestContext context, PlanId id) {
    context.caller().authorizeReading();
    CompletableFuture<List<Version>> versions =
        replica
            .runQuery(context.withConsistency(Consistency.LATEST), new Query.PlanById(id))
            .thenComposeAsync(
                result -> {
                  if (!(result.value().decided() instanceof DecidedPlan decided)) {
                    throw new UnknownPlanException(
                        "no decided plan has id " + id, AppliedSet.of(result.through()));
                  }
                  context.caller().authorizeReading(decided);
                  return Closures.findOnlyFreeze(decided.plan().decodePlan()) == null
                      ? CompletableFuture.completedFuture(List.of())
                      : new ClosureVersions(replica, decided.plan(), /* ignoresPermits= */ true)
                          .listVersions(context, result.through());
                },
                workers);
    return RemovedPlans.reportRemoval(
        replica, context, id, versions.thenCompose(found -> selectTargets(context, id, found)));
  }

  private CompletableFuture<ClosureAnswer> selectTargets(
      RequestContext context, PlanId id, List<Version> versions) {
    Version last = null;
    PlanId nextId = id;
    for (Version version : versions) {
      if (version.id().equals(nextId)) {
        last = version;
        nextId = version.replacement() instanceof Replacement next ? next.id() : null;
      }
    }
    if (last == null) {
      return CompletableFuture.completedFuture(new ClosureAnswer(List.of(id)));
    }
    // Later versions of a declaration may lie wholly after the window of the first.
    if (!last.id().equals(id)) {
      return getClosure(context, last.id());
    }
    Window window = last.window();
    // A freeze that follows the reopening is another closure.
    long reopeningPosition =
        last.replacement() instanceof Replacement reopening ? reopening.position() : Long.MAX_VALUE;
    List<PlanId> activeIds =
        versions.stream()
            .filter(version -> version.position() < reopeningPosition)
            .filter(version ->
                version.isActive() && (version.isDeclaration() || version.isConcurrentWith(window)))
            .map(Version::id)
            .toList();
    return CompletableFuture.completedFuture(
        new ClosureAnswer(activeIds.isEmpty() ? List.of(id) : activeIds));
  }
}
