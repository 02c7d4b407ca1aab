package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivePlanner;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disasters around layout changes and archives. */
final class SalvageLayoutTest extends SalvageFixture {
  @ParameterizedTest
  @CsvSource({
    // regions, shards, survivors, the regions after each change, whether the cluster directory is
    // current
    "3, 1, 1, 012,     true",
    "3, 1, 1, 012,     false",
    "3, 1, 1, 12,      true",
    "3, 1, 1, 012 012, true",
    "5, 1, 2, 01234,   true",
    "5, 1, 1, 0123,    true",
    "3, 2, 1, 012,     true",
  })
  void keepsPlansOfSurvivorsThatMissedChanges(
      int regionCount,
      int shardCount,
      int survivorCount,
      String changes,
      boolean isDirectoryCurrent)
      throws Exception {
    startCluster(regionCount, shardCount);
    int shard = shardCount - 1;
    List<Acknowledgement> answers = new ArrayList<>();
    List<DiskImage> survivors = new ArrayList<>();
    for (int region = 0; region < survivorCount; region++) {
      answers.add(admitPlan(createFullFlight(region, shard)));
      survivors.add(stopNode(shard, region));
    }
    long damagedCell = script.getCell(shard);
    for (String regions : changes.split(" ", -1)) {
      finishChange(startChange(regions));
    }
    Acknowledgement later = admitPlan(createFullFlight(5, 0));

    Disaster disaster =
        isDirectoryCurrent ? createDisaster().updateClusterDirectory() : createDisaster();
    for (DiskImage survivor : survivors) {
      disaster.addSurvivor(survivor);
    }
    SalvageResult result =
        disaster
            .addSurvivors(shardCount == 1 ? List.of() : script.cluster.getGeneration().listGroup(0))
            .salvageCluster();
    assertThat(answers).allMatch(result::isActive);
    assertThat(result.isActive(later)).isEqualTo(shardCount > 1);
    assertThat(result.isDamaged(damagedCell)).isTrue();
    disaster.restoreCluster(result);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10})
  void keepsPlansOfSurvivorThatStoppedInHandover(int planCount) throws Exception {
    startCluster(3, 1);
    List<Acknowledgement> answers = new ArrayList<>(List.of(admitPlan(createFullFlight(0, 0))));
    SimulatedNode survivor = script.getNode(0, 2);
    startChange("012");
    assertThat(
            script.loop.runUntil(
                () -> script.simulator.getHistory().readConfiguration(survivor).getVersion() > 0,
                SimulatedCluster.PROGRESS_TIMEOUT_MICROS))
        .isTrue();
    while (answers.size() <= planCount) {
      answers.add(admitPlan(createFullFlight(answers.size(), 0)));
    }
    script.loop.runFor(ScriptedCluster.SECOND_MICROS / 2);

    SalvageResult result =
        createDisaster().updateClusterDirectory().addSurvivors(List.of(survivor)).salvageCluster();
    assertThat(answers).allMatch(result::isActive);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesSurvivorsOfDifferentGenerations(boolean isDirectoryCurrent) throws Exception {
    startCluster(3, 1);
    Acknowledgement early = admitPlan(createFullFlight(0, 0));
    DiskImage removed = stopNode(0, 0);
    finishChange(startChange("012"));
    finishChange(startChange("123"));
    Acknowledgement late = admitPlan(createFullFlight(1, 0));
    DiskImage added = stopNode(0, 2);

    Disaster disaster =
        isDirectoryCurrent ? createDisaster().updateClusterDirectory() : createDisaster();
    SalvageResult result = disaster.addSurvivor(removed).addSurvivor(added).salvageCluster();
    assertThat(List.of(early, late)).allMatch(result::isActive);
    assertThat(result.backup.getAirspace().getCorridorRevision())
        .isEqualTo(script.cluster.getAirspace().getAirspace().getCorridorRevision());
  }

  @Test
  void requiresArchiveThatSurvivorPredates() throws Exception {
    startCluster(3, 2);
    Acknowledgement first = admitPlan(createFullFlight(0, 1));
    DiskImage old = stopNode(1, 0);
    script.simulator.startCluster();
    Acknowledgement second = admitPlan(createFullFlight(1, 1));
    script.cluster.skipTime(TimeUnit.DAYS.toMicros(3));
    script.loop.runFor(CHECKPOINT_MICROS);
    Path archive = archivePlans();
    script.loop.runFor(4 * CHECKPOINT_MICROS);

    Disaster disaster = loseShardOne(old);
    assertThatThrownBy(disaster::salvageCluster).hasMessageContaining("add the archive directory");
    disaster.backupPaths.add(archive);
    SalvageResult result = disaster.salvageCluster();
    assertThat(List.of(first, second)).allMatch(result::isKept);
    assertThat(result.backup.getBase().range().isRemoved(second.position())).isTrue();
    disaster.restoreCluster(result);
  }

  private LayoutChange startChange(String regionDigits) {
    SimulatedCluster cluster = script.cluster;
    int shardCount = cluster.getTopology().getShardCount();
    return new LayoutChange(
        cluster,
        script.simulator.getHistory(),
        new SmallAirspace(shardCount, 2, cluster.getAirspace().getExtensionCount() + 1),
        LayoutChange.selectMachines(
            cluster, regionDigits.chars().mapToObj(digit -> digit - '0').toList(), shardCount));
  }

  private void finishChange(LayoutChange change) {
    script.cluster.requireProgress(
        "the layout change", SimulatedCluster.PROGRESS_TIMEOUT_MICROS, change::isFinished);
  }

  /** Archives all plans, and returns the archive's directory. */
  private Path archivePlans() throws IOException {
    ArchivePlanner planner =
        new ArchivePlanner(
            ArchivedRange.NONE,
            StateSummary.EMPTY,
            TimeUnit.MICROSECONDS.toSeconds(script.cluster.getUnixMicros()) - 86_400);
    List<PlanRecord> records =
        script
            .awaitResult(
                script.sendQuery(script.getNode(0, 0), new Query.Listing(Positions.ORIGIN, 100)))
            .value()
            .records();
    assertThat(records).allMatch(record -> planner.addPlan(record.decided()));
    Path archive = directory.resolve("archive");
    var _ =
        BackupFile.writeFile(
            archive.resolve("first" + BackupChain.ARCHIVE_SUFFIX),
            new ListedHistory(
                script.cluster.getAirspace().getAirspace(),
                StoreBase.NONE,
                planner.createRange().through(),
                records));
    admitPlan(
        new ConfigurationChange(0, planner.createEdit())
            .toPlan("authority", Archive.CHANGE_REFERENCE));
    return archive;
  }
}
