package com.nightjar.skyway.solver;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Examples of the default noise level, and of what amendments, exits and emergencies pass. */
class ExemptionRulesTest {
  private static final Plan.Options OLD_RULES = new Plan.Options(RuleVersion.V1, null, null, false);
  private static final Window WINDOW = createWindow(0, 60);

  private final TestHistory history = new TestHistory(AIRSPACE);

  @Test
  void flightWithoutNoiseLevelCountsAtDefaultUnlessOldRulesJudgedIt() {
    Plan flight = createFlight("a", 10, 1, Noise.UNSTATED);
    history.addPlan(flight.withReference("old").withOptions(OLD_RULES));
    addConstraint(new Constraint.NoiseCap(WINDOW, getCells(10), 70));
    assertThat(findFailedRule(flight)).isNull();

    addConstraint(new Constraint.NoiseCap(WINDOW, getCells(10), 69));
    assertThat(findFailedRule(flight)).isEqualTo(Rule.NOISE);
  }

  @Test
  void freezeAdmitsAmendmentOnlyWithinWhatItHolds() {
    PlanId target = history.addPlan(createFlight("a", 10, 2, 50)).getId();
    addConstraint(new Constraint.Freeze(WINDOW, getCells(10, 11)));

    assertThat(findFailedRule(createAmendment(target, 2, 10, 1, 1))).isNull();
    assertThat(findFailedRule(createAmendment(target, 1, 10, 2, 1))).isNull();
    assertThat(
            Stream.of(
                    createAmendment(target, 3, 10, 1, 1),
                    createAmendment(target, 2, 11, 1, 1),
                    createAmendment(target, 2, 10, 1, 2),
                    createAmendment(target, 2, 10, 1, 1).withOptions(OLD_RULES))
                .map(this::findFailedRule))
        .containsOnly(Rule.FREEZE);
  }

  @Test
  void flightAboveFrozenLayerCannotAmendIntoIt() {
    PlanId target = history.addPlan(createFlight("a", 10, 1, 50)).getId();
    addConstraint(new Constraint.Freeze(Constraint.Terms.of(WINDOW), getCells(10), 2));

    assertThat(findFailedRule(createFlight("b", 10, 1, 50))).isNull();
    assertThat(findFailedRule(createAmendment(target, 1, 10, 2, 1))).isEqualTo(Rule.FREEZE);
  }

  @Test
  void exitPassesOnlyFreezeOverItsStartAndOnlyForTenMinutes() {
    PlanId target = history.addPlan(createFlight("a", 10, 1, 50)).getId();
    addConstraint(
        new Constraint.Freeze(WINDOW, getCells(10, 11)),
        new Constraint.Freeze(WINDOW, getCells(12)));
    Plan.Options exit =
        new Plan.Options(
            RuleVersion.V2, new FreezeExit(CELLS.get(10), 0, WINDOW.startNanos()), null, false);

    assertThat(findFailedRule(createAmendment(target, 1, 11, 1, 10).withOptions(exit))).isNull();
    assertThat(findFailedRule(createAmendment(target, 1, 11, 1, 11).withOptions(exit)))
        .isEqualTo(Rule.FREEZE);
    assertThat(findFailedRule(createAmendment(target, 1, 12, 1, 1).withOptions(exit)))
        .isEqualTo(Rule.FREEZE);
  }

  @Test
  void emergencyPassesNoiseCapAndClosuresButNotCapacity() {
    addConstraint(
        new Constraint.NoiseCap(WINDOW, getCells(10), 45),
        new Constraint.CapacityCap(WINDOW, getCells(10), 1, 0),
        new Constraint.Freeze(Constraint.Terms.of(WINDOW), getCells(10), 1));

    assertThat(findFailedRule(createEmergency(4))).isNull();
    assertThat(findFailedRule(createEmergency(5))).isEqualTo(Rule.CAPACITY);
    assertThat(findFailedRule(createEmergency(1).withOptions(OLD_RULES))).isEqualTo(Rule.CAPACITY);

    addConstraint(new Constraint.CapacityCap(WINDOW, getCells(10), 1, 2));
    assertThat(findFailedRule(createEmergency(3))).isEqualTo(Rule.CAPACITY);
  }

  @Test
  void openEndedFreezeHoldsAfterYears() {
    addConstraint(new Constraint.Freeze(Window.createOpenEnded(WINDOW.startNanos()), getCells(10)));
    Reservation reservation = new Reservation(getCells(10), 1, createWindow(5_000_000, 5_000_001));

    assertThat(
            findFailedRule(
                createFlight("a", 10, 1, 50)
                    .withEffects(List.of(reservation), List.of(), List.of())))
        .isEqualTo(Rule.FREEZE);
  }

  private static Plan createAmendment(
      PlanId target, int units, int cellIndex, long layerMask, int endSlot) {
    Reservation reservation =
        new Reservation(getCells(cellIndex), layerMask, createWindow(0, endSlot));
    return createFlight("amendment", 0, units, 50)
        .withEffects(List.of(reservation), List.of(), List.of(target));
  }

  private static Plan createEmergency(int units) {
    return new Plan(
        "acme",
        "e",
        units,
        90,
        true,
        createFlight("e", 10, 1, 0).reservations(),
        List.of(),
        List.of());
  }

  private void addConstraint(Constraint... constraints) {
    assertThat(history.addPlan(createConstraintPlan("c", constraints)).verdict())
        .isEqualTo(Verdict.ADMITTED);
  }

  private Rule findFailedRule(Plan plan) {
    Conflict conflict = history.getSerialRule().checkPlan(plan).conflict();
    return conflict == null ? null : conflict.rule();
  }
}
