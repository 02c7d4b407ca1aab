package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ClusterLayouts;
import com.nightjar.skyway.api.Layout;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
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

  StoredHistory(NodeDirectory directory, UUID clusterId) {
    this.directory = directory;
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

  /**
   * Returns the layouts of a rollback, if every node of {@code layouts} reports that it has no
   * later history than this one.
   */
  Optional<ClusterLayouts> findRollback(
      ClusterLayouts layouts, Supplier<Map<String, Integer>> readGenerationsByNode) {
    Layout earlier = findLayout(layouts).orElse(null);
    if (earlier == null || earlier.generation() >= layouts.current().generation()) {
      return Optional.empty();
    }
    Map<String, Integer> generationsByNode = readGenerationsByNode.get();
    return layouts.listNodes().stream()
            .allMatch(node ->
                generationsByNode.getOrDefault(node.name(), Integer.MAX_VALUE)
                    <= earlier.generation())
        ? Optional.of(layouts.rollBackTo(earlier))
        : Optional.empty();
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
