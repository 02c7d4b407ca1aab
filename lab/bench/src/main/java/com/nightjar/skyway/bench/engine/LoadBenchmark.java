package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.workload.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.agrona.IoUtil;

/**
 * Times the two ways in which a starting node fills an engine: from its own store, and from a
 * peer's plans. The argument is the directory of a run of {@link StoreBenchmark}.
 */
public final class LoadBenchmark {
  private static final int PLANS_PER_CHUNK = 1400;

  private LoadBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    PlanLog log = PlanLog.generateLog(Profile.LOCAL_RUSH, 1, 1);
    Path copy = Files.createTempDirectory(Path.of(arguments[0]), "copy-");
    try (EngineDriver source = new EngineDriver(log, Path.of(arguments[0], "source"));
        EngineDriver target = new EngineDriver(log, copy)) {
      measureStep("load", source::loadEngine);
      measureStep("copy", () -> copyPlans(source.getStore(), target));
      if (!target.getSummary().equals(source.getSummary())) {
        throw new IllegalStateException("the digest of the copy differs");
      }
    } finally {
      IoUtil.delete(copy.toFile(), false);
    }
  }

  private static void copyPlans(PlanStore source, EngineDriver target) {
    for (int index = 0;
        PlanLog.getPosition(index) <= source.getAppendPosition();
        index += PLANS_PER_CHUNK) {
      long through = PlanLog.getPosition(index + PLANS_PER_CHUNK - 1);
      List<DecidedPlan> plans = new ArrayList<>();
      source.scanPlans(PlanLog.getPosition(index - 1), through, plans::add);
      var _ = target.getEngine().restorePlans(plans);
      target.getEngine().skipThrough(through);
      target.getStore().advanceThrough(through);
    }
  }

  private static void measureStep(String name, Runnable step) {
    long startNanos = System.nanoTime();
    long startCpuNanos = readCpuNanos();
    step.run();
    System.out.printf(
        Locale.ROOT,
        "%s: %.2f s elapsed, %.2f s of CPU%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        (readCpuNanos() - startCpuNanos) / 1e9);
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
