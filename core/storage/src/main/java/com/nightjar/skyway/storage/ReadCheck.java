package com.nightjar.skyway.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Tells a bad sector from a transient error, and from errors that no copy of the data cures. Each
 * method raises {@link CorruptDataException} for a file that opens, but whose reads keep failing.
 */
final class ReadCheck {
  private static final int ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int STEP_BYTES = 1 << 20;

  private ReadCheck() {}

  static void requireReadableFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        requireReadableFile(file);
      }
    }
  }

  static void requireReadableFile(Path file) throws IOException {
    long offset = 0;
    while (readRange(file, offset, STEP_BYTES).length == STEP_BYTES) {
      offset += STEP_BYTES;
    }
  }

  /** Reads from the open {@code channel} of {@code file}. Bytes beyond its end are zeros. */
  static ByteBuffer readRange(Path file, FileChannel channel, long offset, int byteCount)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    try {
      var _ = DurableFiles.readFully(channel, buffer, offset);
    } catch (IOException _) {
      buffer.clear().put(readRange(file, offset, byteCount));
    }
    return buffer.clear();
  }

  /** Returns fewer than {@code byteCount} bytes only at the end of the file. */
  static byte[] readRange(Path file, long offset, int byteCount) throws IOException {
    for (int attempt = 1; ; attempt++) {
      InputStream input = Files.newInputStream(file);
      try (input) {
        input.skipNBytes(Math.min(offset, Files.size(file)));
        return input.readNBytes(byteCount);
      } catch (IOException error) {
        if (attempt == ATTEMPT_COUNT) {
          throw new CorruptDataException(
              file,
              "%d reads from offset %d failed: %s"
                  .formatted(ATTEMPT_COUNT, offset, error.getMessage()));
        }
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
