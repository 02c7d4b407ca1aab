package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.status.MemoryLevels;
import com.nightjar.skyway.replica.status.StatusRegistry;

/**
 * Checks a large plan's quotas in its other partitions, because each partition counts only its own
 * zones. While many plans across partitions are deferred, it probes them for any plan, because only
 * they can tell whether it would wait too.
 */
final class QuotaProbe {
  private final ShardMap shardMap;
  private final StatusRegistry registry;
  private final PartitionService calls;

  QuotaProbe(ShardMap shardMap, StatusRegistry registry, PartitionService calls) {
    this.shardMap = shardMap;
    this.registry = registry;
    this.calls = calls;
  }

  /** Runs {@code onValid} unless a partition refuses. The home partition reports an outage. */
  void checkQuotas(Submission submission, Runnable onValid, ResponseHandler<?> errorHandler) {
    int[] partitions =
        submission.countsTowardZoneQuota() || touchesDeferringShard(submission)
            ? shardMap.listPartitions(submission.zones())
            : null;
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

  private boolean touchesDeferringShard(Submission submission) {
    MemoryLevels levels = registry.getDeferralLevels();
    return !levels.levels().isEmpty()
        && registry.isVersionActive(ClusterVersion.V6)
        && levels.findHighestLevel(shardMap.listShards(submission.zones())) != null;
  }
}
