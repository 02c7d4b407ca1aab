package com.nightjar.skyway.replica.worker;

import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadOnlyGuard;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.admission.DeferralLimit;
import com.nightjar.skyway.replica.admission.DelayExchange;
import com.nightjar.skyway.replica.admission.DiskLimit;
import com.nightjar.skyway.replica.admission.HandoffPlanner;
import com.nightjar.skyway.replica.admission.LoadSpreader;
import com.nightjar.skyway.replica.admission.MemoryLimit;
import com.nightjar.skyway.replica.coordinator.CallServer;
import com.nightjar.skyway.replica.coordinator.Coordinator;
import com.nightjar.skyway.replica.history.HistoryReader;
import com.nightjar.skyway.replica.history.PredecessorFollower;
import com.nightjar.skyway.replica.history.PredecessorGateway;
import com.nightjar.skyway.replica.history.ScanQueue;
import com.nightjar.skyway.replica.message.BatchDispatcher;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.partition.EngineFactory;
import com.nightjar.skyway.replica.partition.Partition;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replica.status.WorkerStatistics;
import com.nightjar.skyway.storage.PlanStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one thread runs besides the sequencer: some of the node's partitions, and a coordinator for
 * the requests that the thread receives. The caller passes a batch of messages, and then calls
 * {@link #decidePlans} and {@link #flushOutput}.
 */
public final class Worker {
  /** The caller flushes at least this often, so that timers run. */
  public static final long MAX_FLUSH_INTERVAL_MICROS = 10_000;

  private static final long DELAY_EXCHANGE_INTERVAL_MICROS = 20_000;

  private final int index;
  private final int nodeIndex;
  private final StatusRegistry registry;
  private final Counters counters = new Counters();
  private final Outbox outbox;
  private final ShardDirectory directory;
  private final BatchDispatcher dispatcher;
  private final Coordinator coordinator;
  private final CallServer server;
  private final Map<Integer, Partition> partitionsById = new LinkedHashMap<>();

  /** Empty except on the read worker. */
  private final Map<Integer, HistoryReader> historyByPartition = new LinkedHashMap<>();

  private final ScanQueue scans;

  private final IntervalTimer statisticsTimer = new IntervalTimer(WorkerStatistics.INTERVAL_MICROS);
  private final IntervalTimer delayTimer = new IntervalTimer(DELAY_EXCHANGE_INTERVAL_MICROS);

  /** Present on {@link WorkerLayout#NETWORK_WORKER} only. */
  private final @Nullable MemoryLimit memory;

  /** Present on {@link WorkerLayout#NETWORK_WORKER} only. */
  private final @Nullable DiskLimit disk;

  /** Present on {@link WorkerLayout#NETWORK_WORKER} only. */
  private final @Nullable DeferralLimit deferrals;

  /** Present on {@link WorkerLayout#NETWORK_WORKER} only. */
  private final @Nullable DelayExchange delays;

  /** Present on {@link WorkerLayout#NETWORK_WORKER} only. */
  private final @Nullable LoadSpreader spreader;

  /** Present on the read worker only. */
  private final @Nullable HandoffPlanner handoffs;

  private final PredecessorGateway gateway;

  /** Present on the read worker of a successor only. */
  private final @Nullable PredecessorFollower follower;

  /** The posting time of this step's oldest entry, or {@link Long#MAX_VALUE}. */
  private long oldestEntryMicros = Long.MAX_VALUE;

  /**
   * Creates worker {@code index} of the registry's layout. {@code getStore} maps a partition to its
   * store.
   */
  public Worker(
      ReplicaConfig config,
      int index,
      NodeEnvironment environment,
      StatusRegistry registry,
      IntFunction<PlanStore> getStore,
      EngineFactory engineFactory) {
    this.index = index;
    nodeIndex = config.nodeIndex();
    this.registry = registry;
    scans = new ScanQueue(registry::getMonotonicMicros);
    outbox = new Outbox(config, environment, registry);
    directory = new ShardDirectory(config, index, registry, outbox);
    dispatcher = new BatchDispatcher(config, environment, registry.getLoads());
    coordinator =
        new Coordinator(
            config, index, environment, registry, directory, outbox, this::startRequest, counters);
    server = new CallServer(environment, registry, outbox, this::startRequest);
    memory =
        index == WorkerLayout.NETWORK_WORKER ? new MemoryLimit(config, registry, outbox) : null;
    disk = index == WorkerLayout.NETWORK_WORKER ? new DiskLimit(config, registry, outbox) : null;
    deferrals =
        index == WorkerLayout.NETWORK_WORKER ? new DeferralLimit(config, registry, outbox) : null;
    delays =
        index == WorkerLayout.NETWORK_WORKER ? new DelayExchange(config, registry, outbox) : null;
    spreader =
        index == WorkerLayout.NETWORK_WORKER ? new LoadSpreader(config, registry, outbox) : null;
    handoffs =
        index == registry.getLayout().getReadWorker()
            ? new HandoffPlanner(config, registry, directory)
            : null;
    gateway =
        new PredecessorGateway(
            config.generation(), environment, registry.getLayout().getReadWorker(), outbox);
    follower =
        index == registry.getLayout().getReadWorker() && config.generation().hasPredecessor()
            ? new PredecessorFollower(config, registry, environment, outbox, gateway, getStore)
            : null;
    for (int id : registry.getLayout().listPartitions()) {
      if (index == registry.getLayout().getReadWorker()) {
        historyByPartition.put(
            id,
            new HistoryReader(
                config,
                id,
                getStore.apply(id),
                registry,
                outbox,
                new ReadOnlyGuard(environment::reportDefect),
                scans));
      } else if (registry.getLayout().getWorker(id) == index) {
        partitionsById.put(
            id,
            new Partition(
                config,
                id,
                getStore.apply(id),
                engineFactory,
                environment,
                registry,
                directory,
                outbox,
                counters));
      }
    }
  }

  /** Indexes the stores' live plans. It precedes all other calls, and may take seconds. */
  public void loadState() {
    loadState(tasks -> tasks.forEach(Runnable::run));
  }

  /** Like {@link #loadState()}. {@code runTasks} completes some tasks, perhaps in parallel. */
  public void loadState(Consumer<List<Runnable>> runTasks) {
    runTasks.accept(partitionsById.values().stream().map(Partition::startLoad).toList());
    partitionsById.values().forEach(Partition::finishLoad);
    publishStatistics();
  }

  /** Passes on a batch from another node. Any thread may call it. */
  public void receiveBatch(int senderNode, byte[] batch) {
    dispatcher.dispatchBatch(senderNode, batch);
  }

  public void handleMessage(WorkerMessage message) {
    switch (message) {
      case WorkerMessage.SubmitPlan request -> coordinator.submitPlan(request);
      case WorkerMessage.StreamEvents batch -> receiveEvents(batch);
      case WorkerMessage.RunQuery<?> request -> coordinator.runQuery(request);
      case WorkerMessage.MalformedBatch _ -> counters.incrementCounter(Counter.MALFORMED_MESSAGES);
      case WorkerMessage.PeerBatch batch -> {
        directory.recordMessage(batch.senderNode(), batch.isSenderHealthy());
        batch.messages().forEach(peerMessage -> handlePeerMessage(batch.senderNode(), peerMessage));
      }
      case WorkerMessage.Call<?> call -> server.serveCall(call);
      case WorkerMessage.CallSucceeded<?> success -> completeCall(success);
      case WorkerMessage.CallFailed failure -> failure.handler().onError(failure.error());
      case WorkerMessage.Report(SequencerReport report) ->
          partitionsById.values().forEach(partition -> partition.receiveReport(report));
      case WorkerMessage.ProposalRefused(int partition, Proposal proposal) ->
          getPartition(partition).receiveRefusal(proposal);
    }
  }

  /** Runs one step of each engine, and returns whether a request was answered. */
  public boolean decidePlans() {
    boolean hasAnswered = false;
    for (Partition partition : partitionsById.values()) {
      hasAnswered |= partition.decidePlans();
    }
    return hasAnswered;
  }

  /** Runs timers, sends messages and publishes the status. */
  public void flushOutput() {
    long nowMicros = registry.getMonotonicMicros();
    directory.runTimers(nowMicros);
    for (Partition partition : partitionsById.values()) {
      partition.flushOutput(nowMicros);
    }
    for (HistoryReader history : historyByPartition.values()) {
      history.flushOutput(nowMicros);
    }
    scans.runScans();
    coordinator.runTimers(nowMicros);
    if (follower != null) {
      follower.runTimers(nowMicros);
    }
    if (statisticsTimer.pollExpiry(nowMicros)) {
      publishStatistics();
      if (memory != null) {
        memory.updateLevels(nowMicros);
      }
      if (disk != null) {
        disk.updateLevels(nowMicros);
      }
      if (deferrals != null) {
        deferrals.updateLevels(nowMicros);
      }
    }
    if (delays != null && delayTimer.pollExpiry(nowMicros)) {
      delays.exchangeDelays(nowMicros);
    }
    if (spreader != null) {
      spreader.runTimers(nowMicros);
    }
    if (handoffs != null) {
      handoffs.runTimers(nowMicros);
    }
    outbox.flushMessages(nowMicros);
    if (oldestEntryMicros != Long.MAX_VALUE) {
      registry.getLoads().getMeter().recordStepDelay(nowMicros - oldestEntryMicros);
      oldestEntryMicros = Long.MAX_VALUE;
    }
  }

  /** Returns whether another step should follow although no message has arrived. */
  public boolean hasDeferredWork() {
    if (coordinator.hasDeferredWork() || !scans.isEmpty()) {
      return true;
    }
    for (Partition partition : partitionsById.values()) {
      if (partition.hasDeferredWork()) {
        return true;
      }
    }
    return !historyByPartition.isEmpty()
        && historyByPartition.values().stream().anyMatch(HistoryReader::hasDeferredWork);
  }

  /** Returns whether a partition of the node refuses plans because too many are not applied. */
  public boolean isBacklogFull() {
    return registry.hasPartition(PartitionProgress::isBacklogFull);
  }

  private void receiveEvents(WorkerMessage.StreamEvents batch) {
    // Watermarks alone do not wake the thread, so their wait shows no load.
    if (batch.postedMicros() < oldestEntryMicros && containsEntry(batch.events())) {
      oldestEntryMicros = batch.postedMicros();
    }
    getPartition(batch.partition()).receiveEvents(batch.events(), batch.postedMicros());
  }

  private static boolean containsEntry(List<StreamEvent> events) {
    for (int index = 0; index < events.size(); index++) {
      if (events.get(index) instanceof StreamEvent.EntrySeen) {
        return true;
      }
    }
    return false;
  }

  private void handlePeerMessage(int senderNode, PeerMessage message) {
    try {
      switch (message) {
        case PeerMessage.ForPartition(int partition, PartitionMessage content) ->
            deliverMessage(senderNode, partition, content);
        case PeerMessage.Request request -> server.serveRequest(senderNode, request);
        case PeerMessage.Response response -> coordinator.receiveResponse(senderNode, response);
        case PeerMessage.Ping(int callerWorker) ->
            outbox.sendToNode(senderNode, new PeerMessage.Pong(callerWorker));
        case PeerMessage.Pong _ -> directory.recordPong(senderNode);
        case PeerMessage.ShardProbe probe ->
            directory.getPeerProbes().answerProbe(senderNode, probe);
        case PeerMessage.ShardConfirmation confirmation ->
            directory.getPeerProbes().recordConfirmation(confirmation.shard());
        case PeerMessage.HistoryRequest request -> gateway.serveRequest(senderNode, request);
        case PeerMessage.HistoryResponse response ->
            Objects.requireNonNull(follower).receiveResponse(response);
        case PeerMessage.DelayReport report ->
            Objects.requireNonNull(delays).receiveReport(senderNode, report);
        case PeerMessage.RetryReport _ ->
            registry.getLoads().getRetryBacklog().recordPeerReport(registry.getMonotonicMicros());
        case PeerMessage.DeferralReport report ->
            Objects.requireNonNull(deferrals)
                .getExchange()
                .receiveAnnouncement(report.announcement());
        case PeerMessage.DiskReport report ->
            Objects.requireNonNull(disk).getExchange().receiveAnnouncement(report.announcement());
        case PeerMessage.MemoryReport report ->
            Objects.requireNonNull(memory).getExchange().receiveAnnouncement(report.announcement());
      }
    } catch (MalformedDataException _) {
      counters.incrementCounter(Counter.MALFORMED_MESSAGES);
    }
  }

  private void deliverMessage(int senderNode, int partition, PartitionMessage message) {
    // A dropped chunk is requested again. The node's own follower pauses by itself.
    if (message instanceof PartitionMessage.SnapshotChunk
        && senderNode != nodeIndex
        && registry.isCopyPaused()) {
      return;
    }
    HistoryReader history = historyByPartition.get(partition);
    if (history == null) {
      getPartition(partition).receiveMessage(senderNode, message);
    } else {
      history.receiveMessage(senderNode, message);
    }
  }

  @SuppressWarnings("unchecked") // Each case has the type argument of its request.
  private <T> void startRequest(
      int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    HistoryReader history = historyByPartition.get(partition);
    if (request instanceof PartitionRequest.Handoff handoff) {
      coordinator.serveHandoff(handoff, (ResponseHandler<Acknowledgement>) handler);
    } else if (history == null) {
      startEngineRequest(partition, request, handler);
    } else {
      history.startRead(
          (PartitionRequest.Read<Object>) request, (ResponseHandler<ReadResult<Object>>) handler);
    }
  }

  /** Lets the read worker load a cold plan into the caches first, so that this thread need not. */
  private <T> void startEngineRequest(
      int id, PartitionRequest<T> request, ResponseHandler<T> handler) {
    Partition partition = getPartition(id);
    PlanId coldId = partition.findColdPlan(request);
    if (coldId == null) {
      partition.startRequest(request, handler);
      return;
    }
    coordinator.callPartition(
        id,
        new PartitionRequest.Read<>(new Query.StoredPlan(coldId), ReadBound.NONE),
        ResponseHandlers.createHandler(
            _ -> partition.startRequest(request, handler),
            _ -> partition.startRequest(request, handler)));
  }

  private static <T> void completeCall(WorkerMessage.CallSucceeded<T> success) {
    success.handler().onResult(success.result());
  }

  private Partition getPartition(int id) {
    return Objects.requireNonNull(partitionsById.get(id));
  }

  private void publishStatistics() {
    int waitingCount =
        coordinator.getWaitingCount()
            + partitionsById.values().stream().mapToInt(Partition::getWaitingCount).sum();
    registry.publishStatistics(
        index,
        new WorkerStatistics(
            waitingCount,
            partitionsById.values().stream().map(Partition::getStatistics).toList(),
            counters.copyValues()));
  }
}
