package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The client and {@code watch} through restarts, partitions and token expiry. All peer links of
 * node 0 pass proxies.
 */
@Timeout(180)
class ClientFaultTest {
  private static final List<TcpProxy> PEER_PROXIES = new ArrayList<>();
  private static SecureCluster cluster;
  private static LocalCluster firstNode;
  private static LocalCluster otherNodes;
  private static List<Topology.Node> nodes;
  private static int flightCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 1);
    cluster.nodes.stopAllNodes();
    nodes = cluster.cluster.getTopology().nodes();
    firstNode = createProxiedView(directory, "first", index -> index > 0);
    otherNodes = createProxiedView(directory, "others", index -> index == 0);
    firstNode.startNode(nodes.getFirst().name());
    otherNodes.startNode(nodes.get(1).name());
    otherNodes.startNode(nodes.get(2).name());
    waitUntilAllServe();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    firstNode.stopAllNodes();
    otherNodes.stopAllNodes();
    for (TcpProxy proxy : PEER_PROXIES) {
      proxy.close();
    }
  }

  @Test
  void watchOutlivesTokenAndRestartOfItsNode() throws Exception {
    Instant expiry = Instant.now().plusSeconds(8);
    Path tokenFile = Path.of(cluster.writeFile(cluster.signToken("watcher", expiry)));
    try (TcpProxy proxy = new TcpProxy(nodes.getFirst().apiPort());
        SkywayClient client = connectClient("watcher", 1)) {
      CompletableFuture<CommandResult> watch =
          client.callAsync(() ->
              cluster.runWithToken(
                  null,
                  "watch",
                  "--json",
                  "--after=start",
                  "--count=3",
                  "--token-file=" + tokenFile,
                  "--endpoint=" + getEndpoint(proxy)));
      List<String> ids = new ArrayList<>(List.of(submitFlight(client, "watcher").id().toString()));
      Thread.sleep(Instant.now().until(expiry.minusSeconds(3)));
      Files.move(
          Path.of(cluster.writeFile(cluster.signToken("watcher"))),
          tokenFile,
          StandardCopyOption.ATOMIC_MOVE);
      Thread.sleep(Instant.now().until(expiry.plusSeconds(2)));
      ids.add(submitFlight(client, "watcher").id().toString());
      restartNode(otherNodes, 1);
      restartNode(otherNodes, 2);
      restartNode(firstNode, 0);
      ids.add(submitFlight(client, "watcher").id().toString());

      assertThat(watch.join().exitCode()).as(watch.join().errors()).isZero();
      assertThat(watch.join().parseLines())
          .extracting(event -> event.at("/plan/id").asText())
          .isEqualTo(ids);
    }
  }

  @Test
  void isolatedNodeHidesNoWithdrawal(@TempDir Path backupDirectory) throws Exception {
    Plan flight = SecureCluster.createFlight("acme", "withdrawn", 10, 1, false);
    try (SkywayClient client = connectClient("acme", 0);
        Feed feed = client.openFeed(null);
        SkywayClient authority = connectClient("authority", 1)) {
      PlanId id = client.submitPlan(flight).id();
      authority.readPlan(id);
      PEER_PROXIES.forEach(proxy -> proxy.setCut(true));
      authority.submitPlan(Plan.ofCancellation("authority", "w", List.of(id)));

      CompletableFuture<PlanAnswer> read = client.callAsync(() -> client.readPlan(id));
      CompletableFuture<ClearanceAnswer> clearance =
          client.callAsync(() -> client.confirmClearance(id));
      CommandResult backup =
          cluster.runAs("authority", "backup", "--output=" + backupDirectory.resolve("backup"));
      assertThat(backup.output()).as(backup.errors()).contains(authority.readState().digest());
      assertThat(cluster.runAs("acme", "status", "--no-session", id.toString()).output())
          .startsWith("replaced");
      assertThat(read.join().active()).isFalse();
      assertThat(clearance.join().cleared()).isFalse();
      FeedEvent event = feed.takeEvent();
      while (event.type() != FeedEvent.Type.REPLACEMENT) {
        event = feed.takeEvent();
      }
      assertThat(event.replaced()).containsExactly(id);
      assertThatThrownBy(() -> client.submitPlan(flight)).isInstanceOf(InactivePlanException.class);
    } finally {
      PEER_PROXIES.forEach(proxy -> proxy.setCut(false));
      waitUntilAllServe();
    }
  }

  @Test
  void sharesOneConnectionAndReplacesItWhenItFallsSilent() throws Exception {
    String token = cluster.signToken("bulk");
    try (TcpProxy proxy = new TcpProxy(nodes.getFirst().apiPort());
        SkywayClient client =
            SkywayClient.connect(
                ClientConfig.of(List.of(getEndpoint(proxy)))
                    .withDiscovery(false)
                    .withCaCertificate(cluster.cluster.getSecurityFiles().getCaCertificate())
                    .withToken(() -> token))) {
      List<CompletableFuture<SubmitAnswer>> answers =
          IntStream.range(0, 300)
              .mapToObj(index ->
                  client.submitPlanAsync(
                      SecureCluster.createFlight("bulk", "a", 40 + index * 0.01, 1, false)))
              .toList();
      assertThat(answers).allMatch(answer -> answer.join().active());
      assertThat(proxy.getConnectionCount()).isOne();

      proxy.silenceConnections();

      assertThat(submitFlight(client, "bulk").active()).isTrue();
      assertThat(proxy.getConnectionCount()).isEqualTo(2);
    }
  }

  private static void restartNode(LocalCluster view, int nodeIndex) throws Exception {
    String name = nodes.get(nodeIndex).name();
    view.getProcess(name).requestStop();
    view.getProcess(name).waitForExit();
    view.startNode(name);
    waitUntilServing(nodeIndex);
  }

  private static void waitUntilAllServe() throws Exception {
    for (int index = 0; index < nodes.size(); index++) {
      waitUntilServing(index);
    }
  }

  private static void waitUntilServing(int nodeIndex) throws Exception {
    while (cluster
            .runAs(
                "probe",
                "flights",
                "--no-discovery",
                "--no-session",
                "--endpoint=" + cluster.getEndpoint(nodeIndex))
            .exitCode()
        != 0) {
      Thread.sleep(200);
    }
  }

  /**
   * Returns the cluster from a copy of its directory, in which some peer ports are those of
   * proxies.
   */
  private static LocalCluster createProxiedView(Path directory, String name, IntPredicate isProxied)
      throws IOException {
    List<Topology.Node> viewNodes = new ArrayList<>(nodes);
    for (int index : IntStream.range(0, nodes.size()).filter(isProxied).toArray()) {
      Topology.Node node = nodes.get(index);
      PEER_PROXIES.add(new TcpProxy(node.peerPort()));
      viewNodes.set(
          index,
          new Topology.Node(
              node.name(),
              node.region(),
              node.shard(),
              node.host(),
              PEER_PROXIES.getLast().getPort(),
              node.apiPort(),
              node.grpcPort()));
    }
    Path path = directory.resolve(name);
    DurableFiles.copyDirectory(cluster.cluster.getPath(), path);
    TopologyJson.writeFile(
        path.resolve("topology.json"),
        new Topology(cluster.cluster.getTopology().regions(), viewNodes));
    return new LocalCluster(ClusterDirectory.open(path), directory, List.of());
  }

  private static URI getEndpoint(TcpProxy proxy) {
    return URI.create("https://127.0.0.1:" + proxy.getPort());
  }

  private static SkywayClient connectClient(String operator, int nodeIndex) throws IOException {
    return SkywayClient.connect(cluster.createConfig(operator, nodeIndex));
  }

  private static SubmitAnswer submitFlight(SkywayClient client, String operator) {
    return client.submitPlan(
        SecureCluster.createFlight(operator, "a", 20 + flightCount++, 1, false));
  }
}
