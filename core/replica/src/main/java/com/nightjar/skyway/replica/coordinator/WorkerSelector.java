package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.message.WorkerMessage;

/**
 * Chooses the worker that coordinates a client's request. A request for one of the node's own
 * partitions goes to that partition's worker, so that it changes threads only once. Thread-safe.
 */
public final class WorkerSelector {
  private final ReplicaConfig config;
  private final WorkerLayout layout;

  public WorkerSelector(ReplicaConfig config) {
    this.config = config;
    layout = new WorkerLayout(config);
  }

  public int selectWorker(WorkerMessage.ClientRequest request) {
    return switch (request) {
      case WorkerMessage.SubmitPlan submit when submit.handoffNode() >= 0 -> layout.getReadWorker();
      case WorkerMessage.SubmitPlan submit ->
          getWorker(config.shardMap().getHomePartition(submit.submission().encodedPlan().id()));
      case WorkerMessage.RunQuery<?> read when read.query().readsHistory() ->
          layout.getReadWorker();
      case WorkerMessage.RunQuery<?> read -> {
        int[] partitions = QueryRouter.listPartitions(read.query(), config);
        yield partitions.length == 1 ? getWorker(partitions[0]) : layout.getReadWorker();
      }
    };
  }

  private int getWorker(int partition) {
    return layout.isLocal(partition) ? layout.getWorker(partition) : WorkerLayout.NETWORK_WORKER;
  }
}
