package com.nightjar.skyway.replica;

import java.util.Objects;

/**
 * Assigns a node's partitions to workers, each of which is one task. Worker {@link #NETWORK_WORKER}
 * also handles the messages that concern the whole node. The last worker has no partition, and
 * coordinates the reads of several.
 */
public final class WorkerLayout {
  public static final int NETWORK_WORKER = 0;

  private final int[] partitions;
  private final int decidingWorkerCount;

  public WorkerLayout(ReplicaConfig config) {
    partitions = config.shardMap().listShardPartitions(config.getShard());
    decidingWorkerCount = Math.min(partitions.length, config.maxDecidingThreadCount());
  }

  public int getWorkerCount() {
    return decidingWorkerCount + 1;
  }

  public int getReadWorker() {
    return decidingWorkerCount;
  }

  public int getPartitionCount() {
    return partitions.length;
  }

  /** Returns the node's partitions, in the order of {@link #getLocalIndex}. */
  public int[] listPartitions() {
    return partitions.clone();
  }

  public boolean isLocal(int partition) {
    return partition >= partitions[0] && partition < partitions[0] + partitions.length;
  }

  /** Returns the index of {@code partition} among the node's partitions. */
  public int getLocalIndex(int partition) {
    return Objects.checkIndex(partition - partitions[0], partitions.length);
  }

  public int getWorker(int partition) {
    return getLocalIndex(partition) % decidingWorkerCount;
  }
}
