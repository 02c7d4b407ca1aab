package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.api.JsonRecords.Range;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of {@code topology.json}. */
public final class TopologyJson {
  private static final int MAX_PORT = 65_535;

  private record Document(List<Region> regions, List<Node> nodes) {}

  private record Region(
      String name,
      @Range(minimum = -90, maximum = 90, unit = "degrees") double lat,
      @Range(minimum = -180, maximum = 180, unit = "degrees") double lng) {
    static Region of(Topology.Region region) {
      return new Region(region.name(), region.latitude(), region.longitude());
    }

    Topology.Region toModel() {
      return new Topology.Region(name, lat, lng);
    }
  }

  private record Node(
      String name,
      String region,
      int shard,
      String host,
      @Range(minimum = 1, maximum = MAX_PORT) int peerPort,
      @Range(minimum = 1, maximum = MAX_PORT) int apiPort,
      @Range(minimum = 1, maximum = MAX_PORT) @Nullable Integer grpcPort) {
    static Node of(Topology.Node node) {
      Integer grpcPort = node.grpcPort() == 0 ? null : node.grpcPort();
      return new Node(
          node.name(),
          node.region(),
          node.shard(),
          node.host(),
          node.peerPort(),
          node.apiPort(),
          grpcPort);
    }

    Topology.Node toModel() {
      return new Topology.Node(
          name, region, shard, host, peerPort, apiPort, grpcPort == null ? 0 : grpcPort);
    }
  }

  private TopologyJson() {}

  public static Topology readFile(Path path) throws IOException {
    return JsonInput.parseFile(path, TopologyJson::readTopology);
  }

  public static void writeFile(Path path, Topology topology) throws IOException {
    JsonOutput.writeFile(path, generator -> writeTopology(generator, topology));
  }

  public static Topology readTopology(JsonInput input) throws IOException {
    Document document = JsonRecords.readRecord(input, Document.class);
    return new Topology(
        document.regions().stream().map(Region::toModel).toList(),
        document.nodes().stream().map(Node::toModel).toList());
  }

  public static void writeTopology(JsonGenerator generator, Topology topology) throws IOException {
    JsonRecords.writeValue(
        generator,
        new Document(
            topology.regions().stream().map(Region::of).toList(),
            topology.nodes().stream().map(Node::of).toList()));
  }
}
