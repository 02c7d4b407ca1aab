package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.bench.engine.EngineDriver.Delays;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.workload.Profile;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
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
    LARGE,
    WIDE,
    FORMULA,
    CHANGES;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final int[] UNDECIDED_COUNTS = {500, 50_000, 500_000};

  private static final int CHECKED_SECONDS = 3600;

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
      case UNDECIDED -> compareBacklogs("rush", getRushLog());
      case HUB -> {
        for (int capacity : new int[] {Integer.MAX_VALUE, 12}) {
          PlanLog log = SyntheticPlans.createHubLog(planCount / 4, capacity, seed);
          compareBacklogs("one cell of capacity " + capacity, log);
        }
      }
      case PROFILES -> {
        for (Profile profile : Profile.values()) {
          PlanLog log = PlanLog.generateLog(profile, planCount / 4, seed);
          compareRuns(log, Map.of(profile.toString(), Delays.WIDE_AREA));
        }
      }
      case LARGE -> {
        for (LargePlans.Shape shape : LargePlans.Shape.values()) {
          PlanLog log = LargePlans.createLog(shape, seed);
          for (int repeat = 0; repeat < repeatCount; repeat++) {
            runDrivers(
                log,
                driver ->
                    runPlans(shape.name().toLowerCase(Locale.ROOT), log, driver, Delays.NONE));
          }
        }
      }
      case WIDE -> {
        PlanLog log = getRushLog();
        // The case appends plans, so later cases need a new log.
        rushLog = null;
        runDrivers(log, driver -> runWideConstraints(log, driver));
      }
      case CHANGES -> {
        ChangeBenchmark benchmark = new ChangeBenchmark(planCount, seed, output);
        runDrivers(benchmark.getLog(), benchmark::runStretches);
      }
      case FORMULA -> {
        PlanLog log = SyntheticPlans.createCorridorLog(seed);
        runDrivers(log, driver -> runFormulas(log, driver));
      }
    }
  }

  private PlanLog getRushLog() {
    if (rushLog == null) {
      rushLog = PlanLog.generateLog(Profile.LOCAL_RUSH, planCount, seed);
    }
    return rushLog;
  }

  private void runRush() {
    PlanLog log = getRushLog();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      Set<Integer> occupancyHashes = new HashSet<>();
      runDrivers(
          log,
          driver -> {
            runPlans("rush", log, driver, Delays.WIDE_AREA);
            occupancyHashes.add(hashOccupancy(log, driver.getEngine()));
          },
          driver -> {
            loadPlans(driver);
            occupancyHashes.add(hashOccupancy(log, driver.getEngine()));
          });
      if (occupancyHashes.size() > 1) {
        throw new IllegalStateException("the occupancy differs after loading the store");
      }
    }
  }

  /** Runs each step with a new engine, on one temporary store. */
  @SafeVarargs
  private static void runDrivers(PlanLog log, Consumer<EngineDriver>... steps) {
    try {
      Path storeDirectory = Files.createTempDirectory("skyway-engine-");
      try {
        for (Consumer<EngineDriver> step : steps) {
          try (EngineDriver driver = new EngineDriver(log, storeDirectory)) {
            step.accept(driver);
          }
        }
      } finally {
        IoUtil.delete(storeDirectory.toFile(), false);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static int hashOccupancy(PlanLog log, Engine engine) {
    Window window = Window.ofSeconds(PlanLog.BASE_SECONDS, PlanLog.BASE_SECONDS + CHECKED_SECONDS);
    return Objects.hashCode(
        engine.readOccupancy(
            SyntheticPlans.findBusiestArea(log), window, engine.getAppliedPosition()));
  }

  private void loadPlans(EngineDriver driver) {
    long startNanos = System.nanoTime();
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    driver.loadEngine();
    printLine(
        "  load: %.2f s elapsed, %.2f s of the engine's thread",
        (System.nanoTime() - startNanos) / 1e9,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos) / 1e9);
  }

  private void compareBacklogs(String name, PlanLog log) {
    Map<String, Delays> delaysByName = new LinkedHashMap<>();
    for (int count : UNDECIDED_COUNTS) {
      delaysByName.put("%s, %d undecided".formatted(name, count), Delays.createBacklog(count));
    }
    compareRuns(log, delaysByName);
  }

  private void compareRuns(PlanLog log, Map<String, Delays> delaysByName) {
    Set<StateSummary> summaries = new HashSet<>();
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      delaysByName.forEach((name, delays) ->
          runDrivers(
              log,
              driver -> {
                runPlans(name, log, driver, delays);
                if (summaries.isEmpty()) {
                  driver.checkVerdicts();
                }
                summaries.add(driver.getSummary());
              }));
    }
    if (summaries.size() > 1) {
      throw new IllegalStateException("the verdicts differ between runs " + delaysByName.keySet());
    }
  }

  private void runPlans(String name, PlanLog log, EngineDriver driver, Delays delays) {
    driver.runPlans(delays);
    int count = log.getPlanCount();
    EngineStatistics statistics = driver.getEngine().getStatistics();
    printLine(
        "%s, %d plans: %.2f us/plan, %d bytes allocated/plan, index %d bytes/plan,"
            + " %.1f%% admitted, %.1f%% certified, %.1f%% residue",
        name,
        count,
        driver.getTotalNanos() / 1e3 / count,
        driver.getAllocatedBytes() / count,
        statistics.indexBytes() / statistics.livePlanCount(),
        100.0 * driver.getSummary().admittedCount() / count,
        100.0 * statistics.certifiedCount() / count,
        100.0 * statistics.residueCount() / count);
    printLine(
        "  batches: p99.9 %.1f ms, p99.99 %.1f ms, maximum %.1f ms; digest %s",
        driver.getBatchNanos().getValueAtPercentile(99.9) / 1e6,
        driver.getBatchNanos().getValueAtPercentile(99.99) / 1e6,
        driver.getBatchNanos().getMaxValue() / 1e6,
        driver.getSummary().formatDigest());
  }

  /** Adds each kind of wide constraint over the busiest part of the rush, then cancels it. */
  private void runWideConstraints(PlanLog log, EngineDriver driver) {
    CellSet cells = SyntheticPlans.findBusiestArea(log);
    Window window = SyntheticPlans.createLongWindow();
    runPlans("rush", log, driver, Delays.WIDE_AREA);
    Map<String, Constraint> constraints = new LinkedHashMap<>();
    constraints.put("freeze", new Constraint.Freeze(window, cells));
    constraints.put("capacity cap of 1", new Constraint.CapacityCap(window, cells, 1, 1));
    long allLayers = log.getAirspace().getAllLayersMask();
    for (int limit : new int[] {100, 10_000}) {
      constraints.put(
          "capacity cap of " + limit, new Constraint.CapacityCap(window, cells, allLayers, limit));
    }
    for (int limitDb : new int[] {60, 80, 100}) {
      constraints.put(
          "noise cap of %d dB".formatted(limitDb), new Constraint.NoiseCap(window, cells, limitDb));
    }
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      constraints.forEach((name, constraint) -> {
        Engine engine = driver.getEngine();
        List<PlanId> targets =
            Objects.requireNonNull(
                    engine.listActivePositions(
                        cells, window, engine.getAppliedPosition(), AreaSelection.CELLS))
                .stream()
                .limit(PlanValidator.MAX_REPLACES_COUNT)
                .map(driver::getPlanAtPosition)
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

  private void runFormulas(PlanLog log, EngineDriver driver) {
    driver.runPlans(Delays.NONE);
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
    driver.runPlans(Delays.NONE);
    printLine(
        "%s: %.1f ms, longest step %.1f ms, %s",
        name,
        driver.getTotalNanos() / 1e6,
        driver.getBatchNanos().getMaxValue() / 1e6,
        driver.getLastStatus().getApiName());
    log.appendPlan(SyntheticPlans.createPlan(log, List.of(), List.of(), List.of(id)));
    driver.runPlans(Delays.NONE);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of this module.
  private void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }
}
