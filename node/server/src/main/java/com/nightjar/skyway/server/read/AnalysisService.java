package com.nightjar.skyway.server.read;

import com.nightjar.skyway.analysis.CertificateAnswer;
import com.nightjar.skyway.analysis.InstanceCertificate;
import com.nightjar.skyway.analysis.PlanSlicer;
import com.nightjar.skyway.analysis.RelatedPlans;
import com.nightjar.skyway.analysis.order.PlanOrder;
import com.nightjar.skyway.analysis.order.PlanOrderAnswer;
import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.configuration.ConfigurationService;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.UnknownPlanException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Serves a plan's certificate and its part of the partial order, from the plans below it. */
public final class AnalysisService {
  private static final int MAX_RELATED_COUNT = 10_000;
  private static final int MAX_RELATED_BYTES = 4 << 20;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final AnalysisRunner analyses;
  private final ConfigurationService configurations;

  public AnalysisService(
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      ConfigurationService configurations,
      AnalysisRunner analyses) {
    this.airspace = airspace;
    this.configurations = configurations;
    this.replica = replica;
    this.analyses = analyses;
  }

  public CompletableFuture<CertificateAnswer> getCertificate(RequestContext context, PlanId id) {
    return analyzePlan(
        context,
        id,
        (plan, related) -> {
          if (!plan.evidence().path().hasPassedGuard()) {
            throw new RequestException(
                ErrorCode.NOT_FOUND,
                "plan %s has no certificate: it did not pass the guard on this replica"
                    .formatted(id));
          }
          return new CertificateAnswer(
              InstanceCertificate.of(plan, related, createSlicer(context)),
              context.caller().mayReadAll()
                  ? related.stream().map(CertificateAnswer.Member::of).toList()
                  : null,
              AppliedSet.of(plan.position()));
        });
  }

  public CompletableFuture<PlanOrderAnswer> getOrder(RequestContext context, PlanId id) {
    return analyzePlan(
        context,
        id,
        (plan, related) -> {
          Set<PlanId> visibleIds =
              related.stream()
                  .filter(other -> Disclosure.isIdVisible(context.caller(), other))
                  .map(DecidedPlan::getId)
                  .collect(Collectors.toSet());
          return new PlanOrderAnswer(
              PlanOrder.of(plan, related, createSlicer(context)).redactIds(visibleIds::contains),
              AppliedSet.of(plan.position()));
        });
  }

  static void refuseChange(PlanId id) {
    if (id.isChange()) {
      throw new RequestException(ErrorCode.NOT_FOUND, "no flight or constraint has id " + id);
    }
  }

  private PlanSlicer createSlicer(RequestContext context) {
    return new PlanSlicer(airspace.get(), context::requireOpen);
  }

  private <T> CompletableFuture<T> analyzePlan(
      RequestContext context,
      PlanId id,
      BiFunction<DecidedPlan, List<DecidedPlan>, T> createResponse) {
    context.caller().authorizeReading();
    refuseChange(id);
    CompletableFuture<T> answer =
        replica
            .runQuery(context, new Query.PlanById(id))
            .thenCompose(result -> {
              DecidedPlan plan = result.value().decided();
              if (plan == null) {
                context.requireCurrent(result.isStale());
                throw new UnknownPlanException(
                    "no decided plan has id " + id, AppliedSet.of(result.through()));
              }
              context.caller().authorizeReading(plan);
              return analyses.runAnalysis(
                  context,
                  () ->
                      RelatedPlans.collectPlans(
                              plan, airspace.get(), new StoreSource(context, plan))
                          .thenCombineAsync(
                              configurations.awaitConfiguration(plan.position()),
                              (related, configuration) ->
                                  RelatedPlans.addRuleChanges(
                                      plan, related, configuration, airspace.get()),
                              analyses.getExecutor()),
                  related -> createResponse.apply(plan, related));
            });
    return RemovedPlans.reportRemoval(replica, context, id, answer);
  }

  /** Reads the stores at one position, within the limits of one request. Its scans run in turn. */
  private final class StoreSource implements RelatedPlans.Source {
    private final RequestContext context;
    private final ReadBound bound;
    private final long horizonNanos;
    private final List<PlanRecord> records = new ArrayList<>();
    private long byteCount;

    StoreSource(RequestContext context, DecidedPlan plan) {
      this.context = context;
      bound = ReadBound.ofExact(plan.position());
      // Cells matter only while a lower flight reserves them. The factor allows for the clock of
      // the node that checked its end.
      horizonNanos =
          TimeUnit.MICROSECONDS.toNanos(
                  Math.max(plan.getFiledMicros(), Positions.getMicros(plan.position())))
              + TimeUnit.SECONDS.toNanos(2 * PlanValidator.MAX_FUTURE_SECONDS);
    }

    @Override
    public CompletableFuture<List<PlanRecord>> listAreaPlans(
        CellSet cells, List<String> corridors, Window window) {
      List<PlanFilter> filters = new ArrayList<>();
      if (cells.size() > 0 && window.startNanos() < horizonNanos) {
        filters.add(
            new PlanFilter.InArea(
                cells, new Window(window.startNanos(), Math.min(window.endNanos(), horizonNanos))));
      }
      if (!corridors.isEmpty()) {
        filters.add(new PlanFilter.OnCorridors(corridors, window));
      }
      return finishScan(
          Futures.visitAll(
              filters.iterator(),
              filter ->
                  replica.scanListing(
                      context,
                      new Query.Listing(
                          filter, Positions.ORIGIN, bound.position(), ReplicaCalls.STEP_PLAN_COUNT),
                      bound,
                      this::addRecord)));
    }

    @Override
    public CompletableFuture<List<PlanRecord>> readPlans(List<PlanId> ids) {
      int expectedCount = records.size() + ids.size();
      return finishScan(
              replica.scanKeys(context, ids, PlanFilter.ByIds::new, bound, this::addRecord))
          .thenApply(found -> {
            ArchivedRange archived = replica.getArchivedRange();
            if (!archived.isEmpty()
                && (found.size() < expectedCount || bound.position() <= archived.through())) {
              throw archived.createError("the analysis needs an archived plan");
            }
            return found;
          });
    }

    private boolean addRecord(PlanRecord record) {
      records.add(record);
      byteCount += record.decided().plan().content().length;
      return records.size() <= MAX_RELATED_COUNT && byteCount <= MAX_RELATED_BYTES;
    }

    /** Returns the records of all scans so far. */
    private CompletableFuture<List<PlanRecord>> finishScan(CompletableFuture<Boolean> scan) {
      return scan.thenApplyAsync(
          isComplete -> {
            if (!isComplete) {
              throw RequestException.createLimitExceeded(
                  "the plan shares airspace with more than the limit of %d lower plans or %d bytes of them",
                  MAX_RELATED_COUNT, MAX_RELATED_BYTES);
            }
            return List.copyOf(records);
          },
          analyses.getExecutor());
    }
  }
}
