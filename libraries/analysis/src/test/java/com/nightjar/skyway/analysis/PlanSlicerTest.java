package com.nightjar.skyway.analysis;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.analysis.order.PlanOrder;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.TestPlans;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.TestHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PlanSlicerTest {
  @Test
  void smallestSlicesKeepEveryEdgeAndFigure() {
    PlanSlicer slicer = new PlanSlicer(AIRSPACE, 1, () -> {});
    for (int seed = 0; seed < 100; seed++) {
      RandomPlans generator = new RandomPlans(seed, AIRSPACE, 1 + seed % 8, 1 + seed % 5, 2);
      TestHistory history = new TestHistory(AIRSPACE);
      for (int index = 0; index < 40; index++) {
        DecidedPlan plan = history.addPlan(generator.createPlan());
        List<DecidedPlan> related = TestRelatedPlans.collectPlans(history, plan);
        PlanOrder expected = PlanOrder.of(plan, related, new PlanSlicer(AIRSPACE, () -> {}));
        PlanOrder actual = PlanOrder.of(plan, related, slicer);
        if (new Footprint(plan.plan().decodePlan(), AIRSPACE).getClauses().isEmpty()) {
          assertThat(actual).isEqualTo(expected);
        } else {
          // A clause is also examined at the start of each slice, which can add a needless edge.
          assertThat(actual.after())
              .extracting(PlanOrder.Predecessor::id)
              .containsAll(expected.after().stream().map(PlanOrder.Predecessor::id).toList());
        }
        assertThat(InstanceCertificate.of(plan, related, slicer))
            .isEqualTo(InstanceCertificate.of(plan, related, AIRSPACE));
      }
    }
  }

  @Test
  void dividesStandingCapOverLongFlightsIntoBoundedSlices() {
    Plan flight =
        TestPlans.createFlight("a", 10, 1, 50)
            .withEffects(
                List.of(
                    new Reservation(
                        TestPlans.getCells(10, 11), 1, TestPlans.createWindow(0, 5000))),
                List.of(),
                List.of());
    List<Plan> plans = new ArrayList<>(Collections.nCopies(100, flight));
    plans.add(
        TestPlans.createConstraintPlan(
            "cap",
            new Constraint.NoiseCap(Window.createOpenEnded(0), TestPlans.getCells(10, 11), 90)));
    List<Integer> entryCounts = new ArrayList<>();

    new PlanSlicer(AIRSPACE, () -> {})
        .visitCellSlices(
            plans,
            parts ->
                entryCounts.add(
                    parts.stream()
                        .mapToInt(part -> new Footprint(part, AIRSPACE).getLayerMasks().size())
                        .sum()));

    assertThat(entryCounts).allMatch(count -> count <= 200_000);
    assertThat(entryCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(1_000_000);
  }
}
