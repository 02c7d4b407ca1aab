package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.GenerationRouter;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.cluster.DiskHistory;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.storage.DataDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of a node: one, or two during a layout change. One thread changes them, and any
 * thread may read them.
 */
final class Generations {
  /** Lets the requests finish that a replica received just before its removal. */
  private static final Duration STOP_DELAY = Duration.ofSeconds(1);

  private final NodeSettings settings;
  private final NodeConfigs configs;
  private final PeerListener listener;
  private final Supplier<Topology> getAddresses;
  private final FailureLatch failure;
  private final StepScheduler scheduler;
  private final GenerationRouter router;
  private final HistoryExchange historyExchange;
  private final DiskHistory diskHistory;

  /** Oldest first. */
  private volatile List<GenerationRuntime> replicas;

  private boolean isStarted;

  /** Loads a replica of each layout. {@code lockListener} runs once a directory is locked. */
  Generations(
      List<Layout> layouts,
      NodeSettings settings,
      NodeConfigs configs,
      PeerListener listener,
      Supplier<Topology> getAddresses,
      HistoryExchange historyExchange,
      FailureLatch failure,
      StepScheduler scheduler,
      Runnable lockListener)
      throws IOException {
    this.settings = settings;
    this.configs = configs;
    this.listener = listener;
    this.getAddresses = getAddresses;
    this.failure = failure;
    this.scheduler = scheduler;
    this.historyExchange = historyExchange;
    diskHistory = new DiskHistory(new NodeDirectory(settings.dataDirectory()));
    List<GenerationRuntime> loaded = new ArrayList<>();
    for (Layout layout : layouts) {
      loaded.add(loadReplica(layout, lockListener));
    }
    replicas = List.copyOf(loaded);
    router = new GenerationRouter(loaded.getFirst().getService());
    StoreRepair.startServing(listener, this);
    if (loaded.size() > 1) {
      connectSuccessor(loaded.getLast());
    }
  }

  /** Returns what the APIs call. */
  ReplicaService getService() {
    return router;
  }

  /** Returns the replica that takes requests. */
  GenerationRuntime getCurrent() {
    List<GenerationRuntime> running = replicas;
    return running.size() == 1 || running.getFirst().getService().equals(router.getCurrent())
        ? running.getFirst()
        : running.getLast();
  }

  List<GenerationRuntime> listReplicas() {
    return replicas;
  }

  Optional<GenerationRuntime> findReplica(@Nullable UUID layoutId) {
    return replicas.stream()
        .filter(replica -> replica.getLayout().id().equals(layoutId))
        .findFirst();
  }

  void recordRecoveries() throws IOException {
    for (GenerationRuntime replica : replicas) {
      replica.recordRecovery(diskHistory);
    }
  }

  Map<UUID, ReplicaService> getReplicasByLayout() {
    return replicas.stream()
        .collect(
            Collectors.toMap(replica -> replica.getLayout().id(), GenerationRuntime::getService));
  }

  DiskSpace measureDiskSpace() throws IOException {
    return DiskSpace.measureSpace(
        settings.dataDirectory(),
        replicas.stream().mapToLong(GenerationRuntime::measureMergeBytes).sum());
  }

  void startReplicas(boolean hasFirstGroupRun) {
    if (hasFirstGroupRun && replicas.getFirst().getLayout().generation() == 0) {
      replicas.getFirst().markGroupUsed();
    }
    isStarted = true;
    replicas.forEach(GenerationRuntime::startReplica);
  }

  /**
   * Starts and stops replicas so that those of {@code layouts}, one or two, run. {@code
   * beforeStart} runs before a new replica starts, once all unneeded ones have stopped.
   */
  void applyLayouts(List<Layout> layouts, LayoutManager.Task beforeStart)
      throws IOException, InterruptedException {
    Set<UUID> neededIds = layouts.stream().map(Layout::id).collect(Collectors.toSet());
    removeUnneededReplica(neededIds);
    for (Layout layout : layouts) {
      if (findReplica(layout.id()).isEmpty()) {
        GenerationRuntime successor = loadReplica(layout, () -> {});
        if (layout.generation() == 0) {
          successor.markGroupUsed();
        }
        connectSuccessor(successor);
        removeUnneededReplica(neededIds);
        beforeStart.runTask();
        if (isStarted) {
          successor.startReplica();
        }
      }
    }
  }

  private GenerationRuntime loadReplica(Layout layout, Runnable lockListener) throws IOException {
    DataDirectory directory =
        DataDirectory.open(
            new NodeDirectory(settings.dataDirectory()).getGenerationPath(layout),
            configs.createIdentity(layout));
    lockListener.run();
    if (diskHistory.isUnusedIn(layout)) {
      directory.markFirstLog();
    }
    diskHistory.recordLayout(layout);
    GenerationRuntime replica =
        new GenerationRuntime(
            layout,
            configs.createReplicaConfig(layout),
            directory,
            configs,
            listener,
            getAddresses,
            failure,
            scheduler);
    replica.setRemotePredecessor(historyExchange.createPredecessor(layout.id()));
    replica.recordRecovery(diskHistory);
    return replica;
  }

  private void connectSuccessor(GenerationRuntime successor) {
    GenerationRuntime oldest = replicas.getFirst();
    // A node that was cut off can skip generations.
    if (oldest.getLayout().id().equals(successor.getLayout().predecessorId())) {
      successor.setPredecessor(oldest.getService());
    }
    replicas = List.of(oldest, successor);
    router.addSuccessor(successor.getService());
  }

  /** The router needs a replica, so a single one stays until the next has started. */
  private void removeUnneededReplica(Set<UUID> neededIds) throws IOException, InterruptedException {
    if (replicas.size() == 1) {
      return;
    }
    GenerationRuntime oldest = replicas.getFirst();
    GenerationRuntime successor = replicas.getLast();
    if (!neededIds.contains(oldest.getLayout().id())) {
      successor.setPredecessor(null);
      replicas = List.of(successor);
      router.removePredecessor();
      Thread.sleep(STOP_DELAY);
      oldest.stopReplica();
    } else if (!neededIds.contains(successor.getLayout().id())) {
      router.removeSuccessor();
      replicas = List.of(oldest);
      successor.stopReplica();
    }
  }
}
