package com.nightjar.skyway.simulator;

import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.coordinator.WorkerSelector;
import com.nightjar.skyway.replica.message.RemotePredecessor;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.partition.EngineFactory;
import com.nightjar.skyway.replica.sequencer.Sequencer;
import com.nightjar.skyway.replica.sequencer.SequencerEnvironment;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replica.worker.Worker;
import com.nightjar.skyway.replica.worker.WorkerInbox;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.replication.RestartRecord;
import com.nightjar.skyway.replication.SyncRequest;
import com.nightjar.skyway.storage.MemoryPlanStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a node, from its start to its crash, wired as the server's runtime wires it. */
final class SimulatedProcess implements SequencerEnvironment {
  private final SimulatedNode node;
  private final SimulatedCluster cluster;
  private final SimulatedDisk disk;
  private final SplittableRandom random;
  private final Sequencer sequencer;
  private final StatusRegistry registry;
  private final WorkerSelector selector;
  private final List<Worker> workers = new ArrayList<>();
  private final List<WorkerInbox> inboxes;
  private final SimulatedThread protocolThread;
  private final List<SimulatedThread> workerThreads = new ArrayList<>();
  private final SimulatedThread diskThread;
  private final long monotonicOffsetMicros;
  private long requestedSequence;
  private long syncedSequence;
  private long cpuCostFactor;
  private long stepCostMicros;
  private boolean hasBoundedSteps;

  SimulatedProcess(SimulatedNode node, SimulatedCluster cluster, ReplicaConfig config) {
    this.node = node;
    this.cluster = cluster;
    disk = node.getDisk();
    random = cluster.getRandom();
    monotonicOffsetMicros = node.getMachine().initializeMonotonicOffset(random.nextLong(1L << 40));
    PlantedBug bug = cluster.getConfig().bug();
    boolean hasBug =
        bug != PlantedBug.NONE && (bug != PlantedBug.CORRUPT_VERDICT || config.nodeIndex() == 0);
    registry = new StatusRegistry(config, this::getMonotonicMicros, getWallClockMicros());
    registry.publishClusterVersion(cluster.getVersion());
    selector = new WorkerSelector(config);
    inboxes =
        WorkerInbox.createInboxes(
            config.nodeIndex(),
            registry.getLayout().getWorkerCount(),
            () -> getMonotonicMicros() + (hasBoundedSteps ? cpuCostFactor * stepCostMicros : 0),
            ArrayDeque::new);
    sequencer = new Sequencer(config, this, registry);
    // Simulated plans are too small to exceed the usual slice of an evaluation.
    EngineFactory correctFactory =
        cluster.getConfig().faultMicros() > 0 && cluster.getConfig().seed() % 4 == 3
            ? Engines::createFinelySlicedEngine
            : Engines::createEngine;
    EngineFactory engineFactory =
        hasBug
            ? (engineConfig, history, listener) ->
                BuggyEngine.createEngine(bug, engineConfig, history, listener)
            : correctFactory;
    for (int index = 0; index < registry.getLayout().getWorkerCount(); index++) {
      int worker = index;
      workers.add(new Worker(config, worker, this, registry, disk::getStore, engineFactory));
      workerThreads.add(new SimulatedThread(cluster.getLoop(), () -> runWorkerStep(worker)));
    }
    protocolThread = new SimulatedThread(cluster.getLoop(), sequencer::publishEvents);

    diskThread = new SimulatedThread(cluster.getLoop(), () -> {});
  }

  void startProcess() {
    workers.forEach(Worker::loadState);
    requestedSequence = disk.getLastSequence();
    recordSync(requestedSequence);
    disk.replayRecords(sequencer);
    sequencer.setRestartRecord(node.getRestartRecord());
    sequencer.setMachineMarker(node.getMachineMarker());
    if (node.hasLostData()) {
      sequencer.markDataLost();
    }
    sequencer.startRecovery();
    protocolThread.repeatTask(cluster.getConfig().flushIntervalMicros(), this::flushSequencer);
    workerThreads.forEach(
        thread -> thread.repeatTask(2 * Worker.MAX_FLUSH_INTERVAL_MICROS, () -> {}));
    for (int partition : registry.getLayout().listPartitions()) {
      diskThread.repeatTask(
          random.nextLong(50_000, 600_000), () -> advanceCheckpoint(disk.getStore(partition)));
    }
  }

  private void advanceCheckpoint(MemoryPlanStore store) {
    if (store.hasPendingCheckpoint()) {
      store.completeCheckpoint();
    } else if (random.nextInt(3) == 0) {
      store.requestCheckpoint();
    }
  }

  private void runWorkerStep(int index) {
    Worker worker = workers.get(index);
    stepCostMicros = CpuCost.STEP_MICROS;
    inboxes
        .get(index)
        .deliverMessages(message -> {
          stepCostMicros += cpuCostFactor == 0 ? 0 : CpuCost.estimateMicros(message);
          worker.handleMessage(message);
        });
    worker.decidePlans();
    worker.flushOutput();
    inboxes.get(index).setBacklogFull(worker.isBacklogFull());
    workerThreads
        .get(index)
        .stallFor(Math.min(cpuCostFactor * stepCostMicros, CpuCost.MAX_SCALED_STEP_MICROS));
    stepCostMicros = 0;
    for (int other = 0; other < workers.size(); other++) {
      if (inboxes.get(other).hasDeliverableMessage()
          || (other == index && worker.hasDeferredWork())) {
        workerThreads.get(other).wakeThread();
      }
    }
  }

  /** Makes each worker's step take {@code factor} times its {@link CpuCost}. The default is 0. */
  void setCpuCostFactor(long factor) {
    cpuCostFactor = factor;
  }

  /** Lets the inboxes see a step's cost so far, so that their time limit ends it as on a node. */
  void boundSteps() {
    hasBoundedSteps = true;
  }

  void stopProcess() {
    listThreads().forEach(SimulatedThread::stopThread);
  }

  List<SimulatedThread> listThreads() {
    return Stream.concat(Stream.of(protocolThread, diskThread), workerThreads.stream()).toList();
  }

  ReplicaService getService() {
    return new SimulatedService(this);
  }

  StatusRegistry getRegistry() {
    return registry;
  }

  NodeStatus getStatus() {
    return registry.createNodeStatus();
  }

  /** Equals that of {@link #getStatus}, which is too slow for the checks that poll. */
  ReplicationStatus getReplicationStatus() {
    return registry.getReport().replication();
  }

  void deliverRequest(WorkerMessage.ClientRequest request) {
    int worker = selector.selectWorker(request);
    workerThreads.get(worker).postTask(() -> workers.get(worker).handleMessage(request));
  }

  void deliverMessage(int sender, MessageCategory category, byte[] message) {
    if (category.isForSequencer()) {
      protocolThread.postTask(
          () -> sequencer.receiveMessage(sender, category, ByteBuffer.wrap(message)));
    } else {
      // The protocol thread stands for that of the workers' sockets.
      (category == MessageCategory.WORKER && registry.getLayout().getReadWorker() > 1
              ? protocolThread
              : workerThreads.get(WorkerLayout.NETWORK_WORKER))
          .postTask(() -> workers.get(WorkerLayout.NETWORK_WORKER).receiveBatch(sender, message));
    }
  }

  @Override
  public long getWallClockMicros() {
    return node.getWallClockMicros();
  }

  @Override
  public long getMonotonicMicros() {
    return cluster.getElapsedMicros() + monotonicOffsetMicros;
  }

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {
    node.getGeneration().sendMessage(node.getIndex(), nodeIndex, category, message);
  }

  @Override
  public LinkState getLinkState(int nodeIndex) {
    return node.getGeneration().getLinkState(node.getIndex(), nodeIndex);
  }

  @Override
  public long appendRecord(ByteBuffer record) {
    return disk.appendRecord(record);
  }

  @Override
  public void truncateLogBefore(long sequence) {
    disk.truncateBefore(sequence, random);
  }

  @Override
  public void storeRestartRecord(RestartRecord record) {
    node.setRestartRecord(record);
  }

  @Override
  public void postToWorker(int worker, WorkerMessage message) {
    inboxes.get(worker).postMessage(message);
    workerThreads.get(worker).wakeThread();
  }

  @Override
  public void postToSequencer(SequencerMessage message) {
    protocolThread.postTask(() -> sequencer.handleMessage(message));
  }

  @Override
  public @Nullable ReplicaService findPredecessor() {
    return node.getMachine().findPredecessor(node);
  }

  @Override
  public RemotePredecessor getRemotePredecessor() {
    return new SimulatedPredecessor(cluster, node);
  }

  private void flushSequencer() {
    sequencer.flushOutput();
    cluster
        .getLoop()
        .scheduleTask(
            cluster.getConfig().flushIntervalMicros() / 2,
            () -> protocolThread.postTask(this::flushUrgentOutput));
    startRequestedSync();
  }

  private void flushUrgentOutput() {
    sequencer.flushUrgentOutput();
    startRequestedSync();
  }

  private void startRequestedSync() {
    long sequence = disk.getLastSequence();
    if (sequencer.pollSyncRequest() != SyncRequest.NONE && sequence > requestedSequence) {
      requestedSequence = sequence;
      long delayMicros = random.nextLong(200, 3_000);
      if (node.getSlowSyncMicros() > 0) {
        // A record that misses one sync waits for its end, and then for the next.
        long nowMicros = cluster.getLoop().getNowMicros();
        delayMicros = 2 * node.getSlowSyncMicros() - nowMicros % node.getSlowSyncMicros();
      }
      cluster
          .getLoop()
          .scheduleTask(delayMicros, () -> diskThread.postTask(() -> syncLog(sequence)));
    }
  }

  private void recordSync(long sequence) {
    int region = node.getGeneration().getTopology().getRegion(node.getIndex());
    disk.visitRecords(
        syncedSequence,
        sequence,
        record -> node.getGeneration().getDurability().addSyncedRecord(region, record));
    syncedSequence = sequence;
  }

  private void syncLog(long sequence) {
    if (sequence <= syncedSequence) {
      return;
    }
    recordSync(sequence);
    if (cluster.getConfig().bug() != PlantedBug.MISSING_FSYNC) {
      disk.syncThrough(sequence);
    }
    protocolThread.postTask(() -> sequencer.handleLogSynced(sequence));
  }
}
