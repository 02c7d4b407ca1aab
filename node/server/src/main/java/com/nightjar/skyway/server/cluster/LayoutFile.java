package com.nightjar.skyway.server.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The {@code layout.json} that a cluster or data directory has from its first layout change on. */
final class LayoutFile {
  private static final String FILE_NAME = "layout.json";

  /** {@code checksum} covers the JSON of {@code layouts}. */
  private record Document(int checksum, @Nullable JsonNode layouts) {}

  private LayoutFile() {}

  static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  static boolean isDamaged(Path directory) throws IOException {
    return existsIn(directory) && findLayouts(directory.resolve(FILE_NAME)) == null;
  }

  /** Reads the file in {@code directory}, and refuses it unless it is of {@code clusterId}. */
  static Optional<ClusterLayouts> readLayouts(Path directory, UUID clusterId) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    ClusterLayouts layouts = findLayouts(file);
    if (layouts == null) {
      throw new IOException(
          file + " is damaged or was edited; replace it with that of any node's data directory");
    }
    if (!layouts.clusterId().equals(clusterId)) {
      throw new IOException(
          "%s belongs to another cluster: its cluster_id is \"%s\", expected \"%s\""
              .formatted(file, layouts.clusterId(), clusterId));
    }
    return Optional.of(layouts);
  }

  static void writeLayouts(Path directory, ClusterLayouts layouts) throws IOException {
    JsonNode json = ResponseJson.MAPPER.readTree(ResponseJson.formatResponse(layouts));
    DurableFiles.createDirectory(directory);
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME),
        ResponseJson.formatResponse(new Document(computeChecksum(json), json)));
  }

  /** Returns null if {@code file} is damaged. */
  private static @Nullable ClusterLayouts findLayouts(Path file) throws IOException {
    byte[] content = SmallFiles.readContent(file);
    Document document;
    try {
      document = ResponseJson.MAPPER.readValue(content, Document.class);
    } catch (IOException _) {
      return null;
    }
    JsonNode json = document.layouts();
    if (json == null || computeChecksum(json) != document.checksum()) {
      return null;
    }
    return ResponseJson.parseResponse(ResponseJson.formatResponse(json), ClusterLayouts.class);
  }

  private static int computeChecksum(JsonNode json) {
    return DurableFiles.computeChecksum(ResponseJson.formatResponse(json));
  }
}
