package com.nightjar.skyway.server.admin;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.Review;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.read.Reviews;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request to review a quarantined plan. {@link Reviews} has the rules of its records. */
final class ReviewFiling {
  /** The wait for other reviews' leases and for all verdicts together. */
  private static final long WAIT_MILLIS = 15_000;

  private static final long POLL_INTERVAL_MILLIS = 50;

  /** The reviewer in an insecure cluster. */
  private static final String DEFAULT_REVIEWER = "authority";

  /** A valid plan, and the context in which it is filed. */
  record Revision(Plan plan, RequestContext context) {}

  private final ReplicaCalls replica;
  private final PlanService plans;
  private final RequestContext context;
  private final PlanId entryId;
  private final @Nullable Revision revision;
  private final String reviewer;

  private long position;

  private @Nullable RequestException refusal;
  private @Nullable ReviewAnswer answer;

  ReviewFiling(
      ReplicaCalls replica,
      PlanService plans,
      RequestContext context,
      PlanId entryId,
      @Nullable Revision revision) {
    this.replica = replica;
    this.plans = plans;
    this.context = context;
    this.entryId = entryId;
    this.revision = revision;
    reviewer = Objects.requireNonNullElse(context.caller().operator(), DEFAULT_REVIEWER);
  }

  /** {@code latestPosition} is above every review that was answered before the request. */
  CompletableFuture<ReviewAnswer> submitReview(long latestPosition) {
    position = latestPosition;
    return Futures.repeatStep(() ->
            Reviews.readStates(replica, context, List.of(entryId), position)
                .thenComposeAsync(
                    states -> takeStep(states.getOrDefault(entryId, Reviews.State.UNREVIEWED)),
                    context.executor()))
        .thenApply(_ -> {
          if (refusal != null) {
            // The review has failed for good, so its record and its revision have no effect.
            context.requireWrite().discardAllSubmissions();
            throw refusal;
          }
          return Objects.requireNonNull(answer);
        });
  }

  /** Yields false once there is an {@link #answer} or a {@link #refusal}. */
  private CompletableFuture<Boolean> takeStep(Reviews.State state) {
    return isOwnReview(state.review()).thenCompose(isOwnReview -> takeStep(state, isOwnReview));
  }

  private CompletableFuture<Boolean> takeStep(Reviews.State state, boolean isOwnReview) {
    Review review = state.review();
    if (review != null && isOwnReview) {
      return completeReview(review, Objects.requireNonNullElse(state.leaseEnd(), Long.MAX_VALUE));
    }
    if (review != null && state.leaseEnd() == null) {
      refusal =
          RequestException.createInvalid(
              "plan %s was already %s by \"%s\" at %s",
              entryId,
              review.revision() == null ? "dismissed" : "revised",
              review.reviewer(),
              review.reviewedAt());
      return CompletableFuture.completedFuture(false);
    }
    if (context.getRemainingMillis(WAIT_MILLIS) == 0) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "another review of plan " + entryId + " is in progress");
    }
    return review == null ? recordReview(state) : pollPosition();
  }

  private CompletableFuture<Boolean> isOwnReview(@Nullable Review review) {
    if (review == null || !review.reviewer().equals(reviewer)) {
      return CompletableFuture.completedFuture(false);
    }
    return revision == null
        ? CompletableFuture.completedFuture(review.revision() == null)
        : plans
            .getDryRuns()
            .resolvePlanId(context, revision.plan(), position)
            .thenApply(id -> id.equals(review.revision()));
  }

  private CompletableFuture<Boolean> pollPosition() {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ -> {
              var result = replica.runQuery(context, new Query.PlanById(entryId));
              replica.flushRequests();
              return result;
            },
            CompletableFuture.delayedExecutor(
                POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, context.executor()))
        .thenApply(result -> {
          context.requireCurrent(result.isStale());
          position = Math.max(position, result.through());
          return true;
        });
  }

  /** Saves nothing if the revision would be refused or not admitted. */
  private CompletableFuture<Boolean> recordReview(Reviews.State state) {
    if (!(revision instanceof Revision(Plan plan, RequestContext ownerContext))) {
      return submitRecord(null, state);
    }
    return plans
        .getDryRuns()
        .checkPlan(ownerContext.withSession(position), plan)
        .thenCompose(check -> {
          if (!Boolean.TRUE.equals(check.active())) {
            throw RequestException.createInvalid(
                "the revised plan would be %s, expected admitted; /v1/plans/check says why",
                check.replacedBy() != null ? "inactive" : check.status().getApiName());
          }
          return submitPlan(ownerContext, plan, Positions.ORIGIN)
              .thenCompose(_ -> submitRecord(check.id(), state));
        });
  }

  private CompletableFuture<Boolean> submitRecord(
      @Nullable PlanId revisionId, Reviews.State state) {
    return submitPlan(
            context, Reviews.createRecord(reviewer, entryId, revisionId, state), Long.MAX_VALUE)
        .thenApply(verdict -> {
          position = Math.max(position, requirePosition(verdict));
          return true;
        });
  }

  private CompletableFuture<Boolean> completeReview(Review review, long leaseEnd) {
    if (revision == null) {
      answer = new ReviewAnswer(review, null, Positions.formatPosition(position));
      return CompletableFuture.completedFuture(false);
    }
    return submitPlan(revision.context(), revision.plan(), leaseEnd)
        .thenApply(verdict -> {
          long revisionPosition = requirePosition(verdict);
          position = Math.max(position, revisionPosition);
          if (verdict.status() != PlanStatus.ADMITTED) {
            refusal =
                RequestException.createInvalid(
                    "the revised plan %s was %s after its check had passed; the entry stays in the queue",
                    verdict.id(), verdict.status().getApiName());
            return false;
          }
          answer = new ReviewAnswer(review, verdict, Positions.formatPosition(position));
          // If its operator filed the plan after the lease, another review may have come first.
          return revisionPosition > leaseEnd;
        });
  }

  private CompletableFuture<SubmitAnswer> submitPlan(
      RequestContext filerContext, Plan plan, long until) {
    CompletableFuture<SubmitAnswer> verdict =
        plans.submitPlan(
            filerContext.withSession(position), plan, WAIT_MILLIS, until, Function.identity());
    replica.flushRequests();
    return verdict;
  }

  private static long requirePosition(SubmitAnswer verdict) {
    if (verdict.position() instanceof String text) {
      return Positions.parsePosition("position", text);
    }
    throw new RequestException(
        ErrorCode.OUTCOME_UNKNOWN,
        "plan " + verdict.id() + " is pending; send the same request again");
  }
}
