package com.nightjar.skyway.analysis;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.solver.TestHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

class CertificateCheckerTest {
  private final TestHistory history = new TestHistory(AIRSPACE);
  private final CertificateChecker checker = new CertificateChecker(history.getSerialRule());

  @Test
  void rejectsCertificateThatCountsReleaseAboveFrontier() {
    PlanId first = history.addPlan(createFlight("a", 0, 3, 50)).getId();
    history.addPlan(createCancellation("b", first));
    Plan plan = createFlight("p", 0, 2, 50);
    assertThat(checker.findDefect(plan, 3, createCertificate(2, 2))).isNull();
    assertThat(checker.findDefect(plan, 3, createCertificate(1, 5))).contains("rule capacity");
    assertThat(checker.findDefect(plan, 3, new Evidence(Evidence.Path.RESIDUE, 1, 0))).isNull();
  }

  @Test
  void rejectsUnderstatedWorstCase() {
    history.addPlan(createFlight("a", 0, 2, 50));
    Plan plan = createFlight("p", 0, 1, 50);
    assertThat(checker.findDefect(plan, 2, createCertificate(0, 4))).isNull();
    assertThat(checker.findDefect(plan, 2, createCertificate(0, 2))).contains("holds 3");
  }

  @Test
  void countsReleaseOfOwnTarget() {
    PlanId first = history.addPlan(createFlight("a", 0, 4, 50)).getId();
    List<Reservation> reservations = createFlight("p", 0, 4, 50).reservations();
    Plan amendment = new Plan("acme", "p", 4, 50, false, reservations, List.of(), List.of(first));
    assertThat(checker.findDefect(amendment, 2, new Evidence(Evidence.Path.GUARDED, 1, 4)))
        .isNull();
  }

  @Test
  void rejectsWorstCaseOverComponentLimit() {
    Plan link = createConstraintPlan("link", createChoice(false, 1, "n0", "n1", "n2", "n3"));
    history.addPlan(createCancellation("b", history.addPlan(link).getId()));
    Plan plan = createConstraintPlan("p", createChoice(false, 1, "n3", "n4"));
    assertThat(checker.findDefect(plan, 3, createCertificate(1, 0))).contains("quarantined");
  }

  @Test
  void ignoresHeldSlotsThatAreOverAnHourOld() {
    Plan flight = createFlight("a", 0, 2, 50);
    PlanId target = history.addPlan(flight).getId();
    PlanId other = history.addPlan(flight.withReference("b")).getId();
    history.addPlan(flight.withEffects(flight.reservations(), List.of(), List.of(other)));
    Plan amendment = flight.withEffects(flight.reservations(), List.of(), List.of(target));
    Evidence evidence = new Evidence(Evidence.Path.GUARDED, 2, 0);
    long endMicros = flight.findFlightWindow().endNanos() / 1000;

    assertThat(
            checker.findDefect(
                amendment, Positions.createPosition(endMicros + 3_599_000_000L, 0), evidence))
        .contains("rule capacity");
    assertThat(
            checker.findDefect(
                amendment, Positions.createPosition(endMicros + 3_600_000_000L, 0), evidence))
        .isNull();
  }

  @Test
  void rejectsFrontierAtOwnPosition() {
    assertThat(checker.findDefect(createFlight("p", 0, 1, 50), 3, createCertificate(3, 1)))
        .contains("not below");
  }

  private static Evidence createCertificate(long frontier, long worstCaseUnits) {
    return new Evidence(Evidence.Path.CERTIFIED, frontier, worstCaseUnits);
  }
}
