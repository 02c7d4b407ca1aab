package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.PartitionRequest;

/**
 * Checks a large plan's quotas in its other partitions, because each partition counts only its own
 * zones.
 */
final class QuotaProbe {
  private final ShardMap shardMap;
  private final PartitionService calls;

  QuotaProbe(ShardMap shardMap, PartitionService calls) {
    this.shardMap = shardMap;
    this.calls = calls;
  }

  /** Runs {@code onValid} unless a partition refuses. The home partition reports an outage. */
  void checkQuotas(Submission submission, Runnable onValid, ResponseHandler<?> errorHandler) {
    int[] partitions =
        submission.countsTowardZoneQuota() ? shardMap.listPartitions(submission.zones()) : null;
    if (partitions == null || partitions.length <= 1) {
      onValid.run();
      return;
    }
    EncodedPlan plan = submission.encodedPlan();
    ResponseHandler<Integer> joiningHandler =
        ResponseHandlers.createJoiningHandler(
            partitions.length - 1, _ -> onValid.run(), errorHandler::onError);
    for (int partition : partitions) {
      if (partition != shardMap.getHomePartition(plan.id())) {
        calls.callPartition(
            partition,
            PartitionRequest.Submit.createQuotaProbe(plan),
            ResponseHandlers.createHandler(
                _ -> joiningHandler.onResult(partition),
                error -> {
                  if (error.getCode() == ErrorCode.OVERLOADED) {
                    joiningHandler.onError(error);
                  } else {
                    joiningHandler.onResult(partition);
                  }
                }));
      }
    }
  }
}
