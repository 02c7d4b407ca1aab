package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Recognizes files of format 1, which name no owner, by the random value that they start with: a
 * log segment's salt, or the id of a store's RocksDB database.
 */
final class Format1Files {
  /** Reaches through a segment's salt. */
  private static final int FINGERPRINT_BYTES = 24;

  /** The comment in which {@link java.util.Properties} records the time of writing. */
  private static final DateTimeFormatter CREATION_TIME_FORMAT =
      DateTimeFormatter.ofPattern("'#'EEE MMM dd HH:mm:ss zzz yyyy", Locale.US);

  private Format1Files() {}

  /**
   * Returns the position at which a directory with an empty log was created, or else the origin. A
   * restored history ends before that, and a running group stores later positions.
   */
  static long findRestoredPosition(Path identityFile, Path logDirectory) throws IOException {
    String[] segments = logDirectory.toFile().list();
    List<String> lines = Files.readAllLines(identityFile, StandardCharsets.ISO_8859_1);
    if (segments == null || segments.length > 0) {
      return Positions.ORIGIN;
    }
    try {
      long seconds = ZonedDateTime.parse(lines.get(1), CREATION_TIME_FORMAT).toEpochSecond();
      return Positions.createPosition(TimeUnit.SECONDS.toMicros(seconds + 1), 0);
    } catch (DateTimeParseException _) {
      return Positions.ORIGIN;
    }
  }

  /** Returns the fingerprints of a log and a store, either of which may be missing. */
  static Set<String> listFingerprints(Path logDirectory, Path storeDirectory) throws IOException {
    Set<String> fingerprints = new TreeSet<>();
    fingerprints.add(readFingerprint(storeDirectory.resolve("index")));
    if (Files.isDirectory(logDirectory)) {
      try (Stream<Path> files = Files.list(logDirectory)) {
        for (Path file : files.toList()) {
          fingerprints.add(readFingerprint(file));
        }
      }
    }
    return fingerprints;
  }

  /** Reads a segment or an index directory. The result is empty if there is no such file. */
  static String readFingerprint(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve("IDENTITY") : path;
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      return "";
    }
    try (InputStream input = Files.newInputStream(file)) {
      return HexFormat.of().formatHex(input.readNBytes(FINGERPRINT_BYTES));
    }
  }
}
