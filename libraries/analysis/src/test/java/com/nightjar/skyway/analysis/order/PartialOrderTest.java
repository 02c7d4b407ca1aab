package com.nightjar.skyway.analysis.order;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.analysis.order.PartialOrder.Edge;
import com.nightjar.skyway.analysis.order.PartialOrder.Reason;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.TestPlans;
import com.nightjar.skyway.solver.SerialRule;
import com.nightjar.skyway.solver.TestHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PartialOrderTest {
  private static final int SEED_COUNT = Integer.getInteger("skyway.order.seeds", 500);
  private static final int PLAN_COUNT = 40;

  private final TestHistory history = new TestHistory(AIRSPACE);

  @Test
  void linearExtensionsGiveSameVerdictsAndState() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(findDivergence(seed, _ -> true)).as("seed %d", seed).isNull();
    }
  }

  /** Shows that the property above is sensitive to each kind of edge. */
  @ParameterizedTest
  @EnumSource(
      value = PartialOrder.Reason.class,
      names = "CONFIGURATION",
      mode = EnumSource.Mode.EXCLUDE)
  void linearExtensionsDivergeWithoutEdges(Reason reason) {
    assertThat(
            IntStream.range(0, 2000)
                .anyMatch(seed -> findDivergence(seed, edge -> edge.reason() != reason) != null))
        .isTrue();
  }

  @Test
  void keepsPlansOnTheirSideOfRuleChangeAndOrdersReuseUnderLowerCapacity() {
    PlanId first = history.addPlan(createFlight("a", 0, 1, 50)).getId();
    RuleEdit edit = new RuleEdit(1L, List.of(), CellSet.of(), List.of(), List.of(), null);
    PlanId change = history.addPlan(new ConfigurationChange(0, edit).toPlan("faa", "b")).getId();
    PlanId cancellation = history.addPlan(createCancellation("c", first)).getId();
    PlanId second = history.addPlan(createFlight("d", 0, 1, 50)).getId();

    assertThat(buildOrder(history, 0).edges())
        .contains(
            new Edge(first, change, Reason.CONFIGURATION),
            new Edge(change, second, Reason.CONFIGURATION));
    assertThat(buildOrder(history, 2).edges())
        .containsExactly(new Edge(cancellation, second, Reason.RELEASE));
  }

  @Test
  void leavesFlightsUnorderedWhileGuardHolds() {
    PlanId first = history.addPlan(createFlight("a", 0, 1, 50)).getId();
    history.addPlan(createFlight("b", 0, 1, 50));
    PlanId cancellation = history.addPlan(createCancellation("c", first)).getId();
    history.addPlan(createFlight("d", 0, 2, 50));
    assertThat(buildOrder(history, 0).edges())
        .containsExactly(new Edge(first, cancellation, Reason.TARGET));
  }

  @Test
  void ordersExcludedPlanAfterCoreOnly() {
    PlanId first = history.addPlan(createFlight("a", 0, 2, 50)).getId();
    PlanId second = history.addPlan(createFlight("b", 0, 2, 50)).getId();
    PlanId third = history.addPlan(createFlight("c", 0, 2, 50)).getId();
    assertThat(buildOrder(history, 0).edges())
        .containsExactly(new Edge(first, third, Reason.CORE), new Edge(second, third, Reason.CORE));
    PartialOrder suffix = buildOrder(history, 1);
    assertThat(suffix.hyperedges().getFirst().conflict().core()).containsExactly(first, second);
    assertThat(DotWriter.formatOrder(suffix))
        .contains("\"%s\" -> \"%s\" [label=\"core\"];".formatted(second, third))
        .contains("\\nearlier", "\\nexcluded", "label=\"capacity\\n");
  }

  @Test
  void keepsEdgeCountLinearOnReusedCell() {
    for (int index = 0; index < 200; index++) {
      PlanId flight = history.addPlan(createFlight("a" + index, 0, 3, 50)).getId();
      history.addPlan(createCancellation("c" + index, flight));
    }
    assertThat(buildOrder(history, 0).edges()).hasSizeLessThan(3 * 200);
  }

  @Test
  void ignoresEvidence() {
    RandomPlans generator = new RandomPlans(1, AIRSPACE, 4, 2, 2);
    IntStream.range(0, PLAN_COUNT).forEach(_ -> history.addPlan(generator.createPlan()));
    Evidence evidence = new Evidence(Evidence.Path.CERTIFIED, 0, 9);
    List<DecidedPlan> plans =
        history.listPlans().stream()
            .map(plan -> new DecidedPlan(plan.plan(), plan.position(), plan.verdict(), evidence))
            .toList();
    assertThat(new PartialOrderBuilder(AIRSPACE, plans).buildOrder())
        .isEqualTo(buildOrder(history, 0));
  }

  @Test
  void escapesNetworkNameInDot() {
    var conflict = new ConflictAnswer(Rule.CORRIDOR, null, null, "a\"];\\", null, null, List.of());
    var hyperedge = new PartialOrder.Hyperedge(new PlanId(0, 0, 0), conflict);
    assertThat(DotWriter.formatOrder(new PartialOrder(List.of(), List.of(hyperedge), List.of())))
        .contains("label=\"corridor\\na\\\"];\\\\\"];");
  }

  /** Replays linear extensions of a random history's suffix, and describes the first difference. */
  private static String findDivergence(int seed, Predicate<Edge> isEdgeKept) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomPlans generator =
        new RandomPlans(seed, AIRSPACE, random.nextInt(1, 9), random.nextInt(1, 5), 2);
    TestHistory expected = new TestHistory(AIRSPACE);
    IntStream.range(0, PLAN_COUNT).forEach(_ -> expected.addPlan(generator.createPlan()));
    List<DecidedPlan> plans = expected.listPlans();
    int firstIndex = random.nextBoolean() ? 0 : random.nextInt(PLAN_COUNT / 2);
    List<Edge> edges =
        buildOrder(expected, firstIndex).edges().stream().filter(isEdgeKept).toList();
    for (int replayIndex = 0; replayIndex < 8; replayIndex++) {
      TestHistory actual = new TestHistory(AIRSPACE);
      List<DecidedPlan> sequence = new ArrayList<>(plans.subList(0, firstIndex));
      sequence.addAll(selectExtension(plans.subList(firstIndex, PLAN_COUNT), edges, random));
      for (DecidedPlan decided : sequence) {
        Plan plan = decided.plan().decodePlan();
        Conflict conflict = decided.verdict().conflict();
        if ((conflict != null && actual.getSerialRule().findConflictDefect(plan, conflict) != null)
            || actual.addPlan(plan).verdict().status() != decided.verdict().status()) {
          return "the verdict at position " + decided.position();
        }
      }
      if (!readState(actual, plans).equals(readState(expected, plans))) {
        return "the final state";
      }
    }
    return null;
  }

  @Test
  void ordersFlightsOnlyIfTheyExceedCapacityOfTheirPosition() {
    TestHistory raised = new TestHistory(AIRSPACE);
    PlanId cancelled = raised.addPlan(TestPlans.createFlight("cancelled", 10, 3, 50)).getId();
    RuleEdit edit = new RuleEdit(12L, List.of(), getCells(), List.of(), List.of(), null);
    raised.addPlan(new ConfigurationChange(0, edit).toPlan("authority", "raise"));
    raised.addPlan(TestPlans.createCancellation("cancellation", cancelled));
    raised.addPlan(TestPlans.createFlight("fitting", 10, 9, 50));
    PlanId reusing = raised.addPlan(TestPlans.createFlight("reusing", 10, 1, 50)).getId();

    assertThat(buildOrder(raised, 0).edges())
        .filteredOn(edge -> edge.reason() == PartialOrder.Reason.RELEASE)
        .extracting(Edge::to)
        .containsExactly(reusing);
  }

  /** Emits the plans in random priority, each directly after its missing predecessors. */
  private static Collection<DecidedPlan> selectExtension(
      List<DecidedPlan> plans, List<Edge> edges, SplittableRandom random) {
    List<DecidedPlan> shuffled = new ArrayList<>(plans);
    Collections.shuffle(shuffled, random);
    Set<DecidedPlan> extension = new LinkedHashSet<>();
    shuffled.forEach(plan -> addAfterPredecessors(plan, shuffled, edges, extension));
    return extension;
  }

  private static void addAfterPredecessors(
      DecidedPlan plan, List<DecidedPlan> plans, List<Edge> edges, Set<DecidedPlan> extension) {
    if (!extension.contains(plan)) {
      List<PlanId> predecessors =
          edges.stream().filter(edge -> edge.to().equals(plan.getId())).map(Edge::from).toList();
      plans.stream()
          .filter(other -> predecessors.contains(other.getId()))
          .forEach(other -> addAfterPredecessors(other, plans, edges, extension));
      extension.add(plan);
    }
  }

  private static List<Object> readState(TestHistory history, List<DecidedPlan> plans) {
    SerialRule rule = history.getSerialRule();
    return List.of(
        plans.stream().map(DecidedPlan::getId).filter(rule::isActive).toList(),
        rule.readOccupancy(getCells(IntStream.range(0, 8).toArray()), createWindow(0, 4)));
  }

  private static PartialOrder buildOrder(TestHistory history, int firstIndex) {
    List<DecidedPlan> plans = history.listPlans();
    PartialOrderBuilder builder =
        new PartialOrderBuilder(AIRSPACE, plans.subList(firstIndex, plans.size()));
    plans.subList(0, firstIndex).forEach(builder::addEarlierPlan);
    return builder.buildOrder();
  }
}
