package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.message.PartitionRequest;

/** Starts requests on partitions. The handler runs on the caller's thread. */
public interface PartitionService {
  <T> void callPartition(int partition, PartitionRequest<T> request, ResponseHandler<T> handler);

  /**
   * Returns whether this node reaches no healthy replica of {@code partition}, although a node of
   * its shard group does. Only repeated calls find that out.
   */
  default boolean isReachedOnlyByPeers(int partition) {
    return false;
  }
}
