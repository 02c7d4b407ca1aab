package com.nightjar.skyway.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lost disks and interrupted commands in the layout changes of real secure nodes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class LayoutFaultClusterTest {
  private static final String NEW_NODES = "copy the cluster directory";
  private static final ChangingCluster.Action INTERRUPT_COMMAND =
      () -> Thread.currentThread().interrupt();

  private final long startSeconds = Instant.now().getEpochSecond() + 3600;
  private final Window window = Window.ofSeconds(startSeconds, startSeconds + 60);
  @TempDir Path directory;
  private ChangingCluster cluster;
  private String firstName;

  @BeforeEach
  void startOneRegion() throws Exception {
    cluster = new ChangingCluster(directory, 1);
    firstName = cluster.getName(0, 0);
    cluster.waitUntilHealthy();
  }

  @AfterEach
  void stopCluster() throws InterruptedException {
    cluster.stopAllNodes();
  }

  @Test
  void erasedFirstNodeWaitsForRegionsThatWereAdded() throws Exception {
    assertThat(submitFlight("first")).isEqualTo(PlanStatus.ADMITTED);
    addRegions(0, Map.of(NEW_NODES, this::startAddedNodes));
    cluster.stopAllNodes();
    Directories.deleteTree(cluster.getDataDirectory(firstName));

    cluster.startNode(firstName);
    assertThat(readFirstResponse(LayoutStep.PATH, ClusterLayouts.class).current().generation())
        .isEqualTo(1);
    String incarnation = readFirstResponse("/v1/recovery", RecoveryAnswer.class).incarnation();
    try (SkywayClient client = connectToFirstNode()) {
      assertThatThrownBy(() ->
              client.submitStatement(getFirstNode(), new RecoveryStatement.NewCluster(incarnation)))
          .hasMessageContaining("has run before");
    }
    startAddedNodes();
    cluster.waitUntilHealthy();
    assertThat(submitFlight("rival")).isEqualTo(PlanStatus.EXCLUDED);
  }

  @Test
  void firstNodeWithOnlyItsOriginalFilesLearnsLayoutFromUnknownPeers() throws Exception {
    Path copy = directory.resolve("cluster-" + firstName);
    DurableFiles.copyDirectory(copy, directory.resolve("original"));
    assertThat(submitFlight("first")).isEqualTo(PlanStatus.ADMITTED);
    addRegions(0, Map.of(NEW_NODES, this::startAddedNodes));
    rebuildFirstNode(copy);
    assertThat(readFirstResponse(LayoutStep.PATH, ClusterLayouts.class).current().generation())
        .isEqualTo(1);
    cluster.waitUntilHealthy();
    assertThat(submitFlight("rival")).isEqualTo(PlanStatus.EXCLUDED);
  }

  @Test
  void rebuiltShardMakesNoFirstStartBesideAddedShard() throws Exception {
    Path copy = directory.resolve("cluster-" + firstName);
    DurableFiles.copyDirectory(copy, directory.resolve("original"));
    cluster.runLayoutCommand(
        0,
        Map.of(NEW_NODES, () -> cluster.startNode(cluster.getName(0, 1))),
        "layout",
        "change",
        "--topology",
        cluster.writeTopology(2, 0));
    rebuildFirstNode(copy);

    RecoveryAnswer recovery;
    do {
      recovery = readFirstResponse("/v1/recovery", RecoveryAnswer.class);
      assertThat(recovery.voting()).isFalse();
    } while (!recovery.detail().contains("skyway salvage"));
  }

  @Test
  void nodeThatMissedChangeKeepsOldDataUntilItHasNewCopy() throws Exception {
    addRegions(0, Map.of(NEW_NODES, this::startAddedNodes));
    Path oldData =
        new NodeDirectory(cluster.getDataDirectory(firstName))
            .getGenerationPath(
                ClusterDirectory.open(cluster.clusterDirectory).getLayouts().current());
    cluster.getProcess(firstName).killProcess();
    runCommand("layout", "change", "--partitions", 1);
    cluster.stopAllNodes();
    for (int region : List.of(1, 2)) {
      Directories.deleteTree(cluster.getDataDirectory(cluster.getName(region, 0)));
    }

    startAddedNodes();
    cluster.startNode(firstName);
    while (!readFirstResponse("/v1/recovery", RecoveryAnswer.class)
        .detail()
        .contains("none of them has run in this layout")) {
      Thread.sleep(200);
    }
    cluster.stopAllNodes();

    assertThat(oldData.resolve("state/store")).isDirectory();
  }

  @Test
  void waitsForLayoutFileThatNodeCannotWrite() throws Exception {
    Path copy = directory.resolve("cluster-" + firstName);
    // Unlike permissions, a file at the path of the node's directory also stops root.
    Path nodeDirectory =
        copy.resolve("nodes", firstName, ClusterDirectory.open(copy).getClusterId().toString());
    Directories.deleteTree(nodeDirectory);
    Files.createFile(nodeDirectory);
    addRegions(
        0,
        Map.of(
            NEW_NODES,
            this::startAddedNodes,
            "copy layout.json",
            () ->
                Files.copy(
                    cluster.clusterDirectory.resolve("layout.json"), copy.resolve("layout.json"))));
  }

  @Test
  void replacesLostNodeByOneWithItsAddress() throws Exception {
    addRegions(0, Map.of(NEW_NODES, this::startAddedNodes));
    String lostName = cluster.getName(2, 0);
    cluster.getProcess(lostName).killProcess();
    Path topology = cluster.writeTopology(1, 0, 1, 2);
    Files.writeString(topology, Files.readString(topology).replace(lostName, "replacement"));
    cluster.runLayoutCommand(
        0,
        Map.of(NEW_NODES, () -> cluster.startNode("replacement")),
        "layout",
        "change",
        "--topology",
        topology);
  }

  @Test
  void abortsChangeOfWhichOnlyOneNewNodeKnows() throws Exception {
    addRegions(1, Map.of(NEW_NODES, INTERRUPT_COMMAND));
    String addedName = cluster.getName(1, 0);
    cluster.startNode(addedName);
    while (runCommand("layout", "status").contains(addedName + ": no answer")) {
      Thread.sleep(200);
    }
    assertThat(runCommand("layout", "abort")).endsWith("The change is aborted.\n");
  }

  @Test
  void plansOtherPartitionsAfterInterruptedChangeHasCompleted() throws Exception {
    cluster.runLayoutCommand(
        1, Map.of("switching", INTERRUPT_COMMAND), "layout", "change", "--partitions", 2);
    while (readFirstResponse(LayoutStep.PATH, ClusterLayouts.class).successor() != null) {
      Thread.sleep(200);
    }
    assertThat(runCommand("layout", "change", "--partitions", 2, "--dry-run"))
        .isEqualTo("The change is complete.\n");
    runCommand("layout", "change", "--partitions", 1);
    assertThat(readFirstResponse(LayoutStep.PATH, ClusterLayouts.class).current().generation())
        .isEqualTo(2);
  }

  /** Restarts the node without data, and with the files in "original" as {@code copy}. */
  private void rebuildFirstNode(Path copy) throws IOException {
    cluster.getProcess(firstName).killProcess();
    Directories.deleteTree(cluster.getDataDirectory(firstName));
    Directories.deleteTree(copy);
    Files.move(directory.resolve("original"), copy);
    cluster.startNode(firstName);
  }

  private String runCommand(Object... words) throws IOException {
    return cluster.runLayoutCommand(0, Map.of(), words);
  }

  private void addRegions(int expectedExitCode, Map<String, ChangingCluster.Action> actionsByText)
      throws IOException {
    cluster.runLayoutCommand(
        expectedExitCode,
        actionsByText,
        "layout",
        "change",
        "--topology",
        cluster.writeTopology(1, 0, 1, 2));
  }

  private void startAddedNodes() throws IOException {
    cluster.startNode(cluster.getName(1, 0));
    cluster.startNode(cluster.getName(2, 0));
  }

  private Topology.Node getFirstNode() throws IOException {
    return cluster.openTarget().topology().nodes().getFirst();
  }

  private SkywayClient connectToFirstNode() throws IOException {
    return SkywayClient.connect(cluster.openTarget().createNodeConfig(0, "administrator"));
  }

  /** Returns the first node's first answer, once its API is open. */
  private <T> T readFirstResponse(String path, Class<T> type) throws Exception {
    while (true) {
      try (SkywayClient client = connectToFirstNode()) {
        return client.callNode(getFirstNode(), path, null, type);
      } catch (RequestException error) {
        assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      Thread.sleep(100);
    }
  }

  /** Submits a flight that fills one cell, in the same window at each call. */
  private PlanStatus submitFlight(String reference) throws IOException {
    int capacity = Math.toIntExact(cluster.openTarget().airspace().getConfig().defaultCapacity());
    List<Reservation> reservations =
        List.of(new Reservation(CellSet.of(0x891f1d48177ffffL), 1, window));
    try (SkywayClient client = connectToFirstNode()) {
      return client
          .submitPlan(
              new Plan(
                  "administrator",
                  reference,
                  capacity,
                  60,
                  false,
                  reservations,
                  List.of(),
                  List.of()))
          .status();
    }
  }
}
