package com.nightjar.skyway.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Changes the layout of real secure nodes under load. Each test continues with the same cluster.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 3, unit = TimeUnit.MINUTES)
final class LayoutChangeClusterTest {
  private static final String NEW_NODES = "copy the cluster directory";
  private static final ChangingCluster.Action INTERRUPT_COMMAND =
      () -> Thread.currentThread().interrupt();

  @TempDir private static Path directory;
  private static ChangingCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new ChangingCluster(directory);
    cluster.waitUntilHealthy();
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.stopAllNodes();
  }

  @Test
  @Order(0)
  void refusesHandoverToUnpreparedSuccessorAndStepWithoutScope() throws Exception {
    TargetCluster target = cluster.openTarget();
    String clusterId = ClusterDirectory.open(cluster.clusterDirectory).getClusterId().toString();
    Plan handover =
        new ConfigurationChange(0, new LayoutEdit(clusterId, "other", /* isAbandonment= */ false))
            .toPlan("administrator", "layout");
    ClientConfig config = target.createNodeConfig(0, "administrator");
    try (SkywayClient client = SkywayClient.connect(config)) {
      assertThatThrownBy(() -> client.submitPlan(handover))
          .hasMessageContaining("is not a prepared successor");
    }
    String token = target.security().ordinaryTokenIssuer().apply("acme");
    byte[] step = ResponseJson.formatResponse(LayoutStep.createDrain(UUID.randomUUID()));
    try (SkywayClient client = SkywayClient.connect(config.withToken(() -> token))) {
      Topology.Node node = target.topology().nodes().getFirst();
      assertThatThrownBy(() -> client.callNode(node, LayoutStep.PATH, step, Object.class))
          .hasMessageContaining("expected scope configuration");
      assertThatThrownBy(() -> client.callNode(node, "/v1/cluster/usage", null, Object.class))
          .hasMessageContaining("expected scope read");
    }
  }

  @Test
  @Order(1)
  void splitsShardAlthoughCommandAndNodeAreKilled() throws Exception {
    Object[] command = {"layout", "change", "--topology", cluster.writeTopology(2, 0, 1, 2)};
    String killedName = cluster.getName(1, 0);
    cluster.runUnderLoad(() -> {
      assertThat(runCommand(0, "layout", "change", "--dry-run", command[2], command[3]))
          .contains(
              "shards: 2", "new nodes", "from 3 of 3 nodes", "the busiest node's load changes by -")
          .doesNotContain("a sample of 0 plans");
      assertThat(cluster.clusterDirectory.resolve("layout.json")).doesNotExist();

      cluster.runLayoutCommand(1, Map.of(NEW_NODES, INTERRUPT_COMMAND), command);
      for (int region = 0; region < 3; region++) {
        cluster.startNode(cluster.getName(region, 1));
      }
      assertThat(runCommand(1, "layout", "change", "--rebalance"))
          .contains("another change is in progress");
      cluster.runLayoutCommand(
          1,
          Map.of(
              "starting the new groups",
              cluster.getProcess(killedName)::killProcess,
              "switching",
              INTERRUPT_COMMAND),
          command);
      cluster.startNode(killedName);
      assertThat(runCommand(0, command)).endsWith("The change is complete.\n");
      cluster.waitUntilHealthy();
    });
    cluster.verifyHistories();
    assertThat(cluster.openTarget().topology().getShardCount()).isEqualTo(2);
    assertThat(runCommand(0, "cluster", "status"))
        .containsPattern("bottleneck: \\S+ uses [1-9][0-9]*% of its capacity");
    waitUntil(() -> Files.notExists(cluster.getDataDirectory(killedName).resolve("state")));
  }

  @Test
  @Order(2)
  void abortReopensApiOfLeavingNodes() throws Exception {
    cluster.runLayoutCommand(
        1,
        Map.of("moving the clients", INTERRUPT_COMMAND),
        "layout",
        "change",
        "--topology",
        cluster.writeTopology(1, 0, 1, 2));
    waitUntil(
        () -> runCommand(0, "layout", "status").contains(cluster.getName(0, 1) + ": no answer"));

    assertThat(runCommand(0, "layout", "abort")).endsWith("The change is aborted.\n");
    cluster.waitUntilHealthy();
    assertThat(runCommand(0, "layout", "status")).contains("generation 1", "No change");
    waitUntil(() -> countGenerations(cluster.getName(0, 0)) == 1);
  }

  @Test
  @Order(3)
  void mergesShardsAndAddsCorridorWhileNodeIsDown() throws Exception {
    Path corridors =
        Files.writeString(
            directory.resolve("corridors.json"),
            """
            {"corridor_networks": [{"name": "added", "corridors": [{"name": "added-1", "cells": ["891f1d48177ffff"]}]}]}
            """);
    String absentName = cluster.getName(2, 0);
    try (SkywayClient client =
        SkywayClient.connect(cluster.openTarget().createClientConfig(0, 1, "city"))) {
      cluster.runUnderLoad(() -> {
        cluster.getProcess(absentName).killProcess();
        runCommand(
            0,
            "layout",
            "change",
            "--topology",
            cluster.writeTopology(1, 0, 1, 2),
            "--add-corridors",
            corridors);
        for (int region = 0; region < 3; region++) {
          String name = cluster.getName(region, 1);
          waitUntil(() -> !cluster.getProcess(name).isRunning());
          assertThat(countGenerations(name)).isZero();
        }
        cluster.startNode(absentName);
        cluster.waitUntilHealthy();
      });
      long startSeconds = Instant.now().getEpochSecond() + 600;
      String closure =
          """
          {"operator": "city", "reference": "closure", "constraints": [
            {"type": "corridor_closure", "corridors": ["added-1"], "start": "%s", "end": "%s"}]}
          """
              .formatted(
                  Instant.ofEpochSecond(startSeconds), Instant.ofEpochSecond(startSeconds + 60));
      Plan plan = ResponseJson.MAPPER.readValue(closure, Plan.class);
      assertThat(client.submitPlan(plan).status()).isEqualTo(PlanStatus.ADMITTED);
      assertThat(client.getCluster().topology().getShardCount()).isEqualTo(1);
    }
  }

  @Test
  @Order(4)
  void replacesRegionThatIsGone() throws Exception {
    cluster.runUnderLoad(() -> {
      cluster.getProcess(cluster.getName(2, 0)).killProcess();
      cluster.runLayoutCommand(
          0,
          Map.of(NEW_NODES, () -> cluster.startNode(cluster.getName(3, 0))),
          "layout",
          "change",
          "--topology",
          cluster.writeTopology(1, 0, 1, 3));
    });
    // This node has only the first cluster directory, so it learns the layout from its peers.
    String erasedName = cluster.getName(0, 0);
    cluster.getProcess(erasedName).killProcess();
    Directories.deleteTree(cluster.getDataDirectory(erasedName));
    cluster.startNode(erasedName);
    cluster.waitUntilHealthy();
    cluster.verifyHistories();
  }

  @Test
  @Order(5)
  void lastGenerationSurvivesRestartOfAllNodes() throws Exception {
    cluster.stopAllNodes();
    CommandResult backup =
        CommandResult.runCommand(
            "backup",
            "--cluster",
            cluster.clusterDirectory,
            "--data-root",
            directory.resolve("data"),
            "--output",
            directory.resolve("backup"));
    assertThat(backup.exitCode()).as(backup.errors()).isZero();
    for (int region : List.of(0, 1, 2, 3)) {
      cluster.startNode(cluster.getName(region, 0));
    }
    cluster.waitUntilHealthy();
    waitUntil(() -> !cluster.getProcess(cluster.getName(2, 0)).isRunning());
    cluster.verifyHistories();
  }

  private static String runCommand(int expectedExitCode, Object... words) throws IOException {
    return cluster.runLayoutCommand(expectedExitCode, Map.of(), words);
  }

  private static long countGenerations(String nodeName) throws IOException {
    try (Stream<Path> paths = Files.list(cluster.getDataDirectory(nodeName))) {
      return paths.filter(path -> path.getFileName().toString().startsWith("generation-")).count();
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(200);
    }
  }
}
