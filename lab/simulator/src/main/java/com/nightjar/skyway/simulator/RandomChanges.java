package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RuleEdit;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;

/** Draws changes of the configuration that concern the cells and slots of {@link RandomPlans}. */
final class RandomChanges {
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final RandomPlans plans;
  private int changeCount;

  RandomChanges(SimulatedCluster cluster, RandomPlans plans) {
    this.cluster = cluster;
    this.plans = plans;
    random = cluster.getRandom();
  }

  Plan createChange(int region, long baseVersion) {
    ConfigurationEdit edit =
        random.nextInt(6) == 0
            ? OperatorSettings.createDefault("other").withAccess(random.nextBoolean(), null)
            : createRuleEdit(region);
    return new ConfigurationChange(baseVersion, edit).toPlan("operator", "change-" + changeCount++);
  }

  private RuleEdit createRuleEdit(int region) {
    int kind = random.nextInt(8);
    List<String> corridors =
        List.of(
            SmallAirspace.getCorridorName(
                random.nextInt(SmallAirspace.NETWORK_COUNT),
                random.nextInt(cluster.getAirspace().getCorridorsPerNetwork())));
    return new RuleEdit(
        kind <= 2 ? random.nextLong(1, 8) : null,
        kind >= 2 && kind <= 4
            ? List.of(new AirspaceConfig.Capacity(plans.createCells(region), random.nextLong(8)))
            : List.of(),
        kind == 5 ? plans.createCells(region) : CellSet.of(),
        kind == 6 ? corridors : List.of(),
        kind == 7 ? corridors : List.of(),
        random.nextBoolean() ? null : Instant.EPOCH.plusNanos(plans.createWindow(1).startNanos()));
  }
}
