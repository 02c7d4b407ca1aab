package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import java.io.IOException;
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
}
