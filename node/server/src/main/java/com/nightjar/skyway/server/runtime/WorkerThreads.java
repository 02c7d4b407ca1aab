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
import com.nightjar.skyway.server.scheduling.ScheduledEventLoop;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.scheduling.StepTask;
import com.nightjar.skyway.server.scheduling.TaskGroup;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The tasks of a node's workers, and the inputs that reach them from outside the replica. */
final class WorkerThreads {
  private static final long STATUS_INTERVAL_MICROS = 50_000;

  private final StatusRegistry registry;
  private final WorkerSelector selector;
  private final List<WorkerTask> tasks = new ArrayList<>();
  private final Worker networkWorker;
  private final WorkerTask networkTask;
  private final ScheduledEventLoop networkLoop;
  private final StepScheduler scheduler;
  private final TaskGroup decidingGroup = new TaskGroup();
  private final IntervalTimer statusTimer = new IntervalTimer(STATUS_INTERVAL_MICROS);

  private volatile boolean isStarted;
  private volatile NodeStatus status;
  private volatile String stallDescription = "";

  WorkerThreads(
      ReplicaConfig config, LoadedReplica replica, FailureLatch failure, StepScheduler scheduler) {
    this.scheduler = scheduler;
    registry = replica.registry();
    selector = new WorkerSelector(config);
    status = registry.createNodeStatus();
    for (int index = 0; index < replica.workers().size(); index++) {
      tasks.add(
          new WorkerTask(
              index == registry.getLayout().getReadWorker() ? "reader" : "partition-" + index,
              replica.workers().get(index),
              replica.environment().getWorkerInbox(index),
              failure,
              this::getMaxWaitNanos,
              index == WorkerLayout.NETWORK_WORKER ? this::publishDueStatus : () -> {}));
    }
    networkTask = tasks.get(WorkerLayout.NETWORK_WORKER);
    networkWorker = replica.workers().get(WorkerLayout.NETWORK_WORKER);
    // A chain of votes across shards would wait for a poll at each of its links.
    networkLoop =
        new ScheduledEventLoop(scheduler, StepTask.Priority.NORMAL, () -> 0, this::getMaxWaitNanos);
  }

  List<StallDetector> createStallDetectors() {
    return Stream.concat(
            tasks.stream().map(CoreTask::createStallDetector),
            Stream.of(
                CoreTask.createStallDetector(
                    "worker-network", networkLoop::getStepCount, networkTask::isRunning)))
        .toList();
  }

  void startTasks() {
    networkLoop.startLoop(new TaskGroup());
    for (WorkerTask task : tasks) {
      task.startTask(scheduler, task.equals(tasks.getLast()) ? new TaskGroup() : decidingGroup);
    }
    isStarted = true;
  }

  void stopTasks() throws InterruptedException {
    tasks.forEach(CoreTask::requestStop);
    tasks.forEach(CoreTask::stopTask);
    if (isStarted) {
      networkLoop.shutdownGracefully().await();
    }
  }

  /** Returns the event loop of the connections between shards. */
  EventLoop getNetworkLoop() {
    return networkLoop;
  }

  BulkInbox getSnapshotInbox() {
    return networkTask.getSnapshotInbox();
  }

  long getServiceMicros() {
    return registry.getReport().getServiceMicros(registry.getMonotonicMicros());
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
        Math.max(apiLoad.utilization(), scheduler.measureUtilization(decidingGroup)),
        registry.getLinkBacklogMicros(),
        registry
            .getLoads()
            .getRetryBacklog()
            .exchangeBacklog(apiLoad.hasRetryBacklog(), registry.getMonotonicMicros()));
  }

  /**
   * Queues a client's request, or returns false if its worker's queue is full. Any thread may call
   * it.
   */
  boolean offerRequest(WorkerMessage.ClientRequest request) {
    return tasks.get(selector.selectWorker(request)).offerRequest(request);
  }

  /** Wakes threads for the queued work. */
  void wakeIfNeeded() {
    scheduler.wakeIfNeeded();
  }

  /** Runs in the network loop. */
  void handleMessage(int sourceNode, MessageCategory category, ByteBuffer payload) {
    byte[] batch = new byte[payload.remaining()];
    payload.get(batch);
    networkTask.runGuarded(() -> networkWorker.receiveBatch(sourceNode, batch));
  }

  private void publishDueStatus() {
    if (statusTimer.pollExpiry(registry.getMonotonicMicros())) {
      status = registry.createNodeStatus();
    }
  }

  /**
   * A node whose verdicts have slack passes on commits less often, and may queue for longer too.
   */
  private long getMaxWaitNanos() {
    return TimeUnit.MICROSECONDS.toNanos(
            registry.getReport().replication().pollIntervals().commitMicros())
        * 3
        / 2;
  }
}
