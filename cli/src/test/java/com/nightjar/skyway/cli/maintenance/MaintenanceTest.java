package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createCancellation;
import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs the maintenance commands on secure clusters of real node processes. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(180)
class MaintenanceTest {
  private static final int FLIGHT_COUNT = 10;

  private final Window window = TestCluster.createWindow();
  @TempDir private Path directory;
  private Path clusterDirectory;
  private Path dataRoot;
  private Path successor;
  private String token;

  @BeforeEach
  void createCluster() throws IOException {
    clusterDirectory = directory.resolve("cluster");
    dataRoot = directory.resolve("data");
    successor = directory.resolve("successor");
    runCommand(
        0,
        "init",
        "--topology=" + writeTopology(directory.resolve("topology.json"), 1, 1),
        "--airspace=" + Files.writeString(directory.resolve("airspace.json"), "{}"),
        "--output=" + clusterDirectory);
    token = signToken();
  }

  @Test
  void restoreOfOnlineBackupInOneRegionSeedsTheOtherRegions() throws Exception {
    Path backup = directory.resolve("backup");
    List<ListedPlan> plans;
    String digest;
    String lostSession;
    try (TestCluster source = new TestCluster(directory, token)) {
      submitTraffic(source.client);
      plans = source.listPlans();
      digest = source.client.readState().digest();
      assertThat(
              runCommand(
                  0,
                  "backup",
                  "--cluster=" + clusterDirectory,
                  "--token=" + token,
                  "--output=" + backup))
          .contains("11 admitted, 10 excluded", digest);
      lostSession = source.client.submitPlan(createFlight("lost", 0, window)).session();
    }
    Path topology = writeTopology(directory.resolve("new.json"), 3, 1);
    buildSuccessor(0, "restore", "--backup=" + backup, "--topology=" + topology, "--region=r0");

    assertThat(successor.resolve("data").toFile().list()).containsExactly("r0-0");
    assertSuccessorWaitsWithoutItsData();
    try (TestCluster target = new TestCluster(successor, token)) {
      SkywayClient client = target.client;
      assertSuccessorContinues(target, plans, digest);

      assertThat(client.getSession().getToken()).isGreaterThan(lostSession);
      assertHistoryLost(() -> client.listPlans(lostSession, 1, false));
      assertHistoryLost(() -> client.readJson("/v1/feed?after=" + lostSession, Object.class));
      try (SkywayClient oldClient =
          SkywayClient.connect(
              target.clientConfig.withSessionFile(directory.resolve("sessions")))) {
        oldClient.getSession().advanceToken(plans.getLast().position());
        assertThat(oldClient.readState().admitted()).isPositive();
        oldClient.getSession().advanceToken(lostSession);
        assertHistoryLost(oldClient::readState);
        oldClient.getSession().advanceToken(lostSession);
        assertHistoryLost(() -> submitFlight(oldClient, "after-restore", 0));
      }
    }
  }

  @Test
  void restoresChainOfIncrementalBackupsAndNamesBrokenLinks() throws Exception {
    Path backups = directory.resolve("backups");
    List<ListedPlan> plans;
    String digest;
    try (TestCluster source = new TestCluster(directory, token)) {
      submitFlight(source.client, "first-0", 0);
      runBackup(0, backups.resolve("full"));
      submitTraffic(source.client);
      runBackup(0, backups.resolve("second"), "--since=" + backups.resolve("full"));
      runBackup(0, backups.resolve("last"), "--since=" + backups.resolve("second"));
      plans = source.listPlans();
      digest = source.client.readState().digest();
    }
    assertThat(Files.size(backups.resolve("last")))
        .isLessThan(Files.size(backups.resolve("second")) / 2);

    assertThat(
            buildSuccessor(
                1,
                "restore",
                "--backup=" + backups.resolve("full"),
                "--backup=" + backups.resolve("last")))
        .contains(
            backups.resolve("full") + " ends", backups.resolve("last") + " starts", "missing");
    buildSuccessor(0, "restore", "--backup=" + backups);

    try (TestCluster target = new TestCluster(successor, token)) {
      assertSuccessorContinues(target, plans, digest);
      runCommand(
          0,
          "backup",
          "--cluster=" + successor.resolve("cluster"),
          "--token=" + token,
          "--output=" + directory.resolve("foreign"));
    }
    try (TestCluster _ = new TestCluster(directory, token)) {
      assertThat(runBackup(1, backups.resolve("wrong"), "--since=" + directory.resolve("foreign")))
          .contains(directory.resolve("foreign") + ", which must be a backup of this cluster");
      assertThat(backups.resolve("wrong")).doesNotExist();
    }
  }

  @Test
  void reshardKeepsEverythingAndRefusesRunningOrUnsettledData() throws Exception {
    Path topology = writeTopology(directory.resolve("new.json"), 1, 3);
    Object[] reshard = {"reshard", "--data-root=" + dataRoot, "--topology=" + topology};
    try (TestCluster source = new TestCluster(directory, token)) {
      submitTraffic(source.client);
      assertThat(buildSuccessor(1, reshard)).contains("is in use by another process");
      source.nodes.getProcess("r0-0").killProcess();
    }
    // The state after a crash that preceded the first checkpoint.
    Path store = dataRoot.resolve("r0-0/state/store");
    Files.move(store, directory.resolve("checkpointed-store"));
    Files.createDirectory(store);
    assertThat(buildSuccessor(1, reshard)).contains("acknowledged plans may be missing");
    Files.move(store, directory.resolve("empty-store"));
    Files.move(directory.resolve("checkpointed-store"), store);

    List<ListedPlan> plans;
    String digest;
    try (TestCluster source = new TestCluster(directory, token)) {
      plans = waitForPlans(source);
      digest = source.client.readState().digest();
    }
    assertThat(buildSuccessor(0, reshard)).contains("shards: 3", digest);
    try (TestCluster target = new TestCluster(successor, token)) {
      assertSuccessorContinues(target, plans, digest);
    }
  }

  @Test
  void raisedCapacityAppliesToNewPlansOnly() throws Exception {
    String digest;
    try (TestCluster source = new TestCluster(directory, token)) {
      submitTraffic(source.client);
      digest = source.client.readState().digest();
    }
    Path backup = directory.resolve("backup");
    assertThat(
            runCommand(
                0,
                "backup",
                "--cluster=" + clusterDirectory,
                "--data-root=" + dataRoot,
                "--output=" + backup))
        .contains(digest);
    Path airspace = Files.writeString(directory.resolve("new.json"), "{\"default_capacity\": 8}");
    buildSuccessor(
        0, "reconfigure", "airspace", "--data-root=" + dataRoot, "--airspace=" + airspace);

    try (TestCluster target = new TestCluster(successor, token)) {
      assertThat(target.client.readState().digest()).isEqualTo(digest);
      assertThat(submitFlight(target.client, "second-1", 1)).isEqualTo(PlanStatus.EXCLUDED);
      assertThat(submitFlight(target.client, "third", 1)).isEqualTo(PlanStatus.ADMITTED);
      assertThat(submitFlight(target.client, "fourth", 1)).isEqualTo(PlanStatus.EXCLUDED);
    }
  }

  @Test
  void newAddressesAndKeysKeepTheData() throws Exception {
    try (TestCluster source = new TestCluster(directory, token)) {
      assertThat(submitFlight(source.client, "first", 0)).isEqualTo(PlanStatus.ADMITTED);
    }
    String clusterOption = "--cluster=" + clusterDirectory;
    Path topology = writeTopology(directory.resolve("new.json"), 1, 2);
    assertThat(runCommand(1, "reconfigure", "addresses", clusterOption, "--topology=" + topology))
        .contains("use 'skyway layout change'");
    Path certificate = new SecurityFiles(clusterDirectory).getNodeCertificate("r0-0");
    String oldCertificate = Files.readString(certificate);
    runCommand(0, "reconfigure", "certificates", clusterOption);
    assertThat(Files.readString(certificate)).isNotEqualTo(oldCertificate);
    runCommand(0, "reconfigure", "token-keys", clusterOption);
    runCommand(0, "reconfigure", "token-keys", clusterOption, "--revoke-earlier");
    Files.writeString(
        topology,
        Files.readString(writeTopology(topology, 1, 1)).replace("127.0.0.1", "localhost"));
    runCommand(0, "reconfigure", "addresses", clusterOption, "--topology=" + topology);

    try (TestCluster target = new TestCluster(directory, signToken())) {
      assertThat(target.cluster.getTopology()).isEqualTo(TopologyJson.readFile(topology));
      assertThat(submitFlight(target.client, "second", 0)).isEqualTo(PlanStatus.EXCLUDED);
      assertThat(
              runCommand(1, "backup", clusterOption, "--token=" + token, "--output=" + successor))
          .contains("token");
    }
  }

  @Test
  void backupRefusesMinorityWhetherRunningOrBesideEmptiedDisks() throws Exception {
    String clusterOption = "--cluster=" + successor.resolve("cluster");
    String outputOption = "--output=" + directory.resolve("backup");
    runCommand(
        0,
        "init",
        "--insecure",
        "--topology=" + writeTopology(directory.resolve("new.json"), 3, 1),
        "--airspace=" + directory.resolve("airspace.json"),
        "--output=" + successor.resolve("cluster"));
    List<String> peerNames = List.of("r1-0", "r2-0");
    try (TestCluster source = new TestCluster(successor, "")) {
      assertThat(submitFlight(source.client, "first", 0)).isEqualTo(PlanStatus.ADMITTED);
      peerNames.forEach(name -> source.nodes.getProcess(name).killProcess());
      runCommand(1, "backup", clusterOption, outputOption, "--timeout-s=3");
    }
    for (String name : peerNames) {
      Path state = successor.resolve("data").resolve(name).resolve("state");
      Files.move(state, directory.resolve(name));
      Files.createDirectories(state.resolve("log"));
    }
    assertThat(
            runCommand(
                1,
                "backup",
                clusterOption,
                outputOption,
                "--data-root=" + successor.resolve("data")))
        .contains("1 logs of shard 0 have completed a recovery");
  }

  private void assertSuccessorWaitsWithoutItsData() throws Exception {
    LocalCluster nodes =
        new LocalCluster(
            ClusterDirectory.open(successor.resolve("cluster")),
            directory.resolve("mistyped"),
            List.of());
    try {
      nodes.startAllNodes();
      String log = "";
      while (!log.contains("waiting for a snapshot") && !log.contains("\"serving\"")) {
        Thread.sleep(100);
        log = Files.readString(nodes.getLogFile("r0-0"));
      }
      assertThat(log).doesNotContain("\"serving\"");
    } finally {
      nodes.stopAllNodes();
    }
  }

  private String runBackup(int expectedExitCode, Path output, Object... options) {
    Stream<String> arguments =
        Stream.of(
            "backup", "--cluster=" + clusterDirectory, "--token=" + token, "--output=" + output);
    return runCommand(expectedExitCode, Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private String signToken() throws IOException {
    return new TokenSigner(new SecurityFiles(clusterDirectory).getTokenSigningKey())
        .signToken("acme", Set.of(Scope.values()), Instant.now().plusSeconds(3600));
  }

  private String buildSuccessor(int expectedExitCode, Object... arguments) {
    Stream<String> options =
        Stream.of(
            "--cluster=" + clusterDirectory,
            "--output=" + successor.resolve("cluster"),
            "--output-data-root=" + successor.resolve("data"));
    return runCommand(expectedExitCode, Stream.concat(Stream.of(arguments), options).toArray());
  }

  /** Fills each pair of cells, adds an excluded plan for each, and cancels the first flight. */
  private void submitTraffic(SkywayClient client) {
    for (int index = 0; index < FLIGHT_COUNT; index++) {
      assertThat(submitFlight(client, "first-" + index, index)).isEqualTo(PlanStatus.ADMITTED);
      assertThat(submitFlight(client, "second-" + index, index)).isEqualTo(PlanStatus.EXCLUDED);
    }
    assertThat(cancelFlight(client, 0)).isEqualTo(PlanStatus.ADMITTED);
  }

  private static List<ListedPlan> waitForPlans(TestCluster source) {
    long micros = TimeUnit.MILLISECONDS.toMicros(Instant.now().toEpochMilli());
    source
        .client
        .getSession()
        .advanceToken(Positions.formatPosition(Positions.createPosition(micros, 0)));
    return source.listPlans();
  }

  private static void assertHistoryLost(Runnable request) {
    assertThatThrownBy(request::run).extracting("code").isEqualTo(ErrorCode.HISTORY_LOST);
  }

  private void assertSuccessorContinues(TestCluster target, List<ListedPlan> plans, String digest) {
    SkywayClient client = target.client;
    assertThat(target.listPlans()).hasSize(2 * FLIGHT_COUNT + 1).isEqualTo(plans);
    assertThat(client.readState().digest()).isEqualTo(digest);
    assertThat(client.submitPlan(plans.get(1).plan()).position())
        .isEqualTo(plans.get(1).position());
    assertThat(submitFlight(client, "in-released-cells", 0)).isEqualTo(PlanStatus.ADMITTED);
    for (int index = 1; index < FLIGHT_COUNT; index++) {
      assertThat(submitFlight(client, "third", index)).isEqualTo(PlanStatus.EXCLUDED);
      assertThat(cancelFlight(client, index)).isEqualTo(PlanStatus.ADMITTED);
      assertThat(submitFlight(client, "fourth", index)).isEqualTo(PlanStatus.ADMITTED);
    }
  }

  private PlanStatus submitFlight(SkywayClient client, String reference, int index) {
    return client.submitPlan(createFlight(reference, index, window)).status();
  }

  private PlanStatus cancelFlight(SkywayClient client, int index) {
    PlanId target = client.computePlanId(createFlight("first-" + index, index, window));
    return client.submitPlan(createCancellation(target)).status();
  }
}
