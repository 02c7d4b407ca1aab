package com.nightjar.skyway.solver;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ExhaustiveRule;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SerialRuleTest {
  private static final int PLAIN_CELL_INDEX = 10;

  private final TestHistory history = new TestHistory(AIRSPACE);

  @Test
  void matchesExhaustiveRuleOnRandomHistories() {
    Set<Object> outcomes = new HashSet<>();
    for (int seed = 0; seed < 400; seed++) {
      int cellCount = 2 + seed % 6;
      int slotCount = 1 + seed % 5;
      RandomPlans generator = new RandomPlans(seed, AIRSPACE, cellCount, slotCount, 2);
      ExhaustiveRule reference = new ExhaustiveRule(AIRSPACE, cellCount, slotCount);
      SerialRule rule = new SerialRule(AIRSPACE);
      Map<Integer, Set<OccupancyEntry>> occupancyByPosition = new HashMap<>();
      for (int position = 1; position <= 40; position++) {
        Plan plan = generator.createPlan();
        PlanId id = PlanCodec.encodePlan(plan, AIRSPACE).id();
        Verdict expected = reference.applyPlan(id, plan);
        Conflict conflict = expected.conflict();
        if (conflict != null) {
          assertThat(rule.findConflictDefect(plan, conflict)).as("seed %d", seed).isNull();
        }
        assertThat(rule.applyPlan(id, plan, position)).as("seed %d", seed).isEqualTo(expected);
        outcomes.add(conflict == null ? expected.status() : conflict.rule());
        if (position % 10 == 0) {
          occupancyByPosition.put(position, reference.readOccupancy());
        }
      }
      CellSet cells = getCells(IntStream.range(0, cellCount).toArray());
      occupancyByPosition.forEach((position, expected) ->
          assertThat(rule.readOccupancy(cells, createWindow(0, slotCount), position))
              .containsExactlyInAnyOrderElementsOf(expected));
    }
    assertThat(outcomes).contains((Object[]) Rule.values());
    assertThat(outcomes).contains(Status.ADMITTED, Status.QUARANTINED);
  }

  @Test
  void excludesThirdFlightThatFitsWithEachOtherFlight() {
    history.addPlan(createFlight("a", PLAIN_CELL_INDEX, 2, 50));
    history.addPlan(createFlight("b", PLAIN_CELL_INDEX, 2, 50));
    assertThat(getConflict(createFlight("c", PLAIN_CELL_INDEX, 2, 50)).core())
        .containsExactly(getId(0), getId(1));
  }

  @Test
  void omitsRedundantCapFromCore() {
    history.addPlan(
        createConstraintPlan(
            "cap",
            new Constraint.CapacityCap(createWindow(0, 1), getCells(PLAIN_CELL_INDEX), 1, 3)));
    history.addPlan(createFlight("a", PLAIN_CELL_INDEX, 3, 50));
    assertThat(getConflict(createFlight("p", PLAIN_CELL_INDEX, 2, 50)).core())
        .containsExactly(getId(1));
  }

  @Test
  void exemptsEmergencyFromFreeze() {
    history.addPlan(
        createConstraintPlan("freeze", new Constraint.Freeze(createWindow(0, 1), getCells(3))));
    Plan flight = createFlight("a", 3, 1, 50);
    Plan emergency =
        new Plan("acme", "e", 1, 50, true, flight.reservations(), List.of(), List.of());
    assertThat(getConflict(flight).rule()).isEqualTo(Rule.FREEZE);
    assertThat(history.addPlan(emergency).verdict()).isEqualTo(Verdict.ADMITTED);
  }

  @Test
  void excludesFromSlotInWhichLinkEnds() {
    history.addPlan(createConstraintPlan("link", createChoice(false, 1, "n1", "n2", "n3", "n4")));
    List<String> names = List.of("n0", "n1");
    Plan contradiction =
        createConstraintPlan(
            "p",
            new Constraint.CorridorConstraint(createWindow(0, 40_000), true, names, 1),
            new Constraint.CorridorConstraint(createWindow(0, 40_000), false, names, 2));
    assertThat(getConflict(contradiction).slot())
        .isEqualTo(AIRSPACE.getStartSlot(createWindow(1, 2)));
  }

  @Test
  void reportsDefectsOfConflicts() {
    for (String reference : List.of("a", "b", "c", "d", "excluded")) {
      history.addPlan(createFlight(reference, PLAIN_CELL_INDEX, 1, 50));
    }
    assertThat(findDefect(0, 1, 3)).isNull();
    assertThat(findDefect(0, 1)).contains("holds");
    assertThat(findDefect(0, 1, 2, 3)).contains("not minimal");
    assertThat(findDefect(0, 1, 4)).contains("inactive");
    assertThat(findDefect(0, 1, 1, 2)).contains("repeated");
    assertThat(
            history
                .getSerialRule()
                .findConflictDefect(
                    createCancellation("x", getId(0)), Conflict.createTargetInactive(getId(0))))
        .contains("not an inactive plan");
  }

  @Test
  void rejectsPositionsOutOfOrder() {
    DecidedPlan first = history.addPlan(createFlight("a", 0, 1, 50));
    assertThatThrownBy(() -> history.getSerialRule().applyPlan(first.plan(), first.position()))
        .hasMessageContaining("position is 1");
  }

  private String findDefect(int... coreIndexes) {
    Conflict conflict =
        Conflict.createCapacity(
            AIRSPACE.getStartSlot(createWindow(0, 1)),
            CELLS.get(PLAIN_CELL_INDEX),
            0,
            Arrays.stream(coreIndexes).mapToObj(this::getId).toList());
    return history
        .getSerialRule()
        .findConflictDefect(createFlight("p", PLAIN_CELL_INDEX, 2, 50), conflict);
  }

  private Conflict getConflict(Plan plan) {
    return history.getSerialRule().checkPlan(plan).conflict();
  }

  private PlanId getId(int index) {
    return history.listPlans().get(index).getId();
  }
}
