package com.nightjar.skyway.cli.dev;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.cli.ExtractedLibraries;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.runtime.RoundTripMatrix;
import com.nightjar.skyway.sharding.ShardBalancer;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.workload.GeneratedWorkload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a cluster of node processes on the loopback address until it is interrupted. */
@Command(
    name = "dev",
    showDefaultValues = true,
    description =
        "Runs a cluster on this machine, with the delays of distant regions, until Ctrl-C. It listens on 127.0.0.1 only, without TLS or tokens.")
public final class DevCommand implements Callable<Integer> {
  private static final int MAX_SHARD_COUNT = 8;

  /** Longer than a node's default, because all nodes share this machine's cores. */
  private static final String FLUSH_INTERVAL_MICROS = "4000";

  @Spec private CommandSpec spec;

  @Option(names = "--regions", paramLabel = "N", description = "The number of regions, 1 to 12.")
  private int regionCount = ReferenceNetwork.REGIONS.size();

  @Option(names = "--shards", paramLabel = "N", description = "The nodes in each region, 1 to 8.")
  private int shardCount = 1;

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The first API port. Each node uses three ports from here on.")
  private int firstPort = 8000;

  @Option(
      names = "--demo",
      description =
          "Show three plans that fit in pairs but not together, then run two minutes of traffic.")
  private boolean isDemo;

  @Option(
      names = "--airspace",
      paramLabel = "FILE",
      description = "The airspace of a new cluster, in place of the defaults.")
  private @Nullable Path airspaceFile;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "Keep the cluster, its data and its logs here. Otherwise they are deleted at exit.")
  private @Nullable Path keptDirectory;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    UsageException.requireRange("--regions", regionCount, 1, ReferenceNetwork.REGIONS.size());
    UsageException.requireRange("--shards", shardCount, 1, MAX_SHARD_COUNT);
    ExtractedLibraries.deleteH3Library();
    Topology topology =
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, regionCount), shardCount, firstPort);
    Airspace airspace = selectAirspace();
    Path directory =
        keptDirectory == null ? Files.createTempDirectory("skyway-dev-") : keptDirectory;
    Path clusterPath = directory.resolve("cluster");
    boolean isExistingCluster = ClusterDirectory.isInitialized(clusterPath);
    ClusterDirectory cluster = prepareCluster(clusterPath, topology, airspace);
    Path delaysFile = directory.resolve("link-delays.json");
    RoundTripMatrix.createReference().writeFile(delaysFile);
    LocalCluster nodes =
        new LocalCluster(
            cluster,
            directory,
            List.of(
                "--link-delays",
                delaysFile.toString(),
                "--flush-interval-us",
                FLUSH_INTERVAL_MICROS,
                "--warm-up-seconds",
                "0"));
    // The start markers would make the nodes wait for their data until the timeout.
    if (isExistingCluster
        && topology.nodes().stream()
            .noneMatch(node -> Files.exists(nodes.getDataDirectory(node.name())))) {
      throw RequestException.createInvalid(
          "the data directories of the cluster are missing; move them back, or delete %s for a new cluster",
          cluster.getPath());
    }
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopCluster(nodes, directory), "shutdown"));

    PrintWriter output = spec.commandLine().getOut();
    output.printf("Starting node processes: %d%n", topology.nodes().size());
    nodes.startAllNodes();
    nodes.waitUntilHealthy();
    printAddresses(cluster, nodes, output);
    if (isDemo) {
      ConflictDemo.runDemo(cluster, output);
      DemoTraffic.sendTraffic(cluster, output);
    }
    output.printf("%nThe cluster is running. Press Ctrl-C to stop it.%n");
    Thread.currentThread().join();
    return 0;
  }

  private Airspace selectAirspace() throws IOException {
    if (!isDemo) {
      return airspaceFile == null
          ? new Airspace(AirspaceConfig.DEFAULT)
          : AirspaceJson.readFile(airspaceFile);
    }
    if (airspaceFile != null) {
      throw new UsageException("--demo has its own airspace, so it excludes --airspace");
    }
    return new Airspace(new GeneratedWorkload(DemoTraffic.WORKLOAD).getAirspace());
  }

  private static ClusterDirectory prepareCluster(Path path, Topology topology, Airspace airspace)
      throws IOException, GeneralSecurityException {
    if (!ClusterDirectory.isInitialized(path)) {
      airspace.validateNewSettings();
      ShardMap shardMap = new ShardBalancer(airspace).createShardMap(topology, null);
      return ClusterDirectory.create(path, topology, airspace, shardMap, false);
    }
    ClusterDirectory cluster = ClusterDirectory.open(path);
    if (!cluster.getTopology().equals(topology)
        || !cluster.getAirspace().getConfig().equals(airspace.getConfig())) {
      throw RequestException.createInvalid(
          "%s was created with other values of --regions, --shards, --port, --airspace or --demo",
          path);
    }
    return cluster;
  }

  private static void printAddresses(
      ClusterDirectory cluster, LocalCluster nodes, PrintWriter output) {
    List<Topology.Node> topologyNodes = cluster.getTopology().nodes();
    output.printf("%n%-18s %-24s %-18s %s%n", "NODE", "HTTP", "GRPC", "PID");
    for (Topology.Node node : topologyNodes) {
      output.printf(
          "%-18s %-24s %-18s %d%n",
          node.name(),
          ClientConfig.createEndpoint(node, false),
          node.host() + ":" + node.grpcPort(),
          nodes.getProcess(node.name()).getProcessId());
    }
    output.printf(
        "%nConsole:           %s/%n", ClientConfig.createEndpoint(topologyNodes.getFirst(), false));
    output.printf("Cluster directory: %s%n", cluster.getPath());
    output.printf("Logs:              %s%n", nodes.getLogDirectory());
  }

  private void stopCluster(LocalCluster nodes, Path directory) {
    try {
      nodes.stopAllNodes();
      if (keptDirectory == null) {
        Directories.deleteTree(directory);
      }
      spec.commandLine().getOut().printf("Stopped all nodes.%n");
    } catch (IOException | InterruptedException error) {
      spec.commandLine().getErr().printf("skyway dev: cannot clean up %s: %s%n", directory, error);
    }
  }
}
