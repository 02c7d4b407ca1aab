package com.nightjar.skyway.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Tells a bad sector from a transient error, and from errors that no copy of the data cures. */
final class ReadCheck {
  private static final int ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  interface Reader<T> {
    T readFrom(InputStream input) throws IOException;
  }

  private ReadCheck() {}

  /** Raises {@link CorruptDataException} for a file that opens, but whose reads keep failing. */
  static void requireReadableFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        requireReadableFile(file);
      }
    }
  }

  private static void requireReadableFile(Path file) throws IOException {
    var _ = readWithRetries(file, input -> input.transferTo(OutputStream.nullOutputStream()));
  }

  /**
   * Raises {@link CorruptDataException} if {@code file} opens, but {@code reader} keeps failing.
   */
  static <T> T readWithRetries(Path file, Reader<T> reader) throws IOException {
    for (int attempt = 1; ; attempt++) {
      InputStream input = Files.newInputStream(file);
      try (input) {
        return reader.readFrom(input);
      } catch (IOException error) {
        if (attempt == ATTEMPT_COUNT) {
          throw new CorruptDataException(
              file, ATTEMPT_COUNT + " reads failed: " + error.getMessage());
        }
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
