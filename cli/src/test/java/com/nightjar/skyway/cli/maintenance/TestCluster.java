package com.nightjar.skyway.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.SkywayCommand;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Real node processes on free loopback ports, with {@code cluster} and {@code data} in one
 * directory.
 */
final class TestCluster implements AutoCloseable {
  /** Ports below 32768 are not taken by outgoing connections between the probe and their use. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(20_000 + new Random().nextInt(12_000));

  final ClusterDirectory cluster;
  final LocalCluster nodes;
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
      client =
          SkywayClient.connect(
              cluster.isSecure()
                  ? config
                      .withCaCertificate(cluster.getSecurityFiles().getCaCertificate())
                      .withToken(() -> token)
                  : config);
    } catch (Exception exception) {
      nodes.stopAllNodes();
      throw exception;
    }
  }

  /** Writes a topology whose nodes are named r0-0, r1-0 and so on. */
  static Path writeTopology(Path file, int regionCount, int shardCount) throws IOException {
    List<Topology.Region> regions = new ArrayList<>();
    List<Topology.Node> nodes = new ArrayList<>();
    for (int region = 0; region < regionCount; region++) {
      String name = "r" + region;
      regions.add(new Topology.Region(name, 30 + region, -97));
      for (int shard = 0; shard < shardCount; shard++) {
        nodes.add(
            new Topology.Node(
                name + "-" + shard, name, shard, "127.0.0.1", findFreePort(), findFreePort(), 0));
      }
    }
    TopologyJson.writeFile(file, new Topology(regions, nodes));
    return file;
  }

  /** Runs {@code skyway}, checks its exit code and returns all that it printed. */
  static String runCommand(int expectedExitCode, Object... arguments) {
    StringWriter text = new StringWriter();
    PrintWriter output = new PrintWriter(text, true);
    int exitCode =
        SkywayCommand.createCommandLine()
            .setOut(output)
            .setErr(output)
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    assertThat(exitCode).as(text.toString()).isEqualTo(expectedExitCode);
    return text.toString();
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

  private static int findFreePort() throws IOException {
    try (ServerSocket socket =
        new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (BindException _) {
      return findFreePort();
    }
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
