package com.nightjar.skyway.server.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.StateIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterBuilderTest {
  private final TestHistory history = TestHistory.createTraffic(4000);
  @TempDir private Path directory;
  private Path clusterDirectory;
  private Path dataRoot;
  private int partitionsPerShard = 1;

  @BeforeEach
  void resolveOutputs() {
    clusterDirectory = directory.resolve("new");
    dataRoot = directory.resolve("data");
  }

  @Test
  void storesEachPlanInExactlyTheShardsOfItsFootprint() throws Exception {
    ClusterDirectory cluster = buildCluster(2, 3, history);
    Map<PlanId, EncodedPlan> planById = new HashMap<>();
    history.plans.forEach(plan -> planById.put(plan.getId(), plan.plan()));
    for (Topology.Node node : cluster.getTopology().nodes()) {
      List<DecidedPlan> expected = new ArrayList<>();
      for (DecidedPlan decided : history.plans) {
        Plan plan = decided.plan().decodePlan();
        List<EncodedPlan> targets = plan.replaces().stream().map(planById::get).toList();
        if (Arrays.stream(
                Zones.listPlanZones(decided.getId(), plan, targets, cluster.getAirspace()))
            .anyMatch(zone -> cluster.getShardMap().getShard(zone) == node.shard())) {
          expected.add(decided);
        }
      }
      try (DataDirectory data = openDataDirectory(cluster, node);
          DiskPlanStore store = data.openStore(node.shard(), _ -> {})) {
        List<DecidedPlan> stored = new ArrayList<>();
        store.scanPlans(Positions.ORIGIN, Long.MAX_VALUE, stored::add);
        assertThat(stored).hasSizeBetween(1500, 3000).isEqualTo(expected);
        assertThat(store.getDurableThrough()).isEqualTo(history.getThrough());
      }
    }
  }

  @Test
  void stoppedClusterYieldsTheHistoryThatBuiltIt() throws Exception {
    try (StoppedCluster stopped = new StoppedCluster(buildCluster(1, 3, history), dataRoot)) {
      assertThat(TestHistory.listPlans(stopped)).isEqualTo(history.plans);
      assertThat(stopped.scanPlans(_ -> {})).isEqualTo(history.scanPlans(_ -> {}));
      assertThat(stopped.getThrough()).isEqualTo(history.getThrough());
    }
  }

  @Test
  void dividesOneShardsHistoryIntoPartitionsAndMergesItAgain() throws Exception {
    partitionsPerShard = 2;
    ClusterDirectory cluster = buildCluster(2, 1, history);

    assertThat(cluster.getShardMap().getPartitionCount()).isEqualTo(2);
    try (StoppedCluster stopped = new StoppedCluster(cluster, dataRoot)) {
      assertThat(TestHistory.listPlans(stopped)).isEqualTo(history.plans);
    }
  }

  @Test
  void stoppedClusterNeedsTheDisksOfRecoveryButOnlyOneStore() throws Exception {
    ClusterDirectory cluster = buildCluster(4, 1, history);
    Files.move(dataRoot.resolve("r0-0"), directory.resolve("absent"));
    Files.move(dataRoot.resolve("r1-0/state/store"), directory.resolve("first-store"));
    Files.move(dataRoot.resolve("r3-0/state/store"), directory.resolve("second-store"));
    try (StoppedCluster stopped = new StoppedCluster(cluster, dataRoot)) {
      assertThat(TestHistory.listPlans(stopped)).isEqualTo(history.plans);
    }

    Files.move(dataRoot.resolve("r3-0"), directory.resolve("also-absent"));
    assertThatThrownBy(() -> new StoppedCluster(cluster, dataRoot))
        .hasMessageEndingWith("of shard 0, expected at least 3; missing: [r0-0, r3-0]");
  }

  @Test
  void stoppedClusterNeedsLogsBesideAdvancedStoreAndIgnoresDivergedOne() throws Exception {
    ClusterDirectory cluster = buildCluster(3, 1, history);
    Topology.Node node = cluster.getTopology().nodes().getFirst();
    try (DataDirectory data = openDataDirectory(cluster, node);
        DiskPlanStore store = data.openStore(0, _ -> {})) {
      store.advanceThrough(history.getThrough() + 1);
    }
    assertThatThrownBy(() -> new StoppedCluster(cluster, dataRoot).close())
        .hasMessageContaining("acknowledged plans may be missing");

    try (DataDirectory data = openDataDirectory(cluster, node);
        DiskPlanStore store = data.openStore(0, _ -> {})) {
      store.markDiverged("diverged");
    }
    try (StoppedCluster stopped = new StoppedCluster(cluster, dataRoot)) {
      assertThat(stopped.getThrough()).isEqualTo(history.getThrough());
    }
  }

  @Test
  void damagedBackupLeavesNoOutput() throws Exception {
    Path file = directory.resolve("backup");
    BackupFile.writeFile(file, history);
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 1));

    assertThatThrownBy(() -> buildCluster(1, 1, new BackupFile(file)))
        .hasMessageContaining("damaged or incomplete");
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("backup", "old");
  }

  @Test
  void refusesExistingOutput() throws Exception {
    Path file = Files.writeString(Files.createDirectory(dataRoot).resolve("file"), "earlier");
    assertThatThrownBy(() -> buildCluster(1, 1, history)).hasMessageContaining("data exists");
    assertThat(file).hasContent("earlier");
    assertThat(clusterDirectory).doesNotExist();
  }

  @Test
  void successorRecordsItsOriginAndRefusesAnotherHistory() throws Exception {
    ClusterOrigin origin = buildCluster(1, 1, history).getOrigin();
    assertThat(origin)
        .isEqualTo(
            new ClusterOrigin(
                history.getThrough(),
                List.of(history.scanPlans(_ -> {}).formatDigest()),
                List.of()));
    try (DiskPlanStore store =
        DiskPlanStore.open(
            directory.resolve("store"),
            StateIdentity.createStandalone(0),
            ShardMap.createHashed(1, history.getAirspace()),
            _ -> {})) {
      store.advanceThrough(origin.position());
      store.requestCheckpoint();
      while (store.getDurableThrough() < origin.position()) {
        Thread.sleep(1);
      }
      assertThatThrownBy(() -> origin.checkStore(0, store))
          .hasMessageContaining("at the cluster's origin");
    }
  }

  @Test
  void lostRangeOfRestoreSurvivesReshard() throws Exception {
    long backupEnd = Positions.createPosition(1_000_000, 0);
    BackupFile.writeFile(
        directory.resolve("backup"),
        new History() {
          @Override
          public Airspace getAirspace() {
            return history.getAirspace();
          }

          @Override
          public long getThrough() {
            return backupEnd;
          }

          @Override
          public StateSummary scanPlans(Visitor visitor) {
            return StateSummary.EMPTY;
          }
        });
    ClusterDirectory restored = buildCluster(1, 1, new BackupFile(directory.resolve("backup")));
    try (StoppedCluster stopped = new StoppedCluster(restored, dataRoot)) {
      new ClusterBuilder(
              restored,
              createTopology(1, 2),
              restored.getAirspace(),
              directory.resolve("resharded"),
              directory.resolve("resharded-data"),
              null)
          .buildCluster(stopped, null);
    }
    assertThat(ClusterDirectory.open(directory.resolve("resharded")).getOrigin().lostRanges())
        .containsExactly(new ClusterOrigin.LostRange(backupEnd, restored.getOrigin().position()));
  }

  @Test
  void successorTrustsTheOutsideIssuers() throws Exception {
    Airspace airspace = history.getAirspace();
    Topology topology = createTopology(1, 1);
    Path old = directory.resolve("nested/old");
    ClusterDirectory predecessor =
        ClusterDirectory.create(old, topology, airspace, ShardMap.createHashed(1, airspace), true);
    Files.writeString(
        Files.createDirectory(old.resolve("keys")).resolve("a.json"), "{\"keys\": []}");
    Files.writeString(old.resolveSibling("b.json"), "{\"keys\": []}");
    Files.writeString(
        old.resolve(ApiSecurity.ISSUERS_FILE_NAME),
        """
        [{"issuer": "partner-a", "audience": "skyway", "jwks_file": "keys/a.json"},
         {"issuer": "partner-b", "audience": "skyway", "jwks_file": "../b.json"}]
        """);
    new ClusterBuilder(predecessor, topology, airspace, clusterDirectory, dataRoot, null)
        .buildCluster(history, null);
    Files.move(old, directory.resolve("removed"));
    var _ = ApiSecurity.load(new SecurityFiles(clusterDirectory), "r0-0");
    assertThat(clusterDirectory.resolve(ApiSecurity.ISSUERS_FILE_NAME))
        .content()
        .contains("partner-a", "partner-b");
  }

  private DataDirectory openDataDirectory(ClusterDirectory cluster, Topology.Node node)
      throws IOException {
    return DataDirectory.open(dataRoot.resolve(node.name()), cluster.createIdentity(node));
  }

  private ClusterDirectory buildCluster(int regionCount, int shardCount, History source)
      throws Exception {
    Airspace airspace = source.getAirspace();
    ClusterDirectory predecessor =
        ClusterDirectory.create(
            directory.resolve("old"),
            createTopology(1, 1),
            airspace,
            ShardMap.createHashed(1, airspace),
            false);
    Topology topology = createTopology(regionCount, shardCount);
    new ClusterBuilder(predecessor, topology, airspace, clusterDirectory, dataRoot, null)
        .buildCluster(source, partitionsPerShard);
    ClusterDirectory cluster = ClusterDirectory.open(clusterDirectory);
    assertThat(cluster.getClusterId()).isNotEqualTo(predecessor.getClusterId());
    return cluster;
  }

  private static Topology createTopology(int regionCount, int shardCount) {
    List<Topology.Region> regions = new ArrayList<>();
    List<Topology.Node> nodes = new ArrayList<>();
    for (int region = 0; region < regionCount; region++) {
      regions.add(new Topology.Region("r" + region, region, 0));
      for (int shard = 0; shard < shardCount; shard++) {
        String name = "r" + region + "-" + shard;
        nodes.add(new Topology.Node(name, "r" + region, shard, name, 7000, 8000, 0));
      }
    }
    return new Topology(regions, nodes);
  }
}
