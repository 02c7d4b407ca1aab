package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.Positions;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes and checked against its identity. */
public final class DataDirectory implements Closeable {
  /**
   * Makes releases before 0.4.0 refuse the directory. It stays fixed, because opening must not
   * prevent a rollback: later formats are {@link com.nightjar.skyway.model.ClusterVersion}s.
   */
  static final int FORMAT_VERSION = 4;

  private static final String IDENTITY_FILE_NAME = "identity.properties";

  /** Covers the other fields. Earlier formats lack it. */
  private static final String CHECKSUM_KEY = "checksum";

  /** Set by format 2 in a directory that began in format 1. */
  private static final String UPGRADED_KEY = "upgraded_from_format_1";

  /** Lists the {@link Format1Files} that such a directory had when it left format 1 or 2. */
  private static final String FINGERPRINTS_KEY = "format_1_fingerprints";

  /**
   * A copy of {@link #FINGERPRINTS_KEY}, which no other file could replace if the identity file is
   * damaged.
   */
  private static final String FINGERPRINTS_FILE_NAME = "format-1-fingerprints";

  static final String LOCK_FILE_NAME = "lock";
  static final String STATE_DIRECTORY_NAME = "state";
  static final String SET_ASIDE_PREFIX = "corrupt-";

  /** Holds {@link #getRestoredPosition}, if format 1 restored the directory. */
  private static final String RESTORED_POSITION_KEY = "format_1_restored_position";

  /** An empty file that exists once the log has a durable record. */
  private static final String LOG_USED_FILE_NAME = "log-used";

  /** An empty file that exists once a used log was found without records. */
  private static final String LOG_LOST_FILE_NAME = "log-lost";

  /** An empty file that exists if the node has voted in this generation with no other log. */
  private static final String FIRST_LOG_FILE_NAME = "first-log";

  private final Path root;
  private final NodeIdentity identity;
  private final FileChannel lockChannel;
  private Set<String> format1Fingerprints = Set.of();
  private long restoredPosition = Positions.ORIGIN;

  private DataDirectory(Path root, NodeIdentity identity, FileChannel lockChannel) {
    this.identity = identity;
    this.root = root;
    this.lockChannel = lockChannel;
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
        directory.checkIdentity();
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
    return Files.exists(root.resolve(IDENTITY_FILE_NAME));
  }

  /** Refuses {@code root} if it belongs to another cluster or node. */
  public static void requireOwner(Path root, UUID clusterId, String nodeName) throws IOException {
    Properties properties = isInitialized(root) ? readIdentity(root) : null;
    if (properties != null) {
      checkProperty(root, properties, "cluster_id", clusterId.toString(), "cluster");
      checkProperty(root, properties, "node_name", nodeName, "node");
    }
  }

  /**
   * Returns the name of the owner of {@code root}, or null if its identity is missing or damaged.
   */
  public static @Nullable String findNodeName(Path root) throws IOException {
    Properties properties = isInitialized(root) ? readIdentity(root) : null;
    return properties == null ? null : properties.getProperty("node_name");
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
    return identity.createLogIdentity(format1Fingerprints);
  }

  /** See {@link DiskPlanStore#open}. The nodes of a shard group have interchangeable stores. */
  public DiskPlanStore openStore(int partition, Consumer<IOException> failureHandler)
      throws IOException {
    // The root may belong to another user, as a mounted volume does.
    DurableFiles.createDirectory(getStateDirectory());
    DurableFiles.restrictDirectory(getStateDirectory());
    completeRewind(getStoreDirectory(partition));
    return DiskPlanStore.open(
        getStoreDirectory(partition),
        identity.createStoreIdentity(partition, format1Fingerprints),
        identity.shardMap(),
        failureHandler);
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
    return restoredPosition;
  }

  /** Returns a path in this directory whose name is {@code prefix} and the lowest unused number. */
  Path findUnusedPath(String prefix) {
    int number = 1;
    while (Files.exists(root.resolve(prefix + number))) {
      number++;
    }
    return root.resolve(prefix + number);
  }

  /** Returns whether a result of {@link #moveDataAside} is still here. */
  public boolean hasDataSetAside() throws IOException {
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(root, SET_ASIDE_PREFIX + "*")) {
      return directories.iterator().hasNext();
    }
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
          .warn("{} has data but no {}; moved the data to {}", root, IDENTITY_FILE_NAME, target);
    }
    writeIdentity();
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

  private void writeIdentity() throws IOException {
    Properties properties = new Properties();
    properties.setProperty("format_version", Integer.toString(FORMAT_VERSION));
    properties.setProperty(FINGERPRINTS_KEY, String.join(",", format1Fingerprints));
    if (restoredPosition != Positions.ORIGIN) {
      properties.setProperty(RESTORED_POSITION_KEY, Long.toString(restoredPosition));
    }
    properties.setProperty("cluster_id", identity.clusterId().toString());
    properties.setProperty("node_name", identity.nodeName());
    properties.setProperty("shard_map", identity.formatShardMap());
    properties.setProperty(CHECKSUM_KEY, computeChecksum(properties));
    StringWriter text = new StringWriter();
    properties.store(text, "The owner of this Skyway data directory. Do not edit.");
    DurableFiles.replaceFile(
        root.resolve(IDENTITY_FILE_NAME), text.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static String computeChecksum(Properties properties) {
    Map<Object, Object> fields = new TreeMap<>(properties);
    fields.remove(CHECKSUM_KEY);
    return Integer.toHexString(
        DurableFiles.computeChecksum(fields.toString().getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns null if the file is damaged. */
  private static @Nullable Properties readIdentity(Path root) throws IOException {
    byte[] content = Files.readAllBytes(root.resolve(IDENTITY_FILE_NAME));
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(new String(content, StandardCharsets.UTF_8)));
      int version = Integer.parseInt(properties.getProperty("format_version", ""));
      if (version > FORMAT_VERSION) {
        return properties;
      }
      var _ = UUID.fromString(properties.getProperty("cluster_id", ""));
      var _ = Long.parseLong(properties.getProperty(RESTORED_POSITION_KEY, "0"));
      String checksum = computeChecksum(properties);
      return version > 0
              && (version < FORMAT_VERSION
                  || properties.getProperty(CHECKSUM_KEY, checksum).equals(checksum))
              && properties.containsKey("node_name")
              && properties.containsKey("shard_map")
          ? properties
          : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private void checkIdentity() throws IOException {
    Path fingerprintsFile = root.resolve(FINGERPRINTS_FILE_NAME);
    Properties properties = readIdentity(root);
    if (properties == null) {
      // The log and the stores name their owner, and are refused if it is another.
      LoggerFactory.getLogger(DataDirectory.class)
          .warn("{} in {} is damaged; writing it again", IDENTITY_FILE_NAME, root);
      if (Files.exists(fingerprintsFile)) {
        format1Fingerprints =
            parseFingerprints(Files.readString(fingerprintsFile, StandardCharsets.ISO_8859_1));
      }
      writeIdentity();
      return;
    }
    String version = properties.getProperty("format_version", "");
    if (Integer.parseInt(version) > FORMAT_VERSION) {
      throw createRefusal(
          root,
          "has format version %s, newer than version %d of this program; upgrade Skyway"
              .formatted(version, FORMAT_VERSION));
    }
    requireOwner(root, identity.clusterId(), identity.nodeName());
    properties.setProperty(
        "shard_map", convertDigitsToAscii(properties.getProperty("shard_map", "")));
    checkProperty(root, properties, "shard_map", identity.formatShardMap(), "shard map");
    format1Fingerprints =
        version.equals("1") || Boolean.parseBoolean(properties.getProperty(UPGRADED_KEY))
            ? Format1Files.listFingerprints(getLogDirectory(), getStoreDirectory())
            : parseFingerprints(properties.getProperty(FINGERPRINTS_KEY, ""));
    String fingerprints = String.join(",", format1Fingerprints);
    if (!fingerprints.isEmpty() && Files.notExists(fingerprintsFile)) {
      DurableFiles.replaceFile(
          fingerprintsFile, fingerprints.getBytes(StandardCharsets.ISO_8859_1));
    }
    restoredPosition =
        version.equals("1")
            ? Format1Files.findRestoredPosition(root.resolve(IDENTITY_FILE_NAME), getLogDirectory())
            : Long.parseLong(properties.getProperty(RESTORED_POSITION_KEY, "0"));
    if (Integer.parseInt(version) < FORMAT_VERSION) {
      // An older program must refuse the directory, or it would set the newer files aside as
      // corrupt.
      writeIdentity();
    }
  }

  private static Set<String> parseFingerprints(String text) {
    return Set.copyOf(List.of(text.split(",", -1)));
  }

  /** Format 1 has the digits of the locale in which it was written. */
  private static String convertDigitsToAscii(String text) {
    return Pattern.compile("\\p{Nd}")
        .matcher(text)
        .replaceAll(digit -> Integer.toString(Character.digit(digit.group().codePointAt(0), 10)));
  }

  private static void checkProperty(
      Path root, Properties properties, String key, String expected, String owner)
      throws IOException {
    String actual = properties.getProperty(key);
    if (!expected.equals(actual)) {
      throw createRefusal(
          root,
          "belongs to another %s: its %s is \"%s\", expected \"%s\""
              .formatted(owner, key, actual, expected));
    }
  }

  private static IOException createRefusal(Path root, String problem) {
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
