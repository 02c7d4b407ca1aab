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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The threads of a node's workers, and the inputs that reach them from outside the replica. */
final class WorkerThreads implements WorkerTask.StepListener {
  private static final long STATUS_INTERVAL_MICROS = 50_000;

  /** The thread's stall detector needs a step this often. */
  private static final long MAX_SOCKET_WAIT_NANOS = 500_000_000;

  private final StatusRegistry registry;
  private final WorkerSelector selector;
  private final List<WorkerTask> tasks = new ArrayList<>();
  private final Worker networkWorker;
  private final WorkerTask networkTask;
  private final CoreThread networkThread;
  private final StepScheduler decidingScheduler;

  /** The read worker waits for the disk, so it shares no thread. */
  private final StepScheduler readScheduler;

  private final List<CoreThread> threads = new ArrayList<>();
  private final IntervalTimer statusTimer = new IntervalTimer(STATUS_INTERVAL_MICROS);

  private volatile NodeStatus status;
  private volatile String stallDescription = "";
  private volatile Runnable apiWakeup = () -> {};

  WorkerThreads(ReplicaConfig config, LoadedReplica replica, FailureLatch failure) {
    registry = replica.registry();
    selector = new WorkerSelector(config);
    status = registry.createNodeStatus();
    for (int index = 0; index < replica.workers().size(); index++) {
      tasks.add(
          new WorkerTask(
              replica.workers().get(index), replica.environment().getWorkerInbox(index), this));
    }
    networkTask = tasks.get(WorkerLayout.NETWORK_WORKER);
    int readWorker = registry.getLayout().getReadWorker();
    decidingScheduler =
        new StepScheduler(
            tasks.subList(0, readWorker),
            IntStream.range(0, readWorker).mapToObj(index -> "partition-" + index).toList(),
            this::getMaxWaitNanos,
            failure);
    readScheduler =
        new StepScheduler(List.of(tasks.get(readWorker)), List.of("reader"), () -> 0, failure);
    threads.addAll(decidingScheduler.listThreads());
    threads.addAll(readScheduler.listThreads());
    networkWorker = replica.workers().get(WorkerLayout.NETWORK_WORKER);
    if (readWorker == 1) {
      // Its messages would wait for this thread anyway, and so they need no second wake-up.
      networkThread = threads.getFirst();
    } else {
      networkThread = new CoreThread("worker-network", failure, this::pollSockets);
      threads.add(networkThread);
    }
  }

  List<StallDetector> createStallDetectors() {
    return threads.stream().map(CoreThread::createStallDetector).toList();
  }

  void startThreads() {
    threads.forEach(CoreThread::startThread);
  }

  void stopThreads() throws InterruptedException {
    for (CoreThread thread : threads.reversed()) {
      thread.stopThread();
    }
  }

  /** Returns the thread of the connections between shards. */
  CoreThread getNetworkThread() {
    return networkThread;
  }

  /** Sets what runs after a batch of verdicts. */
  void setApiWakeup(Runnable wakeup) {
    apiWakeup = wakeup;
  }

  BulkInbox getSnapshotInbox() {
    return networkTask.getSnapshotInbox();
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
        Math.max(apiLoad.utilization(), decidingScheduler.measureUtilization()),
        registry.getLinkBacklogMicros());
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
    decidingScheduler.wakeIfNeeded();
    readScheduler.wakeIfNeeded();
  }

  /** Runs on the network thread. */
  void handleMessage(int sourceNode, MessageCategory category, ByteBuffer payload) {
    byte[] batch = new byte[payload.remaining()];
    payload.get(batch);
    networkThread.runGuarded(() -> networkWorker.receiveBatch(sourceNode, batch));
    wakeIfNeeded();
  }

  private void pollSockets() {
    networkThread.getEventLoop().run(MAX_SOCKET_WAIT_NANOS);
  }

  @Override
  public void onVerdictsSent() {
    apiWakeup.run();
  }

  @Override
  public void onStepEnd(WorkerTask task) {
    if (task.equals(networkTask) && statusTimer.pollExpiry(registry.getMonotonicMicros())) {
      status = registry.createNodeStatus();
    }
    (task.equals(tasks.getLast()) ? decidingScheduler : readScheduler).wakeIfNeeded();
  }

  /**
   * A node whose verdicts have slack passes on commits less often, and may queue for longer too.
   */
  private long getMaxWaitNanos() {
    return TimeUnit.MICROSECONDS.toNanos(
            registry.getReport().replication().pollIntervals().commitMicros())
        * 2
        / 3;
  }
}
