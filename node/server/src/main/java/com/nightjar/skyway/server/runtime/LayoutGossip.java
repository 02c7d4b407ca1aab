package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.NodeMoves;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.membership.StageReports;
import com.nightjar.skyway.membership.StageReports.AgedStage;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.StartPositions;
import com.nightjar.skyway.server.transport.LayoutDocument;
import com.nightjar.skyway.server.transport.PeerAddress;
import com.nightjar.skyway.server.transport.PeerListener;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Exchanges layouts, and the stages of a successor's replicas, with random peers. Thread-safe. */
final class LayoutGossip {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  /** {@code reports} concern the successor in {@code layouts}, and are keyed by node name. */
  private record Summary(
      ClusterLayouts.Summary layouts,
      Map<String, AgedStage> reports,
      List<Integer> startedShards,
      StartPositions startPositions,
      List<UUID> endedClusterIds,
      int storedGeneration,
      int clusterVersion,
      NodeMoves moves,
      ProvisionalSuspensions suspensions,
      RestoredStart.@Nullable MemberState startState,
      ForcedRecoveryGuard.@Nullable State forcedRecovery) {}

  private record MoveNotice(UUID clusterId, NodeMoves.Move move) {}

  private final PeerListener listener;
  private final String nodeName;
  private final IntSupplier storedGeneration;
  private final StartedShards startedShards;
  private final RestoredStart restoredStart;
  private final ForcedRecoveryGuard forcedRecoveries;
  private final ClusterFence fence;
  private final VersionManager versions;
  private final MoveRegistry moves;
  private final GossipedValue<ProvisionalSuspensions> suspensions;
  private final Supplier<ClusterLayouts> ownLayouts;
  private final StageReports reports;
  private final Set<String> polledAbsentNames = ConcurrentHashMap.newKeySet();
  private final Set<String> answeredNames = ConcurrentHashMap.newKeySet();

  LayoutGossip(
      PeerListener listener,
      String nodeName,
      Supplier<ClusterLayouts> ownLayouts,
      IntSupplier storedGeneration,
      StartedShards startedShards,
      RestoredStart restoredStart,
      ForcedRecoveryGuard forcedRecoveries,
      ClusterFence fence,
      VersionManager versions,
      MoveRegistry moves,
      GossipedValue<ProvisionalSuspensions> suspensions,
      StageReports reports) {
    this.suspensions = suspensions;
    this.moves = moves;
    this.reports = reports;
    this.versions = versions;
    this.fence = fence;
    this.forcedRecoveries = forcedRecoveries;
    this.restoredStart = restoredStart;
    this.startedShards = startedShards;
    this.listener = listener;
    this.storedGeneration = storedGeneration;
    this.nodeName = nodeName;
    this.ownLayouts = ownLayouts;
    listener.setLayoutSource(kind ->
        ResponseJson.formatResponse(
            kind == LayoutDocument.FULL ? ownLayouts.get() : createSummary()));
    listener.setRequestHandler(LayoutDocument.MOVE, this::receiveMove);
  }

  /**
   * Asks up to {@code peerCount} peers, and passes the layouts of each that knows more to {@code
   * receiver}. The result completes when all have answered or failed.
   */
  CompletableFuture<Void> pollPeers(int peerCount, Consumer<ClusterLayouts> receiver) {
    List<Topology.Node> peers = new ArrayList<>(ownLayouts.get().listNodes());
    Collections.shuffle(peers);
    return CompletableFuture.allOf(
        peers.stream()
            .filter(peer -> !peer.name().equals(nodeName))
            .limit(peerCount)
            .map(peer -> startPoll(peer, receiver, _ -> {}))
            .toArray(CompletableFuture[]::new));
  }

  /**
   * Polls {@code members}, which include this node. The result completes once the suspensions of a
   * majority are merged, or all polls have ended.
   */
  CompletableFuture<Void> pollMajority(
      List<Topology.Node> members, Consumer<ClusterLayouts> receiver) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Set<String> mergedNames = ConcurrentHashMap.newKeySet();
    Consumer<String> mergeListener =
        name -> {
          if (mergedNames.add(name) && mergedNames.size() >= members.size() / 2) {
            result.complete(null);
          }
        };
    var _ =
        CompletableFuture.allOf(
                members.stream()
                    .filter(member -> !member.name().equals(nodeName))
                    .map(member -> startPoll(member, receiver, mergeListener))
                    .toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> result.complete(null));
    return result;
  }

  /** Polls a member that does not take part in its group, unless its last poll is unfinished. */
  void pollAbsentMember(Topology.Node member, Consumer<ClusterLayouts> receiver) {
    if (!member.name().equals(nodeName) && polledAbsentNames.add(member.name())) {
      var _ =
          startPoll(member, receiver, _ -> {})
              .whenComplete((_, _) -> polledAbsentNames.remove(member.name()));
    }
  }

  /** Returns whether {@code node} has told this process which shards have run. */
  boolean hasAnswered(Topology.Node node) {
    return answeredNames.contains(node.name());
  }

  /**
   * Asks all peers for the latest generation whose history they hold, and waits for the answers.
   */
  Map<String, Integer> readStoredGenerations() {
    ClusterLayouts layouts = ownLayouts.get();
    Map<String, Integer> generationsByNode = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            layouts.listNodes().stream()
                .filter(node -> !node.name().equals(nodeName))
                .map(node ->
                    CompletableFuture.runAsync(
                        () ->
                            readSummary(node)
                                .map(Summary::storedGeneration)
                                .ifPresent(
                                    generation -> generationsByNode.put(node.name(), generation)),
                        Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    return Map.copyOf(generationsByNode);
  }

  /** Yields the states of those of {@code members} that answer. */
  CompletableFuture<List<RestoredStart.MemberState>> readStartStates(List<Topology.Node> members) {
    // Release 0.4.0 reports no state.
    return readSummaries(
        members,
        summary ->
            Objects.requireNonNullElse(summary.startState(), RestoredStart.MemberState.STARTED));
  }

  /** Returns the states of those of {@code members} that answer. */
  List<ForcedRecoveryGuard.State> readForcedRecoveries(List<Topology.Node> members) {
    return readSummaries(
            members,
            summary ->
                Objects.requireNonNullElse(
                    summary.forcedRecovery(), ForcedRecoveryGuard.State.NONE))
        .join();
  }

  /** Omits the members that do not answer in time, or not for this cluster. */
  private <T> CompletableFuture<List<T>> readSummaries(
      List<Topology.Node> members, Function<Summary, T> selectValue) {
    List<CompletableFuture<Optional<T>>> values =
        members.stream()
            .map(member ->
                CompletableFuture.supplyAsync(
                        () -> readSummary(member).map(selectValue), Thread::startVirtualThread)
                    .completeOnTimeout(
                        Optional.empty(), READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
            .toList();
    return CompletableFuture.allOf(values.toArray(CompletableFuture[]::new))
        .thenApply(_ -> values.stream().flatMap(value -> value.join().stream()).toList());
  }

  private Optional<Summary> readSummary(Topology.Node node) {
    try {
      return Optional.of(queryPeer(createAddress(node), LayoutDocument.SUMMARY, Summary.class))
          .filter(summary -> summary.layouts().clusterId().equals(ownLayouts.get().clusterId()));
    } catch (IOException | CompletionException _) {
      return Optional.empty();
    }
  }

  static PeerAddress createAddress(Topology.Node node) {
    return new PeerAddress(node.name(), node.host(), node.peerPort(), 0);
  }

  private Summary createSummary() {
    ClusterLayouts.Summary layouts = ownLayouts.get().createSummary();
    return new Summary(
        layouts,
        reports.listReports(layouts.successorId(), System.nanoTime()),
        startedShards.listShards(),
        restoredStart.getPositions(),
        fence.listEndedClusters(),
        storedGeneration.getAsInt(),
        versions.getState().active(),
        moves.getMoves(),
        suspensions.getValue(),
        restoredStart.getMemberState(),
        forcedRecoveries.getState());
  }

  /** {@code mergeListener} gets the name of {@code node} once its suspensions are merged. */
  private CompletableFuture<Void> startPoll(
      Topology.Node node, Consumer<ClusterLayouts> receiver, Consumer<String> mergeListener) {
    PeerAddress peer = createAddress(node);
    return CompletableFuture.allOf(
        Stream.concat(Stream.of(peer), Stream.ofNullable(moves.findEarlierAddress(node.name())))
            .distinct()
            .map(address ->
                CompletableFuture.runAsync(
                    () -> pollPeer(address, receiver, mergeListener), Thread::startVirtualThread))
            .toArray(CompletableFuture[]::new));
  }

  private void pollPeer(
      PeerAddress peer, Consumer<ClusterLayouts> receiver, Consumer<String> mergeListener) {
    try {
      long startNanos = System.nanoTime();
      long startPosition = restoredStart.getPositions().findLowestPosition();
      Summary summary = queryPeer(peer, LayoutDocument.SUMMARY, Summary.class);
      fence.receiveEndedClusters(summary.endedClusterIds());
      ClusterLayouts.Summary own = ownLayouts.get().createSummary();
      boolean lacksSuspension = false;
      if (own.clusterId().equals(summary.layouts().clusterId())) {
        versions.receivePeerVersion(summary.clusterVersion());
        lacksSuspension =
            !suspensions.mergeValue(summary.suspensions()).equals(summary.suspensions());
        mergeListener.accept(peer.name());
        moves.receiveMoves(summary.moves());
        announceMove(peer, summary.moves().getMoveCount(nodeName));
        restoredStart.addPositions(summary.startPositions());
        startedShards.addShards(summary.startedShards());
        restoredStart.recordResponse(peer.name(), startPosition);
      }
      if (own.isBehind(summary.layouts())) {
        receiver.accept(queryPeer(peer, LayoutDocument.FULL, ClusterLayouts.class));
      } else if (summary.layouts().isBehind(own) || lacksSuspension) {
        listener.offerLayout(peer, ResponseJson.formatResponse(ownLayouts.get())).join();
      }
      // A peer with later layouts knows more than its started shards say.
      if (own.clusterId().equals(summary.layouts().clusterId())
          && !own.isBehind(summary.layouts())) {
        answeredNames.add(peer.name());
      }
      UUID successorId = own.successorId();
      if (successorId != null && successorId.equals(summary.layouts().successorId())) {
        reports.mergeReports(successorId, summary.reports(), startNanos);
      }
    } catch (IOException | CompletionException _) {
      // The transports log unreachable peers, and the next round asks others. A peer that waits for
      // a block during its load sends no summary, but may need this node's address.
      announceMove(peer, 0);
    }
  }

  /** Sends this node's move to {@code peer}, if its count is above {@code knownCount}. */
  private void announceMove(PeerAddress peer, int knownCount) {
    if (moves.getMoves().movesByNode().get(nodeName) instanceof NodeMoves.Move move
        && move.count() > knownCount) {
      listener
          .sendRequest(
              peer,
              LayoutDocument.MOVE,
              ResponseJson.formatResponse(new MoveNotice(ownLayouts.get().clusterId(), move)))
          .exceptionally(_ -> null)
          .join();
    }
  }

  /**
   * A removed node keeps a valid certificate, so a sender can state only its own move, as a member.
   */
  private CompletableFuture<byte[]> receiveMove(byte[] document, Predicate<String> isSender) {
    try {
      MoveNotice notice = ResponseJson.parseResponse(document, MoveNotice.class);
      String name = notice.move().node().name();
      ClusterLayouts layouts = ownLayouts.get();
      if (!layouts.clusterId().equals(notice.clusterId())
          || layouts.listNodeLayouts(name).isEmpty()
          || !isSender.test(name)) {
        throw new IOException("the sender is not the member " + name);
      }
      return CompletableFuture.supplyAsync(
          () -> {
            moves.receiveMoves(new NodeMoves(Map.of(name, notice.move())));
            return document;
          },
          Thread::startVirtualThread);
    } catch (IOException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  private <T> T queryPeer(PeerAddress peer, LayoutDocument kind, Class<T> type) throws IOException {
    return ResponseJson.parseResponse(listener.queryLayout(peer, kind).join(), type);
  }
}
