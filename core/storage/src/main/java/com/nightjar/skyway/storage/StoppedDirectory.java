package com.nightjar.skyway.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DataDirectory} of any format that is only read. No node can open it, and its stores stay
 * open, until {@link #close}.
 */
public final class StoppedDirectory implements Closeable {
  private static final Pattern STORE_NAME = Pattern.compile("store(?:-([0-9]{1,4}))?");

  private final Path root;
  private final Resources resources = new Resources();

  /** Raises {@link IOException} if a node runs in {@code root}. */
  public StoppedDirectory(Path root) throws IOException {
    this.root = root;
    Path lockFile = root.resolve(DataDirectory.LOCK_FILE_NAME);
    if (Files.exists(lockFile)) {
      FileChannel channel =
          resources.addResource(FileChannel.open(lockFile, StandardOpenOption.READ));
      try {
        DataDirectory.acquireLock(root, channel, /* isShared= */ true);
      } catch (IOException error) {
        channel.close();
        throw error;
      }
    }
  }

  /** Returns the state that the node would open. It may be absent. */
  public Path getCurrentState() {
    return root.resolve(DataDirectory.STATE_DIRECTORY_NAME);
  }

  /** Returns the current state, and the earlier states of the same history. */
  public List<Path> listStates() throws IOException {
    return Directories.listDirectories(root, "{state,corrupt-*,before-archive-*}");
  }

  /** See {@link LogReader#replayAndCheckEnd}. A missing log has no record. */
  public @Nullable String replayLog(Path state, NodeIdentity owner, LogReplayer replayer)
      throws IOException {
    Path log = state.resolve("log");
    if (!Files.isDirectory(log)) {
      return null;
    }
    String doubt =
        LogReader.replayAndCheckEnd(
            log, owner.createLogIdentity(listFingerprints(state)), replayer);
    // Before version 3, a segment does not state its preallocated length.
    for (Path file : LogSegment.listFiles(log, LogSegment.SUFFIX)) {
      if (Files.size(file) < WriteAheadLog.SEGMENT_BYTES && !LogSegment.isStrayFile(file)) {
        throw new CorruptDataException(
            file,
            "it has %d bytes, expected at least %d"
                .formatted(Files.size(file), WriteAheadLog.SEGMENT_BYTES));
      }
    }
    return doubt;
  }

  /**
   * Opens the stores of {@code state} by partition, except the diverged and the unreadable ones.
   */
  public Map<Integer, StoreReader> openStores(
      Path state, NodeIdentity owner, Consumer<String> onDamage) throws IOException {
    Map<Integer, StoreReader> stores = new TreeMap<>();
    for (Path store : Directories.listDirectories(state, "store*")) {
      Matcher name = STORE_NAME.matcher(state.relativize(store).toString());
      if (!name.matches()) {
        continue;
      }
      int partition =
          name.group(1) == null ? owner.getFirstPartition() : Integer.parseInt(name.group(1));
      if (!new StoreMarkers(store).readDivergence().isEmpty()) {
        onDamage.accept(store + " has diverged, and is not read");
      } else if (!Files.exists(store.resolve(BlockWriter.DATA_FILE_NAME))
          || !Files.exists(store.resolve(BlockWriter.DESCRIPTOR_FILE_NAME))) {
        onDamage.accept(store + " lacks a file of its blocks, and is not read");
      } else {
        stores.put(
            partition,
            resources.addResource(
                new StoreReader(
                    store,
                    owner.createStoreIdentity(partition, listFingerprints(state)),
                    id -> owner.shardMap().getHomePartition(id) == partition,
                    onDamage)));
      }
    }
    return stores;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private static Set<String> listFingerprints(Path state) throws IOException {
    return Format1Files.listFingerprints(state.resolve("log"), state.resolve("store"));
  }
}
