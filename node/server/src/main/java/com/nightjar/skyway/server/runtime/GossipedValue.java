package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BinaryOperator;
import org.slf4j.LoggerFactory;

/** A value in a node's data directory that only grows, by merging. Thread-safe. */
final class GossipedValue<T> {
  private final Path file;
  private final BinaryOperator<T> merge;
  private volatile T value;

  GossipedValue(Path file, Class<T> type, T emptyValue, BinaryOperator<T> merge) {
    this.file = file;
    this.merge = merge;
    value = emptyValue;
    try {
      if (Files.exists(file)) {
        value = ResponseJson.parseResponse(Files.readAllBytes(file), type);
      }
    } catch (IOException error) {
      LoggerFactory.getLogger(GossipedValue.class)
          .warn("{} is damaged; the peers will replace it", file, error);
    }
  }

  T getValue() {
    return value;
  }

  /** Returns the result, which is durable. */
  synchronized T mergeValue(T other) {
    T merged = merge.apply(value, other);
    if (!merged.equals(value)) {
      try {
        DurableFiles.createDirectory(file.resolveSibling(""));
        DurableFiles.replaceFile(file, ResponseJson.formatResponse(merged));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      value = merged;
    }
    return merged;
  }
}
