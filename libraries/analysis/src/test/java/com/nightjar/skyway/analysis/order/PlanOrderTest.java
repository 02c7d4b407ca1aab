package com.nightjar.skyway.analysis.order;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createChoice;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.analysis.PlanSlicer;
import com.nightjar.skyway.analysis.TestRelatedPlans;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.TestPlans;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.solver.TestHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlanOrderTest {
  private final TestHistory history = new TestHistory(AIRSPACE);

  @Test
  void everyOrderThatRespectsThePartsAdmitsTheSamePlans() {
    assertThat(IntStream.range(0, 500).filter(seed -> hasDivergence(seed, null))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TARGET", "FREEZE", "RELEASE"})
  void someOrderDivergesWithoutPredecessors(PartialOrder.Reason reason) {
    assertThat(IntStream.range(0, 500).anyMatch(seed -> hasDivergence(seed, reason))).isTrue();
  }

  @Test
  void partHasEdgesThatWholeFootprintsGive() {
    for (int seed = 0; seed < 300; seed++) {
      RandomPlans generator = new RandomPlans(seed, AIRSPACE, 1 + seed % 8, 1 + seed % 5, 2);
      TestHistory plans = new TestHistory(AIRSPACE);
      for (int index = 0; index < 40; index++) {
        DecidedPlan plan = plans.addPlan(generator.createPlan());
        List<DecidedPlan> range = new ArrayList<>(TestRelatedPlans.collectPlans(plans, plan));
        range.add(plan);
        PartialOrder whole =
            new PartialOrderBuilder(AIRSPACE, range).buildOrder(new EdgeSet(0, plan.position()));

        assertThat(getOrder(plans, plan).after())
            .isEqualTo(
                whole.edges().stream()
                    .map(edge -> new PlanOrder.Predecessor(edge.from(), edge.reason()))
                    .toList());
      }
    }
  }

  @Test
  void flightsThatFitTogetherAreUnorderedAndThirdFollowsBoth() {
    DecidedPlan first = history.addPlan(createFlight("a", 10, 2, 50));
    DecidedPlan second = history.addPlan(createFlight("b", 10, 2, 50));
    PlanOrder third = getOrder(history, history.addPlan(createFlight("c", 10, 2, 50)));

    assertThat(getOrder(history, second).after()).isEmpty();
    assertThat(third.after())
        .extracting(PlanOrder.Predecessor::id)
        .containsExactly(first.getId(), second.getId());
    assertThat(third.redactIds(first.getId()::equals).hyperedge().core())
        .containsExactly(first.getId(), PlanId.REDACTED);
  }

  @Test
  void quarantineHasMinimalHyperedge() {
    history.addPlan(createConstraintPlan("redundant", createChoice(false, 1, "n0", "n1")));
    PlanId left =
        history
            .addPlan(createConstraintPlan("left", createChoice(false, 1, "n0", "n1", "n2")))
            .getId();
    PlanId right =
        history.addPlan(createConstraintPlan("right", createChoice(false, 1, "n3", "n4"))).getId();
    PlanId cancelled =
        history.addPlan(createConstraintPlan("old", createChoice(false, 1, "n3", "n4"))).getId();
    history.addPlan(createCancellation("c", cancelled));

    PlanOrder order =
        getOrder(
            history,
            history.addPlan(createConstraintPlan("p", createChoice(false, 1, "n2", "n3"))));

    assertThat(history.listPlans().getLast().verdict()).isEqualTo(Verdict.QUARANTINED);
    assertThat(order.hyperedge().core()).containsExactly(left, right);
    assertThat(order.after()).extracting(PlanOrder.Predecessor::id).contains(left, right);
  }

  @Test
  void hyperedgeOfQuarantinedAmendmentOmitsItsTarget() {
    PlanId other =
        history
            .addPlan(
                createConstraintPlan(
                    "other",
                    createChoice(false, 1, "n0", "n1", "n2")
                        .withWindow(TestPlans.createWindow(1, 2))))
            .getId();
    PlanId target =
        history
            .addPlan(createConstraintPlan("target", createChoice(false, 1, "n0", "n1", "n2")))
            .getId();
    Constraint clause =
        createChoice(false, 1, "n2", "n3", "n4").withWindow(TestPlans.createWindow(0, 2));

    DecidedPlan amendment =
        history.addPlan(
            createConstraintPlan("amendment")
                .withEffects(List.of(), List.of(clause), List.of(target)));

    assertThat(amendment.verdict()).isEqualTo(Verdict.QUARANTINED);
    assertThat(getOrder(history, amendment).hyperedge().core()).containsExactly(other);
  }

  /** Replays the admitted plans of a random history, each as early as its predecessors allow. */
  private static boolean hasDivergence(int seed, PartialOrder.Reason omittedReason) {
    RandomPlans generator = new RandomPlans(seed, AIRSPACE, 1 + seed % 8, 1 + seed % 5, 2);
    TestHistory expected = new TestHistory(AIRSPACE);
    Map<PlanId, DecidedPlan> admittedById = new LinkedHashMap<>();
    Map<PlanId, List<PlanId>> predecessorsById = new HashMap<>();
    for (int index = 0; index < 40; index++) {
      DecidedPlan plan = expected.addPlan(generator.createPlan());
      PlanOrder order = getOrder(expected, plan);
      if (order.hyperedge() == null) {
        admittedById.put(plan.getId(), plan);
        predecessorsById.put(
            plan.getId(),
            order.after().stream()
                .filter(entry -> entry.reason() != omittedReason)
                .map(PlanOrder.Predecessor::id)
                .toList());
      }
    }
    return IntStream.range(0, 8)
        .anyMatch(replayIndex -> {
          List<PlanId> shuffled = new ArrayList<>(admittedById.keySet());
          Collections.shuffle(shuffled, new Random(replayIndex));
          Set<PlanId> sequence = new LinkedHashSet<>();
          shuffled.forEach(id -> addAfterPredecessors(id, predecessorsById, sequence));
          TestHistory actual = new TestHistory(AIRSPACE);
          return sequence.stream()
              .anyMatch(id ->
                  actual.addPlan(admittedById.get(id).plan().decodePlan()).verdict().status()
                      != Status.ADMITTED);
        });
  }

  private static void addAfterPredecessors(
      PlanId id, Map<PlanId, List<PlanId>> predecessorsById, Set<PlanId> sequence) {
    if (!sequence.contains(id)) {
      predecessorsById
          .get(id)
          .reversed()
          .forEach(other -> addAfterPredecessors(other, predecessorsById, sequence));
      sequence.add(id);
    }
  }

  private static PlanOrder getOrder(TestHistory history, DecidedPlan plan) {
    return PlanOrder.of(
        plan, TestRelatedPlans.collectPlans(history, plan), new PlanSlicer(AIRSPACE, () -> {}));
  }
}
