package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadOnlyGuard;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.ArrayList;
import java.util.List;

/** Checks a submission, then submits it to the partition of its home zone. */
final class PlanRouter {
  /** A session token further ahead of the clock would delay the plan, and a takeover, that long. */
  private static final long MAX_SESSION_LEAD_MICROS = 5_000_000;

  private static final long MAX_WAIT_MILLIS = 600_000;

  private final ReplicaConfig config;
  private final StatusRegistry registry;
  private final PartitionService calls;
  private final SubmissionChecker checker;
  private final QueryRouter queries;
  private final ReadOnlyGuard guard;

  PlanRouter(
      ReplicaConfig config,
      StatusRegistry registry,
      PartitionService calls,
      SubmissionChecker checker,
      WorkerResources resources) {
    this.checker = checker;
    this.config = config;
    this.registry = registry;
    this.calls = calls;
    queries = new QueryRouter(config, registry, calls, resources);
    guard = resources.guard();
  }

  void submitPlan(Submission request, ResponseHandler<Acknowledgement> handler) {
    ByteBudget.Lease lease = checker.createLease(request);
    guard.runComputation(
        () -> convertSubmission(request),
        submission ->
            checkSubmission(
                submission,
                lease,
                submission.replaces().isEmpty() ? handler : lease.releaseBefore(handler)),
        handler);
  }

  private Submission convertSubmission(Submission request) {
    Submission submission = request.convertTo(config.airspace());
    if (submission == null) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "the corridors are changing; the plan is not saved");
    }
    if (Positions.getMicros(submission.session())
        > registry.getClockMicros() + MAX_SESSION_LEAD_MICROS) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "Skyway-Session is %s, more than 5 s ahead of this node's clock"
              .formatted(Positions.formatPosition(submission.session())));
    }
    return submission;
  }

  private void checkSubmission(
      Submission submission, ByteBudget.Lease lease, ResponseHandler<Acknowledgement> handler) {
    long startMicros = registry.getMonotonicMicros();
    checker.checkSubmission(
        submission,
        lease,
        ResponseHandlers.createHandler(
            result ->
                submitToPartition(
                    submission.shortenWait((registry.getMonotonicMicros() - startMicros) / 1000),
                    result.targets(),
                    result.deadline(),
                    handler),
            error -> {
              if (error.getCode() == ErrorCode.ARCHIVED
                  || (error.getCode() == ErrorCode.NOT_FOUND
                      && registry.getConfiguration().mayLackTargets())) {
                repeatStoredVerdict(submission, error, handler);
              } else {
                handler.onError(error);
              }
            }));
  }

  /** Answers for a plan that names an archived or lost one, and so gets no new attempt. */
  private void repeatStoredVerdict(
      Submission submission, RequestException refusal, ResponseHandler<Acknowledgement> handler) {
    callHomePartition(
        new PartitionRequest.Submit(
            submission.encodedPlan(),
            submission.zones(),
            submission.session(),
            Positions.ORIGIN,
            SubmissionChecker.REFUSAL_MICROS,
            0,
            submission.authorizedVersion()),
        () -> refuseUnlessSaved(submission, refusal, handler),
        handler);
  }

  private void submitToPartition(
      Submission submission,
      List<DecidedPlan> targets,
      FilingDeadline deadline,
      ResponseHandler<Acknowledgement> handler) {

    long after = submission.session();
    long until = submission.until();
    List<EncodedPlan> targetPlans = new ArrayList<>(targets.size());
    for (DecidedPlan target : targets) {
      long configurationThrough = registry.getConfigurationThrough();
      ArchivedRange archived = getArchivedRange();
      if (archived.isRemoved(target.position())) {
        repeatStoredVerdict(
            submission,
            archived.createError("replaces has %s, which is archived".formatted(target.getId())),
            handler);
        return;
      }
      until = Math.min(until, ArchivedRange.getLastSafePosition(target, configurationThrough));
      after = Math.max(after, target.position());
      targetPlans.add(target.plan());
    }
    long minPosition = after;
    long maxPosition = until;
    checker.computeFromTargets(
        submission,
        targets,
        () -> {
          EncodedPlan plan = OriginalIds.annotatePlan(submission.encodedPlan(), targets);
          return new PartitionRequest.Submit(
              plan,
              selectZones(plan, submission.zones(), targetPlans),
              minPosition,
              maxPosition,
              deadline.unixMicros(),
              Math.min(submission.waitMillis(), MAX_WAIT_MILLIS),
              submission.authorizedVersion());
        },
        submit ->
            callHomePartition(
                submit,
                () -> handleExpiry(submission, targets, deadline, handler),
                ResponseHandlers.createHandler(
                    answer -> confirmAtSession(answer, submission.session(), handler),
                    handler::onError)),
        handler);
  }

  /**
   * A copy that waited for its original is answered at that one's decision, which may precede
   * {@code session}.
   */
  private void confirmAtSession(
      Acknowledgement answer, long session, ResponseHandler<Acknowledgement> handler) {
    if (answer.position() >= session
        || !Verdict.ADMITTED.equals(answer.verdict())
        || answer.replacedBy() != null) {
      handler.onResult(answer);
      return;
    }
    queries.runQuery(
        new Query.PlanById(answer.id()),
        ReadBound.ofSession(session),
        ResponseHandlers.createHandler(
            read ->
                handler.onResult(
                    new Acknowledgement(
                        answer.id(),
                        answer.session(),
                        answer.position(),
                        answer.verdict(),
                        answer.originalId(),
                        read.value().replacedBy(),
                        answer.otherOperatorFlights())),
            handler::onError));
  }

  /** Takes one target at a time, because all together can have millions of zones. */
  private int[] selectZones(EncodedPlan plan, int[] ownZones, List<EncodedPlan> targets) {
    int[] zones = EntryPayload.selectZones(ownZones, config.shardMap());
    for (EncodedPlan target : targets) {
      zones =
          EntryPayload.selectZones(
              Zones.mergeTargetZones(zones, List.of(target), config.airspace()), config.shardMap());
    }
    EntryPayload.validateSize(plan, zones);
    return zones;
  }

  private ArchivedRange getArchivedRange() {
    return registry.getConfiguration().getArchive().range();
  }

  private void callHomePartition(
      PartitionRequest.Submit submit, Runnable onExpiry, ResponseHandler<Acknowledgement> handler) {
    calls.callPartition(
        config.shardMap().getHomePartition(submit.plan().id()),
        submit,
        // The deadline is the only reason for which a partition calls a plan invalid.
        ResponseHandlers.createHandler(
            handler::onResult,
            error -> {
              if (error.getCode() == ErrorCode.INVALID_REQUEST) {
                onExpiry.run();
              } else {
                handler.onError(error);
              }
            }));
  }

  /** The checker skips what the targets hold while the deadline is far by its own clock. */
  private void handleExpiry(
      Submission submission,
      List<DecidedPlan> targets,
      FilingDeadline deadline,
      ResponseHandler<Acknowledgement> handler) {
    checker.computeFromTargets(
        submission,
        targets,
        () ->
            targets.isEmpty() || !deadline.equals(submission.deadline())
                ? deadline
                : FilingDeadline.of(
                    submission.encodedPlan().decodePlan(),
                    targets.stream().map(target -> target.plan().decodePlan()).toList(),
                    config.airspace()),
        exact -> resubmitOrRefuse(submission, targets, deadline, exact, handler),
        handler);
  }

  private void resubmitOrRefuse(
      Submission submission,
      List<DecidedPlan> targets,
      FilingDeadline deadline,
      FilingDeadline exact,
      ResponseHandler<Acknowledgement> handler) {
    if (exact.unixMicros() > deadline.unixMicros()) {
      submitToPartition(submission, targets, exact, handler);
    } else if (getArchivedRange().mayIncludePlan(submission.deadline())) {
      handler.onError(
          getArchivedRange()
              .createError("the plan is too old to be filed, and may have been saved"));
    } else if (deadline.unixMicros() == SubmissionChecker.REFUSAL_MICROS) {
      refuseUnlessSaved(submission, deadline.createError(), handler);
    } else {
      handler.onError(deadline.createError());
    }
  }

  /** Another node's check may have passed, so only a majority can tell that the plan is new. */
  private void refuseUnlessSaved(
      Submission submission, RequestException refusal, ResponseHandler<?> handler) {
    PlanId id = submission.encodedPlan().id();
    queries.runQuery(
        new Query.PlanById(id),
        new ReadBound(submission.session(), ReadBound.Mode.LATEST),
        ResponseHandlers.createHandler(
            read ->
                handler.onError(
                    read.value().decided() == null && !read.value().isPending()
                        ? refusal
                        : new RequestException(
                            ErrorCode.UNAVAILABLE,
                            "plan %s is saved, but the node did not have it yet".formatted(id))),
            handler::onError));
  }
}
