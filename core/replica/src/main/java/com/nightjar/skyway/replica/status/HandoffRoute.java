package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.Submission;
import java.util.Arrays;
import java.util.Set;

/**
 * The other regions' nodes that file this node's plans while their partitions here are behind.
 *
 * @param expiryMicros the monotonic time at which the route ends, unless it is published again
 */
public record HandoffRoute(
    ReplicaConfig config, Set<Integer> laggingPartitions, Steering targets, long expiryMicros) {
  /** A larger plan would delay the others on the link. */
  private static final int MAX_PLAN_BYTES = 16 << 10;

  /** Returns the node that should file {@code submission}, or -1 for this one. */
  int selectNode(Submission submission, long nowMicros) {
    EncodedPlan plan = submission.encodedPlan();
    boolean isHandedOff =
        nowMicros < expiryMicros
            && config.shardMap().getHomeShard(plan.id()) == config.getShard()
            && !plan.id().isChange()
            && plan.content().length <= MAX_PLAN_BYTES
            && submission.until() != Positions.ORIGIN
            && submission.corridorRevision() == config.airspace().getCorridorRevision()
            && Arrays.stream(config.shardMap().listPartitions(submission.zones()))
                .anyMatch(laggingPartitions::contains);
    return isHandedOff ? targets.selectNode(-1, nowMicros) : -1;
  }
}
