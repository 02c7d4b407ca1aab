package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.QueryCodec;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends a query to the partitions that it concerns, at one position, and merges their answers. */
final class QueryRouter {
  static final PartitionRequest.Read<Long> PROGRESS_PROBE =
      new PartitionRequest.Read<>(new Query.AppendPosition(), ReadBound.NONE);

  private static final int MIN_PARTITION_PAGE_SIZE = 128;

  private final ReplicaConfig config;
  private final StatusRegistry registry;
  private final PartitionService calls;
  private final WorkerResources resources;

  QueryRouter(
      ReplicaConfig config,
      StatusRegistry registry,
      PartitionService calls,
      WorkerResources resources) {
    this.config = config;
    this.registry = registry;
    this.calls = calls;
    this.resources = resources;
  }

  <T> void runQuery(Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    resources
        .guard()
        .runComputation(
            () -> {
              registry.requireServing();
              validateAge(query);
              return listPartitions(query, config);
            },
            partitions ->
                routeQuery(
                    query,
                    partitions,
                    bound,
                    StoredAreaRead.canAnswer(query, bound)
                        ? addStoreFallback(query, bound, handler)
                        : handler),
            handler);
  }

  private <T> ResponseHandler<ReadResult<T>> addStoreFallback(
      Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    return ResponseHandlers.createHandler(
        handler::onResult,
        error -> {
          if (error.getCode() == ErrorCode.UNAVAILABLE) {
            StoredAreaRead.runQuery(
                this, resources, config.airspace(), registry, query, bound, handler);
          } else {
            handler.onError(error);
          }
        });
  }

  private <T> void routeQuery(
      Query<T> query, int[] partitions, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    switch (bound.mode()) {
      case AT_LEAST -> readAtLeast(query, partitions, bound.position(), handler);
      case EXACT -> readSnapshot(query, partitions, bound, handler);
      case LATEST -> readLatest(query, partitions, bound.position(), handler);
      case UNORDERED -> readUnordered(query, partitions, bound.position(), handler);
    }
  }

  /** Asks one partition of each shard concerned for the position that a majority confirms. */
  private <T> void readLatest(
      Query<T> query, int[] partitions, long session, ResponseHandler<ReadResult<T>> handler) {
    Map<Integer, Integer> partitionByShard = new TreeMap<>();
    for (int partition : partitions) {
      partitionByShard.putIfAbsent(config.shardMap().getPartitionShard(partition), partition);
    }
    readPartitions(
        partitionByShard.values().stream().mapToInt(Integer::intValue).toArray(),
        new PartitionRequest.Read<>(new Query.AcknowledgedPosition(), ReadBound.NONE),
        results ->
            readAtLeast(
                query,
                partitions,
                results.stream().mapToLong(ReadResult::value).reduce(session, Math::max),
                handler),
        handler);
  }

  private <T> void readAtLeast(
      Query<T> query, int[] partitions, long session, ResponseHandler<ReadResult<T>> handler) {
    if (partitions.length == 1) {
      calls.callPartition(
          partitions[0], new PartitionRequest.Read<>(query, ReadBound.ofSession(session)), handler);
      return;
    }
    if (query instanceof Query.Listing listing) {
      // How far a partition can answer depends on the filter.
      readPartitions(
          partitions,
          new PartitionRequest.Read<>(listing.selectPage(listing.after(), 0), ReadBound.NONE),
          probes ->
              readSnapshot(
                  query,
                  partitions,
                  ReadBound.ofExact(Math.max(session, findLowestThrough(probes))),
                  handler),
          handler);
      return;
    }
    readPartitions(
        partitions,
        PROGRESS_PROBE,
        probes -> readAtCommonPosition(query, partitions, session, probes, handler),
        handler);
  }

  /**
   * A partition without a majority never reaches the chosen position. The other engines can still
   * answer at its position, until they drop a plan that was replaced above it.
   */
  private <T> void readAtCommonPosition(
      Query<T> query,
      int[] partitions,
      long session,
      List<ReadResult<Long>> probes,
      ResponseHandler<ReadResult<T>> handler) {
    long position = Math.max(session, choosePosition(query, probes));
    long lowestPosition =
        Math.max(session, probes.stream().mapToLong(ReadResult::value).min().orElseThrow());
    readSnapshot(
        query,
        partitions,
        ReadBound.ofExact(position),
        ResponseHandlers.createHandler(
            handler::onResult,
            error -> {
              if (error.getCode() == ErrorCode.UNAVAILABLE && lowestPosition < position) {
                readSnapshot(query, partitions, ReadBound.ofExact(lowestPosition), handler);
              } else {
                handler.onError(error);
              }
            }));
  }

  @SuppressWarnings("unchecked") // Each case has the type argument of its query.
  private <T> void readUnordered(
      Query<T> query, int[] partitions, long minPosition, ResponseHandler<ReadResult<T>> handler) {
    ResponseHandler<?> rawHandler = handler;
    if (query instanceof Query.PlanById plan) {
      new PlanCopyFinder(config.shardMap(), calls)
          .findAnyCopy(plan.id(), (ResponseHandler<ReadResult<PlanState>>) rawHandler);
    } else {
      new UnorderedRead(calls, minPosition, (ResponseHandler<ReadResult<PlanPage>>) rawHandler)
          .readPage((Query.Listing) query, partitions);
    }
  }

  private <T> void readSnapshot(
      Query<T> query, int[] partitions, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    if (partitions.length == 1) {
      calls.callPartition(partitions[0], new PartitionRequest.Read<>(query, bound), handler);
      return;
    }
    readPartitions(
        partitions,
        new PartitionRequest.Read<>(divideQuery(query, partitions.length), bound),
        results ->
            resources
                .guard()
                .runComputation(
                    () -> QueryCodec.getResultType(query).mergeResults(results),
                    handler::onResult,
                    handler),
        handler);
  }

  private <T> void readPartitions(
      int[] partitions,
      PartitionRequest.Read<T> read,
      Consumer<List<ReadResult<T>>> onResults,
      ResponseHandler<?> errorHandler) {
    ResponseHandler<ReadResult<T>> joiningHandler =
        ResponseHandlers.createJoiningHandler(partitions.length, onResults, errorHandler::onError);
    for (int partition : partitions) {
      calls.callPartition(partition, read, joiningHandler);
    }
  }

  /**
   * Chooses the lowest partition's position, so that nobody waits, unless an engine has forgotten
   * it.
   */
  private static long choosePosition(Query<?> query, List<ReadResult<Long>> probes) {
    if (query.readsHistory()) {
      return findLowestThrough(probes);
    }
    LongSummaryStatistics positions =
        probes.stream().mapToLong(ReadResult::value).summaryStatistics();
    return Math.max(
        positions.getMin(),
        positions.getMax() - Positions.createPosition(Engine.READ_RETENTION_MICROS / 2, 0));
  }

  /**
   * Asks each partition for twice its share of a page, so that the cost does not grow with their
   * number.
   */
  @SuppressWarnings("unchecked") // A listing stays a listing.
  static <T> Query<T> divideQuery(Query<T> query, int partitionCount) {
    if (query instanceof Query.Listing listing) {
      long share = Math.max(MIN_PARTITION_PAGE_SIZE, 2L * listing.limit() / partitionCount);
      return (Query<T>) listing.selectPage(listing.after(), (int) Math.min(listing.limit(), share));
    }
    return query;
  }

  private static long findLowestThrough(List<? extends ReadResult<?>> results) {
    return results.stream().mapToLong(ReadResult::through).min().orElseThrow();
  }

  private void validateAge(Query<?> query) {
    Window window = query.findWindow();
    if (window != null) {
      PlanValidator.validateWindowStart(
          window, registry.getReport().getServiceMicros(registry.getMonotonicMicros()));
    }
  }

  static int[] listPartitions(Query<?> query, ReplicaConfig config) {
    ShardMap shardMap = config.shardMap();
    if (shardMap.getPartitionCount() == 1) {
      return new int[1];
    }
    int[] zones = query.findZones(config.airspace());
    return zones == null
        ? IntStream.range(0, shardMap.getPartitionCount()).toArray()
        : shardMap.listPartitions(zones);
  }
}
