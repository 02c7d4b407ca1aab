package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.BASE_SECONDS;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanPriorityTest {
  private static final long NOW_NANOS = BASE_SECONDS * Window.NANOS_PER_SECOND;
  private static final List<PlanId> TARGETS =
      List.of(PlanCodec.encodePlan(TestPlans.createFlight("target", 0, 1, 0), AIRSPACE).id());

  /** A route lists its windows, in minutes from now. */
  @ParameterizedTest
  @CsvSource({
    "ORDINARY, false, false, 0:10",
    "URGENT,   true,  false, 1440:1450",
    "URGENT,   false, true,  -5:10",
    "URGENT,   false, true,  30:40 1:10",
    "URGENT,   false, true,  0:600",
    "ORDINARY, false, true,  10:20",
    "ORDINARY, false, true,  0:1 60:70",
    "ORDINARY, false, true,  0:1440 1440:1450",
  })
  void classifiesFlightByItsRoute(
      PlanPriority expected, boolean isEmergency, boolean hasTarget, String route) {
    List<Reservation> reservations =
        Arrays.stream(route.split(" "))
            .map(window -> window.split(":"))
            .map(minutes ->
                Window.ofSeconds(
                    BASE_SECONDS + 60 * Long.parseLong(minutes[0]),
                    BASE_SECONDS + 60 * Long.parseLong(minutes[1])))
            .map(window -> new Reservation(getCells(0), 1, window))
            .toList();
    Plan plan =
        new Plan(
            "acme",
            "a",
            1,
            0,
            isEmergency,
            reservations,
            List.of(),
            hasTarget ? TARGETS : List.of());

    assertThat(PlanPriority.of(plan, NOW_NANOS)).isEqualTo(expected);
  }

  @Test
  void treatsClosuresAndWithdrawalsAsUrgent() {
    Plan cancellation = Plan.ofCancellation("acme", "a", TARGETS);

    assertThat(
            List.of(
                createConstraintPlan("a", new Constraint.Freeze(createWindow(0, 9), getCells(0))),
                createConstraintPlan(
                    "a", new Constraint.CapacityCap(createWindow(0, 9), getCells(0), 1, 0)),
                cancellation.withOptions(cancellation.options().rejectStartedTargets(List.of()))))
        .allMatch(plan -> PlanPriority.of(plan, NOW_NANOS).isUrgent());
  }

  @Test
  void permitsCapsAndCancellationsOnlyTheReserves() {
    assertThat(
            List.of(
                createConstraintPlan(
                    "a", new Constraint.NoiseCap(createWindow(0, 9), getCells(0), 50)),
                createConstraintPlan(
                    "a", new Constraint.CapacityCap(createWindow(0, 9), getCells(0), 1, 2)),
                Plan.ofCancellation("acme", "a", TARGETS)))
        .map(plan -> PlanPriority.of(plan, NOW_NANOS))
        .allMatch(priority -> priority.mayUseReserve() && !priority.isUrgent());
  }
}
