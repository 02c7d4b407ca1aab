package com.nightjar.skyway.simulator;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The second run of a seed, in a new cluster with its own random stream. Its faults last until a
 * majority has shown progress, and a majority of its clocks may be wrong by minutes.
 */
final class LastingFaultRun {
  private final Simulator simulator;
  private final SimulatedCluster cluster;

  LastingFaultRun(SimulationConfig config) {
    simulator = Simulator.startRandomCluster(config.splitSeed());
    cluster = simulator.getCluster();
  }

  Simulator.Result runFaults() {
    SplittableRandom random = cluster.getRandom();
    RandomClients clients = new RandomClients(cluster, simulator.getHistory());
    RandomFaults faults = new RandomFaults(cluster);
    RandomLayoutChanges layouts = new RandomLayoutChanges(cluster, simulator.getHistory());
    ProbePlans probes = new ProbePlans(cluster, simulator.getHistory());
    MajorityClockErrors clocks = new MajorityClockErrors(cluster, probes);
    ProgressChecker progress =
        new ProgressChecker(simulator, probes, faults.getLeavingProcessByNode());
    clients.sendOperations();
    if (random.nextInt(4) == 0) {
      layouts.startChanges();
    }
    if (random.nextInt(4) == 0) {
      clocks.injectError();
    }
    faults.scheduleFault();
    cluster.getLoop().runFor(random.nextLong(cluster.getConfig().faultMicros()));
    faults.holdFaults();
    layouts.stopChanges();
    faults.waitForEndOfStalls();
    clocks.correctErrorsOfHours();
    progress.requireMajorityProgress();

    faults.repairAllFaults();
    if (cluster.hasMajorityClockError()) {
      clocks.correctClocks();
      clocks.checkValidation();
    }
    layouts.finishChanges();
    clients.stopClients();
    Simulator.Result result = simulator.finishSimulation();
    Map<String, Long> counters = new TreeMap<>(result.counters());
    counters.putAll(progress.getCounters());
    return new Simulator.Result(result.summary(), result.eventCount(), counters);
  }
}
