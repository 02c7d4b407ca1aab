package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Ends a node permanently once it has heard of the successor that a salvage of its cluster led to.
 * Thread-safe.
 */
final class ClusterFence {
  private final NodeSettings settings;
  private final FailureLatch failure;
  private final List<Path> markerFiles;

  ClusterFence(NodeSettings settings, FailureLatch failure) {
    this.settings = settings;
    this.failure = failure;
    // The successor may use the same paths, so the name has the cluster's id.
    String fileName = "salvaged-" + settings.cluster().getClusterId() + "-" + settings.nodeName();
    markerFiles =
        List.of(
            settings.dataDirectory().resolve(fileName),
            settings.cluster().getPath().resolve(fileName));
  }

  /** Returns the clusters whose successor this one is. */
  List<UUID> listEndedClusters() {
    return settings.cluster().getOrigin().endedClusterIds();
  }

  /** Takes the {@link #listEndedClusters} of the node that answers at a member's address. */
  synchronized void receiveEndedClusters(List<UUID> clusterIds) {
    if (!clusterIds.contains(settings.cluster().getClusterId()) || failure.hasFailed()) {
      return;
    }
    IOException reason = createError();
    for (Path file : markerFiles) {
      try {
        DurableFiles.createDirectory(file.resolveSibling(""));
        DurableFiles.replaceFile(file, new byte[0]);
      } catch (IOException error) {
        // The cluster directory may be read-only.
        reason.addSuppressed(error);
      }
    }
    failure.reportFailure("the cluster has ended", reason);
  }

  synchronized void requireNoSuccessor() throws IOException {
    if (markerFiles.stream().anyMatch(Files::exists)) {
      throw createError();
    }
  }

  private IOException createError() {
    return new IOException(
        "cluster %s was salvaged, and its successor has started; start this node with the successor's cluster directory and a new data directory"
            .formatted(settings.cluster().getClusterId()));
  }
}
