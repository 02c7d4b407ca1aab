package com.nightjar.skyway.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.cli.dev.TestPorts;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeLayoutCopy;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Real node processes on free loopback ports, with {@code cluster} and {@code data} in one
 * directory.
 */
final class TestCluster implements AutoCloseable {
  final ClusterDirectory cluster;
  final LocalCluster nodes;
  final ClientConfig clientConfig;
  final SkywayClient client;

  /** Starts the nodes, and connects with {@code token} if the cluster is secure. */
  TestCluster(Path directory, String token) throws Exception {
    cluster = ClusterDirectory.open(directory.resolve("cluster"));
    nodes = new LocalCluster(cluster, directory, List.of());
    try {
      nodes.startAllNodes();
      nodes.waitUntilHealthy();
      Topology.Node node = cluster.getTopology().nodes().getLast();
      ClientConfig config =
          ClientConfig.of(List.of(ClientConfig.createEndpoint(node, cluster.isSecure())))
              .withDiscovery(false);
      clientConfig =
          cluster.isSecure()
              ? config
                  .withCaCertificate(cluster.getSecurityFiles().getCaCertificate())
                  .withToken(() -> token)
              : config;
      client = SkywayClient.connect(clientConfig);
    } catch (Exception exception) {
      nodes.stopAllNodes();
      throw exception;
    }
  }

  /** Writes a topology whose nodes are named r0-0, r1-0 and so on. */
  static Path writeTopology(Path file, int regionCount, int shardCount) throws IOException {
    List<Topology.Region> regions =
        IntStream.range(0, regionCount)
            .mapToObj(region -> new Topology.Region("r" + region, 30 + region, -97))
            .toList();
    TopologyJson.writeFile(
        file,
        LocalCluster.createTopology(
            regions, shardCount, TestPorts.findFirstPort(regionCount * shardCount)));
    return file;
  }

  /** Creates an insecure cluster of one node with two partitions. */
  static ClusterDirectory createPartitionedCluster(Path directory)
      throws IOException, GeneralSecurityException {
    return createPartitionedCluster(directory, 2);
  }

  static ClusterDirectory createPartitionedCluster(Path directory, int partitionCount)
      throws IOException, GeneralSecurityException {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    return ClusterDirectory.create(
        directory.resolve("cluster"),
        TopologyJson.readFile(writeTopology(directory.resolve("topology.json"), 1, 1)),
        airspace,
        ShardMap.createHashed(partitionCount, airspace).groupPartitions(partitionCount),
        /* isSecure= */ false);
  }

  /** Runs {@code skyway}, checks its exit code and returns all that it printed. */
  static String runCommand(int expectedExitCode, Object... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    String text = result.output() + result.errors();
    assertThat(result.exitCode()).as(text).isEqualTo(expectedExitCode);
    return text;
  }

  /** Makes the next start of each node one after a reboot. */
  static void eraseRestartRecords(ClusterDirectory cluster) throws IOException {
    try (DirectoryStream<Path> records =
        Files.newDirectoryStream(getMemoryDirectory(), cluster.getClusterId() + "-*")) {
      for (Path record : records) {
        Files.delete(record);
      }
    }
  }

  /** Makes the next start of {@code nodeName} one on a rebuilt machine. */
  static void eraseStartMarkers(ClusterDirectory cluster, String nodeName) throws IOException {
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", home + "/.local/state");
    for (Path directory :
        List.of(
            new NodeLayoutCopy(cluster, nodeName).getDirectory(),
            Path.of(stateHome, "skyway/start-markers"),
            getMemoryDirectory())) {
      Files.deleteIfExists(directory.resolve("started-" + cluster.getClusterId() + "-" + nodeName));
    }
  }

  private static Path getMemoryDirectory() throws IOException {
    return Path.of("/dev/shm/skyway-" + Files.getAttribute(Path.of("/proc/self"), "unix:uid"));
  }

  static void waitForRecoveryState(
      ClientConfig config, Topology.Node node, Predicate<RecoveryAnswer> condition)
      throws InterruptedException {
    while (true) {
      try (SkywayClient client = SkywayClient.connect(config)) {
        if (condition.test(client.readRecovery(node))) {
          return;
        }
      } catch (RequestException error) {
        assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      Thread.sleep(200);
    }
  }

  /** Returns a plan that fills a layer of two distant cells, which are chosen by {@code index}. */
  static Plan createFlight(String reference, int index, Window window) {
    long path = Cells.getPath(0x8926cb91287ffffL, 9) & -1L << 18;
    long suffix = (long) (index / 7 % 7) << 12 | (long) (index % 7) << 9;
    CellSet cells =
        CellSet.of(
            Cells.createCell(path | suffix, 9), Cells.createCell(path | 5 << 15 | suffix, 9));
    List<Reservation> reservations = List.of(new Reservation(cells, 1, window));
    return new Plan("acme", reference, 4, 60, false, reservations, List.of(), List.of());
  }

  static Plan createCancellation(PlanId target) {
    return new Plan(
        "acme", "cancel", 1, Noise.SILENT, false, List.of(), List.of(), List.of(target));
  }

  static Window createWindow() {
    long startSeconds = Instant.now().getEpochSecond() + 600;
    return Window.ofSeconds(startSeconds, startSeconds + 60);
  }

  List<ListedPlan> listPlans() {
    return client.listPlans(null, 1000, true).plans();
  }

  @Override
  public void close() throws InterruptedException {
    client.close();
    nodes.stopAllNodes();
  }
}
