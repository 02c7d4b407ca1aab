package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StatedProgress;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Checks the limits of a submission that depend on the time and on the plans that it names. */
final class SubmissionChecker {
  /** A submission's targets, and the time by which it must have a position. */
  record Result(List<DecidedPlan> targets, FilingDeadline deadline) {
    /** Runs a check that reads the clock. Its failure refuses only a plan that is not saved. */
    Result addCheck(Runnable check) {
      try {
        check.run();
        return this;
      } catch (RequestException error) {
        return refuseNewPlan(String.valueOf(error.getMessage()));
      }
    }

    Result refuseNewPlan(String reason) {
      return new Result(targets, new FilingDeadline(REFUSAL_MICROS, () -> reason));
    }
  }

  /** The deadline of a plan that this node refuses if it is new. It bounds no attempt. */
  static final long REFUSAL_MICROS = 0;

  /** A later deadline does not matter, so it is not extended by what the targets hold. */
  private static final long DEADLINE_MARGIN_MICROS = 30_000_000;

  /** Up to this many targets of up to this many bytes in all take a few milliseconds at most. */
  private static final int MAX_INLINE_TARGET_COUNT = 4;

  private static final long MAX_INLINE_TARGET_BYTES = 32 << 10;

  private final Airspace airspace;
  private final ShardMap shardMap;
  private final StatusRegistry registry;
  private final PlanFinder finder;
  private final QuotaProbe quotas;
  private final FlightStartFinder startFinder;
  private final WorkerResources resources;

  SubmissionChecker(
      ReplicaConfig config,
      StatusRegistry registry,
      PartitionService calls,
      WorkerResources resources) {
    airspace = config.airspace();
    shardMap = config.shardMap();
    this.registry = registry;
    finder = new PlanFinder(config, registry, calls, resources);
    startFinder = new FlightStartFinder(registry, finder, resources);
    quotas = new QuotaProbe(config, calls);
    this.resources = resources;
  }

  /**
   * Returns a lease for the targets, which the caller releases once it drops the {@link Result}.
   */
  ByteBudget.Lease createLease(Submission submission) {
    return resources.memory().createLease(submission.operator(), MAX_INLINE_TARGET_BYTES);
  }

  /** Runs a read-only {@code computation} whose cost follows the size of {@code targets}. */
  <T> void computeFromTargets(
      Submission submission,
      List<DecidedPlan> targets,
      Supplier<T> computation,
      Consumer<T> onResult,
      ResponseHandler<?> errorHandler) {
    long byteCount = 0;
    for (DecidedPlan target : targets) {
      byteCount += target.plan().content().length;
    }
    Runnable task = () -> resources.guard().runComputation(computation, onResult, errorHandler);
    if (targets.size() <= MAX_INLINE_TARGET_COUNT && byteCount <= MAX_INLINE_TARGET_BYTES) {
      task.run();
    } else {
      resources.tasks().runLongTask(submission.operator(), task, errorHandler);
    }
  }

  void checkSubmission(
      Submission submission, ByteBudget.Lease lease, ResponseHandler<Result> handler) {
    checkLimits(
        submission,
        lease,
        ResponseHandlers.createHandler(
            result -> quotas.checkQuotas(submission, () -> handler.onResult(result), handler),
            handler::onError));
  }

  private void checkLimits(
      Submission submission, ByteBudget.Lease lease, ResponseHandler<Result> handler) {
    try {
      registry.requireServing();
    } catch (RequestException error) {
      handler.onError(error);
      return;
    }
    Result ownResult = checkOwnFields(submission);
    if (ownResult.deadline().unixMicros() == REFUSAL_MICROS
        || (submission.replaces().isEmpty() && submission.options().equals(Plan.Options.DEFAULT))) {
      handler.onResult(ownResult);
      return;
    }
    PlanId flightId = submission.options().contingencyFor();
    Consumer<Result> onValid =
        flightId == null
            ? handler::onResult
            : result -> checkContingency(submission, flightId, result, handler);
    Consumer<Result> onTargetsValid =
        submission.options().rejectsStartedTargets()
            ? result -> spareStartedTargets(submission, result, onValid, handler)
            : onValid;
    new BatchedLookup<PlanId, DecidedPlan>(
            resources.tasks(),
            submission.replaces(),
            (id, targetHandler) -> findTarget(id, submission.session(), lease, targetHandler),
            ResponseHandlers.createHandler(
                targets ->
                    computeFromTargets(
                        submission,
                        targets,
                        () -> checkTargets(submission, targets),
                        onTargetsValid,
                        handler),
                handler::onError))
        .startNextBatch();
  }

  private void findTarget(
      PlanId id, long session, ByteBudget.Lease lease, ResponseHandler<DecidedPlan> handler) {
    finder.findPlan(
        "replaces",
        id,
        session,
        createCheck(
            state -> {
              DecidedPlan target = Objects.requireNonNull(state.decided());
              lease.addBytes(target.plan().content().length);
              return target;
            },
            handler::onResult,
            handler));
  }

  /**
   * Runs {@code onValid} if the plan could be filed now, and else {@code onSaved} if it is saved.
   */
  void checkDryRun(
      Query.DryRun dryRun,
      long session,
      Runnable onValid,
      Consumer<DecidedPlan> onSaved,
      ResponseHandler<?> handler) {
    EncodedPlan plan = dryRun.plan();
    resources
        .guard()
        .runComputation(
            () -> Submission.create(plan.decodePlan(), plan, airspace, session, 0, true),
            submission -> checkDeadline(submission, onValid, onSaved, handler),
            handler);
  }

  private void checkDeadline(
      Submission submission,
      Runnable onValid,
      Consumer<DecidedPlan> onSaved,
      ResponseHandler<?> handler) {
    ByteBudget.Lease lease = createLease(submission);
    checkLimits(
        submission,
        lease,
        lease.releaseBefore(
            ResponseHandlers.createHandler(
                result -> {
                  if (getNowMicros() > result.deadline().unixMicros()) {
                    requireSavedPlan(
                        submission,
                        PlanIdentity.listIds(submission.encodedPlan(), airspace),
                        result.deadline(),
                        onSaved,
                        handler);
                  } else {
                    onValid.run();
                  }
                },
                handler::onError)));
  }

  /**
   * Runs {@code onSaved} if the expired plan has one of {@code ids}, since it keeps its verdict.
   */
  private void requireSavedPlan(
      Submission submission,
      List<PlanId> ids,
      FilingDeadline deadline,
      Consumer<DecidedPlan> onSaved,
      ResponseHandler<?> handler) {
    if (ids.isEmpty()) {
      ArchivedRange archived = registry.getConfiguration().getArchive().range();
      handler.onError(
          archived.mayIncludePlan(submission.deadline())
              ? archived.createError("the plan is too old to be filed, and may have been saved")
              : deadline.createError());
      return;
    }
    Runnable readNextId =
        () -> requireSavedPlan(submission, ids.subList(1, ids.size()), deadline, onSaved, handler);
    finder.findPlan(
        "id",
        ids.getFirst(),
        submission.session(),
        ResponseHandlers.createHandler(
            state -> {
              DecidedPlan saved = Objects.requireNonNull(state.decided());
              if (PlanIdentity.isSamePlan(
                  submission.encodedPlan(), saved.plan(), saved.position(), airspace)) {
                onSaved.accept(saved);
              } else {
                readNextId.run();
              }
            },
            error -> {
              if (error.getCode() == ErrorCode.NOT_FOUND || error.getCode() == ErrorCode.ARCHIVED) {
                readNextId.run();
              } else {
                handler.onError(error);
              }
            }));
  }

  private Result checkOwnFields(Submission submission) {
    Result result = new Result(List.of(), submission.deadline());
    if (!submission.options().annotations().flightParts().isEmpty()) {
      return result.refuseNewPlan(
          "flight_parts is set, expected the whole flight in one plan; import it again");
    }
    Window window = submission.flightWindow();
    return window == null
        ? result
        : result.addCheck(() -> PlanValidator.validateWindowEnd(window, getNowMicros()));
  }

  private Result checkTargets(Submission submission, List<DecidedPlan> targets) {
    boolean needsContents =
        !submission.options().equals(Plan.Options.DEFAULT)
            || submission.deadline().unixMicros() < getNowMicros() + DEADLINE_MARGIN_MICROS;
    for (DecidedPlan target : targets) {
      if (!submission.mayReplaceAnyPlan()) {
        requireOwner("replaces", submission, target);
      }
      if (!submission.mayReplaceConstraints() && Submission.needsConstraintScope(target)) {
        throw new RequestException(
                ErrorCode.FORBIDDEN,
                "replaces has %s, which has constraints; replacing them needs scope constraints"
                    .formatted(target.getId()))
            .toStateIndependent();
      }
      needsContents |= PlanCodec.decodeOptions(target.plan().content()).exit() != null;
    }
    if (!needsContents) {
      return new Result(targets, submission.deadline());
    }
    Plan plan = submission.encodedPlan().decodePlan();
    List<Plan> contents = targets.stream().map(target -> target.plan().decodePlan()).toList();
    FilingDeadline progress = StatedProgress.findDeadline(plan, targets, airspace);
    return new Result(
            targets,
            FilingDeadline.of(plan, contents, airspace)
                .selectEarlier(progress.unixMicros(), progress.reason()))
        .addCheck(() -> FreezeExit.validateExit(plan, contents, getNowNanos(), airspace))
        .addCheck(() -> Amendments.validateAsOf(plan, getNowNanos()));
  }

  /** Passes on {@code result} with the start of each spared target as a deadline. */
  private void spareStartedTargets(
      Submission submission,
      Result result,
      Consumer<Result> onResult,
      ResponseHandler<?> errorHandler) {
    List<DecidedPlan> flights =
        result.targets().stream()
            .filter(target -> submission.options().sparesTarget(target.getId()))
            .toList();
    findStarts(
        submission,
        flights,
        starts -> {
          FilingDeadline deadline = result.deadline();
          for (DecidedPlan flight : flights) {
            if (starts.findStartNanos(flight.getId()) instanceof Long startNanos) {
              deadline = deadline.spareStartedFlight(flight.plan(), startNanos);
            }
          }
          onResult.accept(new Result(result.targets(), deadline));
        },
        errorHandler);
  }

  private void findStarts(
      Submission submission,
      List<DecidedPlan> flights,
      Consumer<FlightStarts> onResult,
      ResponseHandler<?> errorHandler) {
    computeFromTargets(
        submission,
        flights,
        () -> {
          FlightStarts starts = new FlightStarts(getNowNanos());
          flights.forEach(flight ->
              starts.addFlight(
                  flight.getId(), flight.plan().decodePlan(), flight.getFiledMicros()));
          return starts;
        },
        starts -> startFinder.readTargets(starts, () -> onResult.accept(starts), errorHandler),
        errorHandler);
  }

  /**
   * A flight that another operator withdrew may still be airborne, unlike one that its own
   * replaced.
   */
  private void checkContingency(
      Submission submission,
      PlanId flightId,
      Result targetResult,
      ResponseHandler<Result> handler) {
    BiConsumer<PlanState, Result> checkReplacement =
        (flight, result) -> {
          PlanId replacementId = flight.replacedBy();
          if (replacementId == null) {
            handler.onResult(result);
            return;
          }
          Result refusal =
              result.refuseNewPlan(
                  "contingency_for has %s, which was replaced by %s"
                      .formatted(flightId, replacementId));
          finder.findPlan(
              "replaced_by",
              replacementId,
              submission.session(),
              createCheck(
                  replacement ->
                      isOwner(submission, Objects.requireNonNull(replacement.decided()))
                          ? refusal
                          : result,
                  handler::onResult,
                  handler));
        };
    finder.findPlanAtSession(
        "contingency_for",
        flightId,
        submission.session(),
        shardMap.getHomePartition(submission.encodedPlan().id()),
        ResponseHandlers.createHandler(
            flight ->
                findStarts(
                    submission,
                    List.of(Objects.requireNonNull(flight.decided())),
                    starts ->
                        resources
                            .guard()
                            .runComputation(
                                () ->
                                    checkFlight(
                                        submission,
                                        flight,
                                        starts.hasStarted(flightId),
                                        targetResult),
                                result -> checkReplacement.accept(flight, result),
                                handler),
                    handler),
            handler::onError));
  }

  private Result checkFlight(
      Submission submission, PlanState state, boolean hasStarted, Result targetResult) {
    DecidedPlan flight = Objects.requireNonNull(state.decided());
    requireOwner("contingency_for", submission, flight);
    if (flight.verdict().status() != Status.ADMITTED) {
      throw RequestException.createInvalid(
          "contingency_for has %s, which was not admitted", flight.getId());
    }

    return targetResult.addCheck(() ->
        Contingencies.validateFlight(
            submission.encodedPlan().decodePlan(),
            flight.plan().decodePlan(),
            hasStarted,
            getNowNanos()));
  }

  private long getNowNanos() {
    return TimeUnit.MICROSECONDS.toNanos(getNowMicros());
  }

  private long getNowMicros() {
    return registry.getReport().replication().serviceMicros();
  }

  /**
   * Returns a handler that passes on what {@code check} returns, and its refusal to {@code
   * errorHandler}.
   */
  private <T, R> ResponseHandler<T> createCheck(
      Function<T, R> check, Consumer<R> onValid, ResponseHandler<?> errorHandler) {
    return ResponseHandlers.createHandler(
        value -> resources.guard().runComputation(() -> check.apply(value), onValid, errorHandler),
        errorHandler::onError);
  }

  private static void requireOwner(String fieldName, Submission submission, DecidedPlan plan) {
    if (!isOwner(submission, plan)) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "%s has %s, which is another operator's plan".formatted(fieldName, plan.getId()));
    }
  }

  private static boolean isOwner(Submission submission, DecidedPlan plan) {
    return PlanCodec.decodeHeader(plan.plan().content()).operator().equals(submission.operator());
  }
}
