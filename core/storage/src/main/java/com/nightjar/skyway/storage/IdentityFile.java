package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The file that names the owner and the format of a {@link DataDirectory}. */
final class IdentityFile {
  /**
   * Makes releases before 0.4.0 refuse the directory. It stays fixed, because opening must not
   * prevent a rollback: later formats are {@link com.nightjar.skyway.model.ClusterVersion}s.
   */
  static final int FORMAT_VERSION = 4;

  static final String FILE_NAME = "identity.properties";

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

  /** Holds {@link #getRestoredPosition}, if format 1 restored the directory. */
  private static final String RESTORED_POSITION_KEY = "format_1_restored_position";

  private final Path root;
  private final NodeIdentity identity;
  private Set<String> format1Fingerprints = Set.of();
  private long restoredPosition = Positions.ORIGIN;

  IdentityFile(Path root, NodeIdentity identity) {
    this.root = root;
    this.identity = identity;
  }

  static boolean isPresent(Path root) {
    return Files.exists(root.resolve(FILE_NAME));
  }

  static void requireOwner(Path root, UUID clusterId, String nodeName) throws IOException {
    Properties properties = isPresent(root) ? readIdentity(root) : null;
    if (properties != null) {
      checkProperty(root, properties, "cluster_id", clusterId.toString(), "cluster");
      checkProperty(root, properties, "node_name", nodeName, "node");
    }
  }

  static @Nullable String findNodeName(Path root) throws IOException {
    Properties properties = isPresent(root) ? readIdentity(root) : null;
    return properties == null ? null : properties.getProperty("node_name");
  }

  Set<String> getFormat1Fingerprints() {
    return format1Fingerprints;
  }

  long getRestoredPosition() {
    return restoredPosition;
  }

  void writeIdentity() throws IOException {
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
        root.resolve(FILE_NAME), text.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Refuses another owner or a newer format, and rewrites a damaged file or an older format. */
  void checkIdentity(Path logDirectory, Path storeDirectory) throws IOException {
    Path fingerprintsFile = root.resolve(FINGERPRINTS_FILE_NAME);
    Properties properties = readIdentity(root);
    if (properties == null) {
      // The log and the stores name their owner, and are refused if it is another.
      LoggerFactory.getLogger(DataDirectory.class)
          .warn("{} in {} is damaged; writing it again", FILE_NAME, root);
      if (Files.exists(fingerprintsFile)) {
        format1Fingerprints =
            parseFingerprints(
                new String(SmallFiles.readContent(fingerprintsFile), StandardCharsets.ISO_8859_1));
      }
      writeIdentity();
      return;
    }
    String version = properties.getProperty("format_version", "");
    if (Integer.parseInt(version) > FORMAT_VERSION) {
      throw DataDirectory.createRefusal(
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
            ? Format1Files.listFingerprints(logDirectory, storeDirectory)
            : parseFingerprints(properties.getProperty(FINGERPRINTS_KEY, ""));
    String fingerprints = String.join(",", format1Fingerprints);
    if (!fingerprints.isEmpty() && Files.notExists(fingerprintsFile)) {
      DurableFiles.replaceFile(
          fingerprintsFile, fingerprints.getBytes(StandardCharsets.ISO_8859_1));
    }
    restoredPosition =
        version.equals("1")
            ? Format1Files.findRestoredPosition(root.resolve(FILE_NAME), logDirectory)
            : Long.parseLong(properties.getProperty(RESTORED_POSITION_KEY, "0"));
    // Without the checksum, whose name may be damaged, later damage would pass for another owner.
    if (Integer.parseInt(version) < FORMAT_VERSION || !properties.containsKey(CHECKSUM_KEY)) {
      // An older program must refuse the directory, or it would set the newer files aside as
      // corrupt.
      writeIdentity();
    }
  }

  private static String computeChecksum(Properties properties) {
    Map<Object, Object> fields = new TreeMap<>(properties);
    fields.remove(CHECKSUM_KEY);
    return Integer.toHexString(
        DurableFiles.computeChecksum(fields.toString().getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns null if the file is damaged. */
  private static @Nullable Properties readIdentity(Path root) throws IOException {
    byte[] content = SmallFiles.readContent(root.resolve(FILE_NAME));
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(new String(content, StandardCharsets.UTF_8)));
      int version = Integer.parseInt(properties.getProperty("format_version", ""));
      if (version > FORMAT_VERSION) {
        // A newer format may have another checksum, but not that of this version.
        Properties asCurrent = (Properties) properties.clone();
        asCurrent.setProperty("format_version", Integer.toString(FORMAT_VERSION));
        return computeChecksum(asCurrent).equals(properties.getProperty(CHECKSUM_KEY))
            ? null
            : properties;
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
      throw DataDirectory.createRefusal(
          root,
          "belongs to another %s: its %s is \"%s\", expected \"%s\""
              .formatted(owner, key, actual, expected));
    }
  }
}
