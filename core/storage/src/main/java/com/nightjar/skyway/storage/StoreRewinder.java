package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * Rewinds a node's closed stores to the lowest of their checkpoints. Only a log can bring the other
 * partitions to a higher one, and a forced recovery may have no such log. See journal/recovery.md.
 */
public final class StoreRewinder {
  private static final String ORIGINALS_PREFIX = "before-rewind-";

  private StoreRewinder() {}

  /** Replaces each store that is ahead by a copy of its prefix, and keeps the original. */
  public static void rewindStores(DataDirectory directory, int[] partitions) throws IOException {
    Map<Integer, Long> positionByPartition = new TreeMap<>();
    for (int partition : partitions) {
      try (DiskPlanStore store = directory.openStore(partition, _ -> {})) {
        positionByPartition.put(partition, store.getDurableAppendPosition());
      }
    }
    long commonPosition = Collections.min(positionByPartition.values());
    positionByPartition.values().removeIf(position -> position == commonPosition);
    Path originalsDirectory = directory.findUnusedPath(ORIGINALS_PREFIX);
    for (int partition : positionByPartition.keySet()) {
      Path storeDirectory = directory.getStoreDirectory(partition);
      LoggerFactory.getLogger(StoreRewinder.class)
          .warn(
              "Rewinding {} to position {}; the original moves to {}",
              storeDirectory,
              Positions.formatPosition(commonPosition),
              originalsDirectory);
      Path copyDirectory = getCopyDirectory(storeDirectory);
      Directories.deleteTree(copyDirectory);
      // A failed checkpoint is also raised by close.
      try (DiskPlanStore source = directory.openStore(partition, _ -> {});
          DiskPlanStore copy = directory.openStoreIn(copyDirectory, partition, _ -> {})) {
        copyPrefix(source, copy, commonPosition);
      }
      DurableFiles.createDirectory(originalsDirectory);
      DurableFiles.renameFile(
          storeDirectory, originalsDirectory.resolve(storeDirectory.getFileName()));
      completeRewind(storeDirectory);
    }
  }

  /**
   * Installs the copy if the original has been moved, which happens only once the copy is whole.
   */
  static void completeRewind(Path storeDirectory) throws IOException {
    Path copyDirectory = getCopyDirectory(storeDirectory);
    if (Files.notExists(storeDirectory) && Files.exists(copyDirectory)) {
      DurableFiles.renameFile(copyDirectory, storeDirectory);
    }
  }

  private static Path getCopyDirectory(Path storeDirectory) {
    return storeDirectory.resolveSibling(storeDirectory.getFileName() + ".rewound");
  }

  private static void copyPrefix(DiskPlanStore source, DiskPlanStore target, long lastPosition) {
    if (!source.getDivergence().isEmpty()) {
      target.markDiverged(source.getDivergence());
    }
    if (lastPosition > Positions.ORIGIN) {
      target.setBase(source.getBase());
    }
    source.scanStubs(
        Positions.ORIGIN,
        Math.min(lastPosition, source.getBase().range().through()),
        stub -> {
          target.addStub(stub);
          return true;
        });
    source.scanPlans(
        Positions.ORIGIN,
        lastPosition,
        plan -> {
          target.appendPlan(plan);
          target.advanceThrough(plan.position());
          return true;
        });
    for (DeferredAttempt attempt :
        source.getDeferredAttempts().listAttemptsAbove(Positions.ORIGIN)) {
      if (attempt.position() <= lastPosition) {
        target.getDeferredAttempts().addAttempt(attempt);
      }
    }
    target.advanceThrough(lastPosition);
  }
}
