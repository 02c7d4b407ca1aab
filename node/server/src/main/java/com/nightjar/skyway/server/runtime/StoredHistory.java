package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ClusterLayouts;
import com.nightjar.skyway.api.Layout;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The latest generation whose history a node's disk holds. A forced recovery returns to it if all
 * disks of the later ones are lost. One thread changes it.
 */
final class StoredHistory {
  static final int NO_GENERATION = -1;

  private final NodeDirectory directory;
  private volatile @Nullable ClusterLayouts dataLayouts;
  private final int initialDataGeneration;
  private volatile @Nullable Generations loadedGenerations;

  StoredHistory(NodeDirectory directory, UUID clusterId) throws IOException {
    this.directory = directory;
    initialDataGeneration = directory.findHighestGeneration(List.of()).orElse(NO_GENERATION);
    try {
      dataLayouts =
          directory
              .readDataLayouts(clusterId)
              .filter(stored -> directory.hasState(stored.current()))
              .orElse(null);
    } catch (IOException error) {
      LoggerFactory.getLogger(StoredHistory.class)
          .warn("ignoring data-layout: {}", error.getMessage());
    }
  }

  /** Returns the generation's number, or {@link #NO_GENERATION}. Any thread may call it. */
  int getGeneration(ClusterLayouts layouts) {
    return findLayout(layouts).map(Layout::generation).orElse(NO_GENERATION);
  }

  /** Stores {@code layouts} if the node has the history of their current generation. */
  void recordLayouts(ClusterLayouts layouts, Generations generations) throws IOException {
    ClusterLayouts stored = dataLayouts;
    // After a rollback, findDecidedSuccessor still needs the stored successor.
    boolean isStored =
        stored != null
            && stored.current().id().equals(layouts.current().id())
            && (layouts.successor() == null
                || layouts.successor().id().equals(stored.findSuccessorId()));
    if (!isStored
        && generations
            .findReplica(layouts.current().id())
            .filter(GenerationRuntime::hasHistory)
            .isPresent()) {
      directory.writeDataLayouts(layouts);
      dataLayouts = layouts;
    }
  }

  void setLoadedGenerations(Generations generations) {
    loadedGenerations = generations;
  }

  /**
   * Returns the highest generation of which the disk may hold a plan, or {@link #NO_GENERATION}.
   * Only a loaded replica can prove that its files hold none. Any thread may call it.
   */
  int findDataGeneration() {
    Generations generations = loadedGenerations;
    if (generations == null) {
      return initialDataGeneration;
    }
    List<GenerationRuntime> replicas = generations.listReplicas();
    if (replicas.getLast().mayHoldPlans()) {
      return replicas.getLast().getLayout().generation();
    }
    try {
      return directory
          .findHighestGeneration(
              replicas.stream()
                  .filter(replica -> !replica.mayHoldPlans())
                  .map(GenerationRuntime::getLayout)
                  .toList())
          .orElse(NO_GENERATION);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns the layouts of a rollback to this history, if {@link #isRollbackSafe} holds. */
  Optional<ClusterLayouts> findRollback(
      ClusterLayouts layouts, Supplier<Map<String, Integer>> readGenerationsByNode) {
    return findLayout(layouts)
        .filter(earlier ->
            earlier.generation() < layouts.current().generation()
                && isRollbackSafe(layouts, earlier, readGenerationsByNode.get()))
        .map(layouts::rollBackTo);
  }

  /**
   * Returns whether a forced recovery of {@code earlier} includes every disk that may hold a plan.
   * {@code generationsByNode} has each answering node's {@link #findDataGeneration}.
   */
  static boolean isRollbackSafe(
      ClusterLayouts layouts, Layout earlier, Map<String, Integer> generationsByNode) {
    // The nodes of an intermediate generation are unknown, and may hold later plans.
    if (!earlier.id().equals(layouts.current().predecessorId())) {
      return false;
    }
    Set<Integer> survivorShards = new HashSet<>();
    for (Topology.Node node : earlier.topology().nodes()) {
      int generation = generationsByNode.getOrDefault(node.name(), Integer.MAX_VALUE);
      // One survivor and the empty nodes could form a majority before a second has loaded its data.
      if (generation > earlier.generation()
          || (generation != NO_GENERATION && !survivorShards.add(node.shard()))) {
        return false;
      }
    }
    return layouts.listNodes().stream()
        .map(Topology.Node::name)
        .filter(name -> !earlier.hasNode(name))
        .allMatch(name -> generationsByNode.getOrDefault(name, Integer.MAX_VALUE) == NO_GENERATION);
  }

  /** Returns the lost successor to which the history with {@code status} has handed over. */
  Optional<Layout> findDecidedSuccessor(ClusterLayouts layouts, GenerationStatus status) {
    return Optional.ofNullable(dataLayouts)
        .map(ClusterLayouts::successor)
        .filter(successor ->
            layouts.lostIds().contains(successor.id())
                && successor.id().toString().equals(status.successorId()));
  }

  private Optional<Layout> findLayout(ClusterLayouts layouts) {
    return Optional.ofNullable(dataLayouts)
        .map(ClusterLayouts::current)
        .filter(layout -> !layouts.lostIds().contains(layout.id()));
  }
}
