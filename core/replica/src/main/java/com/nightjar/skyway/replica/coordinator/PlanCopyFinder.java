package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.PartitionRequest;
import java.util.Optional;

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
    var read = new PartitionRequest.Read<>(new Query.PlanById(id), ReadBound.NONE);
    calls.callPartition(
        shardMap.getHomePartition(id),
        read,
        ResponseHandlers.createHandler(handler::onResult, error -> findCopy(read, error, handler)));
  }

  private void findCopy(
      PartitionRequest.Read<PlanState> read,
      RequestException homeError,
      ResponseHandler<ReadResult<PlanState>> handler) {
    ResponseHandler<Optional<ReadResult<PlanState>>> joiningHandler =
        ResponseHandlers.createJoiningHandler(
            shardMap.getPartitionCount(),
            results ->
                results.stream()
                    .flatMap(Optional::stream)
                    .filter(result -> result.value().decided() != null)
                    .findFirst()
                    .ifPresentOrElse(handler::onResult, () -> handler.onError(homeError)),
            handler::onError);
    for (int partition = 0; partition < shardMap.getPartitionCount(); partition++) {
      calls.callPartition(
          partition,
          read,
          ResponseHandlers.createHandler(
              result -> joiningHandler.onResult(Optional.of(result)),
              _ -> joiningHandler.onResult(Optional.empty())));
    }
  }
}
