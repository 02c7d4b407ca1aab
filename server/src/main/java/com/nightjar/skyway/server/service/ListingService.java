package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.security.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads that return plans in position order. The entries of an answer are converted on access. */
public final class ListingService {
  private static final int SCAN_PAGE_SIZE = 2000;

  /** A filtered listing that has examined this many plans returns what it has. */
  private static final int MAX_SCANNED_PLAN_COUNT = 200_000;

  private static final int MAX_CONCURRENT_SCAN_COUNT = 32;

  private final Airspace airspace;
  private final ReplicaCalls replica;
  private final Executor workers;
  private final Semaphore scanPermits = new Semaphore(MAX_CONCURRENT_SCAN_COUNT);

  ListingService(Airspace airspace, ReplicaCalls replica, Executor workers) {
    this.airspace = airspace;
    this.replica = replica;
    this.workers = workers;
  }

  /** Lists the plans that the caller may read and that have {@code status}, if it is given. */
  public CompletableFuture<ListingAnswer> listPlans(
      RequestContext context, PageRequest page, @Nullable Status status, boolean includesPlan) {
    Caller caller = context.caller();
    caller.authorizeReading();
    if (status == null && caller.isAuthority()) {
      return readPage(
          context, new Query.Listing(page.after(), page.limit()), page.limit(), includesPlan);
    }
    if (!scanPermits.tryAcquire()) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the node runs its limit of %d filtered listings".formatted(MAX_CONCURRENT_SCAN_COUNT));
    }
    Scan scan = new Scan(context, page.limit(), status, includesPlan);
    scan.readNextPage(page.after());
    return scan.answer.whenComplete((_, _) -> scanPermits.release());
  }

  public CompletableFuture<ListingAnswer> findPlans(
      RequestContext context, String operator, String reference, boolean includesPlan) {
    context.caller().authorizeReading();
    context.caller().authorizeAccess(operator);
    return replica
        .runQuery(
            new Query.PlansByReference(operator, reference), context.session(), context.executor())
        .thenApply(result ->
            createAnswer(context.caller(), result.value(), includesPlan, null, result.through()));
  }

  /** Lists the active plans that reserve or constrain {@code area}; those of others by id only. */
  public CompletableFuture<ListingAnswer> listActivePlans(
      RequestContext context, AreaRequest area, PageRequest page, boolean requiresConstraint) {
    context.caller().authorizeReading();
    PlanValidator.validateArea(area.cells(), area.window(), airspace);
    return readPage(
        context,
        new Query.ActivePlans(
            area.cells(), area.window(), page.after(), page.limit(), requiresConstraint),
        page.limit(),
        true);
  }

  /**
   * Returns whether more plans may follow. The replica ends a page of too many bytes by lowering
   * its through.
   */
  static boolean isPageFull(ReadResult<List<DecidedPlan>> page, int limit) {
    List<DecidedPlan> plans = page.value();
    return plans.size() >= limit
        || (!plans.isEmpty() && plans.getLast().position() == page.through());
  }

  private CompletableFuture<ListingAnswer> readPage(
      RequestContext context, Query<List<DecidedPlan>> query, int limit, boolean includesPlan) {
    return replica
        .runQuery(query, context.session(), context.executor())
        .thenApply(result -> {
          List<DecidedPlan> plans = result.value();
          DecidedPlan lastOfFullPage = isPageFull(result, limit) ? plans.getLast() : null;
          return createAnswer(
              context.caller(), plans, includesPlan, lastOfFullPage, result.through());
        });
  }

  /** {@code lastExamined} is null if the page reaches {@code through}. */
  private ListingAnswer createAnswer(
      Caller caller,
      List<DecidedPlan> plans,
      boolean includesPlan,
      @Nullable DecidedPlan lastExamined,
      long through) {
    return new ListingAnswer(
        new MappedList<>(
            plans,
            plan ->
                caller.mayAccess(plan)
                    ? ListedPlan.of(plan, airspace, includesPlan)
                    : ListedPlan.createRedacted(plan)),
        lastExamined == null ? null : Positions.formatPosition(lastExamined.position()),
        AppliedSet.of(through));
  }

  /** A filtered listing, which reads the full listing page by page on the workers. */
  private final class Scan {
    private final CompletableFuture<ListingAnswer> answer = new CompletableFuture<>();
    private final List<DecidedPlan> matches = new ArrayList<>();
    private final RequestContext context;
    private final int limit;
    private final @Nullable Status status;
    private final boolean includesPlan;
    private long scannedCount;

    Scan(RequestContext context, int limit, @Nullable Status status, boolean includesPlan) {
      this.context = context;
      this.limit = limit;
      this.status = status;
      this.includesPlan = includesPlan;
    }

    void readNextPage(long after) {
      var _ =
          replica
              .runQuery(
                  new Query.Listing(after, SCAN_PAGE_SIZE),
                  Math.max(context.session(), scannedCount == 0 ? 0 : after),
                  workers)
              .thenAccept(this::filterPage)
              .exceptionally(failure -> {
                answer.completeExceptionally(failure);
                return null;
              });
    }

    private void filterPage(ReadResult<List<DecidedPlan>> result) {
      List<DecidedPlan> plans = result.value();
      for (DecidedPlan plan : plans) {
        if ((status == null || plan.verdict().status() == status)
            && context.caller().mayAccess(plan)) {
          matches.add(plan);
          if (matches.size() == limit) {
            completeAnswer(plan, result.through());
            return;
          }
        }
      }
      scannedCount += plans.size();
      // A client that pages by the last position stops at an empty page. Only one that uses the
      // status filter is known to follow next_after.
      boolean mayStopEarly = status != null || !matches.isEmpty();
      if (!isPageFull(result, SCAN_PAGE_SIZE)) {
        completeAnswer(null, result.through());
      } else if (mayStopEarly && scannedCount >= MAX_SCANNED_PLAN_COUNT) {
        completeAnswer(plans.getLast(), result.through());
      } else {
        readNextPage(plans.getLast().position());
      }
    }

    private void completeAnswer(@Nullable DecidedPlan lastExamined, long through) {
      answer.complete(createAnswer(context.caller(), matches, includesPlan, lastExamined, through));
    }
  }
}
