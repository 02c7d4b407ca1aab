package com.nightjar.skyway.server.admin;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.ReviewRequest;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.read.ListRequest;
import com.nightjar.skyway.server.read.ListingService;
import com.nightjar.skyway.server.read.PageRequest;
import com.nightjar.skyway.server.read.Reviews;
import com.nightjar.skyway.server.request.MappedList;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.UnknownPlanException;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.security.Scope;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The queue of quarantined plans that have no review yet. */
public final class QuarantineService {
  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final ListingService listings;
  private final PlanService plans;

  public QuarantineService(
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      ListingService listings,
      PlanService plans) {
    this.airspace = airspace;
    this.replica = replica;
    this.listings = listings;
    this.plans = plans;
  }

  /** Returns a page that may be below its limit, but is empty only at the end of the queue. */
  public CompletableFuture<ListingAnswer> listQueue(RequestContext context, PageRequest page) {
    ListRequest request = new ListRequest(null, Status.QUARANTINED, false, null, null, null);
    return listings
        .listPlans(
            context,
            new PageRequest(
                page.after(),
                Math.max(page.limit(), PageRequest.DEFAULT_LIMIT),
                /* omitsArchived= */ true),
            request,
            /* includesPlan= */ true,
            /* requiresCurrent= */ true)
        .thenCompose(listing -> {
          List<PlanId> ids = listing.plans().stream().map(ListedPlan::id).toList();
          return Reviews.findReviews(
                  replica,
                  context,
                  ids,
                  Positions.parsePosition("through", listing.appliedSet().through()))
              .thenCompose(reviews -> {
                List<Integer> indexes =
                    IntStream.range(0, ids.size())
                        .filter(index -> !reviews.containsKey(ids.get(index)))
                        .limit(page.limit())
                        .boxed()
                        .toList();
                List<ListedPlan> open = new MappedList<>(indexes, listing.plans()::get);
                String nextAfter =
                    open.size() == page.limit()
                        ? listings.formatCursor(
                            Positions.parsePosition("position", open.getLast().position()))
                        : listing.nextAfter();
                return open.isEmpty() && nextAfter != null
                    ? listQueue(context, PageRequest.parsePage(nextAfter, page.limit()))
                    : CompletableFuture.completedFuture(
                        new ListingAnswer(
                            open, nextAfter, listing.archivedThrough(), listing.appliedSet()));
              });
        });
  }

  /**
   * Dismisses or revises a quarantined plan. After a failure the same request completes the work.
   */
  public CompletableFuture<ReviewAnswer> reviewPlan(
      RequestContext context, PlanId id, ReviewRequest request) {
    context.caller().authorizeReading();
    Plan revision = request.revision();
    if (revision != null) {
      PlanValidator.validatePlan(revision, airspace.get());
    }
    CompletableFuture<ReviewAnswer> answer =
        replica
            .runQuery(context.withConsistency(Consistency.LATEST), new Query.PlanById(id))
            .thenCompose(result -> {
              DecidedPlan entry = requireQuarantined(context.caller(), id, result);
              return new ReviewFiling(
                      replica,
                      plans,
                      context,
                      id,
                      revision == null
                          ? null
                          : new ReviewFiling.Revision(
                              revision,
                              delegateToOwner(context, entry, revision, result.through())))
                  .submitReview(result.through());
            });
    return RemovedPlans.reportRemoval(replica, context, id, answer);
  }

  /** Returns the dry run that {@link #reviewPlan} makes of {@code revision}. */
  public CompletableFuture<CheckAnswer> checkRevision(
      RequestContext context, PlanId id, Plan revision) {
    context.caller().authorizeReading();
    CompletableFuture<CheckAnswer> answer =
        replica
            .runQuery(context.withConsistency(Consistency.LATEST), new Query.PlanById(id))
            .thenCompose(result -> {
              DecidedPlan entry = requireQuarantined(context.caller(), id, result);
              return plans
                  .getDryRuns()
                  .checkPlan(delegateToOwner(context, entry, revision, result.through()), revision);
            });
    return RemovedPlans.reportRemoval(replica, context, id, answer);
  }

  private static DecidedPlan requireQuarantined(
      Caller caller, PlanId id, ReadResult<PlanState> result) {
    DecidedPlan entry = result.value().decided();
    if (entry == null) {
      throw new UnknownPlanException(
          "no decided plan has id " + id, AppliedSet.of(result.through()));
    }
    caller.authorizeReplacing(entry);
    if (entry.verdict().status() != Status.QUARANTINED) {
      throw RequestException.createInvalid(
          "plan %s is %s, expected quarantined", id, entry.verdict().status().getApiName());
    }
    return entry;
  }

  /**
   * The authority files a revision in the name of the entry's operator, and still reads every plan.
   * An operator keeps its own scopes.
   */
  private static RequestContext delegateToOwner(
      RequestContext context, DecidedPlan entry, Plan revision, long position) {
    String owner = PlanCodec.decodeHeader(entry.plan().content()).operator();
    if (!revision.operator().equals(owner)) {
      throw RequestException.createInvalid(
          "plan.operator is \"%.128s\", expected that of the quarantined plan, \"%s\"",
          revision.operator(), owner);
    }
    Caller caller = context.caller();
    return context.createStep(
        caller.isAuthority()
            ? new Caller(
                owner,
                Set.of(Scope.PLANS, Scope.CONSTRAINTS, Scope.EMERGENCY, Scope.READ),
                caller.expiry())
            : caller,
        position,
        context.executor());
  }
}
