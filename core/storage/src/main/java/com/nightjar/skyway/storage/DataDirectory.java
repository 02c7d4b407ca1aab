package com.nightjar.skyway.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes and checked against its identity. */
public final class DataDirectory implements Closeable {

  static final String LOCK_FILE_NAME = "lock";
  static final String STATE_DIRECTORY_NAME = "state";
  static final String SET_ASIDE_PREFIX = "corrupt-";

  /** An empty file that exists once the log has a durable record. */
  private static final String LOG_USED_FILE_NAME = "log-used";

  /** An empty file that exists once a used log was found without records. */
  private static final String LOG_LOST_FILE_NAME = "log-lost";

  /** An empty file that exists if the node has voted in this generation with no other log. */
  private static final String FIRST_LOG_FILE_NAME = "first-log";

  private final Path root;
  private final NodeIdentity identity;
  private final IdentityFile identityFile;
  private final FileChannel lockChannel;

  private DataDirectory(Path root, NodeIdentity identity, FileChannel lockChannel) {
    this.identity = identity;
    this.root = root;
    this.lockChannel = lockChannel;
    identityFile = new IdentityFile(root, identity);
  }

  /** Opens {@code root}, and initializes it if no node has used it. */
  public static DataDirectory open(Path root, NodeIdentity identity) throws IOException {
    DurableFiles.createDirectory(root);
    DurableFiles.restrictDirectory(root);
    DataDirectory directory =
        new DataDirectory(
            root,
            identity,
            FileChannel.open(
                root.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    try {
      acquireLock(root, directory.lockChannel, /* isShared= */ false);
      if (isInitialized(root)) {
        directory.identityFile.checkIdentity(
            directory.getLogDirectory(), directory.getStoreDirectory());
      } else {
        directory.initializeDirectory();
      }
      return directory;
    } catch (IOException | RuntimeException exception) {
      directory.close();
      throw exception;
    }
  }

  /** Returns whether {@code root} belongs to some node. */
  public static boolean isInitialized(Path root) {
    return IdentityFile.isPresent(root);
  }

  /** Refuses {@code root} if it belongs to another cluster or node. */
  public static void requireOwner(Path root, UUID clusterId, String nodeName) throws IOException {
    IdentityFile.requireOwner(root, clusterId, nodeName);
  }

  /**
   * Returns the name of the owner of {@code root}, or null if its identity is missing or damaged.
   */
  public static @Nullable String findNodeName(Path root) throws IOException {
    return IdentityFile.findNodeName(root);
  }

  /** Returns whether {@code root} has a log or a store. */
  public static boolean hasState(Path root) {
    return Files.exists(root.resolve(STATE_DIRECTORY_NAME));
  }

  /** Deletes the log and the stores in {@code root}, which no node may have open. */
  public static void deleteState(Path root) throws IOException {
    Directories.deleteTree(root.resolve(STATE_DIRECTORY_NAME));
  }

  public Path getLogDirectory() {
    return getStateDirectory().resolve("log");
  }

  /** Returns the directory of the shard's first partition. */
  public Path getStoreDirectory() {
    return getStoreDirectory(identity.getFirstPartition());
  }

  public Path getStoreDirectory(int partition) {
    return getStateDirectory().resolve(identity.getStoreName(partition));
  }

  public StateIdentity getLogIdentity() {
    return identity.createLogIdentity(identityFile.getFormat1Fingerprints());
  }

  /** See {@link DiskPlanStore#open}. The nodes of a shard group have interchangeable stores. */
  public DiskPlanStore openStore(int partition, Consumer<IOException> failureHandler)
      throws IOException {
    // The root may belong to another user, as a mounted volume does.
    DurableFiles.createDirectory(getStateDirectory());
    DurableFiles.restrictDirectory(getStateDirectory());
    completeRewind(getStoreDirectory(partition));
    List<SetAsideBlocks> replacedStores =
        Directories.listDirectories(root, SET_ASIDE_PREFIX + "*").stream()
            .map(state ->
                new SetAsideBlocks(
                    state.resolve(identity.getStoreName(partition)), SetAsideBlocks.RESERVE_BYTES))
            .toList();
    DiskPlanStore store =
        DiskPlanStore.open(
            getStoreDirectory(partition),
            identity.createStoreIdentity(partition, identityFile.getFormat1Fingerprints()),
            identity.shardMap(),
            failureHandler);
    store.setReplacedStores(replacedStores);
    return store;
  }

  /**
   * Moves the closed log and store, in one atomic step, into a new subdirectory and returns it. The
   * node then starts as with an empty disk.
   */
  public Path moveDataAside() throws IOException {
    Path target = findUnusedPath(SET_ASIDE_PREFIX);
    DurableFiles.renameFile(getStateDirectory(), target);
    return target;
  }

  /** Raises {@link CorruptDataException} if reads of a file of the log or a store keep failing. */
  public void requireReadableState() throws IOException {
    ReadCheck.requireReadableFiles(getStateDirectory());
  }

  /**
   * Returns a position that the stores pass only if their group runs. Format 1 recorded no origin
   * for a restored cluster.
   */
  public long getRestoredPosition() {
    return identityFile.getRestoredPosition();
  }

  /** Returns a path in this directory whose name is {@code prefix} and the lowest unused number. */
  Path findUnusedPath(String prefix) {
    int number = 1;
    while (Files.exists(root.resolve(prefix + number))) {
      number++;
    }
    return root.resolve(prefix + number);
  }

  /**
   * Returns whether a result of {@link #moveDataAside} with a log is still here. A store alone may
   * be that of a restore, whose group has never run.
   */
  public boolean hasLogSetAside() throws IOException {
    return Directories.listDirectories(root, SET_ASIDE_PREFIX + "*").stream()
        .anyMatch(state -> Files.exists(state.resolve(getLogDirectory().getFileName())));
  }

  /** Records, outside the state directory, that the log has a durable record. */
  public void markLogUsed() throws IOException {
    createMarker(LOG_USED_FILE_NAME);
  }

  /** Returns whether a used log of this directory was ever lost, and remembers a new loss. */
  public boolean detectLostLog(boolean isLogEmpty) throws IOException {
    if (isLogEmpty && Files.exists(root.resolve(LOG_USED_FILE_NAME))) {
      createMarker(LOG_LOST_FILE_NAME);
    }
    return Files.exists(root.resolve(LOG_LOST_FILE_NAME));
  }

  /** Records that the node has voted in this generation with no other directory. */
  public void markFirstLog() throws IOException {
    createMarker(FIRST_LOG_FILE_NAME);
  }

  /** Removes the mark, which must not outlast the witness mark of a log that is damaged later. */
  public void unmarkFirstLog() throws IOException {
    if (Files.deleteIfExists(root.resolve(FIRST_LOG_FILE_NAME))) {
      DurableFiles.syncPath(root);
    }
  }

  /** Returns whether {@link #markFirstLog} still holds. It must follow {@link #detectLostLog}. */
  public boolean hasFirstLog() {
    return Files.exists(root.resolve(FIRST_LOG_FILE_NAME))
        && Files.notExists(root.resolve(LOG_LOST_FILE_NAME));
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private void createMarker(String fileName) throws IOException {
    if (Files.notExists(root.resolve(fileName))) {
      DurableFiles.replaceFile(root.resolve(fileName), new byte[0]);
    }
  }

  private Path getStateDirectory() {
    return root.resolve(STATE_DIRECTORY_NAME);
  }

  static void acquireLock(Path root, FileChannel lockChannel, boolean isShared) throws IOException {
    try {
      if (lockChannel.tryLock(0, Long.MAX_VALUE, isShared) == null) {
        throw createRefusal(root, "is in use by another process; stop that node first");
      }
    } catch (OverlappingFileLockException _) {
      throw createRefusal(root, "is in use by this process");
    }
  }

  private void initializeDirectory() throws IOException {
    if (containsFile(getStateDirectory())) {
      Path target = moveDataAside();
      LoggerFactory.getLogger(DataDirectory.class)
          .warn(
              "{} has data but no {}; moved the data to {}", root, IdentityFile.FILE_NAME, target);
    }
    identityFile.writeIdentity();
  }

  /** The mount point of a new disk has only directories, of which lost+found is unreadable. */
  private static boolean containsFile(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return Files.exists(path);
    }
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
      for (Path entry : entries) {
        if (!entry.endsWith("lost+found") && containsFile(entry)) {
          return true;
        }
      }
    }
    return false;
  }

  static IOException createRefusal(Path root, String problem) {
    return new IOException("data directory " + root + " " + problem);
  }

  /** A forced recovery of 0.3.0 could stop between the two renames that installed a whole copy. */
  private static void completeRewind(Path storeDirectory) throws IOException {
    Path copyDirectory = storeDirectory.resolveSibling(storeDirectory.getFileName() + ".rewound");
    if (Files.notExists(storeDirectory) && Files.exists(copyDirectory)) {
      DurableFiles.renameFile(copyDirectory, storeDirectory);
    }
  }
}
