package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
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
import com.nightjar.skyway.replica.Submission;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * {@link ReplicaService} with futures. Listings and large queries go through the {@link
 * ReadScheduler}.
 */
final class ReplicaCalls {
  /** The plans that one step asks for. */
  static final int STEP_PLAN_COUNT = 1024;

  /** Up to this many plans are read from the engines. More are read from the stores. */
  private static final int MAX_DIRECT_LOOKUP_COUNT = 16;

  private static final int STEP_ID_COUNT = 128;

  /** The assumed cost of a query that is too small to report one. */
  private static final long SMALL_QUERY_MICROS = 50;

  private final ReplicaService replica;
  private final Airspace airspace;
  private final ReadScheduler scheduler;

  ReplicaCalls(ReplicaService replica, Airspace airspace, ReadScheduler scheduler) {
    this.replica = replica;
    this.airspace = airspace;
    this.scheduler = scheduler;
  }

  CompletableFuture<Acknowledgement> submitPlan(Submission submission, Executor executor) {
    Call<Acknowledgement> call = new Call<>(executor);
    replica.submitPlan(submission, call);
    return call;
  }

  void flushRequests() {
    replica.flushRequests();
  }

  boolean hasMajority() {
    return replica.getStatus().replication().hasMajority();
  }

  boolean hasStableMajority() {
    return replica.hasStableMajority();
  }

  ArchivedRange getArchivedRange() {
    return replica.getConfiguration().getArchive().range();
  }

  long getConfigurationThrough() {
    return replica.getConfigurationThrough();
  }

  long getTimeNanos() {
    return TimeUnit.MICROSECONDS.toNanos(replica.getServiceMicros());
  }

  <T> CompletableFuture<ReadResult<T>> runQuery(RequestContext context, Query<T> query) {
    return runQuery(context, query, context.getBound());
  }

  <T> CompletableFuture<ReadResult<T>> runQuery(
      RequestContext context, Query<T> query, ReadBound bound) {
    return query.isLarge(airspace)
            || (query instanceof Query.Listing listing && listing.limit() > 0)
        ? runStep(context, query, bound, bound.mode() == ReadBound.Mode.EXACT)
        : callReplica(query, bound, context.executor());
  }

  /** Runs a query of any size through the scheduler. */
  <T> CompletableFuture<ReadResult<T>> runStep(
      RequestContext context, Query<T> query, ReadBound bound, boolean isContinuation) {
    return scheduler.runStep(
        context.account(),
        isContinuation,
        () -> {
          CompletableFuture<ReadResult<T>> result = callReplica(query, bound, Runnable::run);
          replica.flushRequests();
          return result;
        },
        result -> TimeUnit.MICROSECONDS.toNanos(result.costMicros()));
  }

  /** Runs {@code queries} together, as one step of the scheduler. */
  <T> CompletableFuture<List<ReadResult<T>>> runBatch(
      RequestContext context, List<? extends Query<T>> queries, ReadBound bound) {
    return scheduler.runStep(
        context.account(),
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
  CompletableFuture<ReadResult<PlanPage>> awaitPosition(
      RequestContext context, PlanFilter filter, long after, ReadBound bound) {
    return runQuery(context, new Query.Listing(filter, after, Long.MAX_VALUE, 0), bound);
  }

  /**
   * Visits the plans of {@code listing} at {@code bound}, in steps of its limit, until {@code
   * visitor} returns false. Returns whether it visited all.
   */
  CompletableFuture<Boolean> scanListing(
      RequestContext context,
      Query.Listing listing,
      ReadBound bound,
      Predicate<PlanRecord> visitor) {
    AtomicLong cursor = new AtomicLong(listing.after());
    AtomicBoolean isComplete = new AtomicBoolean();
    return Futures.repeatStep(
            () -> {
              Query.Listing step = listing.selectPage(cursor.get(), listing.limit());
              return runStep(context, step, bound, cursor.get() != listing.after())
                  .thenApply(result -> {
                    cursor.set(result.value().completeThrough());
                    isComplete.set(result.value().records().stream().allMatch(visitor));
                    return isComplete.get()
                        && cursor.get() < Math.min(result.through(), listing.until());
                  });
            })
        .thenApply(_ -> isComplete.get());
  }

  /**
   * Visits, as {@link #scanListing} does, the plans of the filters that {@code createFilter} makes
   * from parts of {@code keys}.
   */
  <K> CompletableFuture<Boolean> scanKeys(
      RequestContext context,
      List<K> keys,
      Function<List<K>, PlanFilter> createFilter,
      ReadBound bound,
      Predicate<PlanRecord> visitor) {
    Iterator<List<K>> parts = keys.stream().gather(Gatherers.windowFixed(STEP_ID_COUNT)).iterator();
    return Futures.visitAll(
        parts,
        part ->
            scanListing(
                context,
                new Query.Listing(
                    createFilter.apply(part), Positions.ORIGIN, Long.MAX_VALUE, STEP_PLAN_COUNT),
                bound,
                visitor));
  }

  /** Visits the plans that {@code query} found. */
  CompletableFuture<Boolean> scanActivePlans(
      RequestContext context,
      Query.ActivePlans query,
      ReadResult<List<Long>> result,
      long after,
      Predicate<PlanRecord> visitor) {
    List<Long> positions = result.value();
    int index = Collections.binarySearch(positions, after);
    return scanKeys(
        context,
        positions.subList(Math.abs(index + 1), positions.size()),
        part -> new PlanFilter.AtPositions(part, query.cells()),
        ReadBound.ofExact(result.through()),
        visitor);
  }

  /**
   * Returns those of {@code ids} that are decided. It waits for {@code bound} only if one is not
   * yet.
   */
  CompletableFuture<Map<PlanId, DecidedPlan>> readDecidedPlans(
      RequestContext context, List<PlanId> ids, ReadBound bound) {
    Map<PlanId, DecidedPlan> planById = new ConcurrentHashMap<>();
    return addDecidedPlans(context, ids, ReadBound.NONE, planById)
        .thenCompose(_ ->
            addDecidedPlans(
                context,
                ids.stream().filter(id -> !planById.containsKey(id)).toList(),
                bound,
                planById))
        .thenApply(_ -> planById);
  }

  private CompletableFuture<?> addDecidedPlans(
      RequestContext context,
      List<PlanId> ids,
      ReadBound bound,
      Map<PlanId, DecidedPlan> planById) {
    if (ids.size() > MAX_DIRECT_LOOKUP_COUNT || bound.mode() == ReadBound.Mode.UNORDERED) {
      return scanKeys(
          context,
          ids,
          PlanFilter.ByIds::new,
          bound,
          record -> {
            planById.put(record.decided().getId(), record.decided());
            return true;
          });
    }
    CompletableFuture<?> lookups =
        CompletableFuture.allOf(
            ids.stream()
                .map(id ->
                    runQuery(context, new Query.PlanById(id), bound)
                        .thenAccept(
                            result -> planById.computeIfAbsent(id, _ -> result.value().decided())))
                .toArray(CompletableFuture<?>[]::new));
    replica.flushRequests();
    return lookups;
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
