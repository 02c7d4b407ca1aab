package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.CompactCells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * The rush, in which one operation a second is a plan of the largest realistic size at a hub: in
 * turn a 200 km route with an hour of slack, a survey of 90 square kilometres for four hours, and a
 * freeze of 48,000 square kilometres.
 */
final class LargePlanScenario implements Scenario {
  private static final int ROUTE_CELL_COUNT = 600;
  private static final long ROUTE_SLACK_NANOS = 3600 * Window.NANOS_PER_SECOND;
  private static final int SURVEY_RING_COUNT = 16;
  private static final int SURVEY_SLOT_COUNT = 240;
  private static final int FREEZE_TILE_RING_COUNT = 54;

  private final int ratePerSecond;
  private final Scenario rush;
  private final Country country;
  private final SplittableRandom random;
  private final Map<Metro, CellSet> frozenCellsByMetro = new HashMap<>();

  LargePlanScenario(WorkloadConfig config, Scenario rush, SplittableRandom random) {
    ratePerSecond = config.ratePerSecond();
    this.rush = rush;
    country = new Country(config);
    this.random = random;
    // During a run, this would delay the sending of other operations.
    Metro.ALL.forEach(metro -> frozenCellsByMetro.put(metro, createFrozenCells(metro)));
  }

  @Override
  public AirspaceConfig getAirspace() {
    return rush.getAirspace();
  }

  @Override
  public Operation createOperation(long index, long atMicros) {
    if (index % ratePerSecond != 0) {
      return rush.createOperation(index, atMicros);
    }
    MetroLayout.Hub hub = country.drawHub(random);
    long hubCell = hub.layout().getGrid().getCell(hub.point());
    long slot = random.nextLong(country.getHorizonSeconds()) / Plans.SLOT_SECONDS;
    Plan plan =
        switch ((int) (index / ratePerSecond % 3)) {
          case 0 ->
              Plans.createFlight("long-range", "route" + index, 1, 60, createRoute(hub, slot));
          case 1 ->
              Plans.createFlight(
                  "long-range", "survey" + index, 1, 60, createSurvey(hubCell, slot));
          default ->
              Plan.ofConstraints(
                  Plans.AUTHORITY, "freeze" + index, createFreeze(hub.layout().getMetro(), slot));
        };
    return new Operation.Submit(atMicros, hub.layout().getNearestRegion(), plan, List.of());
  }

  private List<Reservation> createRoute(MetroLayout.Hub hub, long slot) {
    List<Reservation> segments = new ArrayList<>();
    HexPoint destination = hub.point().movePolar(ROUTE_CELL_COUNT, random.nextDouble(Math.TAU));
    Plans.addLeg(
        hub.layout().getGrid(),
        hub.point().listLine(destination),
        0,
        Plans.createSlotWindow(slot, 1).getStartSeconds(),
        segments);
    return segments.stream()
        .map(segment ->
            new Reservation(
                segment.cells(),
                0b1110,
                new Window(
                    segment.window().startNanos(),
                    segment.window().endNanos() + ROUTE_SLACK_NANOS)))
        .toList();
  }

  private static List<Reservation> createSurvey(long center, long slot) {
    return List.of(
        new Reservation(
            createDisk(center, SURVEY_RING_COUNT),
            0b1111,
            Plans.createSlotWindow(slot, SURVEY_SLOT_COUNT)));
  }

  /** It lasts one slot, so that it changes few of the rush's verdicts. */
  private List<Constraint> createFreeze(Metro metro, long slot) {
    return List.of(
        new Constraint.Freeze(
            Plans.createSlotWindow(slot, 1),
            Objects.requireNonNull(frozenCellsByMetro.get(metro))));
  }

  private static CellSet createFrozenCells(Metro metro) {
    int resolution = AirspaceConfig.DEFAULT.cellResolution();
    long tile =
        Cells.H3.latLngToCell(
            metro.latitude(), metro.longitude(), resolution - PlanSize.TILE_DEPTH);
    return CompactCells.expandCells(createDisk(tile, FREEZE_TILE_RING_COUNT), resolution);
  }

  private static CellSet createDisk(long center, int ringCount) {
    return CellSet.of(
        Cells.H3.gridDisk(center, ringCount).stream().mapToLong(Long::longValue).toArray());
  }
}
