package com.nightjar.skyway.simulator;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random disks are lost under load and faults, in every second seed during layout changes. */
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
      oldCopies.add(DiskImage.capture(cluster, cluster.pickNode().getMachine()));
      cluster.getLoop().runFor(random.nextLong(4_000_000));
    }

    Disaster disaster = new Disaster(simulator, directory).updateClusterDirectory();
    for (DiskImage image : oldCopies.subList(1, oldCopies.size())) {
      disaster.addOldCopy(image);
    }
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
      }
    }
    // The requests in progress get the verdicts that the lost nodes could have sent.
    clients.stopClients();
    faults.holdFaults();
    cluster.getLoop().runFor(1_000_000);

    var _ = disaster.salvageCluster();
  }

  /** The other shards then keep many plans that rest on lost cancellations. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairsOverloadsAfterLongLossOfOneShard(long seed) throws Exception {
    ScriptedCluster script =
        new ScriptedCluster(new SimulationConfig(seed, 1, 2, 1, 10_000, 0, PlantedBug.NONE));
    new RandomClients(script.cluster, script.simulator.getHistory()).sendOperations();
    script.loop.runFor(5 * ScriptedCluster.SECOND_MICROS);
    DiskImage oldCopy =
        DiskImage.capture(script.cluster, script.getNode((int) (seed % 2), 0).getMachine());
    script.loop.runFor(20 * ScriptedCluster.SECOND_MICROS);

    Disaster disaster =
        new Disaster(script.simulator, directory)
            .addOldCopy(oldCopy)
            .addSurvivors(List.of(script.getNode((int) (1 - seed % 2), 0)));
    disaster.restoreCluster(disaster.salvageCluster());
  }
}
