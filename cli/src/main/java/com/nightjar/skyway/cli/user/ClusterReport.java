package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MemoryLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Every node's status, combined with what the serving nodes of its shard group observe of it.
 *
 * @param hasMajority whether every shard has a node that can get a plan decided
 */
record ClusterReport(int servingCount, boolean hasMajority, List<NodeReport> nodes) {
  /**
   * A node is slow if its watermarks arrive this much later than those of its group's median node.
   */
  private static final long SLOW_MARGIN_MILLIS = 100;

  /** A node's answer to {@code /v1/status}, or the {@code error} that prevented it. */
  record NodeResponse(Topology.Node node, @Nullable JsonNode status, String error) {
    boolean isServing() {
      return status != null && status.path("serving").asBoolean();
    }

    JsonNode getField(String pointer) {
      return status == null ? MissingNode.getInstance() : status.at(pointer);
    }
  }

  /**
   * One node.
   *
   * @param lagMs how far its decisions are behind its clock
   * @param watermarkDelayMs the median age of its stream's watermark at its peers, which every
   *     verdict waits for
   * @param unreachableFrom the serving peers that get no timely frames from it
   */
  record NodeReport(
      String name,
      String region,
      int shard,
      boolean serving,
      String detail,
      @Nullable Long lagMs,
      @Nullable Long watermarkDelayMs,
      List<String> unreachableFrom,
      @Nullable JsonNode status) {
    @Nullable VersionReport readVersions() {
      return status == null
          ? null
          : ResponseJson.MAPPER.convertValue(status.get("cluster_version"), VersionReport.class);
    }

    private boolean reportsMismatch(NodeReport other) {
      return status != null
          && status
              .at("/cluster_version/differing_nodes")
              .valueStream()
              .anyMatch(name -> name.asText().equals(other.name()));
    }

    private MemoryLevel readDiskLevel() {
      return status == null || !status.has("disk_level")
          ? MemoryLevel.NORMAL
          : ResponseJson.MAPPER.convertValue(status.get("disk_level"), MemoryLevel.class);
    }
  }

  /** Asks every node for its status. */
  static ClusterReport collectReport(SkywayClient client) {
    Topology topology = client.getCluster().topology();
    List<CompletableFuture<NodeResponse>> futures =
        topology.nodes().stream()
            .map(node -> client.callAsync(() -> readResponse(client, node)))
            .toList();
    return createReport(topology, futures.stream().map(CompletableFuture::join).toList());
  }

  /** {@code answers} are in the order of the topology's nodes. */
  static ClusterReport createReport(Topology topology, List<NodeResponse> answers) {
    List<NodeReport> nodes =
        IntStream.range(0, answers.size())
            .mapToObj(
                index -> createNodeReport(answers.get(index), topology.getRegion(index), answers))
            .toList();
    List<NodeReport> serving = nodes.stream().filter(NodeReport::serving).toList();
    long servedShardCount = serving.stream().map(NodeReport::shard).distinct().count();
    return new ClusterReport(serving.size(), servedShardCount == topology.getShardCount(), nodes);
  }

  /** Names each node that its peers find unreachable or slow. */
  List<String> listPeerProblems() {
    List<String> problems = new ArrayList<>();
    for (NodeReport node : nodes) {
      Long usualMillis =
          findMedian(
              listGroup(node).stream()
                  .map(NodeReport::watermarkDelayMs)
                  .filter(Objects::nonNull)
                  .mapToLong(Long::longValue));
      Long delayMillis = node.watermarkDelayMs();
      if (!node.unreachableFrom().isEmpty()) {
        problems.add(
            "region %s: %s is unreachable or late for %s"
                .formatted(node.region(), node.name(), String.join(", ", node.unreachableFrom())));
      } else if (delayMillis != null
          && usualMillis != null
          && delayMillis > usualMillis + SLOW_MARGIN_MILLIS) {
        problems.add(
            "region %s: %s is slow; verdicts wait %d ms for it, and %d ms for the median node"
                .formatted(node.region(), node.name(), delayMillis, usualMillis));
      }
      List<NodeReport> differing = listDifferingNodes(node);
      if (!differing.isEmpty()) {
        problems.add(
            "region %s: the digest of %s DIFFERS from that of %s"
                .formatted(
                    node.region(),
                    node.name(),
                    String.join(", ", differing.stream().map(NodeReport::name).toList())));
      }
      if (node.status() instanceof JsonNode status
          && !status.path("bbr_available").asBoolean(true)
          && listGroup(node).size() > 1) {
        problems.add(
            "region %s: %s lacks BBR, so packet loss limits its snapshots; load the kernel module tcp_bbr, and restart it"
                .formatted(node.region(), node.name()));
      }
      describeTcpLinks(node).ifPresent(problems::add);
    }
    return problems;
  }

  private static Optional<String> describeTcpLinks(NodeReport node) {
    List<String> peers =
        Optional.ofNullable(node.status()).stream()
            .flatMap(status -> status.path("datagram_bytes_by_peer").properties().stream())
            .filter(entry -> entry.getValue().asInt() == 0)
            .map(Map.Entry::getKey)
            .toList();
    return peers.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "region %s: %s replicates over TCP to %s, so packet loss delays verdicts; open peer_port for UDP, with an MTU of at least 1,280"
                .formatted(node.region(), node.name(), String.join(", ", peers)));
  }

  /**
   * Returns the nodes of the shard group of {@code stopped} that would keep a majority without it,
   * and have space for the plans that the shard accepts now.
   */
  List<NodeReport> listSurvivors(NodeReport stopped) {
    List<NodeReport> others =
        listGroup(stopped).stream()
            .filter(node -> node.serving() && !node.equals(stopped))
            .toList();
    MemoryLevel groupLevel =
        listGroup(stopped).stream()
            .filter(NodeReport::serving)
            .map(NodeReport::readDiskLevel)
            .sorted()
            .skip(getMajority(stopped) - 1L)
            .findFirst()
            .orElse(MemoryLevel.NORMAL);
    return others.stream()
        .filter(node -> node.readDiskLevel().compareTo(groupLevel) <= 0)
        .filter(node ->
            others.stream().filter(peer -> !peer.unreachableFrom().contains(node.name())).count()
                >= getMajority(stopped))
        .toList();
  }

  /**
   * Returns whether some node differs from more digests than {@code stopped} does. Nodes stop when
   * they differ from a majority, so a faulty release must not reach one.
   */
  boolean hasOtherDivergedNode(NodeReport stopped) {
    int ownCount = listDifferingNodes(stopped).size();
    return nodes.stream().anyMatch(node -> listDifferingNodes(node).size() > ownCount);
  }

  private List<NodeReport> listDifferingNodes(NodeReport node) {
    return listGroup(node).stream()
        .filter(other -> node.reportsMismatch(other) || other.reportsMismatch(node))
        .toList();
  }

  int getMajority(NodeReport member) {
    return listGroup(member).size() / 2 + 1;
  }

  private List<NodeReport> listGroup(NodeReport member) {
    return nodes.stream().filter(node -> node.shard() == member.shard()).toList();
  }

  private static NodeResponse readResponse(SkywayClient client, Topology.Node node) {
    try {
      return new NodeResponse(node, client.readNodeStatus(node), "");
    } catch (RequestException error) {
      return new NodeResponse(node, null, error.getMessage());
    }
  }

  private static NodeReport createNodeReport(
      NodeResponse answer, int region, List<NodeResponse> answers) {
    Topology.Node node = answer.node();
    List<String> unreachableFrom = new ArrayList<>();
    List<Long> delaysMillis = new ArrayList<>();
    for (NodeResponse peer : answers) {
      if (peer.isServing() && peer.node().shard() == node.shard() && !peer.node().equals(node)) {
        JsonNode stream = peer.getField("/replication/streams/" + region);
        if (stream.path("is_owner_timely").asBoolean()) {
          delaysMillis.add(stream.path("watermark_lag_micros").asLong() / 1000);
        } else {
          unreachableFrom.add(peer.node().name());
        }
      }
    }
    boolean isIsolated = answer.isServing() && unreachableFrom.size() > delaysMillis.size();
    JsonNode lagMicros = answer.getField("/lag_micros");
    return new NodeReport(
        node.name(),
        node.region(),
        node.shard(),
        answer.isServing() && !isIsolated,
        isIsolated
            ? "most peers get no timely frames from it"
            : answer.getField("/detail").asText(answer.error()),
        lagMicros.isNumber() ? Long.valueOf(lagMicros.asLong() / 1000) : null,
        findMedian(delaysMillis.stream().mapToLong(Long::longValue)),
        unreachableFrom,
        answer.status());
  }

  private static @Nullable Long findMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? null : Long.valueOf(sorted[(sorted.length - 1) / 2]);
  }
}
