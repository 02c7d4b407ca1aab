package com.nightjar.skyway.replica;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends a query to the shards that it concerns, at one position, and merges their answers. */
final class QueryRouter {
  /** Asks a shard only for its {@code through}. */
  private static final ShardRequest.Read<List<DecidedPlan>> THROUGH_PROBE =
      new ShardRequest.Read<>(new Query.Listing(Positions.ORIGIN, 0), Positions.ORIGIN, false);

  private final ReplicaConfig config;
  private final NodeCondition condition;
  private final ShardCalls calls;

  QueryRouter(ExecutorContext context, ShardCalls calls) {
    config = context.config();
    condition = context.condition();
    this.calls = calls;
  }

  <T> void runQuery(Query<T> query, long session, ResponseHandler<ReadResult<T>> handler) {
    try {
      condition.requireServing();
      validateAge(query);
    } catch (RequestException error) {
      handler.onError(error);
      return;
    }
    int[] shards = config.shardMap().shardCount() == 1 ? new int[1] : listShards(query);
    if (shards.length == 1) {
      calls.callShard(shards[0], new ShardRequest.Read<>(query, session, false), handler);
      return;
    }
    readShards(
        shards,
        THROUGH_PROBE,
        probes -> readSnapshot(query, shards, choosePosition(probes, session), handler),
        handler);
  }

  private <T> void readSnapshot(
      Query<T> query, int[] shards, long position, ResponseHandler<ReadResult<T>> handler) {
    readShards(
        shards,
        new ShardRequest.Read<>(query, position, true),
        results -> {
          ReadResult<T> merged;
          try {
            merged = QueryCodec.getResultType(query).mergeResults().apply(results);
          } catch (RequestException error) {
            handler.onError(error);
            return;
          }
          handler.onResult(merged);
        },
        handler);
  }

  private <T> void readShards(
      int[] shards,
      ShardRequest.Read<T> read,
      Consumer<List<ReadResult<T>>> onResults,
      ResponseHandler<?> errorHandler) {
    ResponseHandler<ReadResult<T>> joiningHandler =
        ResponseHandlers.createJoiningHandler(shards.length, onResults, errorHandler::onError);
    for (int shard : shards) {
      calls.callShard(shard, read, joiningHandler);
    }
  }

  /** Chooses the lowest shard's position, so that nobody waits, unless another has forgotten it. */
  private static long choosePosition(List<ReadResult<List<DecidedPlan>>> probes, long session) {
    long lowest = probes.stream().mapToLong(ReadResult::through).min().orElseThrow();
    long highest = probes.stream().mapToLong(ReadResult::through).max().orElseThrow();
    long retained = highest - Positions.createPosition(Engine.READ_RETENTION_MICROS / 2, 0);
    return Math.max(session, Math.max(lowest, retained));
  }

  private void validateAge(Query<?> query) {
    Window window = query.findWindow();
    if (window != null) {
      PlanValidator.validateWindowStart(window, condition.getClockMicros());
      if (query instanceof Query.DryRun) {
        PlanValidator.validateWindowEnd(window, condition.getClockMicros());
      }
    }
  }

  private int[] listShards(Query<?> query) {
    ShardMap shardMap = config.shardMap();
    return switch (query) {
      case Query.PlanById plan -> new int[] {shardMap.getHomeShard(plan.id())};
      case Query.Occupancy area -> shardMap.listShards(Zones.listCellZones(area.cells()));
      case Query.ActivePlans area when config.airspace().getConfig().corridorNetworks().isEmpty() ->
          shardMap.listShards(Zones.listCellZones(area.cells()));
      default -> IntStream.range(0, shardMap.shardCount()).toArray();
    };
  }
}
