package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends plans to twelve regions on the reference network, with the rush's share for each region,
 * and measures their verdicts while threads stall. See journal/stalling-nodes.md.
 */
final class StallLoad {
  private static final int[] PERCENT_BY_REGION = {5, 4, 11, 5, 2, 27, 2, 9, 8, 7, 7, 13};
  private static final int[] REGION_BY_PERCENT =
      IntStream.range(0, PERCENT_BY_REGION.length)
          .flatMap(region -> IntStream.range(0, PERCENT_BY_REGION[region]).map(_ -> region))
          .toArray();

  private static final long PLAN_INTERVAL_MICROS = 1_000;
  private static final int PLANS_PER_CONFLICT = 50;
  private static final int PLANS_PER_SHARED_PLAN = 12;
  private static final long MAX_STALL_MICROS = 150_000;

  private static final class Sample {
    int region;
    long latencyMicros = Long.MAX_VALUE;
  }

  final ScriptedCluster script;
  boolean followsSteering;
  private final SplittableRandom random;
  private final List<SimulatedThread> apiThreads = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private int slotIndex;
  private boolean isStalling = true;

  StallLoad(long seed) {
    random = new SplittableRandom(seed);
    script =
        new ScriptedCluster(
            new SimulationConfig(
                seed, ReferenceNetwork.REGIONS.size(), 1, 2, 2_000, 0, PlantedBug.NONE),
            SimulatedNetwork::useReferenceDelays);
    for (int region = 0; region < PERCENT_BY_REGION.length; region++) {
      apiThreads.add(new SimulatedThread(script.loop, () -> {}));
      measurePollLateness(Objects.requireNonNull(getNode(region).getProcess()));
    }
  }

  void runLoad(long durationMicros) {
    long endMicros = script.loop.getNowMicros() + durationMicros;
    SmallAirspace airspace = script.cluster.getAirspace();
    while (script.loop.getNowMicros() < endMicros) {
      int region = REGION_BY_PERCENT[random.nextInt(REGION_BY_PERCENT.length)];
      int metro = random.nextInt(SmallAirspace.METRO_COUNT);
      CellSet cells =
          random.nextInt(PLANS_PER_SHARED_PLAN) == 0
              ? CellSet.of(airspace.getCell(0, 0), airspace.getCell(3, 0))
              : CellSet.of(airspace.getCell(metro, 0));
      slotIndex += random.nextInt(PLANS_PER_CONFLICT) == 0 ? 0 : 1;
      long startSeconds = ScriptedCluster.WINDOW.getStartSeconds() + 60L * (slotIndex % 5_000);
      int layerMask = 1 << (slotIndex / 5_000 % 2);
      Reservation reservation =
          new Reservation(cells, layerMask, Window.ofSeconds(startSeconds, startSeconds + 60));
      if (getNode(region).getProcess() instanceof SimulatedProcess process) {
        Steering steering =
            followsSteering
                ? process.getRegistry().getLoads().getOwnLoad().steering()
                : Steering.NONE;
        sendPlan(
            region,
            steering.selectNode(region, script.loop.getNowMicros()),
            script.createPlan(2, List.of(reservation), List.of()));
      }
      script.loop.runFor(random.nextLong(2 * PLAN_INTERVAL_MICROS));
    }
  }

  SimulatedNode getNode(int region) {
    return script.getNode(0, region);
  }

  /** Returns the protocol thread, the disk thread, the workers and the API thread. */
  List<SimulatedThread> listThreads(int region) {
    return Stream.concat(
            Objects.requireNonNull(getNode(region).getProcess()).listThreads().stream(),
            Stream.of(apiThreads.get(region)))
        .toList();
  }

  void pauseNode(int region, long durationMicros) {
    listThreads(region).forEach(thread -> thread.stallFor(durationMicros));
  }

  /**
   * Stalls {@code threads} together for about {@code share} of the time, until {@link
   * #checkPromises}. The durations are log-normal, up to {@link #MAX_STALL_MICROS}.
   */
  void stallRandomly(List<SimulatedThread> threads, double share, long medianMicros) {
    long stallMicros =
        Math.min(MAX_STALL_MICROS, Math.round(medianMicros * Math.exp(random.nextGaussian())));
    double meanGapMicros = medianMicros * Math.exp(0.5) * (1 - share) / share;
    long gapMicros = Math.round(meanGapMicros * random.nextExponential());
    script.loop.scheduleTask(
        gapMicros,
        () -> {
          if (isStalling) {
            threads.forEach(thread -> thread.stallFor(stallMicros));
            script.loop.scheduleTask(
                stallMicros, () -> stallRandomly(threads, share, medianMicros));
          }
        });
  }

  void clearLatencies() {
    samples.clear();
  }

  /** Waits for the last verdicts. A plan that has none then counts as infinitely slow. */
  long measureLatencyMicros(IntPredicate regionFilter, double quantile) {
    script.loop.runUntil(
        () -> samples.stream().allMatch(sample -> sample.latencyMicros < Long.MAX_VALUE),
        SECOND_MICROS);
    long[] sorted =
        samples.stream()
            .filter(sample -> regionFilter.test(sample.region))
            .mapToLong(sample -> sample.latencyMicros)
            .sorted()
            .toArray();
    return sorted[(int) (quantile * (sorted.length - 1))];
  }

  /** Ends the stalls, and returns the nodes' summed counters. */
  Map<String, Long> checkPromises() {
    isStalling = false;
    return script.checkPromises();
  }

  private void sendPlan(int clientRegion, int nodeRegion, Plan plan) {
    Sample sample = new Sample();
    sample.region = clientRegion;
    samples.add(sample);
    long delayMicros = 500L * ReferenceNetwork.ROUND_TRIP_MILLIS.get(clientRegion).get(nodeRegion);
    long sendMicros = script.loop.getNowMicros();
    SimulatedThread apiThread = apiThreads.get(nodeRegion);
    Consumer<History.Exchange<Submission, Acknowledgement>> recordVerdict =
        exchange -> {
          if (exchange.result != null && exchange.result.verdict() != null) {
            apiThread.postTask(
                () -> sample.latencyMicros = script.loop.getNowMicros() + delayMicros - sendMicros);
          }
        };
    Runnable submitPlan =
        () ->
            script
                .simulator
                .getHistory()
                .submitPlan(getNode(nodeRegion), plan, Positions.ORIGIN, 10_000, recordVerdict);
    script.loop.scheduleTask(delayMicros, () -> apiThread.postTask(submitPlan));
  }

  /** Feeds the load signal, as the server's protocol loop does. */
  private void measurePollLateness(SimulatedProcess process) {
    long dueMicros = script.loop.getNowMicros();
    process
        .listThreads()
        .getFirst()
        .postTask(() -> {
          process
              .getRegistry()
              .getLoads()
              .getMeter()
              .recordPollLateness(script.loop.getNowMicros() - dueMicros);
          script.loop.scheduleTask(PLAN_INTERVAL_MICROS, () -> measurePollLateness(process));
        });
  }
}
