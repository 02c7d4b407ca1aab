package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.ClusterLayouts;
import com.nightjar.skyway.api.Layout;
import com.nightjar.skyway.api.LayoutProgress.Stage;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.NodeLayoutCopy;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.storage.DataDirectory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's layouts up to date, and its replicas in step with them. It stores a change before
 * it starts or deletes a replica. See journal/successor-groups.md.
 */
final class LayoutManager {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int POLLED_PEER_COUNT = 2;
  private static final int DISCOVERY_PEER_COUNT = 32;
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(3);

  /** Several times the interval at which the members of a group connect to each other. */
  private static final Duration OFFER_WAIT = Duration.ofSeconds(1);

  /** A connection proves nothing before it is authenticated, so it delays a start only so long. */
  private static final Duration MAX_OFFER_WAIT = Duration.ofSeconds(30);

  private static final Pattern LAYOUT_ID =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** How long the predecessor is kept for a minority that answers, but still copies from it. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofSeconds(30);

  /** Work on the manager's thread. */
  interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("layout").daemon().factory());
  private final NodeSettings settings;
  private final NodeDirectory directory;
  private final FailureLatch failure;
  private final NodeApi api;
  private final CompletableFuture<ClusterLayouts> removal = new CompletableFuture<>();
  private final StartedShards startedShards;
  private final RestoredStart restoredStart;
  private final StoredHistory storedHistory;
  private final LayoutGossip gossip;
private final VersionManager versions;
  private final Generations generations;
  private final AtomicBoolean isPollRequested = new AtomicBoolean(true);
  private final NodeLayoutCopy layoutCopy;
  private final boolean hasStartedBefore;
  private volatile long unknownGenerationNanos = System.nanoTime();
  private volatile ClusterLayouts layouts;
  private boolean hasUnknownGeneration;
  private boolean mayDeleteData;
  private boolean isFirstStartBlocked;
  private OptionalLong lastBlockedNanos = OptionalLong.empty();

  /** The data of all generations below this one is deleted. */
  private int oldestStoredGeneration;

  private @Nullable UUID drainingSuccessorId;
  private long lastIncompleteNanos = System.nanoTime();

  /** Finds the node's layouts, and loads their replicas. */
  LayoutManager(
      NodeSettings settings,
      NodeConfigs configs,
      PeerListener listener,
      FailureLatch failure,
      NodeApi api,
      Runnable lockListener)
      throws IOException {
    this.settings = settings;
    this.failure = failure;
    this.api = api;
    hasStartedBefore = configs.hasStartedBefore();
    directory = new NodeDirectory(settings.dataDirectory());
    layoutCopy = new NodeLayoutCopy(settings.cluster(), settings.nodeName());
    DataDirectory.requireOwner(
        directory.root(), settings.cluster().getClusterId(), settings.nodeName());
    layouts = directory.readLayouts(settings.cluster());
    startedShards = new StartedShards(directory.root());
    restoredStart = new RestoredStart(settings.cluster(), directory, settings.nodeName());
    storedHistory = new StoredHistory(directory, layouts.clusterId());
    versions = new VersionManager(settings, listener, failure);
ClusterFence fence = new ClusterFence(settings, failure);
    gossip =
        new LayoutGossip(
            listener,
            settings.nodeName(),
            this::getLayouts,
            this::findStoredGeneration,
            startedShards,
            restoredStart, fence, versions);
    listener.setUnknownTransportListener(this::handleUnknownTransport);
    listener.setOfferReceiver(this::receiveOffer);
    if (!directory.isInitialized() || versions.getState().active() < ClusterVersion.OLDEST.getNumber()) {
      layouts = discoverLayouts();
    }
    fence.requireNoSuccessor();
versions.requireSupportedVersion();
    List<Layout> ownLayouts = layouts.requireNodeLayouts(settings.nodeName());
    if (layouts.hasChanged()) {
      storeLayouts(layouts);
    }
    HistoryExchange historyExchange =
        new HistoryExchange(listener, settings.nodeName(), this::getLayouts);
    generations =
        new Generations(
            ownLayouts,
            settings,
            configs,
            listener,
            historyExchange,
            failure,
            api::flushAnswers,
            lockListener);
    historyExchange.startServing(generations);
versions.startReporting(this);
    storedHistory.recordLayouts(layouts, generations);
    directory.deleteAbandonedSuccessors(layouts);
    if (findFirstShard().isPresent() && generations.listReplicas().getFirst().hasAdvancedStores()) {
      startedShards.addAllUnlessRecorded(layouts.current().topology().getShardCount());
    }
  }

  ClusterLayouts getLayouts() {
    return layouts;
  }

  /** Any thread may call it. */
  Lineage getLineage() {
    recordOwnLaunch();
    return restoredStart.getLineage(this::isEveryShardKnown);
  }

  private boolean isEveryShardKnown() {
    return findFirstShard().isEmpty()
        || restoredStart.isEveryShardKnown(layouts.current().topology(), startedShards);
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

  private void recordOwnLaunch() {
    GenerationRuntime oldest = generations.listReplicas().getFirst();
    if (oldest.getLayout().generation() == 0) {
      Topology topology = oldest.getLayout().topology();
      try {
        restoredStart.addOwnLaunch(
            () -> topology.getShard(topology.findNodeIndex(settings.nodeName())),
            oldest.getRegistry().getReport().replication());
      } catch (IOException exception) {
        failure.reportFailure("cannot write start-position", exception);
      }
    }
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
    // An offer's task may still be replacing the replicas.
    submitTask(() -> {}).join();
    layouts.requireNodeLayouts(settings.nodeName());
  }

  /** Starts the replicas and the periodic check. */
  void startReplicas() {
    submitTask(
            () -> {
              isFirstStartBlocked = findFirstShard().isPresent();
              if (isFirstStartBlocked) {
                generations.listReplicas().getFirst().blockFirstStart();
              }
              generations.startReplicas(hasFirstGroupRun());
            })
        .join();
    var _ =
        thread.scheduleWithFixedDelay(
            () -> runGuarded(this::checkLayouts),
            0,
            POLL_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Returns whether a majority of each group of {@code successor} has reached {@code stage}. */
  boolean hasMajorities(Layout successor, Stage stage) {
    return successor.hasMajorities(gossip.listNodes(successor.id(), stage));
  }

  /** Runs {@code task}. Any exception but a {@link RequestException} stops the node. */
  CompletableFuture<Void> submitTask(Task task) {
    return CompletableFuture.runAsync(() -> runGuarded(task), thread);
  }

  /** Makes the next check close the API, for as long as {@code successorId} is the successor. */
  void requestDrain(UUID successorId) {
    drainingSuccessorId = successorId;
  }

  /** Stores {@code newLayouts} and acts on them. Only a {@link Task} may call it. */
  void adoptLayouts(ClusterLayouts newLayouts) throws IOException, InterruptedException {
    if (newLayouts.createSummary().equals(layouts.createSummary()) || isRemoved()) {
      return;
    }
    storedHistory.recordLayouts(layouts, generations);
    storeLayouts(newLayouts);
    boolean hasSeenSwitch = layouts.successor() != null && isLeaving();
    storedHistory.recordLayouts(newLayouts, generations);
    layouts = newLayouts;
    settings
        .logger()
        .atInfo()
        .addKeyValue("generation", newLayouts.current().generation())
        .addKeyValue("successor", newLayouts.findSuccessorId())
        .log(isRemoved() ? "a layout change has removed this node" : "the layouts have changed");
    if (isRemoved()) {
      // Erased nodes know the layouts too, so only a stored history shows that this copy is not the
      // last.
      mayDeleteData =
          hasSeenSwitch
              && Collections.max(gossip.readStoredGenerations().values())
                  >= newLayouts.current().generation();
      removal.complete(newLayouts);
    } else {
      generations.applyLayouts(newLayouts.listNodeLayouts(settings.nodeName()));
      directory.deleteAbandonedSuccessors(newLayouts);
      deletePredecessors();
    }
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

  /** Until this node has the current generation's history, its old data may be the last copy. */
  private void deletePredecessors() throws IOException {
    Layout current = layouts.current();
    if (oldestStoredGeneration < current.generation()
        && generations
            .findReplica(current.id())
            .filter(replica -> replica.getStage() == Stage.ACTIVE)
            .isPresent()) {
      directory.deleteOtherGenerations(layouts);
      oldestStoredGeneration = current.generation();
    }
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

  /**
   * A removed node keeps a valid certificate. So a member of a working group learns layouts only
   * from the peers that it asks, unless it has never heard of a change.
   */
  private void receiveOffer(byte[] document) {
    ReplicationStatus status = generations.getService().getStatus().replication();
    ClusterLayouts offered;
    try {
      offered = AnswerJson.parseAnswer(document, ClusterLayouts.class);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    if (layouts.createSummary().isBehind(offered.createSummary())
        && (!status.isVoting()
            || !status.hasMajority()
            || (!layouts.hasChanged() && offered.current().generation() > 0))) {
      receiveLayouts(offered);
    }
  }

  private boolean isRemoved() {
    return layouts.listNodeLayouts(settings.nodeName()).isEmpty();
  }

  /** With an empty disk and an outdated cluster directory, only peers know the layouts. */
  private ClusterLayouts discoverLayouts() {
    Queue<ClusterLayouts> answers = new ConcurrentLinkedQueue<>();
    gossip
        .pollPeers(DISCOVERY_PEER_COUNT, answers::add)
        .thenApply(_ -> true)
        .completeOnTimeout(false, DISCOVERY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    return answers.stream().reduce(layouts, ClusterLayouts::mergeLayouts);
  }

  private void checkLayouts() throws IOException, InterruptedException {
versions.applyConfiguration(generations.getService().getConfiguration());
Layout successor = layouts.successor();
if (successor != null) {
      checkSuccessor(successor);
    }
    adoptLayouts(layouts.abandonSuccessors(listAbandonedIds()));
    for (GenerationRuntime replica : generations.listReplicas()) {
      replica
          .listAbsentMembers()
          .forEach(member -> gossip.pollAbsentMember(member, this::receiveLayouts));
    }
    generations.recordRecoveries();
    storedHistory.recordLayouts(layouts, generations);
    deletePredecessors();
    recordOwnLaunch();
    boolean isStartUnconfirmed =
        restoredStart.storePosition(generations.getService().getStatus().replication().isVoting());
    boolean isShardUnknown = recordStartedShards();
    if (isFirstStartBlocked) {
      checkFirstStart();
    }
    // A healthy node without a change in progress asks nobody else.
    if (isPollRequested.getAndSet(false)
        || isShardUnknown
        || isStartUnconfirmed
        || !isEveryShardKnown()
        || successor != null
        || generations.getService().getGenerationStatus().hasKnownEnd()
        || !generations.getService().getStatus().replication().hasMajority()) {
      var _ = gossip.pollPeers(POLLED_PEER_COUNT, this::receiveLayouts);
    }
    api.setOpen(!isLeaving() || isApiRequired());
  }

  /** Returns this node's shard, if generation 0 is current and has other shards. */
  private Optional<Integer> findFirstShard() {
    Layout layout = layouts.current();
    Topology topology = layout.topology();
    return layout.generation() == 0
            && topology.getShardCount() > 1
            && layout.hasNode(settings.nodeName())
        ? Optional.of(topology.getShard(topology.findNodeIndex(settings.nodeName())))
        : Optional.empty();
  }

  private boolean hasFirstGroupRun() {
    return hasStartedBefore
        || hasUnknownGeneration
        || layouts.hasChanged()
        || findFirstShard().filter(startedShards.listShards()::contains).isPresent();
  }

  /** Each member asks its own region, so a group's first start has the answer of every node. */
  private void checkFirstStart() {
    Topology topology = layouts.current().topology();
    List<Topology.Node> missingNodes = List.of();
    if (!hasFirstGroupRun()) {
      Topology.Node ownNode = topology.nodes().get(topology.findNodeIndex(settings.nodeName()));
      missingNodes =
          topology.nodes().stream()
              .filter(node ->
                  node.region().equals(ownNode.region())
                      && !node.equals(ownNode)
                      && !gossip.hasAnswered(node))
              .toList();
    }
    missingNodes.forEach(node -> gossip.pollAbsentMember(node, this::receiveLayouts));
    if (missingNodes.isEmpty()) {
      isFirstStartBlocked = false;
      if (!hasFirstGroupRun()) {
        lastBlockedNanos.ifPresent(timeNanos ->
            restoredStart.recordBlockedStart(
                timeNanos, generations.getService().getStatus().replication()));
      }
      generations
          .findReplica(layouts.clusterId())
          .ifPresent(replica -> replica.unblockFirstStart(hasFirstGroupRun()));
    } else {
      lastBlockedNanos = OptionalLong.of(System.nanoTime());
    }
  }

  /** Returns whether the node has yet to learn of the start of a shard. */
  private boolean recordStartedShards() throws IOException {
    Optional<Integer> shard = findFirstShard();
    if (shard.isEmpty()) {
      return false;
    }
    if (generations.getService().getStatus().isServing()) {
      recordOwnLaunch();
      startedShards.addShards(List.of(shard.get()));
    }
    startedShards.storeShards();
    return startedShards.listShards().size() < layouts.current().topology().getShardCount();
  }

  /** Includes successors that only their new nodes know, which learn of the abort by gossip. */
  private Set<UUID> listAbandonedIds() {
    return LayoutEdit.listAbandonedIds(
            generations.getService().getConfiguration(), layouts.current().id().toString())
        .stream()
        .filter(LAYOUT_ID.asMatchPredicate())
        .map(UUID::fromString)
        .collect(Collectors.toSet());
  }

  private void receiveLayouts(ClusterLayouts other) {
    var _ = submitTask(() -> adoptLayouts(layouts.mergeLayouts(other)));
  }

  private void checkSuccessor(Layout successor) throws IOException, InterruptedException {
    generations
        .findReplica(successor.id())
        .ifPresent(replica -> gossip.reportOwnStage(successor.id(), replica.getStage()));
    Set<String> activeNodes = gossip.listNodes(successor.id(), Stage.ACTIVE);
    Configuration configuration = generations.getService().getConfiguration();
    String predecessorId = layouts.current().id().toString();
    if (LayoutEdit.isAbandoned(configuration, predecessorId, successor.id().toString())
        || LayoutEdit.isArchiveOutdated(
            configuration, predecessorId, successor.archivedThrough())) {
      adoptLayouts(layouts.abandonSuccessors(Set.of(successor.id())));
    } else if (!successor.hasMajorities(activeNodes)) {
      lastIncompleteNanos = System.nanoTime();
    } else if (activeNodes.containsAll(gossip.listNodes(successor.id(), Stage.COPYING))
        || System.nanoTime() - lastIncompleteNanos > MINORITY_TIMEOUT.toNanos()) {
      adoptLayouts(layouts.completeChange());
    }
  }

  /** Returns whether the switch to a successor without this node is imminent or past. */
  private boolean isLeaving() {
    Layout successor = layouts.successor();
    if (successor == null) {
      return isRemoved();
    }
    return !successor.hasNode(settings.nodeName())
        && (successor.id().equals(drainingSuccessorId)
            || generations.getService().getGenerationStatus().hasKnownEnd());
  }

  /** A waiting predecessor may need a statement, and one without a gateway has no other API. */
  private boolean isApiRequired() {
    Layout successor = layouts.successor();
    if (successor == null) {
      return false;
    }
    ReplicationStatus status = generations.getService().getStatus().replication();
    return !status.isVoting()
        || !status.hasMajority()
        || (!generations.getService().getGenerationStatus().hasKnownEnd()
            && gossip.listNodes(successor.id(), Stage.COPYING).stream()
                .noneMatch(layouts.current()::hasNode));
  }

  private void runGuarded(Task task) {
    try {
      if (!failure.hasFailed()) {
        task.runTask();
      }
    } catch (RequestException refusal) {
      throw refusal;
    } catch (IOException | InterruptedException | RuntimeException error) {
      failure.reportFailure("cannot change the layout", error);
    }
  }
}
