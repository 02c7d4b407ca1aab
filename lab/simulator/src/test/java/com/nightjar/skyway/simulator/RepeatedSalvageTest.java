package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.ClusterBuilder;
import com.nightjar.skyway.server.maintenance.History.Loss;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code restore --adopt}, and a salvage after it that gets the first result and a later disk. */
final class RepeatedSalvageTest extends SalvageFixture {
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void keepsPlansOfLaterDisk(boolean hasCheckpoint, boolean isEarlierRelease) throws Exception {
    startCluster(3, 2);
    DiskImage checkpoint = captureDisk(1, 1);
    DiskImage stale = stopNode(1, 0);
    Acknowledgement late = admitPlan(createFullFlight(0, 1));
    script.loop.runFor(CHECKPOINT_MICROS);
    DiskImage later = captureDisk(1, 1);
    script.loop.runFor(2 * CHECKPOINT_MICROS);
    Disaster disaster = loseShardOne(stale);
    SalvageResult first = disaster.salvageCluster();
    assertThat(first.isKept(late)).isFalse();
    assertThat(disaster.adoptStores(first, List.of()).nodeNames()).hasSize(4);
    if (isEarlierRelease) {
      disaster.backupPaths.set(0, removeState(first.backup));
    }

    SalvageResult second =
        disaster
            .addSurvivor(hasCheckpoint ? later : later.withStoresOf(checkpoint))
            .salvageCluster();

    assertThat(second.isActive(late)).isTrue();
    assertThat(second.listStoredPlans()).noneMatch(DecidedPlan::isAdmittedChange);
  }

  @Test
  void keepsCutAndPlansInDoubtWithoutTheFirstDirectories() throws Exception {
    startCluster(3, 2);
    DiskImage stale = stopNode(1, 0);
    DiskImage checkpoint = captureDisk(0, 2);
    admitPlan(createFullFlight(0, 1));
    Acknowledgement crossing = admitPlan(createFullFlight(1, 0, 1));
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);
    Disaster disaster =
        createDisaster().addSurvivor(stale).addSurvivor(captureDisk(0, 2).withStoresOf(checkpoint));
    SalvageResult first = disaster.salvageCluster();
    disaster.dataDirectories.clear();
    disaster.lostNodes.addAll(List.of(stale.nodeName(), checkpoint.nodeName()));
    disaster.backupPaths.add(first.backup.getPath());

    SalvageResult second = disaster.salvageCluster();

    assertThat(second.listIdsInDoubt()).containsExactly(crossing.id());
    assertThat(second.report.cut()).isEqualTo(first.report.cut());
    assertThat(second.report.digest()).isEqualTo(first.report.digest());
  }

  @Test
  void dropsOwnWithdrawalOnceLaterDiskHasTheLostCancellation() throws Exception {
    startCluster(3, 2);
    Acknowledgement flight = admitPlan(createFullFlight(0, 1));
    DiskImage stale = stopNode(1, 0);
    Acknowledgement cancellation = admitPlan(script.createCancellation(flight.id()));
    admitPlan(createFullFlight(0, 0, 1));
    script.loop.runFor(CHECKPOINT_MICROS);
    Disaster disaster = loseShardOne(stale);
    SalvageResult first = disaster.salvageCluster();
    var _ = disaster.adoptStores(first, List.of());

    SalvageResult second = disaster.addSurvivor(captureDisk(1, 1)).salvageCluster();

    assertThat(second.isKept(cancellation)).isTrue();
    assertThat(second.findPlan(first.report.withdrawals().getFirst().replacedBy())).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"plans.blocks", "plans.descriptors", "index/*.run", "index/*.sst"})
  void rebuildsStoreWithDamagedFile(String pattern) throws Exception {
    startCluster(3, 1);
    IntStream.range(0, 60).forEach(slot -> admitPlan(createFullFlight(slot, 0)));
    script.loop.runFor(12 * CHECKPOINT_MICROS);
    Disaster disaster = createDisaster().addSurvivor(stopNode(0, 0));
    SalvageResult result = disaster.salvageCluster();
    Path files = disaster.dataDirectories.getFirst().resolve("state/store").resolve(pattern);
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(files.resolveSibling(""), String.valueOf(files.getFileName()))) {
      for (Path file : paths) {
        byte[] content = Files.readAllBytes(file);
        content[pattern.endsWith("run") ? content.length - 1 : 3] ^= 1;
        Files.write(file, content);
      }
    }

    ClusterBuilder.Adoption adoption =
        disaster.adoptStores(result, List.of(createFullFlight(0, 0)));

    assertThat(adoption.nodeNames()).isEmpty();
    assertThat(adoption.defects()).singleElement().asString().contains("state/store");
    assertThat(files.resolveSibling("")).exists();
  }

  /** Returns a copy of {@code file} as release 0.4.0 has written it. */
  private Path removeState(BackupFile file) throws IOException {
    Loss loss = Objects.requireNonNull(file.findLoss());
    Path copy = directory.resolve("earlier-release");
    var _ =
        BackupFile.writeFile(
            copy,
            new com.nightjar.skyway.server.maintenance.History() {
              @Override
              public Airspace getAirspace() {
                return file.getAirspace();
              }

              @Override
              public long getThrough() {
                return file.getThrough();
              }

              @Override
              public Loss findLoss() {
                return new Loss(loss.clusterId(), loss.cut(), null);
              }

              @Override
              public StateSummary scanPlans(Visitor visitor) throws IOException {
                return file.scanPlans(visitor);
              }
            });
    return copy;
  }
}
