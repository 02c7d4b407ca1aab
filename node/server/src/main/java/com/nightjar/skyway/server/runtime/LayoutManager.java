package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.HandoverCheck;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutAction;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.membership.LayoutStateMachine;
import com.nightjar.skyway.membership.NodeMoves;
import com.nightjar.skyway.membership.Observation;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.membership.StageReports;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replication.ForcedRecovery;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.NodeLayoutCopy;
import com.nightjar.skyway.server.scheduling.PeriodicTask;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.storage.DataDirectory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** Connects a {@link LayoutStateMachine} to the node's files, replicas and peers. */
final class LayoutManager {
  private static final int DISCOVERY_PEER_COUNT = 32;

  /** A healthy node polls only this often, for the moves and suspensions that it has missed. */
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(10);

  /**
   * A node that has regained its majority, or has learned a suspension, polls in this many further
   * ticks.
   */
  private static final int REJOIN_POLL_COUNT = 6;

  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(3);

  /** Several times the interval at which the members of a group connect to each other. */
  private static final Duration OFFER_WAIT = Duration.ofSeconds(1);

  /** A connection proves nothing before it is authenticated, so it delays a start only so long. */
  private static final Duration MAX_OFFER_WAIT = Duration.ofSeconds(30);

  /** Work on the manager's thread. */
  interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("layout").daemon().factory());

  /** It runs nothing else, because a long task would look like a pause. */
  private final ScheduledExecutorService contactThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("contact-check").daemon().factory());

  private final NodeSettings settings;
  private final NodeDirectory directory;
  private final FailureLatch failure;
  private final NodeApi api;
  private final CompletableFuture<ClusterLayouts> removal = new CompletableFuture<>();
  private final StoredHistory storedHistory;
  private final StageReports reports = new StageReports();
  private final LayoutStateMachine stateMachine;
  private final LayoutGossip gossip;
  private final VersionManager versions;
  private final MoveRegistry moves;
  private final GossipedValue<ProvisionalSuspensions> suspensions;
  private final SuspensionRefresher suspensionRefresher;
  private final Generations generations;
  private final FirstStartGuard firstStart;
  private final ForcedRecoveryGuard forcedRecoveries;
  private final AtomicBoolean isPollRequested = new AtomicBoolean(true);
  private int remainingPollCount;
  private ProvisionalSuspensions lastSuspensions = ProvisionalSuspensions.NONE;
  private long lastTickNanos = System.nanoTime();
  private final NodeLayoutCopy layoutCopy;
  private volatile long unknownGenerationNanos = System.nanoTime();
  private volatile ClusterLayouts layouts;
  private boolean mayDeleteData;

  /** Finds the node's layouts, and loads their replicas. */
  LayoutManager(
      NodeSettings settings,
      NodeConfigs configs,
      PeerListener listener,
      FailureLatch failure,
      StepScheduler scheduler,
      NodeApi api,
      Runnable lockListener)
      throws IOException {
    this.settings = settings;
    this.failure = failure;
    this.api = api;
    boolean hasStartedBefore = configs.hasStartedBefore();
    directory = new NodeDirectory(settings.dataDirectory());
    layoutCopy = new NodeLayoutCopy(settings.cluster(), settings.nodeName());
    DataDirectory.requireOwner(
        directory.root(), settings.cluster().getClusterId(), settings.nodeName());
    boolean hasLostLayouts = directory.hasLostLayouts();
    layouts = directory.readSurvivingLayouts(settings.cluster());
    moves = new MoveRegistry(settings, layouts, failure);
    layouts = moves.applyMoves(layouts);
    suspensions = GossipedValue.openSuspensions(directory.root());
    StartedShards startedShards = new StartedShards(directory.root());
    RestoredStart restoredStart =
        new RestoredStart(
            settings.cluster().getLineage(),
            settings.cluster().getOrigin().position(),
            directory,
            settings.nodeName(),
            hasStartedBefore);
    storedHistory = new StoredHistory(directory, layouts.clusterId());
    versions = new VersionManager(settings, listener, failure);
    ClusterFence fence = new ClusterFence(settings, failure);
    forcedRecoveries = new ForcedRecoveryGuard(directory.root());
    gossip =
        new LayoutGossip(
            listener,
            settings.nodeName(),
            this::getLayouts,
            this::findStoredGeneration,
            startedShards,
            restoredStart,
            forcedRecoveries,
            fence,
            versions,
            moves,
            suspensions,
            reports);
    listener.setUnknownTransportListener(this::handleUnknownTransport);
    listener.setOfferReceiver(this::receiveOffer);
    // After a move, the peers thus fence the earlier process before this one takes an incarnation.
    if (!directory.isInitialized()
        || moves.isOwnMoveNew()
        || moves.wasDamaged()
        || suspensions.wasDamaged()
        || hasLostLayouts
        || versions.getState().active() < ClusterVersion.OLDEST.getNumber()) {
      layouts = moves.applyMoves(discoverLayouts());
    }
    if (hasLostLayouts) {
      directory.replaceLostLayouts(layouts);
    }
    moves.requireUnmoved();
    fence.requireNoSuccessor();
    versions.requireSupportedVersion();
    List<Layout> ownLayouts = layouts.requireNodeLayouts(settings.nodeName());
    if (layouts.hasChanged()) {
      storeLayouts(layouts);
      storedHistory.freeSpaceForCopy(layouts, gossip);
    }
    stateMachine = new LayoutStateMachine(settings.nodeName(), layouts, reports, System.nanoTime());
    HistoryExchange historyExchange =
        new HistoryExchange(listener, settings.nodeName(), this::getLayouts);
    generations =
        new Generations(
            ownLayouts,
            settings,
            configs,
            listener,
            () -> moves.applyMoves(getLayouts()).current().topology(),
            historyExchange,
            failure,
            scheduler,
            lockListener);
    suspensionRefresher = createSuspensionRefresher();
    firstStart =
        new FirstStartGuard(
            settings,
            failure,
            generations,
            gossip,
            this::getLayouts,
            this::receiveLayouts,
            startedShards,
            restoredStart,
            hasStartedBefore);
    GenerationRuntime oldest = generations.listReplicas().getFirst();
    if (oldest.findForcedRecovery() instanceof ForcedRecovery recovery) {
      forcedRecoveries.recordRecovery(oldest.getLayout().id(), recovery);
    }
    historyExchange.startServing(generations);
    versions.startReporting(this);
    storedHistory.recordLayouts(layouts, generations);
    directory.deleteAbandonedSuccessors(layouts);
    firstStart.recordAdvancedStores();
  }

  private SuspensionRefresher createSuspensionRefresher() {
    return new SuspensionRefresher(
        System::nanoTime,
        () -> generations.getService().getStatus().replication().hasMajority(),
        this::pollSuspensions);
  }

  /** A node of a failed shard has no group to ask, but passes plans on to its region's nodes. */
  private CompletableFuture<Void> pollSuspensions() {
    GenerationRuntime replica = generations.getCurrent();
    return CompletableFuture.allOf(
        gossip.pollMajority(replica.listMembers(), this::receiveLayouts),
        gossip.pollMajority(replica.listRegionNodes(), this::receiveLayouts));
  }

  ClusterLayouts getLayouts() {
    return layouts;
  }

  /** Any thread may call it. */
  Lineage getLineage() {
    return firstStart.getLineage();
  }

  private int findStoredGeneration() {
    ClusterLayouts known = layouts;
    Layout successor = known.successor();
    return successor != null
            && successor.hasNode(settings.nodeName())
            && generations
                .findReplica(successor.id())
                .filter(GenerationRuntime::hasHistory)
                .isPresent()
        ? successor.generation()
        : storedHistory.getGeneration();
  }

  GossipedValue<ProvisionalSuspensions> getSuspensions() {
    return suspensions;
  }

  SuspensionRefresher getSuspensionRefresher() {
    return suspensionRefresher;
  }

  VersionManager getVersions() {
    return versions;
  }

  Generations getGenerations() {
    return generations;
  }

  /** Completes with the first layouts that lack this node. */
  CompletionStage<ClusterLayouts> getRemoval() {
    return removal;
  }

  String getNodeName() {
    return settings.nodeName();
  }

  NodeLayoutCopy getLayoutCopy() {
    return layoutCopy;
  }

  /**
   * Waits, before {@link #startReplicas}, until no member of an unknown generation connects. Such a
   * member offers its layouts, in which this node's generation may have ended.
   */
  void waitForOffers() throws InterruptedIOException {
    long startNanos = System.nanoTime();
    unknownGenerationNanos = startNanos;
    boolean hasUnknownGeneration = false;
    try {
      while (System.nanoTime() - unknownGenerationNanos < OFFER_WAIT.toNanos()
          && !hasUnknownGeneration) {
        // Nodes of other shards connect, but make no offer.
        hasUnknownGeneration = System.nanoTime() - startNanos >= MAX_OFFER_WAIT.toNanos();
        Thread.sleep(OFFER_WAIT.dividedBy(10));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the peers' layouts");
    }
    if (hasUnknownGeneration) {
      firstStart.recordUnknownGeneration();
    }
    // An offer's task may still be replacing the replicas.
    submitTask(() -> {}).join();
    layouts.requireNodeLayouts(settings.nodeName());
  }

  /** Starts the replicas and the periodic check. */
  void startReplicas() throws IOException {
    forcedRecoveries.waitForConfirmation(
        generations.listReplicas().getFirst().getLayout(),
        settings.nodeName(),
        gossip::readForcedRecoveries);
    submitTask(
            () -> {
              firstStart.blockUntilChecked();
              applyMoves();
              generations.startReplicas(firstStart.hasFirstGroupRun());
            })
        .join();
    var _ =
        thread.scheduleWithFixedDelay(
            this::runPeriodicCheck,
            0,
            LayoutStateMachine.TICK_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    var _ =
        thread.scheduleWithFixedDelay(
            () -> isPollRequested.set(true),
            0,
            IDLE_POLL_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    PeriodicTask.startTask(
        contactThread, SuspensionRefresher.CHECK_INTERVAL, suspensionRefresher::checkContact);
  }

  /** Any thread may call it. */
  void checkHandover(long baseVersion, LayoutEdit edit) {
    HandoverCheck.checkHandover(baseVersion, edit, layouts, reports, createObservation());
  }

  /** Runs {@code task}. Any exception but a {@link RequestException} stops the node. */
  CompletableFuture<Void> submitTask(Task task) {
    return CompletableFuture.runAsync(() -> runGuarded(task), thread);
  }

  /** Only a {@link Task} may call it. */
  void requestDrain(UUID successorId) {
    stateMachine.requestDrain(successorId);
  }

  /** Only a {@link Task} may call it. */
  void prepareSuccessor(LayoutChange change) throws IOException, InterruptedException {
    runActions(stateMachine.prepareSuccessor(change, createObservation()));
  }

  /** Waits for the running task. The set of replicas does not change afterwards. */
  void stopChanges() {
    thread.close();
  }

  /**
   * Stops the replicas after {@link #stopChanges}, and deletes their data if the node has been
   * removed.
   */
  void stopReplicas() throws IOException, InterruptedException {
    contactThread.close();
    if (!failure.hasFailed()) {
      storedHistory.recordLayouts(layouts, generations);
    }
    for (GenerationRuntime replica : generations.listReplicas().reversed()) {
      replica.stopReplica();
    }
    if (mayDeleteData && !failure.hasFailed()) {
      directory.deleteOtherGenerations(layouts);
    } else if (!failure.hasFailed()) {
      directory.deleteAbandonedSuccessors(layouts);
    }
  }

  private Observation createObservation() {
    return generations
        .getService()
        .createObservation(
            System.nanoTime(),
            generations.listReplicas().stream()
                .collect(
                    Collectors.toMap(
                        replica -> replica.getLayout().id(), GenerationRuntime::getStage)));
  }

  private void runActions(List<LayoutAction> actions) throws IOException, InterruptedException {
    for (LayoutAction action : actions) {
      switch (action) {
        case LayoutAction.StoreLayouts(ClusterLayouts newLayouts) -> adoptLayouts(newLayouts);
        case LayoutAction.RunReplicas(List<Layout> ownLayouts) -> {
          generations.applyLayouts(
              ownLayouts, () -> storedHistory.freeSpaceForCopy(layouts, gossip));
          directory.deleteAbandonedSuccessors(layouts);
        }
        case LayoutAction.DeletePredecessors _ -> directory.deleteOtherGenerations(layouts);
        case LayoutAction.LeaveCluster(boolean hasSeenSwitch) -> leaveCluster(hasSeenSwitch);
        case LayoutAction.PollPeers(int peerCount) -> {
          var _ = gossip.pollPeers(peerCount, this::receiveLayouts);
        }
        case LayoutAction.SetApiOpen(boolean isOpen) -> api.setOpen(isOpen);
      }
    }
  }

  private void adoptLayouts(ClusterLayouts newLayouts) throws IOException {
    storedHistory.recordLayouts(layouts, generations);
    storeLayouts(newLayouts);
    storedHistory.recordLayouts(newLayouts, generations);
    layouts = newLayouts;
    boolean isRemoved = layouts.listNodeLayouts(settings.nodeName()).isEmpty();
    settings
        .logger()
        .atInfo()
        .addKeyValue("generation", newLayouts.current().generation())
        .addKeyValue("successor", newLayouts.findSuccessorId())
        .log(isRemoved ? "a layout change has removed this node" : "the layouts have changed");
  }

  /**
   * Erased nodes know the layouts too, so only a stored history shows that this copy is not the
   * last.
   */
  private void leaveCluster(boolean hasSeenSwitch) {
    mayDeleteData =
        hasSeenSwitch
            && gossip.readStoredGenerations().values().stream()
                .anyMatch(generation -> generation >= layouts.current().generation());
    removal.complete(layouts);
  }

  private void storeLayouts(ClusterLayouts newLayouts) throws IOException {
    directory.writeLayouts(newLayouts);
    try {
      layoutCopy.writeLayouts(newLayouts);
    } catch (IOException error) {
      // Where the copy is required, the command does not switch without it.
      settings
          .logger()
          .atWarn()
          .addKeyValue("reason", error.toString())
          .log(
              "cannot record the layout in this node's cluster directory; copy layout.json into it");
    }
  }

  private void handleUnknownTransport(long transportId) {
    isPollRequested.set(true);
    // Generation 0 has the id 0, and supersedes none.
    if (transportId != 0
        && generations.listReplicas().stream()
            .noneMatch(replica -> replica.getTransportId() == transportId)) {
      unknownGenerationNanos = System.nanoTime();
    }
  }

  /** The sender may also know a suspension, which this node takes only from peers that it asks. */
  private void receiveOffer(byte[] document) {
    isPollRequested.set(true);
    ClusterLayouts offered;
    try {
      offered = ResponseJson.parseResponse(document, ClusterLayouts.class);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    var _ = submitTask(() -> runActions(stateMachine.receiveOffer(offered, createObservation())));
  }

  /** With an empty disk and an outdated cluster directory, only peers know the layouts. */
  private ClusterLayouts discoverLayouts() {
    Queue<ClusterLayouts> answers = new ConcurrentLinkedQueue<>();
    gossip
        .pollPeers(moves.isOwnMoveNew() ? Integer.MAX_VALUE : DISCOVERY_PEER_COUNT, answers::add)
        .thenApply(_ -> true)
        .completeOnTimeout(false, DISCOVERY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    return answers.stream().reduce(layouts, ClusterLayouts::mergeLayouts);
  }

  private void applyMoves() {
    layouts = moves.applyMoves(layouts);
    stateMachine.replaceAddresses(layouts.current().topology());
    generations
        .listReplicas()
        .forEach(replica -> replica.applyMoves(layouts.current().topology(), moves.getMoves()));
  }

  /** No caller receives a refusal here, and an exception would silently end the repetition. */
  private void runPeriodicCheck() {
    try {
      runGuarded(this::checkLayouts);
    } catch (RequestException error) {
      failure.uncaughtException(Thread.currentThread(), error);
    }
  }

  private void checkLayouts() throws IOException, InterruptedException {
    if (!moves.getMoves().equals(NodeMoves.NONE)) {
      applyMoves();
    }
    versions.applyConfiguration(generations.getService().getConfiguration());
    Observation observation = createObservation();
    runActions(stateMachine.handleTick(observation, isPollDue(observation)));
    for (GenerationRuntime replica : generations.listReplicas()) {
      replica
          .getRegistry()
          .publishClusterVersion(ClusterVersion.findNearest(versions.getState().active()));
      replica
          .listAbsentMembers()
          .forEach(member -> gossip.pollAbsentMember(member, this::receiveLayouts));
    }
    generations.recordRecoveries();
    storedHistory.recordLayouts(layouts, generations);
    // A node that has left keeps its data, unless leaveCluster has decided otherwise.
    if (!removal.isDone()) {
      storedHistory.freeSpaceForCopy(layouts, gossip);
    }
    firstStart.checkStart();
  }

  /**
   * A node that was cut off or paused may have missed a suspension, or its end. One that has
   * learned either looks for peers that have missed it.
   */
  private boolean isPollDue(Observation observation) {
    boolean wasPaused =
        observation.nowNanos() - lastTickNanos > 3 * LayoutStateMachine.TICK_INTERVAL.toNanos();
    lastTickNanos = observation.nowNanos();
    ProvisionalSuspensions previousSuspensions = lastSuspensions;
    lastSuspensions = suspensions.getValue();
    remainingPollCount =
        wasPaused || !observation.hasMajority() || !lastSuspensions.equals(previousSuspensions)
            ? REJOIN_POLL_COUNT
            : Math.max(0, remainingPollCount - 1);
    return isPollRequested.getAndSet(false) || remainingPollCount > 0;
  }

  private void receiveLayouts(ClusterLayouts other) {
    var _ = submitTask(() -> runActions(stateMachine.receiveLayouts(other, createObservation())));
  }

  private void runGuarded(Task task) {
    try {
      if (!failure.hasFailed()) {
        task.runTask();
      }
    } catch (RequestException refusal) {
      throw refusal;
    } catch (Throwable error) {
      failure.reportFailure("cannot change the layout", error);
    }
  }
}
