package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.ClusterBuilder;
import com.nightjar.skyway.server.maintenance.StoppedCluster;
import com.nightjar.skyway.server.salvage.Salvage;
import com.nightjar.skyway.server.salvage.SalvageReport;
import com.nightjar.skyway.server.salvage.SalvageRequest;
import com.nightjar.skyway.solver.SerialRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** The files that survive of a simulated cluster, and their salvage by the real implementation. */
final class Disaster {
  final List<Path> dataDirectories = new ArrayList<>();
  final List<Path> backupPaths = new ArrayList<>();
  final Set<String> lostNodes = new TreeSet<>();
  final Set<String> unreachableNodes = new TreeSet<>();
  private final Simulator simulator;
  private final Path directory;
  private final long disasterMicros;
  private final List<DecidedPlan> storedPlans = new ArrayList<>();
  private final Set<String> survivingNodes = new TreeSet<>();
  private final Map<String, Path> lastDirectoryByNode = new TreeMap<>();
  private ClusterDirectory clusterDirectory;
  private int outputCount;

  /**
   * Every disk is lost now, unless it is added. The cluster directory is that of the first layout.
   */
  Disaster(Simulator simulator, Path directory) throws IOException, GeneralSecurityException {
    this.simulator = simulator;
    this.directory = directory;
    SimulatedCluster cluster = simulator.getCluster();
    disasterMicros = cluster.getLoop().getNowMicros();
    Layout first = DiskImage.createLayout(cluster, cluster.getGenerations().getFirst());
    Path path = directory.resolve("cluster");
    UUID randomId =
        ClusterDirectory.create(
                path, first.topology(), first.airspace(), first.shardMap(), /* isSecure= */ false)
            .getClusterId();
    Path manifest = path.resolve("cluster.json");
    Files.writeString(
        manifest, Files.readString(manifest).replace(randomId.toString(), first.id().toString()));
    clusterDirectory = ClusterDirectory.open(path);
    addMembers(clusterDirectory.getLayouts());
  }

  Disaster updateClusterDirectory() throws IOException {
    clusterDirectory =
        clusterDirectory.writeLayouts(DiskImage.createLayouts(simulator.getCluster()));
    lostNodes.clear();
    addMembers(clusterDirectory.getLayouts());
    return this;
  }

  Disaster addSurvivors(List<SimulatedNode> nodes) throws IOException {
    for (SimulatedMachine machine :
        nodes.stream().map(SimulatedNode::getMachine).distinct().toList()) {
      addSurvivor(DiskImage.capture(simulator.getCluster(), machine));
    }
    return this;
  }

  Disaster addSurvivor(DiskImage image) throws IOException {
    survivingNodes.add(image.nodeName());
    return addOldCopy(image);
  }

  Disaster addOldCopy(DiskImage image) throws IOException {
    dataDirectories.add(directory.resolve("data-" + dataDirectories.size()));
    image.writeDirectory(dataDirectories.getLast());
    lastDirectoryByNode.put(image.nodeName(), dataDirectories.getLast());
    storedPlans.addAll(image.listPlans());
    addMembers(image.layouts());
    return this;
  }

  /** Salvages, and checks the result against the stores and against what the clients saw. */
  SalvageResult salvageCluster() throws IOException {
    SalvageResult result = salvageDamagedStores();
    result.requireKept(storedPlans);
    return result;
  }

  /** Like {@link #salvageCluster}, but a stored plan may be unreadable. */
  SalvageResult salvageDamagedStores() throws IOException {
    Path file = directory.resolve("salvage-" + outputCount++);
    SalvageReport report =
        Salvage.salvageCluster(
            new SalvageRequest(
                clusterDirectory,
                dataDirectories,
                backupPaths,
                lostNodes,
                unreachableNodes,
                /* isArchiveLost= */ false),
            file,
            _ -> {});
    SalvageResult result = new SalvageResult(report, new BackupFile(file));
    result.checkAnswers(simulator.getHistory(), disasterMicros);
    result.checkRules();
    return result;
  }

  /** Restores {@code result}, and requires the new stores to have its digest. */
  void restoreCluster(SalvageResult result) throws IOException, GeneralSecurityException {
    Path output = directory.resolve("restored");
    Path dataRoot = directory.resolve("restored-data");
    var _ =
        new ClusterBuilder(
                clusterDirectory,
                clusterDirectory.getTopology(),
                result.backup.getAirspace(),
                output,
                dataRoot,
                null)
            .buildCluster(result.backup, 1);
    try (StoppedCluster restored = new StoppedCluster(ClusterDirectory.open(output), dataRoot)) {
      assertThat(restored.scanPlans(_ -> {}).formatDigest()).isEqualTo(result.report.digest());
    }
  }

  /** Returns whether each shard of the cluster directory has a node with a data directory. */
  boolean hasDirectoryOfEachShard() {
    Topology topology = clusterDirectory.getTopology();
    return topology.nodes().stream()
            .filter(node -> lastDirectoryByNode.containsKey(node.name()))
            .map(Topology.Node::shard)
            .distinct()
            .count()
        == topology.getShardCount();
  }

  /**
   * Restores {@code result} with {@code --adopt}, and makes it an input of later salvages. The new
   * stores must give each of {@code rivals} the verdict of the serial rule.
   */
  ClusterBuilder.Adoption adoptStores(SalvageResult result, List<Plan> rivals)
      throws IOException, GeneralSecurityException {
    Path root = Files.createDirectory(directory.resolve("adoption-" + outputCount++));
    for (Map.Entry<String, Path> entry : lastDirectoryByNode.entrySet()) {
      Files.createSymbolicLink(root.resolve(entry.getKey()), entry.getValue());
    }
    Airspace airspace = ClusterBuilder.selectAirspace(clusterDirectory, result.backup);
    Instant end =
        Instant.EPOCH.plus(Positions.getMicros(result.backup.getThrough()), ChronoUnit.MICROS);
    ClusterBuilder.Adoption adoption =
        new ClusterBuilder(
                clusterDirectory,
                clusterDirectory.getTopology(),
                airspace,
                root.resolve("cluster"),
                root.resolve("data"),
                null,
                InstantSource.fixed(end.plusSeconds(1)))
            .adoptCluster(result.backup, root);
    SerialRule rule = new SerialRule(airspace);
    try (StoredVerdicts stores =
        new StoredVerdicts(ClusterDirectory.open(root.resolve("cluster")), root.resolve("data"))) {
      for (DecidedPlan plan : result.listPlans()) {
        assertThat(stores.findPlan(plan.getId()))
            .extracting(DecidedPlan::position, DecidedPlan::verdict)
            .containsExactly(plan.position(), plan.verdict());
        if (plan.verdict().status() == Status.ADMITTED) {
          rule.assumeAdmitted(plan.getId(), plan.plan().decodePlan(), plan.position());
        }
      }
      for (Plan rival : rivals) {
        assertThat(stores.checkPlan(rival).status())
            .as("the verdict of %s", rival)
            .isEqualTo(rule.checkPlan(rival).status());
      }
    }
    backupPaths.add(result.backup.getPath());
    return adoption;
  }

  private void addMembers(ClusterLayouts layouts) {
    layouts.listNodes().forEach(node -> lostNodes.add(node.name()));
    lostNodes.removeAll(survivingNodes);
  }
}
