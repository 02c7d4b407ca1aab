package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.server.cluster.Lineage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Guards the first start of a shard group in generation 0, so that a group that has run does not
 * start again with empty disks. It runs on the {@link LayoutManager}'s thread.
 */
final class FirstStartGuard {
  private static final int START_POLL_PEER_COUNT = 2;

  private final NodeSettings settings;
  private final FailureLatch failure;
  private final Generations generations;
  private final LayoutGossip gossip;
  private final Supplier<ClusterLayouts> layoutSource;
  private final Consumer<ClusterLayouts> layoutReceiver;
  private final StartedShards startedShards;
  private final RestoredStart restoredStart;
  private final boolean hasStartedBefore;
  private volatile boolean hasUnknownGeneration;
  private boolean isFirstStartBlocked;
  private @Nullable CompletableFuture<Boolean> groupPoll;
  private OptionalLong lastBlockedNanos = OptionalLong.empty();

  FirstStartGuard(
      NodeSettings settings,
      FailureLatch failure,
      Generations generations,
      LayoutGossip gossip,
      Supplier<ClusterLayouts> layoutSource,
      Consumer<ClusterLayouts> layoutReceiver,
      StartedShards startedShards,
      RestoredStart restoredStart,
      boolean hasStartedBefore) {
    this.settings = settings;
    this.failure = failure;
    this.generations = generations;
    this.gossip = gossip;
    this.layoutSource = layoutSource;
    this.layoutReceiver = layoutReceiver;
    this.startedShards = startedShards;
    this.restoredStart = restoredStart;
    this.hasStartedBefore = hasStartedBefore;
    restoredStart.setMemberStateSource(this::findMemberState);
  }

  /** Any thread may call it. */
  Lineage getLineage() {
    recordOwnLaunch();
    return restoredStart.getLineage(this::isEveryShardKnown);
  }

  /** Records that every shard has started, if the node's stores show that they have. */
  void recordAdvancedStores() throws IOException {
    if (findFirstShard().isPresent() && generations.listReplicas().getFirst().hasAdvancedStores()) {
      startedShards.addAllUnlessRecorded(layoutSource.get().current().topology().getShardCount());
    }
  }

  /** Must precede {@link #blockUntilChecked}. */
  void recordUnknownGeneration() {
    hasUnknownGeneration = true;
  }

  /** Must precede the start of the replicas. */
  void blockUntilChecked() {
    isFirstStartBlocked =
        findFirstShard().isPresent() || (isInRestoredGroup() && !hasStartedBefore);
    if (isFirstStartBlocked) {
      generations.listReplicas().getFirst().blockFirstStart();
    }
  }

  /** Stores what is known of the shards' starts, and polls peers for the rest. */
  void checkStart() throws IOException {
    recordOwnLaunch();
    boolean isStartUnconfirmed =
        restoredStart.storePosition(
            generations.getService().getStatus().replication().isVoting(),
            layoutSource.get().listNodes().size() == 1);
    boolean isShardUnknown = recordStartedShards();
    if (isFirstStartBlocked) {
      checkFirstStart();
    }
    if (isShardUnknown || isStartUnconfirmed || !isEveryShardKnown()) {
      var _ = gossip.pollPeers(START_POLL_PEER_COUNT, layoutReceiver);
    }
  }

  boolean hasFirstGroupRun() {
    return hasStartedBefore
        || hasUnknownGeneration
        || layoutSource.get().hasChanged()
        || findFirstShard().filter(startedShards.listShards()::contains).isPresent();
  }

  /** Returns this node's shard, if generation 0 is current and has other shards. */
  private Optional<Integer> findFirstShard() {
    Layout layout = layoutSource.get().current();
    Topology topology = layout.topology();
    return layout.generation() == 0
            && topology.getShardCount() > 1
            && layout.hasNode(settings.nodeName())
        ? Optional.of(topology.getShard(topology.findNodeIndex(settings.nodeName())))
        : Optional.empty();
  }

  /** Each member asks its own region, so a group's first start has the answer of every node. */
  private void checkFirstStart() {
    Topology topology = layoutSource.get().current().topology();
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
    missingNodes.forEach(node -> gossip.pollAbsentMember(node, layoutReceiver));
    if (missingNodes.isEmpty() && pollRestoredGroup(topology)) {
      isFirstStartBlocked = false;
      if (!hasFirstGroupRun()) {
        lastBlockedNanos.ifPresent(timeNanos ->
            restoredStart.recordBlockedStart(
                timeNanos, generations.getService().getStatus().replication()));
      }
      generations
          .findReplica(layoutSource.get().clusterId())
          .ifPresent(replica ->
              replica.unblockFirstStart(findFirstShard().isPresent() && hasFirstGroupRun()));
    } else if (!missingNodes.isEmpty()) {
      lastBlockedNanos = OptionalLong.of(System.nanoTime());
    }
  }

  private boolean isInRestoredGroup() {
    Layout layout = layoutSource.get().current();
    return layout.generation() == 0
        && layout.hasNode(settings.nodeName())
        && !settings.cluster().getOrigin().lostRanges().isEmpty();
  }

  /**
   * Returns true once the first start need not wait for this node to learn of its members'
   * launches. Each member thus has the start position by itself, even if the founder then crashes.
   */
  private boolean pollRestoredGroup(Topology topology) {
    if (!isInRestoredGroup() || findMemberState() == RestoredStart.MemberState.STARTED) {
      return true;
    }
    CompletableFuture<Boolean> poll = groupPoll;
    if (poll != null && (!poll.isDone() || poll.join())) {
      return poll.isDone() && poll.join();
    }
    int shard = topology.getShard(topology.findNodeIndex(settings.nodeName()));
    List<Topology.Node> peers =
        topology.nodes().stream()
            .filter(node -> node.shard() == shard && !node.name().equals(settings.nodeName()))
            .toList();
    // The first answers prove that every launch precedes the time, and the second that no start
    // does.
    groupPoll =
        gossip
            .readStartStates(peers)
            .thenCompose(states ->
                confirmPresentTime(peers)
                    .thenApply(isComplete -> isComplete && states.size() == peers.size()))
            .exceptionally(_ -> false);
    return false;
  }

  private CompletableFuture<Boolean> confirmPresentTime(List<Topology.Node> peers) {
    long timeNanos = System.nanoTime();
    return gossip
        .readStartStates(peers)
        .thenApply(peerStates -> {
          List<RestoredStart.MemberState> states = new ArrayList<>(peerStates);
          states.add(findMemberState());
          return restoredStart.recordMemberStates(timeNanos, states, peers.size() + 1);
        });
  }

  /** Any thread may call it. */
  private RestoredStart.MemberState findMemberState() {
    if (hasFirstGroupRun()) {
      return RestoredStart.MemberState.STARTED;
    }
    StatusRegistry registry = generations.listReplicas().getFirst().getRegistry();
    RecoveryStatus recovery = registry.getReport().replication().recovery();
    if (recovery.equals(RecoveryStatus.UNKNOWN)) {
      return RestoredStart.MemberState.LOADING;
    }
    if (recovery.hasRun() || recovery.isWitness() || recovery.isFounder()) {
      return RestoredStart.MemberState.STARTED;
    }
    return registry.getMinimum(PartitionProgress::durablePosition)
            >= settings.cluster().getOrigin().position()
        ? RestoredStart.MemberState.RESTORED
        : RestoredStart.MemberState.EMPTY;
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
    return startedShards.listShards().size()
        < layoutSource.get().current().topology().getShardCount();
  }

  private void recordOwnLaunch() {
    GenerationRuntime oldest = generations.listReplicas().getFirst();
    if (oldest.getLayout().generation() == 0) {
      Topology topology = oldest.getLayout().topology();
      try {
        restoredStart.addOwnLaunch(
            () -> topology.getShard(topology.findNodeIndex(settings.nodeName())),
            oldest.getRegistry().getReport().replication(),
            settings.cluster().getInitialVersion() > ClusterVersion.FIRST_NUMBER);
      } catch (IOException | UncheckedIOException exception) {
        failure.reportFailure("cannot write start-position", exception);
      }
    }
  }

  private boolean isEveryShardKnown() {
    return findFirstShard().isEmpty()
        || restoredStart.isEveryShardKnown(layoutSource.get().current().topology(), startedShards);
  }
}
