package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.salvage.SalvageReport;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.storage.StoreBase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random disks are lost under load and faults, in every second seed during layout changes. Some
 * turn up after {@code restore --adopt}.
 */
final class RandomSalvageTest {
  @TempDir private Path directory;

  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("skyway.salvage.firstSeed", 0), seed -> seed + 1)
        .limit(Long.getLong("skyway.salvage.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsOrReportsEveryAnsweredPlan(long seed) throws Exception {
    Simulator simulator =
        Simulator.startRandomCluster(SimulationConfig.createRandom(seed, PlantedBug.NONE));
    SimulatedCluster cluster = simulator.getCluster();
    SplittableRandom random = new SplittableRandom(seed);
    RandomClients clients = new RandomClients(cluster, simulator.getHistory());
    clients.sendOperations();
    if (seed % 2 == 1) {
      new RandomLayoutChanges(cluster, simulator.getHistory()).startChanges();
    }
    RandomFaults faults = new RandomFaults(cluster);
    if (seed % 3 != 0) {
      faults.scheduleFault();
    }
    List<DiskImage> oldCopies = new ArrayList<>();
    for (int stepCount = random.nextInt(1, 6); stepCount > 0; stepCount--) {
      oldCopies.add(DiskImage.capture(cluster, cluster.selectRandomNode().getMachine()));
      cluster.getLoop().runFor(random.nextLong(4_000_000));
    }

    Disaster disaster = new Disaster(simulator, directory).updateClusterDirectory();
    for (DiskImage image : oldCopies.subList(1, oldCopies.size())) {
      disaster.addOldCopy(image);
    }
    List<DiskImage> laterDisks = new ArrayList<>();
    double[] survivalRateByShard = random.doubles(4, -0.3, 1.2).toArray();
    for (SimulatedMachine machine : cluster.getMachines()) {
      if (machine.getNodes().isEmpty()) {
        continue;
      }
      SimulatedNode node = machine.getNodes().getFirst();
      if (random.nextDouble()
          < survivalRateByShard[node.getGeneration().getTopology().getShard(node.getIndex())]) {
        DiskImage image = DiskImage.capture(cluster, machine);
        var _ =
            machine.getNodes().stream().anyMatch(SimulatedNode::hasDamagedDisk)
                ? disaster.addOldCopy(image)
                : disaster.addSurvivor(image);
      } else if (machine.getIndex() % 2 == 0
          && machine.getNodes().stream().noneMatch(SimulatedNode::hasDamagedDisk)) {
        laterDisks.add(DiskImage.capture(cluster, machine));
      }
    }
    // The requests in progress get the verdicts that the lost nodes could have sent.
    clients.stopClients();
    faults.holdFaults();
    cluster.getLoop().runFor(1_000_000);

    SalvageResult first = disaster.salvageCluster();
    if (disaster.hasDirectoryOfEachShard()) {
      var _ = disaster.adoptStores(first, createRivals(first));
      assertThat(disaster.salvageCluster().report)
          .usingRecursiveComparison()
          .ignoringFields("replayedCount", "damagedFiles")
          .isEqualTo(first.report);
      for (DiskImage image : laterDisks) {
        disaster.addSurvivor(image);
      }
      disaster.salvageCluster().requireKept(first.listStoredPlans());
    }
  }

  /** Returns new plans that compete with those of {@code result} that have not begun. */
  private static List<Plan> createRivals(SalvageResult result) {
    long endSeconds =
        TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(result.backup.getThrough()));
    return result.listPlans().stream()
        .map(decided -> decided.plan().decodePlan())
        .filter(plan ->
            plan.findEnclosingWindow() instanceof Window window
                && window.getStartSeconds() > endSeconds
                && plan.options().exit() == null)
        .map(plan ->
            plan.withEffects(plan.reservations(), plan.constraints(), List.of())
                .withReference("rival"))
        .limit(100)
        .toList();
  }

  /** One node of each shard survives. Some have an old checkpoint, so the replay decides much. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void replaysLogsBesideLaterStoresOfOtherShards(long seed) throws Exception {
    int shardCount = 2 + (int) (seed % 2);
    Simulator simulator =
        Simulator.startRandomCluster(
            new SimulationConfig(seed, 3, shardCount, 1, 2000, 0, PlantedBug.NONE));
    SimulatedCluster cluster = simulator.getCluster();
    RandomClients clients = new RandomClients(cluster, simulator.getHistory());
    clients.sendOperations();
    cluster.getLoop().runFor(3_000_000);
    List<SimulatedMachine> survivors = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      survivors.add(cluster.getGeneration().listGroup(shard).getFirst().getMachine());
    }
    DiskImage checkpoint = DiskImage.capture(cluster, survivors.getFirst());
    cluster.getLoop().runFor(3_000_000);
    Disaster disaster = new Disaster(simulator, directory);
    disaster.addSurvivor(DiskImage.capture(cluster, survivors.getFirst()).withStoresOf(checkpoint));
    cluster.getLoop().runFor(SalvageFixture.CHECKPOINT_MICROS);
    for (SimulatedMachine machine : survivors.subList(1, shardCount)) {
      disaster.addSurvivor(DiskImage.capture(cluster, machine));
    }
    clients.stopClients();
    cluster.getLoop().runFor(1_000_000);

    assertThat(disaster.salvageCluster().report.replayedCount()).isPositive();
  }

  /** Each plan was admitted into the room of cancellations that are all lost. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairsAnyOverload(long seed) throws Exception {
    Simulator simulator =
        new Simulator(new SimulationConfig(seed, 1, 1, 1, 2000, 0, PlantedBug.NONE));
    Airspace airspace = simulator.getCluster().getAirspace().getAirspace();
    RandomPlans plans = new RandomPlans(simulator.getCluster());
    long position = Positions.createPosition(SimulatedCluster.START_UNIX_MICROS, 0);
    // No source has the positions before the file's first, so no zone is known.
    StoreBase base =
        new StoreBase(new ArchivedRange(position, 0, List.of()), position, StateSummary.EMPTY);
    List<PlanRecord> records = new ArrayList<>();
    while (records.size() < 300) {
      EncodedPlan plan =
          PlanCodec.encodePlan(plans.createPlan(records.size() % 4, List.of()), airspace);
      Verdict verdict = new SerialRule(airspace).applyPlan(plan, ++position);
      records.add(new PlanRecord(new DecidedPlan(plan, position, verdict, Evidence.EMPTY), null));
    }
    Disaster disaster = new Disaster(simulator, directory);
    disaster.backupPaths.add(directory.resolve("later" + BackupChain.ARCHIVE_SUFFIX));
    long through = position + Positions.createPosition(TimeUnit.MINUTES.toMicros(seed % 20), 0);
    var _ =
        BackupFile.writeFile(
            disaster.backupPaths.getFirst(), new ListedHistory(airspace, base, through, records));

    assertThat(disaster.salvageCluster().report.withdrawals())
        .isNotEmpty()
        .extracting(SalvageReport.Withdrawal::remainder)
        .filteredOn(Objects::nonNull)
        .allSatisfy(remainder -> PlanValidator.validatePlan(remainder, airspace));
  }
}
