package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Outages of a secure cluster of three processes, and the commands that end them. */
@Timeout(150)
final class RecoveryCommandsTest {
  private final Window window = TestCluster.createWindow();

  @TempDir Path directory;
  private ClusterDirectory cluster;
  private LocalCluster nodes;
  private String token;
  private int planCount;

  @BeforeEach
  void createCluster() throws IOException {
    Path topology = TestCluster.writeTopology(directory.resolve("topology.json"), 3, 1);
    Path airspace = Files.writeString(directory.resolve("airspace.json"), "{}");
    Path output = directory.resolve("cluster");
    runCommand(0, "init", "--topology", topology, "--airspace", airspace, "--output", output);
    cluster = ClusterDirectory.open(output);
    nodes = new LocalCluster(cluster, directory, List.of());
    token = createToken("plans,authority,recovery");
  }

  @AfterEach
  void stopCluster() throws InterruptedException {
    nodes.stopAllNodes();
  }

  @Test
  void startsAndSurvivesRestartsWithOneRegionDown() throws Exception {
    startNodes("skyway cluster bootstrap", 0, 1);
    assertThat(runClusterCommand(1, "attest")).contains("r0-0, r1-0 are empty");
    assertThat(runClusterCommand(0, "bootstrap")).contains("voting now: r0-0, r1-0");
    nodes.startNode("r2-0");
    nodes.waitUntilHealthy();

    nodes.getProcess("r2-0").killProcess();
    assertThat(submitFlight(1, 0)).isEqualTo(PlanStatus.ADMITTED);
    nodes.getProcess("r1-0").requestStop();
    nodes.getProcess("r1-0").waitForExit();
    TestCluster.eraseRestartRecords(cluster);
    nodes.startNode("r1-0");
    waitUntil(1, RecoveryAnswer::voting);
    assertThat(submitFlight(1, 0)).isEqualTo(PlanStatus.EXCLUDED);
    assertThat(submitFlight(0, 1)).isEqualTo(PlanStatus.ADMITTED);

    nodes.getProcess("r0-0").killProcess();
    nodes.getProcess("r1-0").killProcess();
    TestCluster.eraseRestartRecords(cluster);
    startNodes("skyway cluster attest", 0, 1);
    assertThat(runClusterCommand(1, "bootstrap")).contains("has run before");
    // Like a paused process, this socket accepts connections only in the kernel.
    try (var _ = new ServerSocket(getNode(2).apiPort(), 50, InetAddress.getLoopbackAddress())) {
      assertThat(runClusterCommand(1, "attest")).contains("r2-0 do not answer, but still hold");
    }
    assertThat(runClusterCommand(0, "attest", "--dry-run")).contains("are stopped: r2-0");
    assertThatThrownBy(() -> submitStatement(new RecoveryStatement.CurrentDisk("0".repeat(16))))
        .hasMessageContaining("another incarnation");
    token = createToken("plans,read,authority,configuration");
    assertThat(runClusterCommand(1, "attest")).contains("expected scope recovery");
    token = createToken("plans,authority,recovery");
    assertThat(runClusterCommand(0, "attest")).contains("voting now: r0-0, r1-0");
    assertThat(submitFlight(0, 1)).isEqualTo(PlanStatus.EXCLUDED);

    assertThat(runClusterCommand(1, "confirm-time", "2020-01-01T00:00:00Z"))
        .contains("differ from the stated time");
    assertThat(runClusterCommand(0, "confirm-time", Instant.now())).contains("no lag on 2 nodes");
  }

  @Test
  void waitsWhenBothCopiesOfAcknowledgedPlanAreLost() throws Exception {
    nodes.startAllNodes();
    nodes.waitUntilHealthy();
    nodes.getProcess("r2-0").killProcess();
    assertThat(submitFlight(0, 0)).isEqualTo(PlanStatus.ADMITTED);
    nodes.stopAllNodes();
    Files.move(nodes.getDataDirectory("r0-0"), directory.resolve("lost"));
    try (Stream<Path> files = Files.walk(nodes.getDataDirectory("r1-0").resolve("state"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, "damaged");
      }
    }

    startNodes(
        "(waiting with data: r2-0; data missing or corrupt: r0-0, r1-0); too few disks", 0, 1, 2);
    assertThat(runClusterCommand(1, "attest")).contains("r0-0, r1-0 are empty");
    assertThat(runClusterCommand(1, "bootstrap")).contains("has run before");
    Duration timeout = Duration.ofSeconds(5);
    try (SkywayClient client =
        SkywayClient.connect(createConfig(2).withTimeouts(timeout, timeout))) {
      assertThatThrownBy(() -> client.submitPlan(TestCluster.createFlight("rival", 0, window)))
          .hasMessageContaining("too few disks");
    }
  }

  @Test
  void waitsWhileNoDataVolumeIsMounted() throws Exception {
    for (int region = 0; region < 3; region++) {
      // The mount point of a separate log disk does not prevent a first start.
      Files.createDirectories(
          nodes.getDataDirectory(getNode(region).name()).resolve("state/log/lost+found"));
    }
    nodes.startAllNodes();
    nodes.waitUntilHealthy();
    assertThat(submitFlight(0, 0)).isEqualTo(PlanStatus.ADMITTED);
    nodes.stopAllNodes();
    Path dataRoot = directory.resolve("data");
    Path volumes = Files.move(dataRoot, directory.resolve("volumes"));

    startNodes("data missing or corrupt: r0-0, r1-0, r2-0", 0, 1, 2);
    assertThat(runClusterCommand(1, "bootstrap")).contains("has run before");

    nodes.stopAllNodes();
    Directories.deleteTree(dataRoot);
    Files.move(volumes, dataRoot);
    nodes.startAllNodes();
    nodes.waitUntilHealthy();
    assertThat(submitFlight(1, 0)).isEqualTo(PlanStatus.EXCLUDED);
  }

  /** The manifest of an earlier release has no deadline. */
  @Test
  void needsBootstrapWithoutFirstStartDeadline() throws Exception {
    Path manifest = cluster.getPath().resolve("cluster.json");
    Files.writeString(
        manifest, Files.readString(manifest).replaceAll("\"first_start_deadline\"[^,]*,", ""));
    startNodes("r0-0, r1-0, r2-0); nothing proves that the cluster is new", 0, 1, 2);
    assertThat(runClusterCommand(0, "bootstrap")).contains("voting now");
    assertThat(submitFlight(0, 0)).isEqualTo(PlanStatus.ADMITTED);
  }

  private String createToken(String scopes) {
    return runCommand(
            0, "token", "--cluster", cluster.getPath(), "--operator", "acme", "--scope", scopes)
        .strip();
  }

  private String runClusterCommand(int expectedExitCode, Object... arguments) {
    List<Object> command = new ArrayList<>(List.of("cluster"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--cluster", cluster.getPath(), "--token", token, "--no-session"));
    return runCommand(expectedExitCode, command.toArray());
  }

  /** Starts the nodes, and waits until each reports {@code expectedDetail}. */
  private void startNodes(String expectedDetail, int... regions) throws Exception {
    for (int region : regions) {
      nodes.startNode(getNode(region).name());
    }
    for (int region : regions) {
      waitUntil(region, state -> state.detail().contains(expectedDetail));
    }
  }

  private void waitUntil(int region, Predicate<RecoveryAnswer> condition)
      throws InterruptedException {
    TestCluster.waitForRecoveryState(createConfig(region), getNode(region), condition);
  }

  private void submitStatement(RecoveryStatement statement) {
    try (SkywayClient client = SkywayClient.connect(createConfig(0))) {
      client.submitStatement(getNode(0), statement);
    }
  }

  private PlanStatus submitFlight(int region, int cellIndex) {
    try (SkywayClient client = SkywayClient.connect(createConfig(region))) {
      return client
          .submitPlan(TestCluster.createFlight("plan-" + planCount++, cellIndex, window))
          .status();
    }
  }

  private ClientConfig createConfig(int region) {
    return ClientConfig.of(List.of(ClientConfig.createEndpoint(getNode(region), true)))
        .withCaCertificate(cluster.getSecurityFiles().getCaCertificate())
        .withToken(() -> token)
        .withDiscovery(false);
  }

  private Topology.Node getNode(int region) {
    return cluster.getTopology().nodes().get(region);
  }
}
