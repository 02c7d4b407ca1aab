package com.nightjar.skyway.bench.engine;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Profile;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures stretches of the rush that each start with changes of the default capacity. */
final class ChangeBenchmark {
  /** Each stretch has this fraction of the plans. */
  private static final int STRETCH_DIVISOR = 50;

  private final PlanLog log;
  private final Iterator<Plan> plans;
  private final int planCount;
  private final PrintWriter output;

  ChangeBenchmark(int planCount, long seed, PrintWriter output) {
    this.planCount = planCount;
    this.output = output;
    GeneratedWorkload workload = PlanLog.createWorkload(Profile.LOCAL_RUSH, planCount, seed);
    log = new PlanLog(new Airspace(workload.getAirspace()));
    plans = workload.streamPlans(PlanLog.BASE_SECONDS).iterator();
  }

  PlanLog getLog() {
    return log;
  }

  void runStretches(EngineDriver driver) {
    long capacity = log.getAirspace().getConfig().defaultCapacity();
    Instant nextMonth =
        Instant.ofEpochSecond(PlanLog.BASE_SECONDS + 2 * PlanValidator.MAX_FUTURE_SECONDS);
    runPlans(driver, planCount / 5 * 4);
    for (int repeat = 0; repeat < 2; repeat++) {
      runStretch(driver, "no change", null);
      runStretch(
          driver, "a raise, and a lowering that scans all plans", null, capacity + 1, capacity);
      runStretch(driver, "a lowering to 1", null, 1);
    }
    runStretch(driver, "a lowering that starts later", nextMonth, 1);
    runStretch(driver, "before that start", null);
  }

  private void runStretch(
      EngineDriver driver, String name, @Nullable Instant start, long... capacities) {
    long version = driver.getEngine().getConfiguration().getVersion();
    for (int index = 0; index < capacities.length; index++) {
      RuleEdit edit =
          new RuleEdit(capacities[index], List.of(), CellSet.of(), List.of(), List.of(), start);
      log.appendPlan(
          new ConfigurationChange(version + index, edit)
              .toPlan("authority", "change-" + log.getPlanCount()));
    }
    int count = planCount / STRETCH_DIVISOR;
    runPlans(driver, count);
    output.printf(
        "%s, %d admitted, then %d plans: %.0f ms, longest batch %.1f ms%n",
        name,
        driver.getEngine().getConfiguration().getVersion() - version,
        count,
        driver.getTotalNanos() / 1e6,
        driver.getBatchNanos().getMaxValue() / 1e6);
  }

  private void runPlans(EngineDriver driver, int count) {
    for (int index = 0; index < count; index++) {
      log.appendPlan(plans.next());
    }
    driver.runPlans(EngineDriver.Delays.WIDE_AREA);
  }
}
