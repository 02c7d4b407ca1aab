package com.nightjar.skyway.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class ForcedRecoveryTest {
  private static final String NODE_NAME = "r0-0";

  @TempDir Path directory;

  @Test
  void discardsPlansThatOnlyOnePartitionReachedOnceLogIsLost() throws Exception {
    ClusterDirectory clusterDirectory = TestCluster.createPartitionedCluster(directory);
    Window window = TestCluster.createWindow();
    try (TestCluster cluster = new TestCluster(directory, "")) {
      LocalCluster nodes = cluster.nodes;
      Path state = nodes.getDataDirectory(NODE_NAME).resolve("state");
      PlanId keptId = cluster.client.submitPlan(TestCluster.createFlight("kept", 0, window)).id();
      cluster.listPlans();
      nodes.stopAllNodes();
      DurableFiles.copyDirectory(state, directory.resolve("old"));
      nodes.startAllNodes();
      nodes.waitUntilHealthy();
      PlanId lostId = cluster.client.submitPlan(TestCluster.createFlight("lost", 1, window)).id();
      assertThat(cluster.listPlans()).hasSize(2);
      nodes.stopAllNodes();
      String otherStore =
          clusterDirectory.getShardMap().getHomePartition(lostId) == 0 ? "store-1" : "store";
      Directories.deleteTree(state.resolve("log"));
      Directories.deleteTree(state.resolve(otherStore));
      Files.move(directory.resolve("old").resolve(otherStore), state.resolve(otherStore));

      nodes.startAllNodes();
      TestCluster.waitForRecoveryState(
          cluster.clientConfig,
          clusterDirectory.getTopology().nodes().getFirst(),
          recovery -> {
            assertThat(recovery.voting()).isFalse();
            return recovery.detail().contains("--force-recovery");
          });
      nodes.stopAllNodes();
      nodes.startNode(NODE_NAME, "--force-recovery");
      nodes.waitUntilHealthy();

      assertThat(cluster.listPlans()).extracting(ListedPlan::id).containsExactly(keptId);
    }
  }
}
