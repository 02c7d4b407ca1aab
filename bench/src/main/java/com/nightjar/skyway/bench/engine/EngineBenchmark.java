package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.bench.workload.Profile;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Window;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Runs the engine's benchmark cases and prints one line for each run. Times are the CPU time of the
 * engine's thread, which excludes concurrent garbage collection.
 */
public final class EngineBenchmark {
  /** The benchmark cases. docs/engine.md describes each. */
  public enum Case {
    RUSH,
    UNDECIDED,
    HUB,
    PROFILES,
    WIDE,
    FORMULA;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private record Cost(long cpuNanos, long allocatedBytes) {}

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** The plans in flight at 40,000 a second and 85 ms. */
  private static final int RUSH_UNDECIDED_COUNT = 3400;

  private static final int[] UNDECIDED_COUNTS = {500, 50_000, 500_000};

  private final int planCount;
  private final int repeatCount;
  private final long seed;
  private final PrintWriter output;
  private @Nullable PlanLog rushLog;

  /** The rush has {@code planCount} plans, and each other stream of plans a quarter of that. */
  public EngineBenchmark(int planCount, int repeatCount, long seed, PrintWriter output) {
    PlanValidator.requireRange("plans", planCount, 1000, 20_000_000);
    PlanValidator.requireRange("repeats", repeatCount, 1, 100);
    this.planCount = planCount;
    this.repeatCount = repeatCount;
    this.seed = seed;
    this.output = output;
  }

  /** Runs one case. Raises {@link IllegalStateException} if a checked verdict is wrong. */
  public void runCase(Case benchmarkCase) {
    switch (benchmarkCase) {
      case RUSH -> runRush();
      case UNDECIDED -> compareBacklogs("rush", getRushLog(), UNDECIDED_COUNTS);
      case HUB -> {
        for (int capacity : new int[] {Integer.MAX_VALUE, 12}) {
          PlanLog log = SyntheticPlans.createHubLog(planCount / 4, capacity, seed);
          compareBacklogs("one cell of capacity " + capacity, log, UNDECIDED_COUNTS);
        }
      }
      case PROFILES -> {
        for (Profile profile : Profile.values()) {
          PlanLog log = PlanLog.generateLog(profile, planCount / 4, seed);
          compareBacklogs(profile.toString(), log, RUSH_UNDECIDED_COUNT);
        }
      }
      case WIDE -> runWideConstraints();
      case FORMULA -> runFormulas();
    }
  }

  private PlanLog getRushLog() {
    if (rushLog == null) {
      rushLog = PlanLog.generateLog(Profile.RUSH, planCount, seed);
    }
    return rushLog;
  }

  private void runRush() {
    try {
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        Path storeDirectory = Files.createTempDirectory("skyway-engine-");
        try {
          runReplica(getRushLog(), storeDirectory);
          loadReplica(getRushLog(), storeDirectory);
        } finally {
          IoUtil.delete(storeDirectory.toFile(), false);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void runReplica(PlanLog log, Path storeDirectory) throws IOException {
    try (ReplicaDriver driver = new ReplicaDriver(log, storeDirectory)) {
      driver.assignStreams();
      long allocatedBytes = measureCost(driver::runPlans).allocatedBytes();
      EngineStatistics statistics = driver.getEngine().getStatistics();
      int count = log.getPlanCount();
      printLine(
          "rush, %d plans: %.2f us/plan, %d bytes allocated/plan, index %d bytes/plan,"
              + " %.1f%% admitted, %.1f%% certified, digest %s",
          count,
          driver.getTotalNanos() / 1e3 / count,
          allocatedBytes / count,
          statistics.indexBytes() / statistics.livePlanCount(),
          100.0 * driver.getSummary().admittedCount() / count,
          100.0 * statistics.certifiedCount() / count,
          driver.getSummary().formatDigest());
      printLine(
          "  batches: p99.9 %.1f ms, p99.99 %.1f ms, maximum %.1f ms",
          driver.getBatchNanos().getValueAtPercentile(99.9) / 1e6,
          driver.getBatchNanos().getValueAtPercentile(99.99) / 1e6,
          driver.getBatchNanos().getMaxValue() / 1e6);
    }
  }

  private void loadReplica(PlanLog log, Path storeDirectory) throws IOException {
    try (ReplicaDriver driver = new ReplicaDriver(log, storeDirectory)) {
      long startNanos = System.nanoTime();
      long cpuNanos = measureCost(driver::loadEngine).cpuNanos();
      printLine(
          "  load: %.2f s elapsed, %.2f s of the engine's thread",
          (System.nanoTime() - startNanos) / 1e9, cpuNanos / 1e9);
    }
  }

  private void compareBacklogs(String name, PlanLog log, int... undecidedCounts) {
    Set<Long> verdictHashes = new HashSet<>();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      for (int undecidedCount : undecidedCounts) {
        EngineDriver driver = runPlans(name, log, undecidedCount);
        if (verdictHashes.isEmpty()) {
          driver.checkVerdicts();
        }
        verdictHashes.add(driver.getVerdictHash());
      }
    }
    if (verdictHashes.size() > 1) {
      throw new IllegalStateException("the verdicts of \"%s\" differ between runs".formatted(name));
    }
  }

  private EngineDriver runPlans(String name, PlanLog log, int undecidedCount) {
    EngineDriver driver = new EngineDriver(log);
    Cost cost = measureCost(() -> driver.runPlans(undecidedCount));
    double count = log.getPlanCount();
    EngineStatistics statistics = driver.getEngine().getStatistics();
    printLine(
        "%s, %d plans, %d undecided: %.2f us/plan, %.0f bytes allocated/plan, %.1f%% admitted,"
            + " %.1f%% certified, %.1f%% residue",
        name,
        log.getPlanCount(),
        undecidedCount,
        cost.cpuNanos() / 1e3 / count,
        cost.allocatedBytes() / count,
        100 * driver.getAdmittedShare(),
        100 * statistics.certifiedCount() / count,
        100 * statistics.residueCount() / count);
    return driver;
  }

  /** Adds each kind of wide constraint over the busiest part of the rush, then cancels it. */
  private void runWideConstraints() {
    PlanLog log = getRushLog();
    rushLog = null;
    CellSet cells = SyntheticPlans.findBusiestArea(log);
    Window window = SyntheticPlans.createLongWindow();
    EngineDriver driver = runPlans("rush", log, RUSH_UNDECIDED_COUNT);
    Map<String, Constraint> constraints = new LinkedHashMap<>();
    constraints.put("freeze", new Constraint.Freeze(window, cells));
    constraints.put("capacity cap of 1", new Constraint.CapacityCap(window, cells, 1, 1));
    long allLayers = log.getAirspace().getAllLayersMask();
    constraints.put(
        "capacity cap of 10000", new Constraint.CapacityCap(window, cells, allLayers, 10_000));
    constraints.put("noise cap of 60 dB", new Constraint.NoiseCap(window, cells, 60));
    constraints.put("noise cap of 100 dB", new Constraint.NoiseCap(window, cells, 100));
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      constraints.forEach((name, constraint) -> {
        Engine engine = driver.getEngine();
        List<PlanId> targets =
            engine
                .listActivePlans(
                    cells, window, engine.getThrough(), 0, PlanValidator.MAX_REPLACES_COUNT, false)
                .stream()
                .map(DecidedPlan::getId)
                .toList();
        runConstraints(
            "%s on %d cells for 28 days, cancelling %d plans"
                .formatted(name, cells.size(), targets.size()),
            log,
            driver,
            SyntheticPlans.createPlan(log, List.of(), List.of(constraint), targets));
      });
    }
  }

  private void runFormulas() {
    PlanLog log = SyntheticPlans.createCorridorLog(seed);
    EngineDriver driver = new EngineDriver(log);
    driver.runPlans(0);
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      for (int slack = -1; slack <= 3; slack++) {
        List<Constraint> formula = SyntheticPlans.createFormula(slack, seed + repeat);
        runConstraints(
            "64 corridor constraints with slack %d for 28 days".formatted(slack),
            log,
            driver,
            SyntheticPlans.createPlan(log, List.of(), formula, List.of()));
      }
    }
  }

  private void runConstraints(String name, PlanLog log, EngineDriver driver, Plan plan) {
    PlanId id = log.appendPlan(plan);
    Cost cost = measureCost(() -> driver.runPlans(0));
    printLine("%s: %.1f ms, %s", name, cost.cpuNanos() / 1e6, driver.getLastStatus().getApiName());
    log.appendPlan(SyntheticPlans.createPlan(log, List.of(), List.of(), List.of(id)));
    driver.runPlans(0);
  }

  private static Cost measureCost(Runnable work) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    work.run();
    return new Cost(
        THREADS.getCurrentThreadCpuTime() - startNanos,
        THREADS.getCurrentThreadAllocatedBytes() - startBytes);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of this module.
  private void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }
}
