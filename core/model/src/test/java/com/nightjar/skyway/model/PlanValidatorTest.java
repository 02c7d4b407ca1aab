package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanValidatorTest {
  private static final Window WINDOW = createWindow(0, 1);

  static Stream<Arguments> listInvalidPlans() {
    CellSet coarseCell = CellSet.of(Cells.H3.cellToParent(CELLS.getFirst(), 8));
    return Stream.of(
        Arguments.of("reference has 0", createFlight("", 0, 1, 0)),
        Arguments.of("reference has 129", createFlight("x".repeat(129), 0, 1, 0)),
        Arguments.of("surrogate", createFlight("\ud800", 0, 1, 0)),
        Arguments.of("units is 0", createFlight("a", 0, 0, 0)),
        Arguments.of("units is 1001", createFlight("a", 0, 1001, 0)),
        Arguments.of("noise_db is 121", createFlight("a", 0, 1, 121)),
        Arguments.of("all empty", createCancellation("a")),
        Arguments.of("cells is empty", createPlan(new Reservation(getCells(), 1, WINDOW))),
        Arguments.of("not an H3 cell", createPlan(new Reservation(CellSet.of(7), 1, WINDOW))),
        Arguments.of("resolution 8", createPlan(new Reservation(coarseCell, 1, WINDOW))),
        Arguments.of("layers is empty", createPlan(new Reservation(getCells(0), 0, WINDOW))),
        Arguments.of("layers is 2", createPlan(new Reservation(getCells(0), 5, WINDOW))),
        Arguments.of("after start", createPlan(reserveSlots(1, 1))),
        Arguments.of(
            "limit is -1",
            createConstraintPlan("a", new Constraint.CapacityCap(WINDOW, getCells(0), 1, -1))),
        Arguments.of(
            "limit_db is 121",
            createConstraintPlan("a", new Constraint.NoiseCap(WINDOW, getCells(0), 121))),
        Arguments.of("corridors is empty", createConstraintPlan("a", createChoice(true, 1))),
        Arguments.of("\"100%\"", createConstraintPlan("a", createChoice(true, 1, "100%"))),
        Arguments.of("twice", createConstraintPlan("a", createChoice(true, 1, "n0", "n1", "n0"))),
        Arguments.of("one network", createConstraintPlan("a", createChoice(true, 1, "n0", "s0"))),
        Arguments.of("at_least is 0", createConstraintPlan("a", createChoice(true, 0, "n0"))),
        Arguments.of("at_least is 2", createConstraintPlan("a", createChoice(true, 2, "n0"))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listInvalidPlans")
  void namesInvalidField(String message, Plan plan) {
    assertThatThrownBy(() -> PlanValidator.validatePlan(plan, AIRSPACE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
        .hasMessageContaining(message);
  }

  @Test
  void countsLabelsInCodePoints() {
    Plan plan = createFlight("🚁".repeat(128), 0, 1000, 120);
    PlanValidator.validatePlan(plan, AIRSPACE);
    assertThat(PlanCodec.encodePlan(plan, AIRSPACE).decodePlan()).isEqualTo(plan);
  }

  @Test
  void limitsTriplesAndCountsOverlapsOnce() {
    assertLimit(
        1_000_000,
        count ->
            createPlan(
                new Reservation(createCompactArea(1000), 1, createWindow(0, 1000)),
                reserveSlots(0, count - 999_000)));
  }

  @Test
  void limitsDistinctReservedCells() {
    assertLimit(
        10_000,
        count ->
            createPlan(
                new Reservation(createCompactArea(count), 1, WINDOW),
                new Reservation(createCompactArea(9000), 2, WINDOW)));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 90, -90, 481})
  void limitsIndexEntriesAndTriplesAlikeAfterEveryShift(long shiftSeconds) {
    long shiftNanos = shiftSeconds * Window.NANOS_PER_SECOND;
    assertLimit(
        10_000,
        count ->
            createPlan(
                new Reservation(
                    getCells(0), 1, createWindow(0, 16 * count).shiftWindow(shiftNanos))));
    assertLimit(
        1_000_000,
        count ->
            createPlan(
                    new Reservation(
                        createCompactArea(10_000), 1, createWindow(0, 100).shiftWindow(shiftNanos)),
                    new Reservation(
                        getCells(0), 1, createWindow(0, count - 999_900).shiftWindow(shiftNanos)))
                .withOptions(
                    Plan.Options.DEFAULT.withAmendment(
                        new Amendment(0, shiftSeconds, null, false, List.of()))));
  }

  @Test
  void countsEverySlotThatANewFlightOverlaps() {
    Plan plan =
        createPlan(
            new Reservation(createCompactArea(10_000), 1, createWindow(0, 100).shiftWindow(1)));

    assertThatThrownBy(() -> PlanValidator.validatePlan(plan, AIRSPACE))
        .hasMessageContaining("limit of 1000000");
  }

  @Test
  void limitsIndexEntriesOnlyOfLargePlans() {
    CellSet scattered = createScatteredArea(10_000);
    Plan plan = createPlan(new Reservation(scattered, 1, WINDOW.shiftWindow(1)));
    assertThatNoException()
        .isThrownBy(() ->
            PlanValidator.validatePlan(
                plan.withEffects(
                    plan.reservations(),
                    List.of(new Constraint.Freeze(WINDOW, scattered)),
                    List.of()),
                AIRSPACE));
  }

  @Test
  void limitsConstraintsCellsAndTargets() {
    assertLimit(
        64,
        count ->
            createConstraintPlan(
                "a",
                IntStream.range(0, count)
                    .mapToObj(slot -> new Constraint.Freeze(createWindow(slot, 99), getCells(0)))
                    .toArray(Constraint[]::new)));
    assertLimit(
        10_000,
        count ->
            createConstraintPlan(
                "a",
                new Constraint.Freeze(WINDOW, createScatteredArea(count - 1)),
                new Constraint.NoiseCap(
                    WINDOW,
                    CompactCells.expandCells(
                        CellSet.of(Cells.H3.cellToParent(CELLS.getFirst(), 7)), 9),
                    50)));
    assertLimit(
        256,
        count ->
            createCancellation(
                "a",
                IntStream.range(0, count)
                    .mapToObj(index -> new PlanId(0, 0, index))
                    .toArray(PlanId[]::new)));
  }

  @Test
  void limitsWindowToOneHourAgoAndThirtyDaysAhead() {
    long expiryMicros = (WINDOW.getStartSeconds() + 3600) * 1_000_000;
    PlanValidator.validateWindowStart(WINDOW, expiryMicros);
    assertThatThrownBy(() -> PlanValidator.validateWindowStart(WINDOW, expiryMicros + 1))
        .hasMessageContainingAll("2027-01-06T18:15:00Z", "1 hour");
    long earliestMicros = (WINDOW.getEndSeconds() - 30 * 86_400) * 1_000_000;
    PlanValidator.validateWindowEnd(WINDOW, earliestMicros);
    assertThatThrownBy(() -> PlanValidator.validateWindowEnd(WINDOW, earliestMicros - 1))
        .hasMessageContainingAll("2027-01-06T18:16:00Z", "30 days");
  }

  private static void assertLimit(int limit, IntFunction<Plan> createPlan) {
    PlanValidator.validatePlan(createPlan.apply(limit), AIRSPACE);
    assertThatThrownBy(() -> PlanValidator.validatePlan(createPlan.apply(limit + 1), AIRSPACE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContaining("limit of " + limit);
  }

  private static Reservation reserveSlots(int startSlot, int endSlot) {
    return new Reservation(getCells(0), 1, createWindow(startSlot, endSlot));
  }

  private static Plan createPlan(Reservation... reservations) {
    return new Plan("acme", "a", 1, 0, false, List.of(reservations), List.of(), List.of());
  }

  private static CellSet createCompactArea(int cellCount) {
    return CellSet.of(
        Cells.H3.gridDisk(CELLS.getFirst(), 60).stream()
            .limit(cellCount)
            .mapToLong(cell -> cell)
            .toArray());
  }

  /** Returns one cell of each of {@code tileCount} tiles. */
  private static CellSet createScatteredArea(int tileCount) {
    return CellSet.of(
        Cells.H3.gridDisk(Cells.H3.cellToParent(CELLS.getFirst(), 7), 60).stream()
            .limit(tileCount)
            .mapToLong(tile -> Cells.H3.cellToCenterChild(tile, 9))
            .toArray());
  }
}
