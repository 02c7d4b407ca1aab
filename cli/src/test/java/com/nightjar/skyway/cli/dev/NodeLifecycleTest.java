package com.nightjar.skyway.cli.dev;

import static com.nightjar.skyway.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stops and damages the processes of one secure cluster. Each test ends with all nodes serving. */
@Timeout(300)
final class NodeLifecycleTest {
  private static final long CELL = 0x8926cb91287ffffL;

  @SuppressWarnings("TimeInStaticInitializer") // All tests share one cluster and its windows.
  private static final long START_SECONDS = Instant.now().getEpochSecond() + 3_600;

  @TempDir static Path directory;
  private static ClusterDirectory cluster;
  private static LocalCluster nodes;
  private static String token;
  private static final List<SubmitAnswer> answers = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, 3), 1, TestPorts.findFirstPort(3));
    cluster =
        ClusterDirectory.create(
            directory.resolve("cluster"),
            topology,
            airspace,
            ShardMap.createHashed(1, airspace),
            true);
    SecurityFiles files = cluster.getSecurityFiles();
    token =
        new TokenSigner(files.getTokenSigningKey())
            .signToken("acme", Set.of(Scope.values()), Instant.ofEpochSecond(START_SECONDS));
    Files.delete(files.getCaKey());
    Files.delete(files.getTokenSigningKey());
    nodes = new LocalCluster(cluster, directory, List.of());
    nodes.startAllNodes();
    nodes.waitUntilHealthy();
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    nodes.stopAllNodes();
  }

  @AfterEach
  void verifyEveryNodeHasEveryVerdict() throws Exception {
    nodes.waitUntilHealthy();
    submitPlans(0);
    List<String> digests = new ArrayList<>();
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      try (SkywayClient client = connectClient(nodeIndex)) {
        for (SubmitAnswer answer : answers) {
          assertThat(client.readPlan(answer.id()))
              .extracting("status", "position", "conflict")
              .containsExactly(answer.status(), answer.position(), answer.conflict());
        }
        StateAnswer state = client.readState();
        assertThat(state.admitted() + state.excluded()).isEqualTo(answers.size());
        digests.add(state.digest());
      }
    }
    assertThat(digests).containsOnly(digests.getFirst());
  }

  @Test
  void keepsAcknowledgedPlansWhenAllNodesAreKilled() throws IOException {
    submitPlans(1);
    cluster.getTopology().nodes().forEach(node -> nodes.getProcess(node.name()).killProcess());
    nodes.startAllNodes();
  }

  @Test
  void recoversFromPeersAfterLosingItsDisk() throws IOException {
    submitPlans(2);
    nodes.getProcess("los-angeles-0").killProcess();
    Files.move(nodes.getDataDirectory("los-angeles-0"), directory.resolve("lost"));
    submitPlans(0);
    nodes.startNode("los-angeles-0");
  }

  @Test
  void movesCorruptDataAsideAndRecoversAfterGracefulShutdown() throws Exception {
    submitPlans(1);
    nodes.getProcess("san-francisco-0").requestStop();
    nodes.getProcess("san-francisco-0").waitForExit();
    assertThat(Files.readAllLines(nodes.getLogFile("san-francisco-0")).getLast())
        .contains("stopped");
    Path dataDirectory = nodes.getDataDirectory("san-francisco-0");
    try (Stream<Path> files = Files.walk(dataDirectory.resolve("state/store"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "damaged");
      }
    }
    nodes.startNode("san-francisco-0");
    nodes.waitUntilHealthy();
    assertThat(dataDirectory.resolve("corrupt-1")).isDirectory();
  }

  @Test
  void acceptsPeerOfReplacedCertificateAuthorityWithoutRestart() throws Exception {
    nodes.getProcess("los-angeles-0").killProcess();
    SecurityFiles files = cluster.getSecurityFiles();

    CertificateAuthority.create(files, UUID.randomUUID())
        .issueNodeCertificates(cluster.getTopology());

    Files.delete(files.getCaKey());
    nodes.startNode("los-angeles-0");
  }

  @Test
  void bindsEveryPortToListenAddress() throws Exception {
    Topology.Node node = cluster.getTopology().nodes().getLast();
    nodes.getProcess(node.name()).killProcess();

    nodes.startNode(node.name(), "--listen-address=127.0.0.2");

    for (int port : List.of(node.peerPort(), node.apiPort(), node.grpcPort())) {
      while (!isListening("127.0.0.2", port)) {
        assertThat(isListening(node.host(), port)).isFalse();
        Thread.sleep(100);
      }
      assertThat(isListening(node.host(), port)).isFalse();
    }
    nodes.getProcess(node.name()).killProcess();
    nodes.startNode(node.name());
  }

  @Test
  void warmUpLeavesNoPlanOrFileBehind() throws Exception {
    nodes.getProcess("los-angeles-0").killProcess();
    nodes.startNode("los-angeles-0", "--warm-up-seconds=4");
    nodes.waitUntilHealthy();
    assertThat(nodes.getLogFile("los-angeles-0")).content().contains("warmed up");
    assertThat(nodes.getDataDirectory("los-angeles-0").resolve("warm-up")).doesNotExist();
  }

  @Test
  void shutsDownGracefullyWhileItVotesDuringWarmUp() throws Exception {
    Topology.Node node = cluster.getTopology().nodes().getLast();
    nodes.getProcess(node.name()).killProcess();
    waitForLastNode(/* isVotingExpected= */ false);
    Files.delete(nodes.getLogFile(node.name()));
    nodes.startNode(node.name(), "--warm-up-seconds=600");
    waitForLastNode(/* isVotingExpected= */ true);
    nodes.getProcess(node.name()).requestStop();
    nodes.getProcess(node.name()).waitForExit();
    nodes.startNode(node.name());
    assertThat(nodes.getLogFile(node.name())).content().contains("shutting down");
  }

  @Test
  void refusesDataDirectoryOfRunningNode() {
    assertThat(
            runCommand(
                    "node",
                    "--cluster",
                    cluster.getPath(),
                    "--name",
                    "seattle-0",
                    "--data",
                    nodes.getDataDirectory("seattle-0"))
                .errors())
        .contains("is in use by another process");
  }

  private static void waitForLastNode(boolean isVotingExpected) throws InterruptedException {
    Topology.Node observer = cluster.getTopology().nodes().getFirst();
    try (SkywayClient client = connectClient(0)) {
      while (client
              .readNodeStatus(observer)
              .at("/replication/streams/2/is_owner_timely")
              .asBoolean()
          != isVotingExpected) {
        Thread.sleep(50);
      }
    }
  }

  private static boolean isListening(String host, int port) throws IOException {
    try (var _ = new Socket(host, port)) {
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }

  /** Files three plans of 2 units in a new slot whose capacity is 4. */
  private static void submitPlans(int nodeIndex) {
    long startSeconds = START_SECONDS + 60L * answers.size();
    var reservation =
        new Reservation(CellSet.of(CELL), 1, Window.ofSeconds(startSeconds, startSeconds + 1));
    try (SkywayClient client = connectClient(nodeIndex)) {
      for (PlanStatus expected :
          List.of(PlanStatus.ADMITTED, PlanStatus.ADMITTED, PlanStatus.EXCLUDED)) {
        String reference = "plan-" + answers.size();
        answers.add(
            client.submitPlan(
                new Plan(
                    "acme",
                    reference,
                    2,
                    Noise.SILENT,
                    false,
                    List.of(reservation),
                    List.of(),
                    List.of())));
        assertThat(answers.getLast().status()).isEqualTo(expected);
      }
    }
  }

  private static SkywayClient connectClient(int nodeIndex) {
    Topology.Node node = cluster.getTopology().nodes().get(nodeIndex);
    SkywayClient client =
        SkywayClient.connect(
            ClientConfig.of(List.of(ClientConfig.createEndpoint(node, true)))
                .withCaCertificate(cluster.getSecurityFiles().getCaCertificate())
                .withToken(() -> token)
                .withDiscovery(false));
    answers.forEach(answer -> client.getSession().advanceToken(answer.session()));
    return client;
  }
}
