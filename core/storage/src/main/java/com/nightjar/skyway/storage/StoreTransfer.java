package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a stopped node's store to another cluster without copying its plans. The two stores share
 * their large files by hard links. The original stays readable, because nothing below its
 * checkpoint changes, but only one of the two may be written.
 */
public record StoreTransfer(Path sourceRoot, NodeIdentity sourceOwner, int partition) {
  /** The files that are never changed, or only appended to. */
  private static final Pattern SHARED_FILE_NAME =
      Pattern.compile("plans\\..*|.*\\.(sst|run|records)");

  public Path getSource() {
    return sourceRoot
        .resolve(DataDirectory.STATE_DIRECTORY_NAME)
        .resolve(sourceOwner.getStoreName(partition));
  }

  /**
   * Reads the whole source, and returns why it cannot continue a history that has archived its
   * plans through {@code archivedThrough}, or null if it can.
   */
  public @Nullable String findDefect(long archivedThrough) throws IOException {
    Path source = getSource();
    StoreMarkers markers = new StoreMarkers(source);
    if (markers.hasCorruption() || !markers.readDivergence().isEmpty()) {
      return source + " is marked as corrupt or diverged";
    }
    if (!Stream.of("index/CURRENT", BlockWriter.DATA_FILE_NAME, BlockWriter.DESCRIPTOR_FILE_NAME)
        .allMatch(name -> Files.exists(source.resolve(name)))) {
      return source + " is missing or incomplete";
    }
    List<String> defects = new ArrayList<>();
    try (StoreReader reader =
        new StoreReader(
            source,
            sourceOwner.createStoreIdentity(partition, Set.of()),
            id -> sourceOwner.shardMap().getHomePartition(id) == partition,
            defects::add)) {
      if (reader.getBase().range().through() != archivedThrough) {
        defects.add(source + " has another archive than the backup");
      }
      if (defects.isEmpty()) {
        reader.verifyFiles(defects::add);
      }
    }
    return defects.isEmpty() ? null : defects.getFirst();
  }

  /** Creates the store in {@code target}, which must be on the source's file system. */
  public void linkStore(DataDirectory target, NodeIdentity targetOwner) throws IOException {
    if (!Files.getAttribute(getSource().resolve(BlockWriter.DATA_FILE_NAME), "unix:nlink")
        .equals(1)) {
      throw new IOException(
          getSource()
              + " shares its files with another store; delete the output of the earlier restore");
    }
    Path store = target.getStoreDirectory(partition);
    try (Stream<Path> paths = Files.walk(getSource())) {
      for (Path path : paths.toList()) {
        Path copy = store.resolve(getSource().relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else if (SHARED_FILE_NAME.matcher(path.getFileName().toString()).matches()) {
          Files.createLink(copy, path);
        } else {
          DurableFiles.syncPath(Files.copy(path, copy));
        }
      }
    }
    try (Stream<Path> paths = Files.walk(store.resolveSibling(""))) {
      for (Path directory : paths.filter(Files::isDirectory).toList()) {
        DurableFiles.syncPath(directory);
      }
    }
    try (PlanIndex index =
        new PlanIndex(
            store.resolve("index"),
            sourceOwner.createStoreIdentity(partition, Set.of()),
            /* isReadOnly= */ false)) {
      index.transferOwnership(targetOwner.createStoreIdentity(partition, Set.of()));
    }
  }

  /** A node that opened the source would cut off what the new store has appended. */
  public void deleteSource() throws IOException {
    Directories.deleteTree(getSource());
  }
}
