package com.nightjar.skyway.server.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.SmallFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A value in a node's data directory that only grows, by merging. Peers adopt whatever a node has
 * read, and can never take it back, so a file that fails its checksum counts as empty. Thread-safe.
 */
public final class GossipedValue<T> {
  /** Covers the other fields. Release 0.4.0 neither reads nor writes it. */
  private static final String CHECKSUM_FIELD = "checksum";

  private final Path file;
  private final BinaryOperator<T> merge;
  private final boolean wasDamaged;
  private volatile T value;

  GossipedValue(Path file, Class<T> type, T emptyValue, BinaryOperator<T> merge)
      throws IOException {
    this.file = file;
    this.merge = merge;
    byte[] content = SmallFiles.readContent(file);
    T stored = decodeValue(content, type);
    wasDamaged = stored == null && Files.exists(file);
    value = stored == null ? emptyValue : stored;
    if (wasDamaged) {
      LoggerFactory.getLogger(GossipedValue.class)
          .warn("{} is damaged; the peers will replace it", file);
    } else if (stored != null && !Arrays.equals(content, encodeValue(stored))) {
      DurableFiles.replaceFile(file, encodeValue(stored));
    }
  }

  public static GossipedValue<ProvisionalSuspensions> openSuspensions(Path dataDirectory)
      throws IOException {
    return new GossipedValue<>(
        dataDirectory.resolve("suspensions.json"),
        ProvisionalSuspensions.class,
        ProvisionalSuspensions.NONE,
        ProvisionalSuspensions::mergeSuspensions);
  }

  /** Returns whether the start found a damaged file, whose content only the peers still have. */
  boolean wasDamaged() {
    return wasDamaged;
  }

  public T getValue() {
    return value;
  }

  /** Returns the result, which is durable. */
  public synchronized T mergeValue(T other) {
    T merged = merge.apply(value, other);
    if (!merged.equals(value)) {
      try {
        DurableFiles.createDirectory(file.resolveSibling(""));
        DurableFiles.replaceFile(file, encodeValue(merged));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      value = merged;
    }
    return merged;
  }

  private static byte[] encodeValue(Object value) {
    ObjectNode json = ResponseJson.MAPPER.valueToTree(value);
    return ResponseJson.formatResponse(json.put(CHECKSUM_FIELD, computeChecksum(json)));
  }

  /** Returns null if {@code content} is damaged. */
  private static <T> @Nullable T decodeValue(byte[] content, Class<T> type) {
    try {
      ObjectNode json = ResponseJson.MAPPER.readValue(content, ObjectNode.class);
      JsonNode checksum = json.remove(CHECKSUM_FIELD);
      T value = ResponseJson.parseResponse(content, type);
      // A damaged name of the checksum must not pass for a file without one.
      boolean isIntact =
          checksum == null
              ? Arrays.equals(content, ResponseJson.formatResponse(value))
              : checksum.asLong() == computeChecksum(json);
      return isIntact ? value : null;
    } catch (IOException | RuntimeException _) {
      return null;
    }
  }

  private static int computeChecksum(ObjectNode json) {
    return DurableFiles.computeChecksum(ResponseJson.formatResponse(json));
  }
}
