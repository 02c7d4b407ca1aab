package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Draws each operation from one of several scenarios, whose airspaces it joins. */
final class MixedScenario implements Scenario {
  private final SplittableRandom random;
  private final List<Scenario> scenarios;
  private final WeightedChoice scenarioChoice;

  /** The scenarios from this index on have the airspace of the first. */
  private final int airspaceCount;

  private MixedScenario(
      SplittableRandom random, List<Scenario> scenarios, double[] shares, int airspaceCount) {
    this.random = random;
    this.scenarios = scenarios;
    scenarioChoice = new WeightedChoice(shares);
    this.airspaceCount = airspaceCount;
  }

  /** Returns {@code base} with 40% of the operations in conflicts over cells and corridors. */
  static Scenario addDenseConflicts(Scenario base, WorkloadConfig config, SplittableRandom random) {
    List<Metro> suburbs = Metro.ALL.stream().map(Metro::createSuburb).toList();
    List<Scenario> scenarios =
        List.of(
            base,
            new ConflictScenario(config, suburbs, random),
            new FormulaScenario(config, random));
    return new MixedScenario(random, scenarios, new double[] {0.6, 0.2, 0.2}, scenarios.size());
  }

  /** Returns the scenario of {@link Profile#RUSH}. */
  static Scenario createRush(WorkloadConfig config, SplittableRandom random) {
    RushScenario deliveries = new RushScenario(config, random);
    List<Scenario> scenarios =
        List.of(deliveries, new TrunkScenario(deliveries.getCountry(), random));
    double[] shares = {1 - TrunkScenario.OPERATION_SHARE, TrunkScenario.OPERATION_SHARE};
    return new MixedScenario(random, scenarios, shares, scenarios.size());
  }

  /** Returns the scenario of {@link Profile#MIXED}. */
  static Scenario createMixed(WorkloadConfig config, SplittableRandom random) {
    RushScenario rush = new RushScenario(config, random);
    List<Scenario> scenarios =
        List.of(
            addDenseConflicts(new IncidentScenario(config, rush, random), config, random),
            new BookingScenario(config, rush, random),
            new LongRouteScenario(rush.getCountry(), random));
    return new MixedScenario(random, scenarios, new double[] {0.6, 0.39, 0.01}, 1);
  }

  @Override
  public AirspaceConfig getAirspace() {
    Map<Long, Long> capacityByCell = new HashMap<>();
    List<AirspaceConfig.CorridorNetwork> networks = new ArrayList<>();
    for (Scenario scenario : scenarios.subList(0, airspaceCount)) {
      AirspaceConfig airspace = scenario.getAirspace();
      for (AirspaceConfig.Capacity entry : airspace.capacities()) {
        entry.cells().stream().forEach(cell -> capacityByCell.put(cell, entry.capacity()));
      }
      networks.addAll(airspace.corridorNetworks());
    }
    return Plans.createAirspace(capacityByCell, networks);
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    return scenarios.get(scenarioChoice.drawIndex(random)).createOperation(index, atMicros);
  }
}
