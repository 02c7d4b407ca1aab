package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.JsonOutput;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.ClusterDirectory.RecordedMove;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param formatVersion the cluster's first {@link ClusterVersion}
 * @param configurationHash the hash of the settings that verdicts depend on
 * @param sessionKey the key of clients' stored sessions, or null while the layout determines it
 * @param firstStartDeadline see {@link ClusterDirectory#getFirstStartDeadline}
 * @param moves by node name
 */
record ClusterManifest(
    int formatVersion,
    UUID clusterId,
    boolean isSecure,
    long configurationHash,
    ClusterOrigin origin,
    @Nullable UUID sessionKey,
    Instant firstStartDeadline,
    Map<String, RecordedMove> moves) {

  private static final List<String> REQUIRED_FIELDS =
      List.of("format_version", "cluster_id", "secure", "configuration_hash");
  private static final List<String> FIELDS =
      Stream.concat(
              REQUIRED_FIELDS.stream(),
              Stream.of("origin", "session_key", "first_start_deadline", "moves"))
          .toList();

  private static final List<String> MOVE_FIELDS =
      List.of("node", "count", "earlier_host", "earlier_peer_port");

  static ClusterManifest readFile(Path file) throws IOException {
    return JsonInput.parseFile(file, ClusterManifest::readManifest);
  }

  void writeFile(Path file) throws IOException {
    byte[] json =
        JsonOutput.formatDocument(generator -> {
          generator.writeStartObject();
          generator.writeNumberField("format_version", formatVersion);
          generator.writeStringField("cluster_id", clusterId.toString());
          generator.writeBooleanField("secure", isSecure);
          generator.writeNumberField("configuration_hash", configurationHash);
          generator.writeStringField("first_start_deadline", firstStartDeadline.toString());
          generator.writeFieldName("origin");
          origin.writeJson(generator);
          if (sessionKey != null) {
            generator.writeStringField("session_key", sessionKey.toString());
          }
          if (!moves.isEmpty()) {
            generator.writeArrayFieldStart("moves");
            for (RecordedMove move : moves.values()) {
              generator.writeStartObject();
              generator.writeStringField("node", move.nodeName());
              generator.writeNumberField("count", move.count());
              generator.writeStringField("earlier_host", move.earlierHost());
              generator.writeNumberField("earlier_peer_port", move.earlierPeerPort());
              generator.writeEndObject();
            }
            generator.writeEndArray();
          }
          generator.writeEndObject();
        });
    ClusterFileWriter.writePublicFile(file, new String(json, StandardCharsets.UTF_8) + "\n");
  }

  private static ClusterManifest readManifest(JsonInput input) throws IOException {
    int formatVersion = 0;
    UUID clusterId = new UUID(0, 0);
    boolean isSecure = true;
    long configurationHash = 0;
    ClusterOrigin origin = ClusterOrigin.EMPTY;
    UUID sessionKey = null;
    Instant firstStartDeadline = Instant.EPOCH;
    Map<String, RecordedMove> moves = new TreeMap<>();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "format_version" -> formatVersion = requireKnownVersion(input.readInt());
        case "cluster_id" -> clusterId = input.readUuid();
        case "secure" -> isSecure = input.readBoolean();
        case "configuration_hash" -> configurationHash = input.readLong(0, Long.MAX_VALUE);
        case "moves" ->
            input
                .readList(ClusterManifest::readMove)
                .forEach(move -> moves.put(move.nodeName(), move));
        case "origin" -> origin = ClusterOrigin.readJson(input);
        case "session_key" -> sessionKey = input.readUuid();
        case "first_start_deadline" ->
            firstStartDeadline = Instant.EPOCH.plusNanos(input.readTimeNanos());
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(REQUIRED_FIELDS);
    return new ClusterManifest(
        formatVersion,
        clusterId,
        isSecure,
        configurationHash,
        origin,
        sessionKey,
        firstStartDeadline,
        moves);
  }

  private static RecordedMove readMove(JsonInput input) throws IOException {
    String nodeName = "";
    int count = 0;
    String host = "";
    int port = 0;
    JsonInput.Fields fields = input.startObject(MOVE_FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "node" -> nodeName = input.readString();
        case "count" -> count = input.readInt();
        case "earlier_host" -> host = input.readString();
        case "earlier_peer_port" -> port = input.readInt();
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(MOVE_FIELDS);
    return new RecordedMove(nodeName, count, host, port);
  }

  private static int requireKnownVersion(int version) {
    if (version < 1 || version > ClusterVersion.LATEST.getNumber()) {
      throw RequestException.createInvalid(
          "format_version is %d, but this program reads versions 1 to %d",
          version, ClusterVersion.LATEST.getNumber());
    }
    return Math.max(version, ClusterVersion.FIRST_NUMBER);
  }
}
