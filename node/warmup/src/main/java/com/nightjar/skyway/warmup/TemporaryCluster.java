package com.nightjar.skyway.warmup;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.runtime.NodeRuntime;
import com.nightjar.skyway.server.runtime.NodeSettings;
import com.nightjar.skyway.server.runtime.RoundTripMatrix;
import com.nightjar.skyway.sharding.ShardBalancer;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.slf4j.helpers.NOPLogger;

/**
 * A cluster inside this process. It has its own id, keys, airspace and loopback addresses, and
 * shares nothing with a real node except compiled code.
 */
final class TemporaryCluster {
  record ResourceConfig(Path directory, int maxDecidingThreadCount) {}

  record ClusterConfig(
      int regionCount, int shardCount, boolean isSecure, long flushIntervalMicros) {}

  /** Pairs of regions are this far apart, so that plans overlap in flight and wait for others. */
  private static final double PAIR_ROUND_TRIP_MILLIS = 16;

  private static final int PARTITION_COUNT = 4;

  private final ResourceConfig resourceConfig;
  private final ClusterConfig config;
  private final ClusterDirectory cluster;
  private final Map<Topology.Node, NodeRuntime> runningNodes = new LinkedHashMap<>();

  TemporaryCluster(ResourceConfig resourceConfig, ClusterConfig config, Airspace airspace)
      throws IOException, GeneralSecurityException {
    this.resourceConfig = resourceConfig;
    this.config = config;
    Directories.deleteTree(resourceConfig.directory());
    Topology topology = createTopology(config);
    Path clusterPath = resourceConfig.directory().resolve("cluster");
    ClusterDirectory.create(
        clusterPath, topology, airspace, createShardMap(topology, airspace), config.isSecure());
    // Parsed files have the collection classes that a real node has.
    cluster = ClusterDirectory.open(clusterPath);
  }

  ClusterDirectory getDirectory() {
    return cluster;
  }

  /** Returns when every node serves, or at the deadline. */
  void startAllNodes(Deadline deadline) throws IOException, InterruptedException {
    for (Topology.Node node : cluster.getTopology().nodes()) {
      startNode(node);
    }
    while (!runningNodes.values().stream().allMatch(node -> node.getStatus().isServing())
        && deadline.hasTimeLeft()) {
      Thread.sleep(10);
    }
  }

  /** Crashes the last node at {@code step} 0, and restarts it at step 1. */
  void exerciseFailure(int step) throws IOException, InterruptedException {
    Topology.Node node = cluster.getTopology().nodes().getLast();
    if (step == 0) {
      stopNode(node);
    } else if (step == 1) {
      startNode(node);
    }
  }

  void simulateOverload(boolean isOverloaded) {
    runningNodes.values().forEach(node -> node.simulateOverload(isOverloaded));
  }

  private void startNode(Topology.Node node) throws IOException {
    NodeSettings settings =
        new NodeSettings(
            cluster,
            node.name(),
            resourceConfig.directory().resolve(node.name()),
            null,
            _ -> config.flushIntervalMicros(),
            resourceConfig.maxDecidingThreadCount(),
            /* isTemporary= */ true,
            createLinkDelays(),
            NOPLogger.NOP_LOGGER);
    runningNodes.put(
        node,
        NodeRuntime.start(
            settings,
            _ -> {},
            _ -> {},
            /* isRejoining= */ false,
            /* mayHaveOutdatedLayout= */ false));
  }

  /** Stops the node without a handover, as in a crash. */
  private void stopNode(Topology.Node node) throws IOException, InterruptedException {
    Objects.requireNonNull(runningNodes.remove(node)).stopNode();
  }

  void deleteCluster() throws IOException, InterruptedException {
    for (Topology.Node node : List.copyOf(runningNodes.keySet())) {
      stopNode(node);
    }
    Directories.deleteTree(resourceConfig.directory());
  }

  /** Shards are hashed, so that many plans cross them. */
  private static ShardMap createShardMap(Topology topology, Airspace airspace) {
    return topology.getShardCount() == 1
        ? new ShardBalancer(airspace).createShardMap(topology, PARTITION_COUNT)
        : ShardMap.createHashed(topology.getShardCount(), airspace);
  }

  /** All nodes bind the same two ports, each on its own random loopback address. */
  private static Topology createTopology(ClusterConfig config) throws IOException {
    List<Topology.Region> regions = ReferenceNetwork.REGIONS.subList(0, config.regionCount());
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String network = "127.%d.%d.".formatted(random.nextInt(1, 255), random.nextInt(256));
    int peerPort;
    int apiPort;
    InetAddress firstAddress = InetAddress.getByName(network + 1);
    try (ServerSocket peerSocket = new ServerSocket(0, 1, firstAddress);
        ServerSocket apiSocket = new ServerSocket(0, 1, firstAddress)) {
      peerPort = peerSocket.getLocalPort();
      apiPort = apiSocket.getLocalPort();
    }
    List<Topology.Node> nodes = new ArrayList<>();
    for (int shard = 0; shard < config.shardCount(); shard++) {
      for (Topology.Region region : regions) {
        nodes.add(
            new Topology.Node(
                region.name() + "-" + shard,
                region.name(),
                shard,
                network + (nodes.size() + 1),
                peerPort,
                apiPort,
                0));
      }
    }
    return new Topology(regions, nodes);
  }

  private RoundTripMatrix createLinkDelays() {
    int regionCount = config.regionCount();
    int[] pairIndexes = IntStream.range(0, regionCount).map(index -> (index + 1) / 2).toArray();
    return new RoundTripMatrix(
        cluster.getTopology().regions().stream().map(Topology.Region::name).toList(),
        IntStream.of(pairIndexes)
            .mapToObj(source ->
                IntStream.of(pairIndexes)
                    .mapToObj(target -> Math.abs(source - target) * PAIR_ROUND_TRIP_MILLIS)
                    .toList())
            .toList());
  }
}
