package com.nightjar.skyway.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Recognizes files of format 1, which name no owner, by the random value that they start with: a
 * log segment's salt, or the id of a store's RocksDB database.
 */
final class Format1Files {
  /** Reaches through a segment's salt. */
  private static final int FINGERPRINT_BYTES = 24;

  private Format1Files() {}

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
