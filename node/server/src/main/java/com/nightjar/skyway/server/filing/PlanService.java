package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.server.admission.AdmissionGate;
import com.nightjar.skyway.server.admission.RequestCost;
import com.nightjar.skyway.server.configuration.ConfigurationService;
import com.nightjar.skyway.server.configuration.LayoutService;
import com.nightjar.skyway.server.configuration.RetentionGuard;
import com.nightjar.skyway.server.configuration.SalvageGuard;
import com.nightjar.skyway.server.configuration.SuspensionCheck;
import com.nightjar.skyway.server.read.AmendmentChain;
import com.nightjar.skyway.server.read.ClearanceReader;
import com.nightjar.skyway.server.read.StatusAnswer;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Files and checks plans. An invalid or forbidden plan raises {@link RequestException} at once. */
public final class PlanService {
  public static final long DEFAULT_WAIT_MILLIS = 10_000;

  /** A longer wait is shortened to this one, so that no request is held without bound. */
  private static final long MAX_WAIT_MILLIS = 600_000;

  private static final long CLOSURE_READ_TIMEOUT_MILLIS = 1000;

  private static final long[] LATENCY_BUCKETS_MILLIS = {
    5, 25, 50, 70, 80, 90, 100, 120, 150, 250, 500, 1000, 5000
  };

  private final ReplicaCalls replica;
  private final SalvageGuard salvage;
  private final Supplier<Airspace> airspace;
  private final AdmissionGate admission;
  private final Disclosure disclosure;
  private final ConfigurationService configurations;
  private final RetentionGuard retention;
  private final Timer verdictLatency;

  public PlanService(
      SalvageGuard salvage,
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      AdmissionGate admission,
      ConfigurationService configurations,
      LayoutService layouts,
      MeterRegistry registry) {
    this.airspace = airspace;
    this.admission = admission;
    this.configurations = configurations;

    this.replica = replica;
    this.salvage = salvage;
    retention = new RetentionGuard(replica, configurations, layouts);
    disclosure = new Disclosure(airspace, replica);
    verdictLatency =
        Timer.builder("skyway.api.verdict.latency")
            .description("Time from the receipt of a plan to an answer with its verdict")
            .serviceLevelObjectives(
                LongStream.of(LATENCY_BUCKETS_MILLIS)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
  }

  /** Returns the answer as {@code formatter} converts it, on the context's executor. */
  public <R> CompletableFuture<R> submitPlan(
      RequestContext context, Plan plan, long waitMillis, Function<SubmitAnswer, R> formatter) {
    return submitPlan(context, plan, waitMillis, Long.MAX_VALUE, formatter);
  }

  /** See {@link Submission#until}. */
  public <R> CompletableFuture<R> submitPlan(
      RequestContext context,
      Plan plan,
      long waitMillis,
      long until,
      Function<SubmitAnswer, R> formatter) {

    CompletableFuture<R> answer =
        needsAnnotations(plan)
            ? resolveAnnotations(context, context.caller(), plan)
                .thenCompose(resolved ->
                    flushAfter(submitResolvedPlan(context, resolved, waitMillis, until, formatter)))
            : submitResolvedPlan(context, plan, waitMillis, until, formatter);
    return RemovedPlans.recoverFrom(
        ErrorCode.ARCHIVED,
        answer,
        refusal ->
            RemovedPlans.repeatVerdict(replica, context, plan, airspace.get(), refusal)
                .thenCompose(result -> completeAnswer(context, plan, result, formatter)));
  }

  private static boolean needsAnnotations(Plan plan) {
    return plan.options().annotations().hasObsoleteFields() || SilenceResolver.appliesTo(plan);
  }

  /** Yields {@code plan} with this node's values of the annotations that rules read. */
  private CompletableFuture<Plan> resolveAnnotations(
      RequestContext context, Caller caller, Plan plan) {
    EncodedPlan _ = encodePermittedPlan(caller, plan);
    return SilenceResolver.resolveSilence(
        replica, context, plan.omitObsoleteAnnotations(), airspace.get());
  }

  private <T> CompletableFuture<T> flushAfter(CompletableFuture<T> call) {
    replica.flushRequests();
    return call;
  }

  private <R> CompletableFuture<R> submitResolvedPlan(
      RequestContext context,
      Plan plan,
      long waitMillis,
      long until,
      Function<SubmitAnswer, R> formatter) {
    // The version is read first, so that the home partition notices any change that these checks
    // miss.
    long version = configurations.getVersion();
    context.caller().accessCheck().run();
    EncodedPlan encoded = encodePermittedPlan(context.caller(), plan);
    Airspace current = airspace.get();
    Submission submission =
        Submission.create(
            plan,
            encoded,
            current,
            context.session(),
            context.getRemainingMillis(Math.min(waitMillis, MAX_WAIT_MILLIS)),
            context.caller().getReplacementRights(),
            until,
            version);
    Caller caller = context.caller();
    admission.chargeCaller(
        caller,
        RequestCost.estimatePlan(
            plan, submission.zones().length, current.getConfig().slotSeconds()));
    CompletableFuture<?> zoneCheck = salvage.startFilingCheck(context, plan, encoded);
    CompletableFuture<?> check = startCheck(context, plan, encoded.id());
    if (zoneCheck != null) {
      check = check == null ? zoneCheck : CompletableFuture.allOf(check, zoneCheck);
    }
    CompletableFuture<Acknowledgement> acknowledgement =
        check == null
            ? sendAuthorizedSubmission(context, submission)
            : check.thenCompose(_ -> sendAuthorizedSubmission(context, submission));
    if (plan.options().change() instanceof ConfigurationChange change) {
      acknowledgement =
          acknowledgement.thenCompose(result ->
              configurations.awaitEnforcement(context, change.edit(), result, waitMillis));
    }
    return acknowledgement.thenCompose(result -> completeAnswer(context, plan, result, formatter));
  }

  private <R> CompletableFuture<R> completeAnswer(
      RequestContext context,
      Plan plan,
      Acknowledgement result,
      Function<SubmitAnswer, R> formatter) {
    SubmitAnswer answer = createAnswer(context.caller(), result);
    if (answer.status() != PlanStatus.PENDING) {
      verdictLatency.record(System.nanoTime() - context.arrivalNanos(), TimeUnit.NANOSECONDS);
    }
    if (plan.isEmergency()
        && Boolean.TRUE.equals(answer.active())
        && !plan.reservations().isEmpty()) {
      return addCrossedClosures(context, plan, answer, result.position())
          .thenApplyAsync(formatter, context.executor());
    }
    PlanId start = AmendmentChain.findStart(answer.id(), answer.replacedBy(), answer.conflict());
    // The plan is saved, so a failed read must not be reported as a refusal.
    return start == null
        ? CompletableFuture.completedFuture(formatter.apply(answer))
        : AmendmentChain.findCurrent(replica, context, start, result.position())
            .thenCombine(
                disclosure.redactReplacement(context, answer.replacedBy()),
                (currentId, replacedBy) ->
                    new SubmitAnswer(
                        answer.id(),
                        answer.status(),
                        answer.active(),
                        answer.position(),
                        answer.session(),
                        answer.conflict(),
                        replacedBy,
                        currentId,
                        answer.originalId()))
            .exceptionally(failure -> {
              throw new RequestException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "plan %s is saved, but its flight's current amendment is unknown here; send the same plan again, to any node: %s"
                      .formatted(answer.id(), Failures.getRequestException(failure).getMessage()));
            })
            .thenApply(formatter);
  }

  /** An emergency gets its verdict even if this read fails or is slow. Its clearance repeats it. */
  private CompletableFuture<SubmitAnswer> addCrossedClosures(
      RequestContext context, Plan emergency, SubmitAnswer answer, long position) {
    return CompletableFuture.allOf()
        .thenCompose(_ ->
            flushAfter(
                new ClearanceReader(salvage, airspace, replica)
                    .findCrossedClosures(
                        context, answer.id(), emergency, ReadBound.ofSession(position))))
        .handle((closed, _) -> closed == null ? answer : answer.withClosures(closed.value()))
        .completeOnTimeout(answer, CLOSURE_READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the verdict that {@code plan} would get now, and saves nothing. */
  public CompletableFuture<CheckAnswer> checkPlan(RequestContext context, Plan plan) {
    return needsAnnotations(plan)
        ? resolveAnnotations(context, context.caller().withDryRunScopes(), plan)
            .thenCompose(resolved -> flushAfter(checkResolvedPlan(context, resolved)))
        : checkResolvedPlan(context, plan);
  }

  private CompletableFuture<CheckAnswer> checkResolvedPlan(RequestContext context, Plan plan) {
    EncodedPlan encodedPlan = encodePermittedPlan(context.caller().withDryRunScopes(), plan);

    CompletableFuture<?> check =
        needsSuspensionCheck(plan)
            ? new SuspensionCheck(replica, context, airspace.get(), plan).checkPlan()
            : CompletableFuture.allOf();
    return check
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
    return replica
        .runQuery(context, dryRun)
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
                ? flushAfter(checkResolvedPlan(context.withSession(chain.getThrough()), plan))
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
    return flushAfter(resolveId(context, PlanCodec.encodePlan(plan, airspace.get()), position))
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

  public StatusAnswer.Latency getVerdictLatency() {
    HistogramSnapshot snapshot = verdictLatency.takeSnapshot();
    return new StatusAnswer.Latency(
        snapshot.count(),
        snapshot.total(TimeUnit.MILLISECONDS),
        Stream.of(snapshot.histogramCounts())
            .map(bucket ->
                new StatusAnswer.Bucket(
                    bucket.bucket(TimeUnit.MILLISECONDS), (long) bucket.count()))
            .toList());
  }

  /** Authorizes and sends {@code submission} again if a change of access has overtaken it. */
  private CompletableFuture<Acknowledgement> sendAuthorizedSubmission(
      RequestContext context, Submission submission) {
    return RemovedPlans.recoverFrom(
        ErrorCode.UNAVAILABLE,
        replica.submitPlan(submission, context.executor()),
        refusal -> {
          long version = configurations.getVersion();
          // A suspension also restricts the plan's content, which is not checked again here.
          if (!configurations.mayWithdrawAccess(
                  submission.operator(), submission.authorizedVersion())
              || configurations.isSuspended(submission.operator())) {
            throw refusal;
          }
          context.caller().accessCheck().run();
          return flushAfter(
              sendAuthorizedSubmission(context, submission.withAuthorizedVersion(version)));
        });
  }

  /** Starts the checks that need a read, or returns null if the plan needs none. */
  private @Nullable CompletableFuture<?> startCheck(RequestContext context, Plan plan, PlanId id) {
    if (plan.options().change()
        instanceof ConfigurationChange(long baseVersion, RetentionEdit edit)) {
      return retention.checkEdit(context, baseVersion, edit);
    }
    if (plan.options().change() instanceof ConfigurationChange(long _, RuleEdit edit)) {
      return configurations.requireKnownStart(context, plan, id, edit);
    }
    return needsSuspensionCheck(plan)
        ? new SuspensionCheck(replica, context, airspace.get(), plan).checkPlan()
        : null;
  }

  private boolean needsSuspensionCheck(Plan plan) {
    return SuspensionCheck.namesFlight(plan) && configurations.isSuspended(plan.operator());
  }

  private EncodedPlan encodePermittedPlan(Caller caller, Plan plan) {
    Airspace current = airspace.get();
    PlanValidator.validatePlan(plan, current);
    caller.authorizeFiling(plan);
    configurations.authorizeFiling(caller, plan);

    return PlanCodec.encodePlan(plan, current);
  }

  public Query.DryRun createDryRun(Plan plan, EncodedPlan encoded, List<DecidedPlan> targets) {
    List<EncodedPlan> targetPlans = targets.stream().map(DecidedPlan::plan).toList();
    return new Query.DryRun(
        OriginalIds.annotatePlan(encoded, targets),
        Arrays.stream(Zones.listPlanZones(encoded.id(), plan, targetPlans, airspace.get()))
            .boxed()
            .toList());
  }

  /** Yields the decided plan {@code id}, if the caller may replace it. */
  public CompletableFuture<DecidedPlan> readTarget(RequestContext context, PlanId id) {
    return RemovedPlans.reportRemoval(
        replica,
        context,
        id,
        replica
            .readDecidedPlans(
                context, List.of(id), context.withConsistency(Consistency.LATEST).getBound())
            .thenApply(planById -> {
              if (!(planById.get(id) instanceof DecidedPlan target)) {
                throw new RequestException(ErrorCode.NOT_FOUND, "no decided plan has id " + id);
              }
              context.caller().authorizeReplacing(target);
              return target;
            }));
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

  private SubmitAnswer createAnswer(Caller caller, Acknowledgement acknowledgement) {
    PlanId id = acknowledgement.id();
    String session = salvage.formatSession(acknowledgement.session());
    Verdict verdict = acknowledgement.verdict();
    if (verdict == null) {
      return new SubmitAnswer(id, PlanStatus.PENDING, null, session, null);
    }
    if (!acknowledgement.otherOperatorFlights().isEmpty() && !caller.mayReadAll()) {
      verdict =
          Disclosure.redactCore(
              verdict, Predicate.not(Set.copyOf(acknowledgement.otherOperatorFlights())::contains));
    }
    PlanStatus status = PlanStatus.of(verdict.status());
    PlanId replacedBy = acknowledgement.replacedBy();
    return new SubmitAnswer(
        id,
        status,
        status.getActiveField(replacedBy),
        Positions.formatPosition(acknowledgement.position()),
        session,
        ConflictAnswer.of(verdict, airspace.get()),
        replacedBy,
        null,
        acknowledgement.originalId());
  }
}
