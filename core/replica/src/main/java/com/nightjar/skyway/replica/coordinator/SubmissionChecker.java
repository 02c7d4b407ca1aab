package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the plans that a submission names, once, and applies the {@link FilingRules} to them. */
final class SubmissionChecker {
  /** A submission's targets, and the time by which it must have a position. */
  record Result(List<DecidedPlan> targets, FilingDeadline deadline) {}

  /** Up to this many targets of up to this many bytes in all take a few milliseconds at most. */
  private static final int MAX_INLINE_TARGET_COUNT = 4;

  private static final long MAX_INLINE_TARGET_BYTES = 32 << 10;

  private final ReplicaConfig config;
  private final StatusRegistry registry;
  private final PlanFinder finder;
  private final VersionFinder versionFinder;
  private final WorkerResources resources;

  SubmissionChecker(
      ReplicaConfig config,
      StatusRegistry registry,
      PartitionService calls,
      WorkerResources resources) {
    this.config = config;
    this.registry = registry;
    this.resources = resources;
    finder = new PlanFinder(config, registry, calls, resources);
    versionFinder = new VersionFinder(registry, finder, resources);
  }

  /** Returns the rules at the current service time. */
  FilingRules createRules(Submission submission) {
    return new FilingRules(
        submission,
        config.airspace(),
        registry.getReport().getServiceMicros(registry.getMonotonicMicros()));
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
    try {
      registry.requireServing();
    } catch (RequestException error) {
      handler.onError(error);
      return;
    }
    FilingRules rules = createRules(submission);
    FilingDeadline deadline = rules.checkOwnFields();
    if (deadline.isRefusal() || rules.isSelfContained()) {
      handler.onResult(new Result(List.of(), deadline));
    } else {
      new Check(submission, lease, handler).readTargets();
    }
  }

  /** The steps for one submission, in their order. */
  private final class Check {
    private final Submission submission;
    private final ByteBudget.Lease lease;
    private final ResponseHandler<Result> handler;
    private List<DecidedPlan> targets = List.of();

    Check(Submission submission, ByteBudget.Lease lease, ResponseHandler<Result> handler) {
      this.submission = submission;
      this.lease = lease;
      this.handler = handler;
    }

    void readTargets() {
      new BatchedLookup<PlanId, DecidedPlan>(
              resources.tasks(),
              submission.replaces(),
              (id, targetHandler) ->
                  finder.findPlan(
                      "replaces",
                      id,
                      submission.session(),
                      mapDecidedPlan(this::retainTarget, targetHandler)),
              ResponseHandlers.createHandler(this::checkTargets, handler::onError))
          .startNextBatch();
    }

    private DecidedPlan retainTarget(DecidedPlan target) {
      lease.addBytes(target.plan().content().length);
      return target;
    }

    private void checkTargets(List<DecidedPlan> foundTargets) {
      targets = foundTargets;
      computeFromTargets(
          submission,
          targets,
          () -> createRules(submission).checkTargets(targets),
          this::limitToTargetStarts,
          handler);
    }

    private void limitToTargetStarts(FilingDeadline deadline) {
      if (!submission.options().rejectsStartedTargets()) {
        readContingency(deadline);
        return;
      }
      List<DecidedPlan> flights =
          targets.stream()
              .filter(target -> submission.options().requiresUnstartedTarget(target.getId()))
              .toList();
      findStarts(
          flights,
          starts -> readContingency(FilingRules.limitToFlightStarts(deadline, flights, starts)));
    }

    private void readContingency(FilingDeadline deadline) {
      if (!(submission.options().contingencyFor() instanceof PlanId flightId)) {
        handler.onResult(new Result(targets, deadline));
        return;
      }
      finder.findPlanAtSession(
          "contingency_for",
          flightId,
          submission.session(),
          config.shardMap().getHomePartition(submission.encodedPlan().id()),
          ResponseHandlers.createHandler(
              flight -> checkContingency(deadline, flight), handler::onError));
    }

    private void checkContingency(FilingDeadline deadline, PlanState state) {
      DecidedPlan flight = Objects.requireNonNull(state.decided());
      computeFromTargets(
          submission,
          List.of(flight),
          () -> createRules(submission).prepareContingency(flight),
          declared ->
              versionFinder.readTargets(
                  declared.starts(),
                  () -> checkRecentRoute(deadline, declared, state.replacedBy()),
                  handler),
          handler);
    }

    private void checkRecentRoute(
        FilingDeadline deadline,
        FilingRules.DeclaredFlight flight,
        @Nullable PlanId replacementId) {
      versionFinder.readTargets(
          flight.route(),
          () ->
              resources
                  .guard()
                  .runComputation(
                      () -> createRules(submission).checkContingency(deadline, flight),
                      checked -> checkReplacement(checked, replacementId),
                      handler),
          handler);
    }

    private void checkReplacement(FilingDeadline deadline, @Nullable PlanId replacementId) {
      if (replacementId == null) {
        handler.onResult(new Result(targets, deadline));
        return;
      }
      finder.findPlan(
          "replaced_by",
          replacementId,
          submission.session(),
          mapDecidedPlan(
              replacement ->
                  new Result(
                      targets, createRules(submission).checkReplacement(deadline, replacement)),
              handler));
    }

    private void findStarts(List<DecidedPlan> flights, Consumer<FlightStarts> onResult) {
      computeFromTargets(
          submission,
          flights,
          () -> createRules(submission).collectStarts(flights),
          starts -> versionFinder.readTargets(starts, () -> onResult.accept(starts), handler),
          handler);
    }

    /** Returns a handler that passes on the result or the refusal of {@code function}. */
    private <R> ResponseHandler<PlanState> mapDecidedPlan(
        Function<DecidedPlan, R> function, ResponseHandler<R> next) {
      return ResponseHandlers.createHandler(
          state ->
              resources
                  .guard()
                  .runComputation(
                      () -> function.apply(Objects.requireNonNull(state.decided())),
                      next::onResult,
                      next),
          next::onError);
    }
  }
}
