package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Configuration;

/**
 * What a node's disk records of the cluster version.
 *
 * <p>A {@link VersionEdit} can be admitted long after its request has timed out. So every node is
 * pinned before it is filed, and stays pinned until some change has consumed its base version.
 *
 * @param active the highest version that is known to be finalized
 * @param pinned a release without this version must not start. It is at least {@code active}
 * @param baseVersion the highest version of the configuration for which the node was pinned
 */
public record VersionState(int active, int pinned, long baseVersion) {
  public static VersionState ofActive(int version) {
    return new VersionState(version, version, 0);
  }

  /** Takes the active version of a peer or of the cluster directory. */
  public VersionState activateVersion(int version) {
    return new VersionState(Math.max(active, version), Math.max(pinned, version), baseVersion);
  }

  /**
   * Prepares for an edit that raises the configuration {@code editBaseVersion} to {@code version}.
   */
  public VersionState pinVersion(int version, long editBaseVersion) {
    return new VersionState(
        active, Math.max(pinned, version), Math.max(baseVersion, editBaseVersion));
  }

  /** Activates what {@code configuration} has finalized, and removes a pin that it has consumed. */
  public VersionState applyConfiguration(Configuration configuration) {
    VersionState raised = activateVersion(configuration.getFinalizedClusterVersion());
    return configuration.getVersion() > baseVersion
        ? new VersionState(raised.active, raised.active, baseVersion)
        : raised;
  }

  /** Returns the range of a release that reads from {@code oldestVersion}. */
  public VersionRange createRange(int oldestVersion) {
    return new VersionRange(oldestVersion, active, pinned);
  }
}
