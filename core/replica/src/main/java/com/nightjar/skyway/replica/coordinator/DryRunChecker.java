package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Applies the filing rules to a dry run. */
final class DryRunChecker {
  private final Airspace airspace;
  private final StatusRegistry registry;
  private final WorkerResources resources;
  private final SubmissionChecker checker;
  private final PlanFinder finder;

  DryRunChecker(
      ReplicaConfig config,
      StatusRegistry registry,
      PartitionService calls,
      WorkerResources resources) {
    airspace = config.airspace();
    this.registry = registry;
    this.resources = resources;
    checker = new SubmissionChecker(config, registry, calls, resources);
    finder = new PlanFinder(config, registry, calls, resources);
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
    ByteBudget.Lease lease = checker.createLease(submission);
    checker.checkSubmission(
        submission,
        lease,
        lease.releaseBefore(
            ResponseHandlers.createHandler(
                result -> {
                  if (registry.getReport().getServiceMicros(registry.getMonotonicMicros())
                      > result.deadline().unixMicros()) {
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
}
