package com.nightjar.skyway.server.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Verdict;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AirspaceChangeTest {
  private static final long NORTH_CELL = TestHistory.getCell(1);
  private static final long FREE_CELL = TestHistory.getCell(2);
  private static final AirspaceConfig.CorridorNetwork NETWORK =
      createNetwork("dallas", "north", NORTH_CELL);
  private static final AirspaceConfig EXTENDED =
      createConfig(4, 12, createNetwork("dallas", "north", NORTH_CELL, FREE_CELL));

  private final TestHistory history = new TestHistory(createConfig(4, 12, NETWORK));

  @Test
  void acceptsHigherCapacitiesAndNewNetworks() throws IOException {
    history.closeCorridor("north");
    history.reserveCells(FREE_CELL);
    assertThat(
            findRefusal(createConfig(5, 13, NETWORK, createNetwork("denver", "east", FREE_CELL))))
        .isNull();
  }

  @Test
  void refusesLowerCapacities() throws IOException {
    assertThat(findRefusal(createConfig(3, 12, NETWORK)))
        .isEqualTo("default_capacity is 3, expected at least 4: it cannot decrease");
    assertThat(findRefusal(createConfig(4, 11, NETWORK)))
        .startsWith("the capacity of cell " + Cells.formatCell(NORTH_CELL) + " is 11");
  }

  @Test
  void refusesOtherCapacitiesOnceTheyAreReplicated() throws IOException {
    RuleEdit edit = new RuleEdit(8L, List.of(), CellSet.of(), List.of(), List.of(), null);
    Plan change = new ConfigurationChange(0, edit).toPlan("authority", "raise");
    history.plans.add(
        new DecidedPlan(
            PlanCodec.encodePlan(change, history.getAirspace()),
            history.through,
            Verdict.ADMITTED,
            Evidence.EMPTY));

    assertThat(findRefusal(createConfig(5, 12, NETWORK))).contains("skyway config airspace");
    assertThat(findRefusal(EXTENDED)).isNull();
  }

  @Test
  void extendsCorridorOverFlightsThatNeedRaisedCapacity() throws IOException {
    RuleEdit edit = new RuleEdit(8L, List.of(), CellSet.of(), List.of(), List.of(), null);
    List<Reservation> reservations =
        List.of(new Reservation(CellSet.of(FREE_CELL), 1, TestHistory.WINDOW));
    for (Plan plan :
        List.of(
            new ConfigurationChange(0, edit).toPlan("authority", "raise"),
            new Plan("acme", "large", 8, 60, false, reservations, List.of(), List.of()))) {
      history.plans.add(
          new DecidedPlan(
              PlanCodec.encodePlan(plan, history.getAirspace()),
              ++history.through,
              Verdict.ADMITTED,
              Evidence.EMPTY));
    }

    assertThat(findRefusal(EXTENDED)).isNull();
  }

  @Test
  void refusesAnotherGrid() throws IOException {
    assertThat(findRefusal(new AirspaceConfig(9, 4, 30, 30, 4, 24, List.of(), List.of())))
        .isEqualTo("slot_seconds is 30, expected 60: it cannot change");
  }

  @Test
  void refusesMovedNetworksAndRemovedCorridorCells() throws IOException {
    assertThat(
            findRefusal(createConfig(4, 12, createNetwork("denver", "east", FREE_CELL), NETWORK)))
        .startsWith("corridor_networks[0].name is denver, expected dallas");
    assertThat(findRefusal(createConfig(4, 12, createNetwork("dallas", "north", FREE_CELL))))
        .startsWith("corridor \"north\" must stay");
    assertThat(findRefusal(createConfig(4, 12))).startsWith("the number of corridor_networks is 0");
  }

  @Test
  void refusesToExtendClosedCorridorOverActivePlan() throws IOException {
    DecidedPlan closure = history.closeCorridor("north");
    DecidedPlan flight = history.reserveCells(FREE_CELL);
    assertThat(findRefusal(EXTENDED))
        .contains(flight.getId().toString(), closure.getId().toString());

    history.cancelPlan(flight);
    assertThat(findRefusal(EXTENDED)).isNull();
  }

  @Test
  void ignoresPlansThatEndedOverAnHourAgo() throws IOException {
    history.closeCorridor("north");
    history.reserveCells(FREE_CELL);
    history.through = Positions.createPosition((TestHistory.START_SECONDS + 7200) * 1_000_000, 0);
    assertThat(findRefusal(EXTENDED)).isNull();
  }

  private String findRefusal(AirspaceConfig config) throws IOException {
    Airspace airspace = new Airspace(config);
    try {
      AirspaceChange.checkChange(history, airspace);
      return null;
    } catch (RequestException refusal) {
      return refusal.getMessage();
    }
  }

  private static AirspaceConfig.CorridorNetwork createNetwork(
      String name, String corridorName, long... cells) {
    return new AirspaceConfig.CorridorNetwork(
        name, List.of(new AirspaceConfig.Corridor(corridorName, CellSet.of(cells))));
  }

  private static AirspaceConfig createConfig(
      long defaultCapacity, long northCapacity, AirspaceConfig.CorridorNetwork... networks) {
    AirspaceConfig.Capacity capacity =
        new AirspaceConfig.Capacity(CellSet.of(NORTH_CELL), northCapacity);
    return new AirspaceConfig(
        9, 4, 30, 60, defaultCapacity, 24, List.of(capacity), List.of(networks));
  }
}
