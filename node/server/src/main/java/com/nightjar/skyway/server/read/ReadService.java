package com.nightjar.skyway.server.read;

import com.nightjar.skyway.analysis.explanation.Explainer;
import com.nightjar.skyway.analysis.explanation.Explanation;
import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.OccupancyEntries;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.RoutingAnswer;
import com.nightjar.skyway.api.RoutingRequest;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.configuration.ConfigurationService;
import com.nightjar.skyway.server.configuration.LayoutService;
import com.nightjar.skyway.server.configuration.SalvageGuard;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.UnknownPlanException;
import com.nightjar.skyway.server.security.Caller;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads of one plan, of occupancy and of the state's summary. */
public final class ReadService {
  /** An explanation, and the applied set of the read that found the plan. */
  public record ExplainedPlan(
      Explanation explanation, @Nullable PlanId replacedBy, AppliedSet appliedSet) {}

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final SalvageGuard salvage;
  private final AnalysisRunner analyses;
  private final LayoutService layouts;
  private final long originPosition;
  private final Disclosure disclosure;
  private final ClosureFinder closures;
  private final ConfigurationService configurations;

  public ReadService(
      SalvageGuard salvage,
      Supplier<Airspace> airspace,
      ApiConfig config,
      ReplicaCalls replica,
      ConfigurationService configurations,
      AnalysisRunner analyses) {
    this.airspace = airspace;
    this.configurations = configurations;
    layouts = config.layouts();
    originPosition = config.originPosition();
    closures = new ClosureFinder(airspace, replica);
    disclosure = new Disclosure(airspace, replica);
    this.analyses = analyses;

    this.replica = replica;
    this.salvage = salvage;
  }

  public CompletableFuture<PlanAnswer> getPlan(RequestContext context, PlanId id) {
    return RemovedPlans.reportRemoval(
        replica,
        context,
        id,
        readPlanState(context, id).thenCompose(result -> createPlanAnswer(context, id, result)));
  }

  /** Explains a decided plan's verdict. Other operators' flights are redacted. */
  public CompletableFuture<ExplainedPlan> explainPlan(RequestContext context, PlanId id) {
    AnalysisService.refuseChange(id);
    return RemovedPlans.reportRemoval(replica, context, id, explainStoredPlan(context, id));
  }

  private CompletableFuture<ExplainedPlan> explainStoredPlan(RequestContext context, PlanId id) {
    return readPlanState(context, id)
        .thenCompose(result -> {
          DecidedPlan decided = result.value().decided();
          if (decided == null) {
            throw new UnknownPlanException(
                result.value().isPending()
                    ? "plan " + id + " is pending and has no verdict to explain"
                    : describeUnknownPlan(id),
                createAppliedSet(result));
          }
          context.caller().authorizeReading(decided);
          return configurations
              .awaitConfiguration(
                  decided.verdict().conflict() == null ? Positions.ORIGIN : decided.position())
              .thenCompose(_ -> disclosure.redactReplacement(context, result.value().replacedBy()))
              .thenCompose(replacedBy ->
                  analyses.runAnalysis(
                      context,
                      () ->
                          readRelatedPlans(context, decided)
                              .thenApply(related -> requireRelatedPlans(decided, related)),
                      related ->
                          new ExplainedPlan(
                              Explainer.explainPlan(
                                  decided,
                                  related,
                                  configurations.getRules(),
                                  member -> Disclosure.isIdVisible(context.caller(), member),
                                  originPosition),
                              replacedBy,
                              createAppliedSet(result))));
        });
  }

  /** Returns an answer whose entries are converted on access. */
  public CompletableFuture<OccupancyAnswer> getOccupancy(RequestContext context, AreaRequest area) {
    context.caller().authorizeReading();
    PlanValidator.requireLimit("cells", area.cells().size(), PlanValidator.MAX_QUERY_CELL_COUNT);
    PlanValidator.validateArea(area.cells(), area.window(), airspace.get());
    return replica
        .runQuery(context, new Query.Occupancy(area.cells(), area.window()))
        .thenCompose(result -> {
          List<OccupancyAnswer.Entry> entries =
              new OccupancyEntries(result.value().entries(), airspace.get());
          AppliedSet appliedSet = AppliedSet.of(result.through());
          return result.value().mayBeClosed()
              ? closures
                  .findClosures(context, area, ReadBound.ofExact(result.through()), _ -> true)
                  .thenApply(closed -> new OccupancyAnswer(entries, closed.value(), appliedSet))
              : CompletableFuture.completedFuture(new OccupancyAnswer(entries, appliedSet));
        });
  }

  public CompletableFuture<StateAnswer> getState(RequestContext context) {
    return replica
        .runQuery(context, new Query.State())
        .thenApply(result -> {
          StateSummary summary = result.value();
          return new StateAnswer(
              summary.admittedCount(),
              summary.excludedCount(),
              summary.quarantinedCount(),
              summary.formatDigest(),
              AppliedSet.of(result.through()));
        });
  }

  public RoutingAnswer routeCells(RoutingRequest request) {
    PlanValidator.requireLimit("cells", request.cells().size(), PlanValidator.MAX_QUERY_CELL_COUNT);
    CellSet cells = CellSet.of(request.cells().stream().mapToLong(Long::longValue).toArray());
    PlanValidator.validateArea(cells, Window.ofSeconds(0, 1), airspace.get());
    ShardMap shardMap = layouts.getServingLayout().shardMap();
    return new RoutingAnswer(
        request.cells().stream().map(cell -> shardMap.getShard(Zones.getCellZone(cell))).toList());
  }

  private CompletableFuture<ReadResult<PlanState>> readPlanState(
      RequestContext context, PlanId id) {
    context.caller().authorizeReading();
    return replica
        .runQuery(context, new Query.StoredPlan(id))
        .thenCompose(stored ->
            stored.value().decided() != null
                ? CompletableFuture.completedFuture(stored)
                // A successor layout may answer this query, so it repeats the mode LATEST.
                : replica.runQuery(context.withSession(stored.through()), new Query.PlanById(id)))
        .thenApply(result -> {
          PlanState state = result.value();
          boolean mayChange =
              state.decided() == null
                  ? !state.isPending()
                  : state.decided().verdict().status() == Status.ADMITTED
                      && state.replacedBy() == null;
          context.requireCurrent(result.isStale() && mayChange);
          return result;
        });
  }

  private String describeUnknownPlan(PlanId id) {
    return "no plan has id "
        + id.formatDigits()
        + (replica.getArchive().stubsAfter() == Positions.ORIGIN
            ? ""
            : ", unless it is in an archive of 0.2.0");
  }

  private Map<PlanId, PlanState> requireRelatedPlans(
      DecidedPlan decided, Map<PlanId, PlanState> related) {
    boolean isComplete =
        related.keySet().containsAll(Explainer.listRelatedIds(decided))
            && related.values().stream().allMatch(state -> state.decided() != null);
    if (!isComplete && !replica.getArchivedRange().isEmpty()) {
      throw replica.getArchivedRange().createError("the explanation needs an archived plan");
    }
    return related;
  }

  /** Reads the core, or the inactive target with its replacement. */
  private CompletableFuture<Map<PlanId, PlanState>> readRelatedPlans(
      RequestContext context, DecidedPlan decided) {
    ReadBound bound = ReadBound.ofSession(decided.position());
    PlanId target =
        decided.verdict().conflict() == null ? null : decided.verdict().conflict().target();
    if (target != null) {
      return replica
          .runStep(context, new Query.PlanById(target), bound, /* isContinuation= */ true)
          .thenCompose(result ->
              disclosure
                  .redactReplacement(context, result.value().replacedBy())
                  .thenApply(replacedBy ->
                      Map.of(
                          target,
                          new PlanState(
                              result.value().decided(),
                              result.value().pendingPosition(),
                              replacedBy))));
    }
    Map<PlanId, PlanState> stateById = new ConcurrentHashMap<>();
    AtomicLong byteCount = new AtomicLong();
    return replica
        .visitNamedPlans(
            context,
            Explainer.listRelatedIds(decided),
            bound,
            plan -> {
              context.reserveResponse(byteCount.addAndGet(plan.plan().content().length));
              stateById.put(plan.getId(), new PlanState(plan, null));
            })
        .thenApply(_ -> stateById);
  }

  private CompletableFuture<PlanAnswer> createPlanAnswer(
      RequestContext context, PlanId id, ReadResult<PlanState> result) {
    DecidedPlan decided = result.value().decided();
    AppliedSet appliedSet = createAppliedSet(result);
    if (decided == null) {
      if (!result.value().isPending()) {
        throw new UnknownPlanException(describeUnknownPlan(id), appliedSet);
      }
      String session =
          Positions.formatPosition(Math.max(context.session(), result.value().pendingPosition()));
      PlanAnswer pending =
          new PlanAnswer(
              id,
              null,
              PlanStatus.PENDING,
              null,
              null,
              null,
              null,
              session,
              null,
              null,
              null,
              null,
              null,
              null,
              appliedSet);
      return CompletableFuture.completedFuture(pending);
    }
    Caller caller = context.caller();
    if (!caller.mayRead(decided)
        && !(Disclosure.hasPublicConstraints(decided) && Disclosure.isIdVisible(caller, decided))) {
      caller.authorizeReading(decided);
    }
    PlanId replacedBy = result.value().replacedBy();
    // The answer omits the replacement's position, so its upper bound will do.
    Replacement replacement =
        replacedBy == null ? null : new Replacement(replacedBy, result.through());
    return disclosure
        .redactRecords(context, List.of(new PlanRecord(decided, replacement)))
        .thenCompose(records -> {
          ListedPlan plan = ListedPlan.of(records.getFirst(), airspace.get(), true);
          String session = salvage.formatSession(Math.max(context.session(), decided.position()));
          return AmendmentChain.followChain(
                  replica,
                  context,
                  caller.mayRead(decided)
                      ? AmendmentChain.findStart(id, replacedBy, plan.conflict())
                      : null,
                  Math.max(result.through(), decided.position()))
              .thenCombine(
                  Reviews.findReview(replica, context, decided, result.through()),
                  (chain, review) ->
                      new PlanAnswer(
                          id,
                          plan.originalId(),
                          plan.status(),
                          plan.active(),
                          plan.position(),
                          plan.filedAt(),
                          plan.decidedAt(),
                          session,
                          plan.conflict(),
                          plan.plan(),
                          plan.evidence(),
                          plan.replacedBy(),
                          chain.current(),
                          review,
                          chain.includePlan(decided)));
        });
  }

  /**
   * No undecided plan below a decided one can change its verdict, and its replacements are above
   * it. So {@code through} may reach its position, which includes all that the verdict depends on.
   */
  private static AppliedSet createAppliedSet(ReadResult<PlanState> result) {
    DecidedPlan decided = result.value().decided();
    return AppliedSet.of(
        decided == null ? result.through() : Math.max(result.through(), decided.position()));
  }
}
