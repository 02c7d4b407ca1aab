package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The latest generation whose history a node's disk holds. Its layout stays on the disk, because
 * {@code skyway salvage} needs it after the node has learned of later ones. One thread changes it.
 */
final class StoredHistory {
  static final int NO_GENERATION = -1;

  private final NodeDirectory directory;
  private volatile @Nullable ClusterLayouts dataLayouts;

  StoredHistory(NodeDirectory directory, UUID clusterId) throws IOException {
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
  int getGeneration() {
    ClusterLayouts stored = dataLayouts;
    return stored == null ? NO_GENERATION : stored.current().generation();
  }

  /** Stores {@code layouts} if the node has the history of their current generation. */
  void recordLayouts(ClusterLayouts layouts, Generations generations) throws IOException {
    ClusterLayouts stored = dataLayouts;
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
   * A node that has missed a change keeps its old data until it has the current history. If its
   * disk cannot hold both, this deletes the old data once majorities report that they have it. The
   * stored {@code layouts} must include every replica that is loaded.
   */
  void freeSpaceForCopy(ClusterLayouts layouts, LayoutGossip gossip) throws IOException {
    Layout current = layouts.current();
    if (getGeneration() == NO_GENERATION || getGeneration() >= current.generation()) {
      return;
    }
    long copiedBytes = DiskSpace.sumFileSizes(directory.getGenerationPath(current).toFile());
    long oldBytes = DiskSpace.sumFileSizes(directory.root().toFile()) - copiedBytes;
    DiskSpace space = DiskSpace.measureSpace(directory.root(), /* mergeBytes= */ 0);
    if (space.freeBytes() - space.reserveBytes() >= Math.max(0, oldBytes - copiedBytes)) {
      return;
    }
    Map<String, Integer> generationsByNode = new HashMap<>(gossip.readStoredGenerations());
    generationsByNode.values().removeIf(generation -> generation < current.generation());
    if (current.hasMajorities(generationsByNode.keySet())) {
      LoggerFactory.getLogger(StoredHistory.class)
          .warn(
              "the disk cannot hold two generations; deleting generation {}, whose plans {} have",
              getGeneration(),
              generationsByNode.keySet());
      dataLayouts = null;
      directory.deleteOtherGenerations(layouts);
    }
  }
}
