package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.NodeLoad;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.coordinator.WorkerSelector;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replica.worker.Worker;
import com.nightjar.skyway.server.admission.LoadProbe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The threads of a node's workers, and the inputs that reach them from outside the replica. */
final class WorkerThreads implements WorkerLoop.StepListener {
  private static final long STATUS_INTERVAL_MICROS = 50_000;
  private static final int SNAPSHOT_BYTES_PER_STEP = 1 << 20;

  private final StatusRegistry registry;
  private final WorkerSelector selector;
  private final Worker networkWorker;
  private final List<WorkerLoop> loops = new ArrayList<>();
  private final BulkInbox snapshotInbox = new BulkInbox();
  private final IntervalTimer statusTimer = new IntervalTimer(STATUS_INTERVAL_MICROS);
  private final LoadProbe decidingProbe;
  private volatile NodeStatus status;
  private volatile String stallDescription = "";
  private volatile Runnable apiWakeup = () -> {};

  WorkerThreads(ReplicaConfig config, LoadedReplica replica, FailureLatch failure) {
    registry = replica.registry();
    selector = new WorkerSelector(config);
    networkWorker = replica.workers().get(WorkerLayout.NETWORK_WORKER);
    status = registry.createNodeStatus();
    for (int index = 0; index < replica.workers().size(); index++) {
      loops.add(
          new WorkerLoop(
              index == registry.getLayout().getReadWorker() ? "reader" : "partition-" + index,
              replica.workers().get(index),
              replica.environment().getWorkerInbox(index),
              this,
              failure));
    }
    decidingProbe =
        new LoadProbe(
            loops.subList(0, registry.getLayout().getReadWorker()).stream()
                .map(loop -> loop.getThread().getEventLoop())
                .toList());
  }

  List<StallDetector> createStallDetectors() {
    return loops.stream().map(loop -> loop.getThread().createStallDetector()).toList();
  }

  void startThreads() {
    loops.forEach(loop -> loop.getThread().startThread());
  }

  void stopThreads() throws InterruptedException {
    for (WorkerLoop loop : loops.reversed()) {
      loop.getThread().stopThread();
    }
  }

  /** Returns the thread of the connections between shards. */
  CoreThread getNetworkThread() {
    return loops.get(WorkerLayout.NETWORK_WORKER).getThread();
  }

  /** Sets what runs after a batch of verdicts. */
  void setApiWakeup(Runnable wakeup) {
    apiWakeup = wakeup;
  }

  BulkInbox getSnapshotInbox() {
    return snapshotInbox;
  }

  long getServiceMicros() {
    return registry.getMonotonicMicros() + registry.getReport().serviceOffsetMicros();
  }

  /** Sets which component has stalled, or an empty string. A stalled thread cannot publish that. */
  void setStallDescription(String description) {
    stallDescription = description;
  }

  NodeStatus getStatus() {
    String description = stallDescription;
    return description.isEmpty() ? status : status.withHealthProblem(description);
  }

  /** See {@link PartitionProgress#isCatchingUp}. */
  boolean isCatchingUp() {
    return registry.hasPartition(PartitionProgress::isCatchingUp);
  }

  GenerationStatus getGenerationStatus() {
    return registry.getGenerationStatus();
  }

  boolean hasStableMajority() {
    return registry.hasStableMajority();
  }

  StatusRegistry getRegistry() {
    return registry;
  }

  NodeLoad measureLoad(NodeLoad apiLoad) {
    registry.publishApiDelay(apiLoad.delayMicros());
    return new NodeLoad(
        registry.getQueueDelayMicros(),
        registry.getGroupDelayMicros(),
        Math.max(apiLoad.utilization(), decidingProbe.measureLoad().utilization()),
        registry.getLinkBacklogMicros());
  }

  /**
   * Queues a client's request, or returns false if its worker's queue is full. Any thread may call
   * it.
   */
  boolean offerRequest(WorkerMessage.ClientRequest request) {
    return loops.get(selector.selectWorker(request)).offerRequest(request);
  }

  /** Wakes each thread that has queued work. */
  void wakeIfNeeded() {
    loops.forEach(WorkerLoop::wakeIfNeeded);
  }

  /** Handles a message on the network thread. */
  void handleMessage(int sourceNode, MessageCategory category, ByteBuffer payload) {
    byte[] batch = new byte[payload.remaining()];
    payload.get(batch);
    getNetworkThread().runGuarded(() -> networkWorker.receiveBatch(sourceNode, batch));
  }

  @Override
  public void onVerdictsSent() {
    apiWakeup.run();
  }

  @Override
  public void onStepEnd(WorkerLoop loop) {
    if (loop.getThread().equals(getNetworkThread())) {
      snapshotInbox.deliverMessages(
          SNAPSHOT_BYTES_PER_STEP,
          message -> networkWorker.receiveBatch(message.sourceNode(), message.payload().array()));
      if (statusTimer.pollExpiry(registry.getMonotonicMicros())) {
        status = registry.createNodeStatus();
      }
    }
    for (WorkerLoop other : loops) {
      if (!other.equals(loop)) {
        other.wakeIfNeeded();
      }
    }
  }
}
