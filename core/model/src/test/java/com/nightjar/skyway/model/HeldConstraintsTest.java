package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The filing deadline of an amendment that repeats constraints of its targets. */
class HeldConstraintsTest {
  private static final Window WINDOW = createWindow(0, 200);

  /** No element holds another. */
  static List<Constraint> listConstraints() {
    WeeklySchedule schedule =
        WeeklySchedule.of("UTC", List.of(new WeeklySchedule.Period(DayOfWeek.MONDAY, 0, 60)));
    return List.of(
        new Constraint.Freeze(Constraint.Terms.of(WINDOW), getCells(0), 1),
        new Constraint.Freeze(Constraint.Terms.of(WINDOW), getCells(0), 2),
        new Constraint.Freeze(WINDOW, getCells(1)),
        new Constraint.CapacityCap(WINDOW, getCells(0), 1, 0),
        new Constraint.CapacityCap(WINDOW, getCells(0), 1, 1),
        new Constraint.CapacityCap(WINDOW, getCells(0), 2, 1),
        new Constraint.CapacityCap(WINDOW, getCells(1), 1, 1),
        new Constraint.CapacityCap(new Constraint.Terms(WINDOW, schedule, ""), getCells(0), 1, 1),
        new Constraint.NoiseCap(WINDOW, getCells(0), 60),
        new Constraint.NoiseCap(WINDOW, getCells(0), 50),
        new Constraint.NoiseCap(WINDOW, getCells(1), 50),
        createChoice(true, 1, "n0", "n1").withWindow(WINDOW),
        createChoice(true, 2, "n0", "n1").withWindow(WINDOW),
        createChoice(false, 1, "n0", "n1").withWindow(WINDOW));
  }

  @ParameterizedTest
  @MethodSource("listConstraints")
  void onlySameConstraintOfTargetIsExempt(Constraint held) {
    for (Constraint constraint : listConstraints()) {
      assertThat(getDeadlineMicros(constraint, held))
          .isEqualTo(constraint.equals(held) ? Long.MAX_VALUE : getExpiryMicros(0));
    }
  }

  @ParameterizedTest
  @MethodSource("listConstraints")
  void ageLimitStartsAtFirstSlotThatNoTargetHolds(Constraint held) {
    Constraint extension = held.withWindow(Window.createOpenEnded(WINDOW.startNanos()));

    assertThat(getDeadlineMicros(extension, held)).isEqualTo(getExpiryMicros(200));
    assertThat(getDeadlineMicros(extension, held.withWindow(createWindow(200, 300)), held))
        .isEqualTo(getExpiryMicros(300));
    assertThat(getDeadlineMicros(extension, held.withWindow(createWindow(201, 300)), held))
        .isEqualTo(getExpiryMicros(200));
    assertThat(getDeadlineMicros(held.withWindow(createWindow(-1, 200)), held))
        .isEqualTo(getExpiryMicros(-1));
    assertThat(getDeadlineMicros(held, extension)).isEqualTo(Long.MAX_VALUE);
    assertThat(getDeadlineMicros(extension, extension)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void subsetOfCellsAndLayersWithAnotherReasonIsExempt() {
    Constraint whole = new Constraint.Freeze(WINDOW, getCells(0, 1));
    Constraint part =
        new Constraint.Freeze(new Constraint.Terms(WINDOW, null, "smaller"), getCells(1), 1);

    assertThat(getDeadlineMicros(part, whole)).isEqualTo(Long.MAX_VALUE);
    assertThat(getDeadlineMicros(whole, part)).isEqualTo(getExpiryMicros(0));
  }

  private static long getDeadlineMicros(Constraint constraint, Constraint... held) {
    return FilingDeadline.of(
            createConstraintPlan("amendment", constraint),
            List.of(createConstraintPlan("target", held)),
            AIRSPACE)
        .unixMicros();
  }

  private static long getExpiryMicros(long slot) {
    return PlanValidator.getExpiryMicros(createWindow(slot, slot + 1));
  }
}
