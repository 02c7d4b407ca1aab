package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the command stores in the cluster directory for a later run of the same change.
 *
 * @param rebalance the option {@code --rebalance}
 * @param partitions the option {@code --partitions}
 * @param founders by node name, the incarnations that may be told that their group is new
 */
record ChangeRecord(
    UUID successorId,
    boolean rebalance,
    @Nullable Integer partitions,
    Map<String, String> founders) {
  private static final String FILE_NAME = "layout-change.json";

  /** Returns nothing if the change to {@code successorId} began with another directory. */
  static Optional<ChangeRecord> readRecord(Path clusterDirectory, @Nullable UUID successorId) {
    Path file = clusterDirectory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.of(ResponseJson.parseResponse(Files.readAllBytes(file), ChangeRecord.class))
          .filter(record -> record.successorId.equals(successorId));
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read " + file, error);
    }
  }

  void writeRecord(Path clusterDirectory) {
    Path file = clusterDirectory.resolve(FILE_NAME);
    try {
      DurableFiles.replaceFile(file, ResponseJson.formatResponse(this));
    } catch (IOException error) {
      throw new UncheckedIOException("cannot write " + file, error);
    }
  }

  ChangeRecord addFounders(Map<String, String> incarnationsByNode) {
    Map<String, String> allFounders = new TreeMap<>(founders);
    allFounders.putAll(incarnationsByNode);
    return new ChangeRecord(successorId, rebalance, partitions, allFounders);
  }
}
