package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Sets aside a node's closed stores once one of them is corrupt, or ends inside the cluster's
 * archive. The log stays, because it may hold the last copy of an acknowledged plan.
 */
public final class OutdatedStores {
  private static final String ORIGINALS_PREFIX = "before-archive-";

  /** Holds a position. It is first written into the outdated store, and then beside the log. */
  private static final String FILE_NAME = "required-position";

  private OutdatedStores() {}

  /**
   * Returns the position that the new stores must reach by copying before the log's entries, which
   * continue the earlier stores, may be decided.
   */
  public static long setStoresAside(DataDirectory directory, int[] partitions) throws IOException {
    Path stateFile = directory.getLogDirectory().resolveSibling(FILE_NAME);
    // A marked store moves last, so that the next start completes an interrupted move.
    List<Path> stores =
        IntStream.of(partitions)
            .mapToObj(directory::getStoreDirectory)
            .filter(Files::exists)
            .sorted(Comparator.comparing(OutdatedStores::isMarked))
            .toList();
    if (!stores.isEmpty() && isMarked(stores.getLast())) {
      SmallFiles.writePosition(
          stateFile, readPosition(stores.getLast().resolve(FILE_NAME), stateFile));
      Path target = moveStores(stores, directory.findUnusedPath(ORIGINALS_PREFIX));
      LoggerFactory.getLogger(OutdatedStores.class)
          .warn("The stores end inside the archive; moved them to {}", target);
    }
    return Files.exists(stateFile) ? readPosition(stateFile, stateFile) : Positions.ORIGIN;
  }

  /**
   * Moves all stores into a new directory and returns it, if {@code corruption} is in one of them.
   * Otherwise it returns null.
   */
  public static @Nullable Path setCorruptStoresAside(
      DataDirectory directory, int[] partitions, CorruptDataException corruption)
      throws IOException {
    // The corrupt store moves last, so that the next start completes an interrupted move.
    List<Path> stores =
        IntStream.of(partitions)
            .mapToObj(directory::getStoreDirectory)
            .filter(Files::exists)
            .sorted(Comparator.comparing(corruption::isWithin))
            .toList();
    return !stores.isEmpty() && corruption.isWithin(stores.getLast())
        ? moveStores(stores, directory.findUnusedPath(DataDirectory.SET_ASIDE_PREFIX))
        : null;
  }

  private static Path moveStores(List<Path> stores, Path target) throws IOException {
    DurableFiles.createDirectory(target);
    for (Path store : stores) {
      DurableFiles.renameFile(store, target.resolve(store.getFileName()));
    }
    return target;
  }

  static void markStore(Path storeDirectory, long requiredPosition) throws IOException {
    SmallFiles.writePosition(storeDirectory.resolve(FILE_NAME), requiredPosition);
  }

  private static boolean isMarked(Path storeDirectory) {
    return Files.exists(storeDirectory.resolve(FILE_NAME));
  }

  /** The log is of no use without the position, so damage is reported for the whole state. */
  private static long readPosition(Path file, Path stateFile) throws IOException {
    return SmallFiles.readPosition(file)
        .orElseThrow(() -> new CorruptDataException(stateFile, "checksum mismatch in " + file));
  }
}
