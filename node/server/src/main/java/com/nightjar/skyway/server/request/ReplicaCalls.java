package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;

/**
 * {@link ReplicaService} with futures. Listings and large queries go through the {@link
 * ReadScheduler}.
 */
public final class ReplicaCalls {
  /** The plans that one step asks for. */
  public static final int STEP_PLAN_COUNT = 1024;

  /** Up to this many plans are read from the engines. More are read from the stores. */
  private static final int MAX_DIRECT_LOOKUP_COUNT = 16;

  private static final int STEP_ID_COUNT = 128;

  /** All accounts share the thread, so a visitor that takes longer continues in a further step. */
  private static final long MAX_VISIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** An HTTP/1.1 client can leave unnoticed, so its queries expire after this wait. */
  private static final long MAX_QUEUE_SECONDS = 30;

  /** The assumed cost of a query that is too small to report one. */
  private static final long SMALL_QUERY_MICROS = 50;

  private final ReplicaService replica;
  private final Airspace airspace;
  private final ReadScheduler scheduler;

  public ReplicaCalls(ReplicaService replica, Airspace airspace, ReadScheduler scheduler) {
    this.replica = replica;
    this.airspace = airspace;
    this.scheduler = scheduler;
  }

  /** Returns the highest position that the deadline of {@code context} permits. */
  public long getLastPosition(RequestContext context) {
    return context
        .requireWrite()
        .getDeadline()
        .getLastPosition(replica.getClockPosition(), replica.getServiceMicros(), System.nanoTime());
  }

  /** Records in the request's {@link WriteAttempt} whether the plan may be saved. */
  public CompletableFuture<Acknowledgement> submitPlan(
      RequestContext context, Submission submission) {
    WriteAttempt write = context.requireWrite();
    Call<Acknowledgement> call = new Call<>(context.executor());
    // A new attempt is stamped above the session, so a lower verdict is an earlier request's.
    long session = submission.session();
    boolean isDryRun = submission.until() == Positions.ORIGIN;
    write.startSubmission();
    replica.submitPlan(
        submission,
        ResponseHandlers.createHandler(
            result -> {
              if (isDryRun || (result.verdict() != null && result.position() <= session)) {
                write.discardSubmission();
              }
              call.onResult(result);
            },
            error -> {
              if (error.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                write.discardSubmission();
              }
              call.onError(error);
            }));
    return call;
  }

  public void flushRequests() {
    replica.flushRequests();
  }

  public boolean hasMajority() {
    return replica.getStatus().replication().hasMajority();
  }

  public boolean hasStableMajority() {
    return replica.hasStableMajority();
  }

  public Archive getArchive() {
    return replica.getConfiguration().getArchive();
  }

  public Configuration getConfiguration() {
    return replica.getConfiguration();
  }

  public ArchivedRange getArchivedRange() {
    return getArchive().range();
  }

  /** Returns whether the configuration may differ between two rising positions. */
  public boolean mayHaveChange(long after, long through) {
    return replica.getConfigurationThrough() < through
        || replica.getConfiguration().listVersions().stream()
            .anyMatch(version -> version.position() > after);
  }

  public long getConfigurationThrough() {
    return replica.getConfigurationThrough();
  }

  /** Returns whether positions lag behind the service time. */
  public boolean hasClockLag() {
    return replica.getStatus().replication().clockLagMicros() > 0;
  }

  public boolean isTimeDisputed() {
    return replica.getTimeAgreement().isDisputed();
  }

  public boolean coversAllAttempts(long position, long expiryMicros) {
    return replica.coversAllAttempts(position, expiryMicros);
  }

  public long getClockPosition() {
    return replica.getClockPosition();
  }

  public long getTimeNanos() {
    return TimeUnit.MICROSECONDS.toNanos(replica.getServiceMicros());
  }

  public <T> CompletableFuture<ReadResult<T>> runQuery(RequestContext context, Query<T> query) {
    return runQuery(context, query, context.getBound());
  }

  public <T> CompletableFuture<ReadResult<T>> runQuery(
      RequestContext context, Query<T> query, ReadBound bound) {
    return query.isLarge(airspace)
            || (query instanceof Query.Listing listing && listing.limit() > 0)
        ? runStep(context, query, bound, bound.mode() == ReadBound.Mode.EXACT)
        : callReplica(query, bound, context.executor());
  }

  /** Runs a query of any size through the scheduler. */
  public <T> CompletableFuture<ReadResult<T>> runStep(
      RequestContext context, Query<T> query, ReadBound bound, boolean isContinuation) {
    return scheduleCall(
        context,
        query,
        isContinuation,
        () -> {
          CompletableFuture<ReadResult<T>> result = callReplica(query, bound, Runnable::run);
          replica.flushRequests();
          return result;
        },
        result -> TimeUnit.MICROSECONDS.toNanos(result.costMicros()));
  }

  /** Starts a query outside the scheduler. The admission of its request must pay for it. */
  public <T> CompletableFuture<ReadResult<T>> runSmallQuery(
      RequestContext context, Query<T> query, ReadBound bound) {
    CompletableFuture<ReadResult<T>> result = callReplica(query, bound, context.executor());
    replica.flushRequests();
    return result;
  }

  /** Runs {@code computation} as one step of the scheduler. */
  public <T> CompletableFuture<T> runComputation(RequestContext context, Supplier<T> computation) {
    return scheduler.encodeOutput(context, computation, _ -> 0);
  }

  /** Runs {@code queries} together, as one step of the scheduler. */
  public <T> CompletableFuture<List<ReadResult<T>>> runBatch(
      RequestContext context, List<? extends Query<T>> queries, ReadBound bound) {
    return scheduleCall(
        context,
        queries.getFirst(),
        /* isContinuation= */ false,
        () -> {
          List<CompletableFuture<ReadResult<T>>> calls =
              queries.stream().map(query -> callReplica(query, bound, Runnable::run)).toList();
          replica.flushRequests();
          return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> calls.stream().map(CompletableFuture::resultNow).toList());
        },
        results ->
            TimeUnit.MICROSECONDS.toNanos(
                results.stream()
                    .mapToLong(result -> Math.max(result.costMicros(), SMALL_QUERY_MICROS))
                    .sum()));
  }

  /**
   * Waits, outside the scheduler, until the partitions of {@code filter} have reached {@code
   * bound}.
   */
  public CompletableFuture<ReadResult<PlanPage>> awaitPosition(
      RequestContext context, PlanFilter filter, long after, ReadBound bound) {
    return runQuery(context, new Query.Listing(filter, after, Long.MAX_VALUE, 0), bound);
  }

  /**
   * Visits the plans of {@code listing} at {@code bound}, in steps of its limit, until {@code
   * visitor} returns false. Returns whether it visited all.
   */
  public CompletableFuture<Boolean> scanListing(
      RequestContext context,
      Query.Listing listing,
      ReadBound bound,
      Predicate<PlanRecord> visitor) {
    return scanListing(context, listing, bound, /* isContinuation= */ false, visitor);
  }

  private CompletableFuture<Boolean> scanListing(
      RequestContext context,
      Query.Listing listing,
      ReadBound bound,
      boolean isContinuation,
      Predicate<PlanRecord> visitor) {
    AtomicLong cursor = new AtomicLong(listing.after());
    AtomicBoolean isComplete = new AtomicBoolean();
    return Futures.repeatStep(
            () -> {
              Query.Listing step = listing.selectPage(cursor.get(), listing.limit());
              return runStep(
                      context, step, bound, isContinuation || cursor.get() != listing.after())
                  .thenApply(result -> {
                    isComplete.set(visitPage(result.value(), visitor, cursor));
                    return isComplete.get()
                        && cursor.get() < Math.min(result.through(), listing.until());
                  });
            })
        .thenApply(_ -> isComplete.get());
  }

  /**
   * Returns false if {@code visitor} does. Otherwise sets {@code cursor} to the position reached.
   */
  private static boolean visitPage(
      PlanPage page, Predicate<PlanRecord> visitor, AtomicLong cursor) {
    long startNanos = System.nanoTime();
    for (PlanRecord record : page.records()) {
      if (!visitor.test(record)) {
        return false;
      }
      if (System.nanoTime() - startNanos > MAX_VISIT_NANOS) {
        cursor.set(record.getPosition());
        return true;
      }
    }
    cursor.set(page.completeThrough());
    return true;
  }

  /**
   * Visits, as {@link #scanListing} does, the plans of the filters that {@code createFilter} makes
   * from parts of {@code keys}. The request holds the keys, so its steps precede new requests.
   */
  public <K> CompletableFuture<Boolean> scanKeys(
      RequestContext context,
      List<K> keys,
      Function<List<K>, PlanFilter> createFilter,
      ReadBound bound,
      Predicate<PlanRecord> visitor) {
    return scanKeys(context, keys, createFilter, bound, /* isContinuation= */ true, visitor);
  }

  private <K> CompletableFuture<Boolean> scanKeys(
      RequestContext context,
      List<K> keys,
      Function<List<K>, PlanFilter> createFilter,
      ReadBound bound,
      boolean isContinuation,
      Predicate<PlanRecord> visitor) {
    AtomicBoolean hasStarted = new AtomicBoolean(isContinuation);
    Iterator<List<K>> parts = keys.stream().gather(Gatherers.windowFixed(STEP_ID_COUNT)).iterator();
    return Futures.visitAll(
        parts,
        part ->
            scanListing(
                context,
                new Query.Listing(
                    createFilter.apply(part), Positions.ORIGIN, Long.MAX_VALUE, STEP_PLAN_COUNT),
                bound,
                hasStarted.getAndSet(true),
                visitor));
  }

  /**
   * Visits the plans that {@code query} found. Their listing may reach another replica, which omits
   * those that it has not decided, so a missing plan fails the read.
   */
  public CompletableFuture<Boolean> scanActivePlans(
      RequestContext context,
      Query.ActivePlans query,
      ReadResult<List<Long>> result,
      long after,
      Predicate<PlanRecord> visitor) {
    List<Long> positions = result.value();
    int index = Collections.binarySearch(positions, after);
    List<Long> expected = positions.subList(Math.abs(index + 1), positions.size());
    Iterator<Long> remaining = expected.iterator();
    return scanKeys(
            context,
            expected,
            part -> new PlanFilter.AtPositions(part, query.cells()),
            ReadBound.ofExact(result.through()),
            record -> {
              long position = remaining.next();
              if (record.getPosition() != position) {
                throw createMissingPlanError(position);
              }
              return visitor.test(record);
            })
        .thenApply(isComplete -> {
          if (isComplete && remaining.hasNext()) {
            throw createMissingPlanError(remaining.next());
          }
          return isComplete;
        });
  }

  private static RequestException createMissingPlanError(long position) {
    return new RequestException(
        ErrorCode.UNAVAILABLE,
        "the replica that answered has not decided the active plan at position "
            + Positions.formatPosition(position));
  }

  /**
   * Returns those of {@code ids} that are decided. It waits for {@code bound} only if one is not
   * yet. The request may keep them, so they count toward its answer.
   */
  public CompletableFuture<Map<PlanId, DecidedPlan>> readDecidedPlans(
      RequestContext context, List<PlanId> ids, ReadBound bound) {
    Map<PlanId, DecidedPlan> planById = new ConcurrentHashMap<>();
    AtomicLong byteCount = new AtomicLong();
    return visitDecidedPlans(
            context,
            ids,
            bound,
            /* isContinuation= */ false,
            plan -> {
              context.reserveResponse(byteCount.addAndGet(plan.plan().content().length));
              planById.put(plan.getId(), plan);
            })
        .thenApply(_ -> planById);
  }

  /** Visits the plans of {@link #readDecidedPlans}, on any threads, and retains none. */
  public CompletableFuture<?> visitDecidedPlans(
      RequestContext context,
      List<PlanId> ids,
      ReadBound bound,
      boolean isContinuation,
      Consumer<DecidedPlan> visitor) {
    Set<PlanId> visitedIds = ConcurrentHashMap.newKeySet();
    Consumer<DecidedPlan> visitOnce =
        plan -> {
          if (visitedIds.add(plan.getId())) {
            visitor.accept(plan);
          }
        };
    return lookUpPlans(context, ids, ReadBound.NONE, isContinuation, visitOnce)
        .thenApply(_ -> true)
        .exceptionallyCompose(failure ->
            Failures.getRequestException(failure).getCode() == ErrorCode.UNAVAILABLE
                ? lookUpCopies(
                    context,
                    ids.stream().filter(id -> !visitedIds.contains(id)).toList(),
                    visitOnce)
                : CompletableFuture.failedFuture(failure))
        .thenCompose(_ ->
            lookUpPlans(
                context,
                ids.stream().filter(id -> !visitedIds.contains(id)).toList(),
                bound,
                /* isContinuation= */ true,
                visitor));
  }

  /**
   * Visits the plans that a read has named, as replacements or in a core. The partition that named
   * one stores it, so a home partition that lags is awaited only if that has failed too.
   */
  public CompletableFuture<?> visitNamedPlans(
      RequestContext context, List<PlanId> ids, ReadBound bound, Consumer<DecidedPlan> visitor) {
    Set<PlanId> missingIds = ConcurrentHashMap.newKeySet();
    missingIds.addAll(ids);
    Consumer<DecidedPlan> visitMissing = visitor.andThen(plan -> missingIds.remove(plan.getId()));
    return visitDecidedPlans(context, ids, ReadBound.NONE, /* isContinuation= */ true, visitMissing)
        .thenCompose(_ -> lookUpCopies(context, List.copyOf(missingIds), visitMissing))
        .thenCompose(_ ->
            lookUpPlans(
                context, List.copyOf(missingIds), bound, /* isContinuation= */ true, visitor));
  }

  /** Visits each plan that any partition has, since a home partition fails or lags. */
  private CompletableFuture<Boolean> lookUpCopies(
      RequestContext context, List<PlanId> ids, Consumer<DecidedPlan> visitor) {
    return Futures.visitAll(
        ids.iterator(),
        id ->
            runStep(
                    context,
                    new Query.PlanById(id),
                    new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED),
                    /* isContinuation= */ true)
                .handle((result, _) ->
                    Optional.ofNullable(result).map(found -> found.value().decided()))
                .thenApply(plan -> {
                  plan.ifPresent(visitor);
                  return true;
                }));
  }

  private CompletableFuture<?> lookUpPlans(
      RequestContext context,
      List<PlanId> ids,
      ReadBound bound,
      boolean isContinuation,
      Consumer<DecidedPlan> visitor) {
    if (ids.size() > MAX_DIRECT_LOOKUP_COUNT || bound.mode() == ReadBound.Mode.UNORDERED) {
      return scanKeys(
          context,
          ids,
          PlanFilter.ByIds::new,
          bound,
          isContinuation,
          record -> {
            visitor.accept(record.decided());
            return true;
          });
    }
    CompletableFuture<?> lookups =
        CompletableFuture.allOf(
            ids.stream()
                .map(id ->
                    runQuery(context, new Query.PlanById(id), bound)
                        .thenAccept(result ->
                            Optional.ofNullable(result.value().decided()).ifPresent(visitor)))
                .toArray(CompletableFuture<?>[]::new));
    replica.flushRequests();
    return lookups;
  }

  /**
   * Runs {@code call} in the account's turn, unless its client has left. A write that has begun
   * goes on. An engine may wait seconds for a verdict, so such a query takes the turn only to start
   * and to pay. In between, it holds up only the account's queries of its kind.
   */
  private <T> CompletableFuture<T> scheduleCall(
      RequestContext context,
      Query<?> query,
      boolean isContinuation,
      Supplier<CompletableFuture<T>> call,
      ToLongFunction<T> getCostNanos) {
    String account = context.account();
    long queuedNanos = System.nanoTime();
    Supplier<CompletableFuture<T>> start =
        () -> {
          if (!isContinuation) {
            context.requireOpen();
            requireRecent(account, queuedNanos);
          } else if (context.write() == null) {
            context.requireClient();
          }
          return call.get();
        };
    if (query.readsHistory() || account.equals(ReadScheduler.NODE_ACCOUNT)) {
      return scheduler.runStep(account, isContinuation, start, getCostNanos);
    }
    String kind =
        query instanceof Query.ActivePlans area
            ? area.selection().name()
            : query.getClass().getSimpleName();

    return scheduler.runStep(
        context.getSubaccount(kind),
        isContinuation,
        () ->
            scheduler
                .runStep(
                    account,
                    isContinuation,
                    () -> CompletableFuture.completedFuture(start.get()),
                    _ -> 0)
                .thenCompose(Function.identity())
                .thenCompose(result ->
                    scheduler.runStep(
                        account,
                        /* isContinuation= */ true,
                        () -> CompletableFuture.completedFuture(result),
                        getCostNanos)),
        _ -> 0);
  }

  private static void requireRecent(String account, long queuedNanos) {
    if (System.nanoTime() - queuedNanos > TimeUnit.SECONDS.toNanos(MAX_QUEUE_SECONDS)
        && !account.equals(ReadScheduler.NODE_ACCOUNT)) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the read waited over %d s behind the operator's other reads"
              .formatted(MAX_QUEUE_SECONDS));
    }
  }

  private <T> CompletableFuture<ReadResult<T>> callReplica(
      Query<T> query, ReadBound bound, Executor executor) {
    Call<ReadResult<T>> call = new Call<>(executor);
    replica.runQuery(query, bound, call);
    return call;
  }

  /** Leaves the replica's thread before any dependent step runs. */
  private static final class Call<T> extends CompletableFuture<T> implements ResponseHandler<T> {
    private final Executor executor;

    Call(Executor executor) {
      this.executor = executor;
    }

    @Override
    public void onResult(T result) {
      runCompletion(() -> complete(result));
    }

    @Override
    public void onError(RequestException error) {
      runCompletion(() -> completeExceptionally(error));
    }

    private void runCompletion(Runnable completion) {
      try {
        executor.execute(completion);
      } catch (RuntimeException rejection) {
        // The API is closing, or a worker queue is full. The replica's thread must not fail.
        completeExceptionally(rejection);
      }
    }
  }
}
