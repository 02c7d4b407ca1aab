package com.nightjar.skyway.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose log is gone must not take its group for a new one. */
@Timeout(300)
final class LostLogTest {
  private static final String NODE_NAME = "r0-0";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void erasedShardWaitsBecauseAnotherRemembersIt(boolean isOtherShardDown, boolean isUpgrade)
      throws Exception {
    Path topology = TestCluster.writeTopology(directory.resolve("topology.json"), 1, 2);
    Path airspace = Files.writeString(directory.resolve("airspace.json"), "{}");
    TestCluster.runCommand(
        0,
        "init",
        "--insecure",
        "--topology",
        topology,
        "--airspace",
        airspace,
        "--output",
        directory.resolve("cluster"));
    try (TestCluster cluster = new TestCluster(directory, "")) {
      Path file = cluster.nodes.getDataDirectory(NODE_NAME).resolve("started-shards");
      while (Files.notExists(file) || !BitSet.valueOf(Files.readAllBytes(file)).get(1)) {
        Thread.sleep(100);
      }
      cluster.nodes.getProcess("r0-1").killProcess();
      Directories.deleteTree(cluster.nodes.getDataDirectory("r0-1"));
      TestCluster.eraseStartMarkers(cluster.cluster, "r0-1");
      if (isOtherShardDown) {
        cluster.nodes.getProcess(NODE_NAME).requestStop();
        cluster.nodes.getProcess(NODE_NAME).waitForExit();
      }
      if (isUpgrade) {
        // Formats 1 and 2 lack the file.
        Files.delete(file);
        Files.deleteIfExists(file.resolveSibling("started-shards.checked"));
      }
      cluster.nodes.startNode("r0-1");
      if (isOtherShardDown) {
        TestCluster.waitForRecoveryState(
            cluster.clientConfig,
            cluster.cluster.getTopology().nodes().getLast(),
            recovery -> {
              assertThat(recovery.voting()).isFalse();
              return recovery.detail().contains("every node of the other shards");
            });
        cluster.nodes.startNode(NODE_NAME);
      }
      TestCluster.waitForRecoveryState(
          cluster.clientConfig,
          cluster.cluster.getTopology().nodes().getLast(),
          recovery -> {
            assertThat(recovery.voting()).isFalse();
            return recovery.detail().contains("skyway salvage");
          });
    }
  }

  /** A directory of format 2 has no {@code log-used}, so only its stores show the loss. */
  @ParameterizedTest
  @ValueSource(strings = {"state", "state/log log-used"})
  void waitsAndRefusesBootstrap(String erasedPaths) throws Exception {
    ClusterDirectory clusterDirectory = TestCluster.createPartitionedCluster(directory, 1);
    try (TestCluster cluster = new TestCluster(directory, "")) {
      cluster.client.submitPlan(TestCluster.createFlight("first", 0, TestCluster.createWindow()));
      cluster.nodes.stopAllNodes();
      for (String path : erasedPaths.split(" ", -1)) {
        Directories.deleteTree(cluster.nodes.getDataDirectory(NODE_NAME).resolve(path));
      }
      for (int startCount = 0; startCount < 2; startCount++) {
        cluster.nodes.startAllNodes();
        TestCluster.waitForRecoveryState(
            cluster.clientConfig,
            clusterDirectory.getTopology().nodes().getFirst(),
            recovery -> {
              assertThat(recovery.voting()).isFalse();
              return recovery.detail().contains("skyway salvage");
            });
        assertThat(
                TestCluster.runCommand(
                    1,
                    "cluster",
                    "bootstrap",
                    "--cluster",
                    clusterDirectory.getPath(),
                    "--no-session"))
            .contains("has run before");
        cluster.nodes.stopAllNodes();
      }
    }
  }
}
