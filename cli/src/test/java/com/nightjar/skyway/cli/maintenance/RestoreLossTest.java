package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.maintenance.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client that has seen more than a restored history is told so. */
@Timeout(300)
class RestoreLossTest {
  private final Plan flight = createFlight("lost", 0, TestCluster.createWindow());
  @TempDir private Path directory;

  @Test
  void reportsStoredSessionAfterRestoreToOtherAddresses() throws Exception {
    losePlan();
    try (TestCluster restored = restoreIntoNewCluster("source", "restored");
        SkywayClient client = connectWithSessionFile(restored)) {
      assertHistoryLost(client::readState);
    }
  }

  @Test
  void keepsStoredSessionWhenFirstNodeMoves() throws Exception {
    String session = losePlan();
    runCommand(
        0,
        "reconfigure",
        "addresses",
        getClusterOption("source"),
        "--topology=" + writeTopology(directory.resolve("moved.json"), 1, 1));
    try (TestCluster moved = startCluster("source");
        SkywayClient client = connectWithSessionFile(moved)) {
      assertThat(client.getSession().getToken()).isEqualTo(session);
    }
  }

  @Test
  void reportsFirstLossAfterSecondRestore() throws Exception {
    String session = losePlan();
    try (var _ = restoreIntoNewCluster("source", "first")) {
      writeBackup("first");
    }
    try (TestCluster second = restoreIntoNewCluster("first", "second")) {
      second.client.getSession().advanceToken(session);
      assertHistoryLost(second.client::readState);
    }
  }

  @Test
  void refusesLostSessionAndPositionInEveryCall() throws Exception {
    String session = losePlan();
    try (TestCluster restored = restoreIntoNewCluster("source", "restored")) {
      SkywayClient client = restored.client;
      List<ThrowingCallable> calls =
          List.of(
              () -> client.readJson("/v1/airspace", Object.class),
              () -> client.readJson("/v1/configuration", Object.class),
              () -> client.openFeed(null).close());
      for (ThrowingCallable call : calls) {
        client.getSession().advanceToken(session);
        assertHistoryLost(call);
      }
      Reservation reservation = flight.reservations().getFirst();
      byte[] area = new AreaRequest(reservation.cells(), reservation.window()).formatArea();
      Topology.Node node = restored.cluster.getTopology().nodes().getFirst();
      assertHistoryLost(
          () -> client.callNode(node, "/v1/active-plans?after=" + session, area, Object.class));
    }
  }

  @Test
  void endsOfflineBackupWhereFirstShardStopped() throws Exception {
    initializeCluster("source", 2);
    long firstStopMillis;
    try (TestCluster source = startCluster("source")) {
      source.client.submitPlan(flight);
      source.nodes.getProcess("r0-0").requestStop();
      source.nodes.getProcess("r0-0").waitForExit();
      firstStopMillis = System.currentTimeMillis();
      Thread.sleep(Duration.ofSeconds(3));
    }
    runCommand(
        0,
        "backup",
        getClusterOption("source"),
        "--data-root=" + directory.resolve("source/data"),
        "--output=" + directory.resolve("offline"));
    long through = new BackupFile(directory.resolve("offline")).getThrough();
    assertThat(Positions.getMicros(through) / 1_000).isLessThan(firstStopMillis + 1_500);
  }

  /** Returns the session of a plan that follows the backup of the cluster "source". */
  private String losePlan() throws Exception {
    initializeCluster("source", 1);
    try (TestCluster source = startCluster("source");
        SkywayClient client = connectWithSessionFile(source)) {
      writeBackup("source");
      return client.submitPlan(flight).session();
    }
  }

  private static void assertHistoryLost(ThrowingCallable call) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
  }

  private SkywayClient connectWithSessionFile(TestCluster cluster) {
    return SkywayClient.connect(
        cluster.clientConfig.withSessionFile(directory.resolve("sessions")));
  }

  private void initializeCluster(String name, int shardCount) throws IOException {
    runCommand(
        0,
        "init",
        "--insecure",
        "--topology=" + writeTopology(directory.resolve(name + ".json"), 1, shardCount),
        "--airspace=" + Files.writeString(directory.resolve("airspace.json"), "{}"),
        "--output=" + directory.resolve(name).resolve("cluster"));
  }

  private void writeBackup(String name) {
    runCommand(
        0, "backup", getClusterOption(name), "--output=" + directory.resolve(name + ".backup"));
  }

  private TestCluster restoreIntoNewCluster(String sourceName, String name) throws Exception {
    initializeCluster(name + "-template", 1);
    runCommand(
        0,
        "restore",
        getClusterOption(name + "-template"),
        "--backup=" + directory.resolve(sourceName + ".backup"),
        "--output=" + directory.resolve(name).resolve("cluster"),
        "--output-data-root=" + directory.resolve(name).resolve("data"));
    return startCluster(name);
  }

  private TestCluster startCluster(String name) throws Exception {
    return new TestCluster(directory.resolve(name), "");
  }

  private String getClusterOption(String name) {
    return "--cluster=" + directory.resolve(name).resolve("cluster");
  }
}
