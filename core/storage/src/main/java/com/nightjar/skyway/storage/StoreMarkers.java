package com.nightjar.skyway.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The files in a store's directory that record a fault for later processes. */
record StoreMarkers(Path directory) {
  private static final String CORRUPTION_FILE_NAME = "corruption.txt";
  private static final String DIVERGENCE_FILE_NAME = "diverged.txt";

  CorruptDataException recordCorruption(CorruptDataException exception) {
    try {
      writeMarker(CORRUPTION_FILE_NAME, String.valueOf(exception.getMessage()));
    } catch (IOException markerFailure) {
      exception.addSuppressed(markerFailure);
    }
    return exception;
  }

  boolean hasCorruption() {
    return Files.exists(directory.resolve(CORRUPTION_FILE_NAME));
  }

  void requireNoCorruption() {
    Path file = directory.resolve(CORRUPTION_FILE_NAME);
    if (Files.exists(file)) {
      throw new CorruptDataException(directory, "an earlier read failed, see " + file);
    }
  }

  void recordDivergence(String reason) {
    try {
      writeMarker(DIVERGENCE_FILE_NAME, reason);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns the recorded reason, or an empty string. */
  String readDivergence() throws IOException {
    Path file = directory.resolve(DIVERGENCE_FILE_NAME);
    String reason = new String(SmallFiles.readContent(file), StandardCharsets.UTF_8).strip();
    return reason.isEmpty() && Files.exists(file) ? "diverged: " + file + " is damaged" : reason;
  }

  private void writeMarker(String fileName, String text) throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(fileName), (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Runs {@code read}, and records any corruption that it finds. */
  <T extends @Nullable Object> T readChecked(Supplier<T> read) {
    try {
      return read.get();
    } catch (CorruptDataException exception) {
      throw recordCorruption(exception);
    }
  }
}
