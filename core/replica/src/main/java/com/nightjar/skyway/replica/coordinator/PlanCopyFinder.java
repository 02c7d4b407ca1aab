package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.PartitionRequest;
import java.util.function.Consumer;

/**
 * Reads a decided plan from its home partition or, if that fails, from any other that it touches.
 */
final class PlanCopyFinder {
  private final ShardMap shardMap;
  private final PartitionService calls;

  PlanCopyFinder(ShardMap shardMap, PartitionService calls) {
    this.shardMap = shardMap;
    this.calls = calls;
  }

  /** The state may lack the plan's replacement. */
  void findPlan(PlanId id, ResponseHandler<ReadResult<PlanState>> handler) {
    calls.callPartition(
        shardMap.getHomePartition(id),
        createRead(id),
        ResponseHandlers.createHandler(
            handler::onResult,
            error -> findCopy(id, handler::onResult, () -> handler.onError(error))));
  }

  /** Like {@link #findPlan}, but it also reads a copy if the home partition lags behind it. */
  void findAnyCopy(PlanId id, ResponseHandler<ReadResult<PlanState>> handler) {
    findPlan(
        id,
        ResponseHandlers.createHandler(
            result -> {
              if (result.value().decided() == null) {
                findCopy(id, handler::onResult, () -> handler.onResult(result));
              } else {
                handler.onResult(result);
              }
            },
            handler::onError));
  }

  /** Yields the first copy that arrives, so that a failed partition does not delay it. */
  private void findCopy(PlanId id, Consumer<ReadResult<PlanState>> onCopy, Runnable onAbsence) {
    boolean[] isFound = {false};
    int[] remainingCount = {shardMap.getPartitionCount()};
    Runnable countResponse =
        () -> {
          if (--remainingCount[0] == 0 && !isFound[0]) {
            onAbsence.run();
          }
        };
    for (int partition = 0; partition < shardMap.getPartitionCount(); partition++) {
      calls.callPartition(
          partition,
          createRead(id),
          ResponseHandlers.createHandler(
              result -> {
                if (result.value().decided() != null && !isFound[0]) {
                  isFound[0] = true;
                  onCopy.accept(result);
                }
                countResponse.run();
              },
              _ -> countResponse.run()));
    }
  }

  private static PartitionRequest.Read<PlanState> createRead(PlanId id) {
    return new PartitionRequest.Read<>(new Query.PlanById(id), ReadBound.NONE);
  }
}
