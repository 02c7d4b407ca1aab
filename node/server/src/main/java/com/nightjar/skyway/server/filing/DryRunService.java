package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.read.AmendmentChain;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks plans without filing them. */
public final class DryRunService {
  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final PlanService plans;
  private final Disclosure disclosure;

  DryRunService(Supplier<Airspace> airspace, ReplicaCalls replica, PlanService plans) {
    this.airspace = airspace;
    this.replica = replica;
    this.plans = plans;
    disclosure = new Disclosure(airspace, replica);
  }

  /** Returns the verdict that {@code plan} would get now, and saves nothing. */
  public CompletableFuture<CheckAnswer> checkPlan(RequestContext context, Plan plan) {
    return PlanService.needsAnnotations(plan)
        ? plans
            .resolveAnnotations(context, context.caller().withDryRunScopes(), plan)
            .thenCompose(resolved -> plans.flushAfter(checkResolvedPlan(context, resolved)))
        : checkResolvedPlan(context, plan);
  }

  private CompletableFuture<CheckAnswer> checkResolvedPlan(RequestContext context, Plan plan) {
    EncodedPlan encodedPlan = plans.encodePermittedPlan(context.caller().withDryRunScopes(), plan);

    CompletableFuture<?> check = plans.startSuspensionCheck(context, plan);
    return (check == null ? CompletableFuture.allOf() : check)
        .thenCompose(_ -> authorizeTargets(context, plan))
        .thenCompose(targets -> {
          // An engine takes a target above the dry run's position for inactive.
          long session =
              targets.stream()
                  .mapToLong(DecidedPlan::position)
                  .reduce(context.session(), Math::max);
          return runDryRun(
              context.withSession(session), plan, createDryRun(plan, encodedPlan, targets));
        });
  }

  private CompletableFuture<CheckAnswer> runDryRun(
      RequestContext context, Plan plan, Query.DryRun dryRun) {
    return plans
        .runDryRun(context, plan, dryRun)
        .thenCompose(result ->
            disclosure
                .redactVerdict(context, result.value(), result.through())
                .thenCombine(
                    resolveId(context, dryRun.plan(), result.through()),
                    (verdict, saved) -> {
                      PlanStatus status = PlanStatus.of(verdict.status());
                      PlanId replacedBy = saved.replacedBy();
                      context.requireCurrent(
                          result.isStale() && status == PlanStatus.ADMITTED && replacedBy == null);
                      return new CheckAnswer(
                          saved.id(),
                          saved.originalId(),
                          false,
                          status,
                          status.getActiveField(replacedBy),
                          ConflictAnswer.of(verdict, airspace.get()),
                          replacedBy,
                          null,
                          AppliedSet.of(result.through()));
                    })
                .thenCompose(answer -> addCurrent(context, plan, answer, result.through())));
  }

  /** Repeats the dry run of {@code plan} if its chain needs a position above {@code through}. */
  private CompletableFuture<CheckAnswer> addCurrent(
      RequestContext context, Plan plan, CheckAnswer answer, long through) {
    PlanId start = AmendmentChain.findStart(answer.id(), answer.replacedBy(), answer.conflict());
    CompletableFuture<@Nullable PlanId> replacement =
        disclosure.redactReplacement(context, answer.replacedBy());
    return AmendmentChain.followChain(replica, context, start, through)
        .thenCompose(chain ->
            chain.getThrough() > through
                ? plans.flushAfter(checkResolvedPlan(context.withSession(chain.getThrough()), plan))
                : replacement.thenApply(replacedBy ->
                    new CheckAnswer(
                        answer.id(),
                        answer.originalId(),
                        false,
                        answer.status(),
                        answer.active(),
                        answer.conflict(),
                        replacedBy,
                        chain.current(),
                        chain.appliedSet())));
  }

  /** Yields the id that a submission of {@code plan} would report at {@code position}. */
  public CompletableFuture<PlanId> resolvePlanId(RequestContext context, Plan plan, long position) {
    return plans
        .flushAfter(resolveId(context, PlanCodec.encodePlan(plan, airspace.get()), position))
        .thenApply(ResolvedId::id);
  }

  private record ResolvedId(PlanId id, PlanId originalId, @Nullable PlanId replacedBy) {}

  /** Yields the id that {@code plan} has at {@code position}, or would get there. */
  private CompletableFuture<ResolvedId> resolveId(
      RequestContext context, EncodedPlan plan, long position) {
    Airspace current = airspace.get();
    Map<PlanId, PlanState> states = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            PlanIdentity.listLookupIds(plan, current).stream()
                .map(id ->
                    replica
                        .runQuery(context, new Query.PlanById(id), ReadBound.ofExact(position))
                        .thenAccept(result -> states.put(id, result.value())))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          Function<PlanId, @Nullable DecidedPlan> findById =
              id -> Objects.requireNonNull(states.get(id)).decided();
          if (PlanIdentity.findSavedPlan(plan, current, findById) instanceof DecidedPlan saved) {
            return new ResolvedId(
                saved.getId(),
                OriginalIds.getOriginalId(saved.plan()),
                Objects.requireNonNull(states.get(saved.getId())).replacedBy());
          }
          PlanId newId = PlanIdentity.selectNewId(plan, current, findById);
          return new ResolvedId(
              newId, OriginalIds.getOriginalId(new EncodedPlan(newId, plan.content())), null);
        });
  }

  public Query.DryRun createDryRun(Plan plan, EncodedPlan encoded, List<DecidedPlan> targets) {
    List<EncodedPlan> targetPlans = targets.stream().map(DecidedPlan::plan).toList();
    return new Query.DryRun(
        OriginalIds.annotatePlan(encoded, targets),
        Arrays.stream(Zones.listPlanZones(encoded.id(), plan, targetPlans, airspace.get()))
            .boxed()
            .toList());
  }

  /** Returns the targets. One is reported as unknown only once a majority has confirmed that. */
  public CompletableFuture<List<DecidedPlan>> authorizeTargets(RequestContext context, Plan plan) {
    return replica
        .readDecidedPlans(
            context, plan.replaces(), new ReadBound(context.session(), ReadBound.Mode.LATEST))
        .thenApply(targets ->
            plan.replaces().stream()
                .map(id -> {
                  DecidedPlan target = targets.get(id);
                  if (target == null && !replica.getArchivedRange().isEmpty()) {
                    throw replica
                        .getArchivedRange()
                        .createError(
                            "replaces has " + id + ", which is archived or was never saved");
                  }
                  if (target == null) {
                    throw new RequestException(
                        ErrorCode.NOT_FOUND,
                        "replaces has " + id + ", which is not a decided plan");
                  }
                  context.caller().authorizeReplacing(target);
                  return target;
                })
                .toList());
  }
}
