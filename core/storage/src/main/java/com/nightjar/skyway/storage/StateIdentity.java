package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a log or a plan store belongs to. Every log segment and every checkpoint contains it, so it
 * follows the files through any copy.
 *
 * @param partition the partition of a store, or the first one of a log
 * @param component tells apart the logs and the stores of one shard
 * @param format1Fingerprints the expected files of format 1, which contain no identity
 */
public record StateIdentity(
    UUID clusterId, int shard, int partition, String component, Set<String> format1Fingerprints) {
  /** Returns the identity of a store that belongs to no cluster, as in a benchmark. */
  public static StateIdentity createStandalone(int partition) {
    return new StateIdentity(new UUID(0, 0), 0, partition, "a standalone store", Set.of());
  }

  /** Returns the stored form. */
  String formatText() {
    return component + " in shard " + shard + " of cluster " + clusterId;
  }

  /** Refuses {@code path} unless its {@code storedText}, null in format 1, is this identity. */
  void requireMatch(Path path, @Nullable String storedText) throws IOException {
    if (storedText == null
        ? !format1Fingerprints.contains(Format1Files.readFingerprint(path))
        : !storedText.equals(formatText())) {
      throw new IOException(
          "%s holds %s, expected %s; put this node's own files back"
              .formatted(
                  path,
                  Objects.requireNonNullElse(storedText, "format 1 data of another data directory"),
                  formatText()));
    }
  }
}
