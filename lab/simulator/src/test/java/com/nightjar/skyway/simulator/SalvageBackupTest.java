package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.StartPositions;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backups that a salvage gets: of predecessors, in directories, and damaged ones. */
final class SalvageBackupTest {
  private final SmallAirspace airspace = new SmallAirspace(2, 1, 0);
  @TempDir private Path directory;

  @SuppressWarnings("NullAway.Init") // It needs the directory.
  private ModelCluster cluster;

  @BeforeEach
  void createCluster() throws Exception {
    cluster = ModelCluster.createCluster(directory, 1, 2, 1);
  }

  @Test
  void readsBackupOfPredecessorOnlyUpToTheRestore() throws Exception {
    DecidedPlan kept = cluster.submitPlan(createFlight("kept", 1, 0, List.of()));
    Path early = writeBackup("early");
    DecidedPlan lost = cluster.submitPlan(createFlight("lost", 0, 0, List.of()));
    Path late = writeBackup("late");
    cluster.clock.unixMicros += 1_000_000;
    cluster = cluster.restoreCluster(List.of(early), directory.resolve("successor"), null);
    Directories.deleteTree(cluster.dataRoot);
    Files.createDirectory(cluster.dataRoot);

    SalvageResult result = salvageCluster(late);

    assertThat(result.findPlan(kept.getId())).isNotNull();
    assertThat(result.findPlan(lost.getId())).isNull();
    assertThat(result.report.damagedFiles()).singleElement().asString().contains("late", "restore");
  }

  @Test
  void ignoresPlansOfLaterRestoreOfTheSameBackup() throws Exception {
    Path backup = writeBackup("backup");
    cluster.clock.unixMicros += 1_000_000;
    ModelCluster successor =
        cluster.restoreCluster(List.of(backup), directory.resolve("successor"), null);
    new NodeDirectory(successor.dataRoot.resolve("r0-0"))
        .writeStartPositions(StartPositions.createForShard(0, cluster.clock.createPosition()));
    cluster.clock.unixMicros += TimeUnit.HOURS.toMicros(1);
    cluster = cluster.restoreCluster(List.of(backup), directory.resolve("drill"), null);
    DecidedPlan foreign = cluster.submitPlan(createFlight("drill", 0, 120, List.of()));
    Path drillBackup = writeBackup("drill-backup");
    cluster = successor;

    assertThat(salvageCluster(drillBackup).findPlan(foreign.getId())).isNull();
  }

  @Test
  void readsBackupOfItsOwnSuccessorUpToThatRestore() throws Exception {
    ModelCluster original = cluster;
    DecidedPlan own = cluster.submitPlan(createFlight("own", 0, 0, List.of()));
    Path backup = writeBackup("backup");
    cluster.clock.unixMicros += 1_000_000;
    cluster = cluster.restoreCluster(List.of(backup), directory.resolve("drill"), null);
    DecidedPlan foreign = cluster.submitPlan(createFlight("drill", 0, 120, List.of()));
    Path drillBackup = writeBackup("drill-backup");
    cluster = original;

    SalvageResult result = salvageCluster(drillBackup);

    assertThat(result.findPlan(own.getId())).isNotNull();
    assertThat(result.findPlan(foreign.getId())).isNull();
  }

  @Test
  void extendsLossToFirstPlanIfNoNodeHasStartPosition() throws Exception {
    Path backup = writeBackup("backup");
    cluster.clock.unixMicros += 1_000_000;
    ModelCluster successor =
        cluster.restoreCluster(List.of(backup), directory.resolve("successor"), null);
    DecidedPlan lost = cluster.submitPlan(createFlight("lost", 0, 0, List.of()));
    cluster = successor;
    DecidedPlan first = cluster.submitPlan(createFlight("first", 0, 0, List.of()));
    for (Topology.Node node : cluster.directory.getTopology().nodes()) {
      cluster.writeStores(node);
    }

    Lineage lineage = Objects.requireNonNull(salvageCluster().backup.findLineage());

    assertThatThrownBy(() -> lineage.requireRetained("session", lost.position()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
    assertThatCode(() -> lineage.requireRetained("session", first.position()))
        .doesNotThrowAnyException();
  }

  @Test
  void readsChainsInSubdirectoriesAroundDamagedFile() throws Exception {
    DecidedPlan first = cluster.submitPlan(createFlight("first", 0, 0, List.of()));
    Path damaged = writeBackup("backups/2027-W01/1.backup");
    Files.write(damaged, Arrays.copyOf(Files.readAllBytes(damaged), (int) Files.size(damaged) - 1));
    Path full = writeBackup("backups/2027-W02/1.backup");
    DecidedPlan second = cluster.submitPlan(createFlight("second", 1, 0, List.of()));
    cluster.writeBackup(full.resolveSibling("2.backup"), new BackupFile(full));

    SalvageResult result = salvageCluster(directory.resolve("backups"));

    assertThat(result.listStoredPlans())
        .extracting(DecidedPlan::getId)
        .containsExactly(first.getId(), second.getId());
    assertThat(result.report.damagedFiles()).singleElement().asString().contains("2027-W01");
  }

  @Test
  void refusesPathWithoutBackup() throws Exception {
    Files.createDirectories(directory.resolve("backups/2027-W01"));

    assertThatThrownBy(() -> salvageCluster(directory.resolve("backups")))
        .hasMessageContaining("has no readable backup");
  }

  @Test
  void usesCorridorsOfBackupThatTheClusterDirectoryPredates() throws Exception {
    ClusterDirectory outdated = cluster.directory;
    cluster.changeLayout(1, /* addsCorridors= */ true);
    Constraint closure =
        new Constraint.CorridorConstraint(
            ScriptedCluster.WINDOW, true, List.of(SmallAirspace.getCorridorName(2, 0)), 1);
    DecidedPlan plan = cluster.submitPlan(Plan.ofConstraints("city", "closure", List.of(closure)));
    Path backup = writeBackup("backup");
    cluster.directory = outdated;

    Path salvaged = salvageCluster(backup).backup.getPath();

    for (Path file : List.of(backup, salvaged)) {
      Path output = directory.resolve("restored-" + file.getFileName());
      assertThat(
              cluster.restoreCluster(List.of(file), output, null).getRule().isActive(plan.getId()))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesLostChangeByPlaceholderUntilLaterInputHasIt(boolean isInherited) throws Exception {
    cluster.changeConfiguration(DamagedZones.NONE, "lost");
    Path full = writeBackup("full");
    cluster.changeConfiguration(DamagedZones.NONE, "kept");
    Path incremental = directory.resolve("incremental");
    cluster.writeBackup(incremental, new BackupFile(full));
    if (isInherited) {
      cluster = cluster.restoreCluster(List.of(full, incremental), directory.resolve("next"), null);
      Directories.deleteTree(cluster.dataRoot);
      Files.createDirectory(cluster.dataRoot);
    }

    SalvageResult first = salvageCluster(incremental);
    SalvageResult second =
        cluster.salvageCluster(List.of(first.backup.getPath(), full), directory.resolve("second"));

    assertThat(first.getConfiguration().listVersions())
        .extracting(Configuration.Version::reference)
        .containsExactly("salvage: lost change", "kept", "salvage");
    assertThat(first.report.damagedFiles()).singleElement().asString().contains("version 1 of");
    assertThat(second.getConfiguration().listVersions())
        .extracting(Configuration.Version::reference)
        .containsExactly("lost", "kept", "salvage");
    var _ = cluster.restoreCluster(List.of(first.backup.getPath()), directory.resolve("new"), null);
  }

  @Test
  void ignoresPlaceholderThatFailedAdoptionHasLeftInTheStores() throws Exception {
    for (Topology.Node node : cluster.directory.getTopology().nodes()) {
      cluster.writeStores(node);
    }
    cluster.changeConfiguration(DamagedZones.NONE, "lost");
    Path full = writeBackup("full");
    cluster.changeConfiguration(DamagedZones.NONE, "kept");
    Path incremental = directory.resolve("incremental");
    cluster.writeBackup(incremental, new BackupFile(full));
    Path first = salvageCluster(incremental).backup.getPath();
    Path moved = directory.resolve("moved");
    DurableFiles.copyDirectory(cluster.dataRoot, moved);
    cluster.clock.unixMicros += 1_000_000;
    Path adopted = cluster.restoreCluster(List.of(first), directory.resolve("new"), moved).dataRoot;
    // An adoption appends to these files through hard links.
    try (Stream<Path> files = Files.walk(adopted)) {
      for (Path file :
          files.filter(path -> path.getFileName().toString().startsWith("plans.")).toList()) {
        Files.write(cluster.dataRoot.resolve(adopted.relativize(file)), Files.readAllBytes(file));
      }
    }

    SalvageResult second =
        cluster.salvageCluster(List.of(full, incremental), directory.resolve("second"));

    assertThat(second.getConfiguration().listVersions())
        .extracting(Configuration.Version::reference)
        .containsExactly("lost", "kept", "salvage");
  }

  @Test
  void continuesWithoutArchiveOnceItIsStatedLost() throws Exception {
    List<DecidedPlan> freezes = new ArrayList<>();
    for (int metro : new int[] {0, 3}) {
      Constraint freeze =
          new Constraint.Freeze(
              Window.createOpenEnded(ScriptedCluster.WINDOW.startNanos()),
              CellSet.of(airspace.getCell(metro, 0)));
      freezes.add(cluster.submitPlan(Plan.ofConstraints("city", "freeze", List.of(freeze))));
    }
    cluster.clock.unixMicros += TimeUnit.DAYS.toMicros(3);
    cluster.archivePlans(directory.resolve("lost" + BackupChain.ARCHIVE_SUFFIX));
    int shard = cluster.directory.getShardMap().getHomeShard(freezes.getFirst().getId());
    cluster.writeStores(cluster.directory.getTopology().nodes().get(shard));
    assertThatThrownBy(this::salvageCluster).hasMessageContaining("--lost-archive");
    cluster.isArchiveLost = true;

    SalvageResult result = salvageCluster();

    ModelCluster successor =
        cluster.restoreCluster(List.of(result.backup.getPath()), directory.resolve("new"), null);
    assertThat(freezes)
        .filteredOn(freeze -> successor.getRule().isActive(freeze.getId()))
        .containsExactly(freezes.getFirst());
    assertThat(successor.getRule().getConfiguration().getArchive().range())
        .isEqualTo(result.backup.getBase().range());
    assertThat(result.report.cut())
        .isLessThan(Positions.formatPosition(freezes.getLast().position()));
    new BackupChain(List.of(directory.resolve("lost" + BackupChain.ARCHIVE_SUFFIX)))
        .requireReach(result.backup.getBase());
  }

  /** Without its index, the store does not tell which plans the archive keeps. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLastingFreezeThatOnlyLostArchiveChangeNamed(boolean isIndexLost) throws Exception {
    cluster = ModelCluster.createCluster(Files.createDirectory(directory.resolve("one")), 1, 1, 1);
    Topology.Node node = cluster.directory.getTopology().nodes().getFirst();
    Path blocks = cluster.dataRoot.resolve(node.name()).resolve("state/store/plans.blocks");
    Constraint constraint =
        new Constraint.Freeze(
            Window.createOpenEnded(ScriptedCluster.WINDOW.startNanos()),
            CellSet.of(airspace.getCell(0, 0)));
    DecidedPlan freeze =
        cluster.submitPlan(Plan.ofConstraints("city", "fire", List.of(constraint)));
    Plan lifted = Plan.ofConstraints("city", "flood", List.of(constraint));
    PlanId liftedId = cluster.submitPlan(lifted).getId();
    var _ = cluster.submitPlan(lifted.withEffects(List.of(), List.of(), List.of(liftedId)));
    cluster.writeStores(node);
    int changeOffset = (int) Files.size(blocks);
    for (String name : List.of("first", "second")) {
      cluster.clock.unixMicros += TimeUnit.DAYS.toMicros(3);
      cluster.archivePlans(directory.resolve(name + BackupChain.ARCHIVE_SUFFIX));
      cluster.writeStores(node);
    }
    byte[] content = Files.readAllBytes(blocks);
    content[changeOffset + 3] ^= 1;
    Files.write(blocks, content);
    if (isIndexLost) {
      Directories.deleteTree(blocks.resolveSibling("index"));
    }
    cluster.isArchiveLost = true;

    SalvageResult result = salvageCluster();

    assertThat(result.report.damagedFiles()).anyMatch(problem -> problem.contains("version 1 of"));
    ModelCluster successor =
        cluster.restoreCluster(List.of(result.backup.getPath()), directory.resolve("new"), null);
    assertThat(successor.getRule().isActive(freeze.getId())).isTrue();
    assertThat(successor.getRule().isActive(liftedId)).isFalse();
    assertThat(successor.getRule().getConfiguration().getArchive().range())
        .isEqualTo(result.backup.getBase().range());
  }

  @Test
  void protectsMoreReplacedPlansThanOneChangeHolds() throws Exception {
    List<PlanId> lostIds = new ArrayList<>();
    for (int slot = 0; slot <= DamagedZones.MAX_REPLACED_PLAN_COUNT; slot++) {
      lostIds.add(cluster.submitPlan(createFlight("flight-" + slot, 3, slot, List.of())).getId());
      var _ =
          cluster.submitPlan(createFlight("flight-" + slot, 0, slot, List.of(lostIds.getLast())));
    }
    int lostShard = cluster.directory.getShardMap().getHomeShard(lostIds.getFirst());
    cluster.writeStores(cluster.directory.getTopology().nodes().get(1 - lostShard));

    assertThat(lostIds).allMatch(salvageCluster().getConfiguration()::isLostAndReplaced);
  }

  private Plan createFlight(String reference, int metro, int slot, List<PlanId> targets) {
    Window window = ScriptedCluster.WINDOW.shiftWindow(TimeUnit.MINUTES.toNanos(slot));
    Reservation reservation = new Reservation(CellSet.of(airspace.getCell(metro, 0)), 1, window);
    return new Plan("operator", reference, 1, 57, false, List.of(reservation), List.of(), targets);
  }

  private Path writeBackup(String name) throws IOException {
    cluster.writeBackup(directory.resolve(name), null);
    return directory.resolve(name);
  }

  private SalvageResult salvageCluster(Path... backups) throws IOException {
    return cluster.salvageCluster(List.of(backups), directory.resolve("salvaged"));
  }
}
