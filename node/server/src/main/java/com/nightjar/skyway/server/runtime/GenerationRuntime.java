package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.NodeMoves;
import com.nightjar.skyway.membership.Stage;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.message.RemotePredecessor;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.ForcedRecovery;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.server.cluster.DiskHistory;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.scheduling.TaskGroup;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.server.transport.PeerTransport;
import com.nightjar.skyway.server.transport.TrafficClass;
import com.nightjar.skyway.server.transport.TransportConfig;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.WriteAheadLog;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's replica in one generation: its files, threads and peer connections. */
final class GenerationRuntime {
  /** The report at the start of a handover, and the next one, can precede its processing. */
  private static final int MAX_STALE_REPORT_COUNT = 2;

  private static final Duration LOAD_STALL_TIMEOUT = Duration.ofSeconds(120);

  private final Set<Long> handoverReportTimes = ConcurrentHashMap.newKeySet();

  private final ReplicaConfig config;
  private final FailureLatch failure;
  private final StepScheduler scheduler;
  private final PeerTransport transport;
  private final long transportId;
  private final DataDirectory dataDirectory;
  private final StoreRepair storeRepair;
  private final StartHeartbeat startHeartbeat;
  private final MachineMarkerFile machineMarker = new MachineMarkerFile();
  private final LoadedReplica replica;
  private final WorkerThreads workers;
  private final ProtocolLoop protocolLoop;
  private final EventLoop bulkLoop;
  private final QueuedReplicaService service;
  private final List<StallDetector> stallDetectors = new ArrayList<>();
  private volatile Layout layout;
  private boolean isRecoveryRecorded;

  /** Loads the replica from {@code dataDirectory}. */
  GenerationRuntime(
      Layout layout,
      ReplicaConfig config,
      DataDirectory dataDirectory,
      NodeConfigs configs,
      PeerListener listener,
      Supplier<Topology> getAddresses,
      FailureLatch failure,
      StepScheduler scheduler)
      throws IOException {
    this.layout = layout;
    this.dataDirectory = dataDirectory;
    this.failure = failure;
    this.scheduler = scheduler;
    this.config = config;
    TransportConfig transportConfig = configs.createTransportConfig(layout, config);
    transportId = transportConfig.transportId();
    transport = new PeerTransport(transportConfig, listener);
    storeRepair =
        new StoreRepair(
            layout, config, listener, configs.getListenHost(configs.getNode(layout)), getAddresses);
    try {
      RestartRecordFile restartFile = configs.openRestartFile(layout);
      startHeartbeat =
          new StartHeartbeat(restartFile.readRecord(), MachineFiles::readMonotonicMicros);
      replica =
          LoadWatchdog.runLoad(
              () ->
                  LoadedReplica.load(
                      config, dataDirectory, restartFile, transport, storeRepair, failure),
              LOAD_STALL_TIMEOUT,
              failure);
    } finally {
      storeRepair.finishLoad();
    }
    replica.sequencer().publishRecoveredPosition();

    ClusterOrigin origin = configs.getOrigin(layout);
    for (Map.Entry<Integer, DiskPlanStore> entry : replica.storesByPartition().entrySet()) {
      origin.checkStore(entry.getKey(), entry.getValue());
    }
    configs.openMachineMarker(machineMarker, layout);
    replica.sequencer().setMachineMarker(machineMarker);
    workers = new WorkerThreads(config, replica, failure, scheduler);
    protocolLoop = new ProtocolLoop(replica, config.flushIntervalMicros(), failure, scheduler);
    bulkLoop =
        new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("bulk", true), EpollIoHandler.newFactory())
            .next();
    service = new QueuedReplicaService(replica.environment(), workers);
    WriteAheadLog log = getLog();
    stallDetectors.add(
        new StallDetector(
            "the log's disk",
            () -> log.getStatistics().syncCount(),
            log::isWriting,
            Duration.ofSeconds(3),
            Duration.ofSeconds(30)));
    // A checkpoint is up to 64 MiB and several syncs, on a thread of low priority.
    replica
        .storesByPartition()
        .forEach((partition, store) ->
            stallDetectors.add(
                new StallDetector(
                    "the store of partition " + partition,
                    store::getDurableAppendPosition,
                    store::isWritingCheckpoint,
                    Duration.ofSeconds(15),
                    Duration.ofSeconds(120))));
    stallDetectors.add(protocolLoop.createStallDetector());
    stallDetectors.addAll(workers.createStallDetectors());
  }

  Layout getLayout() {
    return layout;
  }

  /** It must precede {@link #startReplica}. */
  @Nullable ForcedRecovery findForcedRecovery() {
    return replica.sequencer().findForcedRecovery();
  }

  StoreRepair getStoreRepair() {
    return storeRepair;
  }

  /** Takes the {@code addresses} of moved nodes, and fences their earlier processes. */
  void applyMoves(Topology addresses, NodeMoves moves) {
    layout = layout.withAddresses(addresses);
    List<Topology.Node> nodes = layout.topology().nodes();
    for (int index = 0; index < nodes.size(); index++) {
      Topology.Node node = nodes.get(index);
      if (moves.getMoveCount(node.name()) > 0) {
        transport.movePeer(index, node.host(), node.peerPort(), moves.getMoveCount(node.name()));
      }
    }
  }

  long getTransportId() {
    return transportId;
  }

  QueuedReplicaService getService() {
    return service;
  }

  StatusRegistry getRegistry() {
    return replica.registry();
  }

  WriteAheadLog getLog() {
    return replica.environment().getLog();
  }

  /** Sets the replica in this process from which this one copies, or null once that stops. */
  void setPredecessor(@Nullable ReplicaService predecessor) {
    replica.environment().setPredecessor(predecessor);
  }

  Stage getStage() {
    return service.getGenerationStatus().getStage();
  }

  /** Returns the disk space of the stores, without what archives have freed. */
  long measureStoreBytes() {
    return listStoreDirectories().stream()
            .mapToLong(path -> DiskSpace.sumFileSizes(path.toFile()))
            .sum()
        - replica.storesByPartition().values().stream()
            .mapToLong(DiskPlanStore::estimateFreedBytes)
            .sum();
  }

  /** See {@link DiskSpace#computeMergeBytes}. */
  long measureMergeBytes() {
    return replica.storesByPartition().entrySet().stream()
        .mapToLong(entry ->
            DiskSpace.computeMergeBytes(
                entry.getValue().getIndexFileBytes(),
                DiskSpace.sumFileSizes(
                    dataDirectory.getStoreDirectory(entry.getKey()).resolve("index").toFile())))
        .sum();
  }

  long getIndexBytes() {
    return getRegistry().getEngineStatistics().indexBytes();
  }

  private List<Path> listStoreDirectories() {
    return replica.storesByPartition().keySet().stream()
        .map(dataDirectory::getStoreDirectory)
        .toList();
  }

  /** Returns whether the stores show that the group has run. */
  boolean hasAdvancedStores() {
    return LoadedReplica.requiresLog(replica.storesByPartition().values(), config, dataDirectory);
  }

  /** Records that this node has voted in the group with no other disk. */
  void markFirstLog() throws IOException {
    dataDirectory.markFirstLog();
    reportFirstLog();
  }

  /** Records once that the log has finished a recovery, if it has. */
  void recordRecovery(DiskHistory diskHistory) throws IOException {
    long position = replica.sequencer().getRecoveredPosition();
    if (!isRecoveryRecorded && position != Positions.ORIGIN) {
      dataDirectory.unmarkFirstLog();
      diskHistory.recordRecovery(layout.generation(), position);
      isRecoveryRecorded = true;
    }
  }

  /** Returns whether the disk holds plans of this generation, or its predecessor's handover. */
  boolean hasHistory() {
    return layout.generation() == 0
        ? replica.sequencer().getRecoveredPosition() != Positions.ORIGIN || hasAdvancedStores()
        : service.getGenerationStatus().startPosition() != GenerationStatus.UNKNOWN_POSITION;
  }

  private void reportFirstLog() {
    if (dataDirectory.hasFirstLog()) {
      replica.environment().postToSequencer(new SequencerMessage.MarkUnused());
    }
  }

  void setRemotePredecessor(RemotePredecessor predecessor) {
    replica.environment().setRemotePredecessor(predecessor);
  }

  /** Rules out a first start of the group. It must precede {@link #startReplica}. */
  void markGroupUsed() {
    replica.sequencer().markDataLost();
  }

  /**
   * Prevents a first start until {@link #unblockFirstStart}. It must precede {@link #startReplica}.
   */
  void blockFirstStart() {
    replica.sequencer().blockFirstStart();
  }

  void unblockFirstStart(boolean hasGroupRun) {
    replica.environment().postToSequencer(new SequencerMessage.UnblockFirstStart(hasGroupRun));
  }

  /** Starts the tasks and the recovery. */
  void startReplica() {
    reportFirstLog();
    transport.openEndpoint(
        TrafficClass.LIVE, protocolLoop.getEventLoop(), protocolLoop::handleMessage);
    transport.openEndpoint(TrafficClass.WORKER, workers.getNetworkLoop(), workers::handleMessage);
    transport.openEndpoint(TrafficClass.BULK, bulkLoop, this::handleBulkMessage);
    transport.startAccepting();
    startHeartbeat.close();
    replica.sequencer().setRestartRecord(startHeartbeat.advanceRecord());
    replica.sequencer().startRecovery();
    workers.startTasks();
    storeRepair.startScrubbing(getLog(), failure);
    protocolLoop.startTask(scheduler, new TaskGroup());
  }

  /** Fails the health check, and later the node, if the log or one of the threads stalls. */
  void checkStalls() {
    workers.setStallDescription(
        stallDetectors.stream()
            .map(detector -> detector.pollStall(failure))
            .filter(description -> !description.isEmpty())
            .collect(Collectors.joining("; ")));
  }

  /** Returns the nodes of this replica's group from which it receives no timely votes. */
  List<Topology.Node> listAbsentMembers() {
    List<ReplicationStatus.StreamStatus> streams = service.getStatus().replication().streams();
    List<Topology.Node> members = listMembers();
    return IntStream.range(0, streams.size())
        .filter(region -> !streams.get(region).isOwnerTimely())
        .mapToObj(members::get)
        .toList();
  }

  /** Returns the nodes of this replica's region, by shard. */
  List<Topology.Node> listRegionNodes() {
    Topology topology = layout.topology();
    return IntStream.range(0, topology.getShardCount())
        .mapToObj(shard -> topology.nodes().get(topology.getNodeIndex(shard, config.getRegion())))
        .toList();
  }

  /** Returns the nodes of this replica's group, by region. */
  List<Topology.Node> listMembers() {
    Topology topology = layout.topology();
    return IntStream.range(0, topology.regions().size())
        .mapToObj(region -> topology.nodes().get(topology.getNodeIndex(config.getShard(), region)))
        .toList();
  }

  /** Reads the protocol's own report, which a busy partition does not delay. */
  List<ReplicationStatus.OwnerState> listPeerStates() {
    return replica.registry().getReport().replication().streams().stream()
        .map(ReplicationStatus.StreamStatus::ownerState)
        .toList();
  }

  /** Asks a peer to take this node's stream. */
  void startHandover() {
    if (config.getRegionCount() > 1) {
      replica.environment().postToSequencer(new SequencerMessage.StartHandover());
    }
  }

  /**
   * A peer should take the stream, and the proxies that let this node restart. A missing majority
   * does not end the wait, because it returns one round trip after a stall.
   */
  boolean isHandoverPending() {
    ReplicationStatus status = service.getStatus().replication();
    handoverReportTimes.add(status.serviceMicros());
    return config.getRegionCount() > 1
        && status.isVoting()
        && (handoverReportTimes.size() <= MAX_STALE_REPORT_COUNT
            || status.streams().get(config.getRegion()).leader() == config.getRegion()
            || status.recovery().isAwaitingProxies());
  }

  /** Stops the tasks, and closes the files unless the node has failed. */
  void stopReplica() throws IOException, InterruptedException {
    startHeartbeat.close();
    transport.stopAccepting();
    storeRepair.stopRepairs();
    protocolLoop.stopTask();
    workers.stopTasks();
    bulkLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
    machineMarker.close();
    if (!failure.hasFailed()) {
      try (dataDirectory) {
        replica.closeFiles();
      }
    }
  }

  private void handleBulkMessage(int sourceNode, MessageCategory category, ByteBuffer payload) {
    BulkInbox inbox =
        category.isForSequencer() ? protocolLoop.getCatchUpInbox() : workers.getSnapshotInbox();
    inbox.offerMessage(sourceNode, payload);
  }
}
