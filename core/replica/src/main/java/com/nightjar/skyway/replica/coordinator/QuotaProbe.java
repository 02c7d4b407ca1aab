package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.PartitionRequest;

/**
 * Checks a large plan's quotas in its other partitions, because each partition counts only its own
 * zones.
 */
final class QuotaProbe {
  /** In unit-triples and constrained cells. A smaller plan counts toward no quota of airspace. */
  private static final long MAX_UNCHECKED_SIZE = 1000;

  private final ReplicaConfig config;
  private final PartitionService calls;

  QuotaProbe(ReplicaConfig config, PartitionService calls) {
    this.config = config;
    this.calls = calls;
  }

  /** Runs {@code onValid} unless a partition refuses. The home partition reports an outage. */
  void checkQuotas(Submission submission, Runnable onValid, ResponseHandler<?> errorHandler) {
    int[] partitions = config.shardMap().listPartitions(submission.zones());
    EncodedPlan plan = submission.encodedPlan();
    if (partitions.length <= 1 || !isLarge(plan.decodePlan())) {
      onValid.run();
      return;
    }
    ResponseHandler<Integer> joiningHandler =
        ResponseHandlers.createJoiningHandler(
            partitions.length - 1, _ -> onValid.run(), errorHandler::onError);
    for (int partition : partitions) {
      if (partition != config.shardMap().getHomePartition(plan.id())) {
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

  private boolean isLarge(Plan plan) {
    long size = 0;
    for (Reservation reservation : plan.reservations()) {
      long slotCount =
          config.airspace().getEndSlot(reservation.window())
              - config.airspace().getStartSlot(reservation.window());
      size +=
          slotCount
              * reservation.cells().size()
              * Long.bitCount(reservation.layerMask())
              * plan.units();
    }
    for (Constraint constraint : plan.constraints()) {
      size += constraint instanceof Constraint.CellConstraint area ? area.cells().size() : 0;
    }
    return size > MAX_UNCHECKED_SIZE && !plan.isEmergency();
  }
}
