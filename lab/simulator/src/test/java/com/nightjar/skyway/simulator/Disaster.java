package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.ClusterBuilder;
import com.nightjar.skyway.server.maintenance.StoppedCluster;
import com.nightjar.skyway.server.salvage.Salvage;
import com.nightjar.skyway.server.salvage.SalvageReport;
import com.nightjar.skyway.server.salvage.SalvageRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
                clusterDirectory, dataDirectories, backupPaths, lostNodes, unreachableNodes),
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

  private void addMembers(ClusterLayouts layouts) {
    layouts.listNodes().forEach(node -> lostNodes.add(node.name()));
    lostNodes.removeAll(survivingNodes);
  }
}
