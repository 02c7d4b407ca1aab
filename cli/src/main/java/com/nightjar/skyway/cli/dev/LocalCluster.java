package com.nightjar.skyway.cli.dev;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The node processes of a cluster on this machine, with their data and logs in one directory. */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterDirectory cluster;
  private final Path directory;
  private final List<String> commonArguments;
  private final Map<String, NodeProcess> processes = new ConcurrentHashMap<>();

  /** {@code commonArguments} are added to every {@code skyway node} command. */
  public LocalCluster(ClusterDirectory cluster, Path directory, List<String> commonArguments) {
    this.cluster = cluster;
    this.directory = directory;
    this.commonArguments = commonArguments;
  }

  /**
   * Returns a topology on the loopback address. API ports come first, then gRPC, then peer ports.
   */
  public static Topology createTopology(
      List<Topology.Region> regions, int shardCount, int firstPort) {
    int nodeCount = regions.size() * shardCount;
    List<Topology.Node> nodes = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (Topology.Region region : regions) {
        int apiPort = firstPort + nodes.size();
        nodes.add(
            new Topology.Node(
                region.name() + "-" + shard,
                region.name(),
                shard,
                "127.0.0.1",
                apiPort + 2 * nodeCount,
                apiPort,
                apiPort + nodeCount));
      }
    }
    return new Topology(regions, nodes);
  }

  public Path getDataDirectory(String nodeName) {
    return directory.resolve("data").resolve(nodeName);
  }

  public Path getLogDirectory() {
    return directory.resolve("logs");
  }

  public Path getLogFile(String nodeName) {
    return getLogDirectory().resolve(nodeName + ".log");
  }

  /** Returns the latest process of a node that has been started. */
  public NodeProcess getProcess(String nodeName) {
    return Objects.requireNonNull(processes.get(nodeName), nodeName);
  }

  public void startNode(String nodeName, String... extraArguments) throws IOException {
    Files.createDirectories(getLogDirectory());
    List<String> arguments = new ArrayList<>(commonArguments);
    arguments.addAll(List.of(extraArguments));
    arguments.addAll(List.of("--cluster", cluster.getPath().toString(), "--name", nodeName));
    arguments.addAll(List.of("--data", getDataDirectory(nodeName).toString()));
    processes.put(nodeName, new NodeProcess(arguments, getLogFile(nodeName)));
  }

  public void startAllNodes() throws IOException {
    for (Topology.Node node : cluster.getTopology().nodes()) {
      startNode(node.name());
    }
  }

  /** Waits until every node serves. Fails with the end of its log as soon as a node exits. */
  public void waitUntilHealthy() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (HealthProbe probe = new HealthProbe(cluster)) {
      for (Topology.Node node : cluster.getTopology().nodes()) {
        while (!probe.isHealthy(node)) {
          requireRunningNodes();
          if (System.nanoTime() - deadlineNanos > 0) {
            throw createFailure(
                node.name(), "is not healthy after " + START_TIMEOUT.toSeconds() + " s");
          }
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
    requireRunningNodes();
  }

  public void stopAllNodes() throws InterruptedException {
    processes.values().forEach(NodeProcess::requestStop);
    for (NodeProcess process : processes.values()) {
      process.waitForExit();
    }
  }

  private void requireRunningNodes() throws IOException {
    for (Map.Entry<String, NodeProcess> entry : processes.entrySet()) {
      if (!entry.getValue().isRunning()) {
        throw createFailure(entry.getKey(), "exited");
      }
    }
  }

  private IOException createFailure(String nodeName, String problem) throws IOException {
    List<String> lines = Files.readAllLines(getLogFile(nodeName));
    return new IOException(
        "node %s %s; its log ends with: %s"
            .formatted(nodeName, problem, lines.isEmpty() ? "nothing" : lines.getLast()));
  }
}
