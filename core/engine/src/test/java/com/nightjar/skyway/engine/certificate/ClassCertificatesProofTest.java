package com.nightjar.skyway.engine.certificate;

import static com.nightjar.skyway.model.TestPlans.createAirspace;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Model;
import com.microsoft.z3.Solver;
import com.nightjar.skyway.engine.certificate.ClassCertificates.Entry;
import com.nightjar.skyway.engine.certificate.SymbolicRule.Step;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.solver.TestHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Proves the table and the guard for all loads, limits and safe states of a small airspace. */
class ClassCertificatesProofTest {
  /** One for each combination of being replaced by the first and the second plan of a pair. */
  private static final int EARLIER_PLAN_COUNT = 4;

  private static final int UNDECIDED_PLAN_COUNT = 2;
  private static final Set<EffectClass> ALL_CLASSES = EnumSet.allOf(EffectClass.class);

  /** The guard and plausible but wrong variants of it. */
  enum Guard {
    WORST_CASE,
    PAIRWISE,
    CURRENT_STATE,
    COUNTS_RELEASES,
    IGNORES_COMPONENT_LIMIT,
    IGNORES_COMMON_TARGETS
  }

  private final Context context = new Context();

  static List<Entry> listEntries() {
    return ClassCertificates.STANDARD.listEntries();
  }

  static Stream<Entry> listFalsifiedEntries() {
    return listEntries().stream()
        .filter(entry -> entry.commutativity() != Commutativity.ALWAYS)
        .map(entry ->
            new Entry(
                entry.first(),
                entry.second(),
                entry.commutativity() == Commutativity.NEVER
                    ? Commutativity.WHEN_DISJOINT
                    : Commutativity.ALWAYS,
                "falsified"));
  }

  @AfterEach
  void closeContext() {
    context.close();
  }

  @Test
  void tableHasEachPairOnceAndIsSymmetric() {
    assertThat(listEntries().stream().map(entry -> EnumSet.of(entry.first(), entry.second())))
        .doesNotHaveDuplicates()
        .hasSize(21);
    ClassCertificates table = ClassCertificates.STANDARD;
    for (Entry entry : listEntries()) {
      assertThat(table.getCommutativity(entry.second(), entry.first()))
          .isEqualTo(entry.commutativity());
    }
  }

  /** {@code NEVER} claims nothing; the test of falsified entries shows its order dependence. */
  @ParameterizedTest
  @MethodSource("listEntries")
  void provesEntry(Entry entry) {
    assertThat(findCounterexample(entry)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listFalsifiedEntries")
  void refutesFalsifiedEntry(Entry entry) {
    assertThat(findCounterexample(entry)).isPresent();
  }

  @Test
  void provesGuardForTwoUndecidedPlans() {
    assertThat(findGuardCounterexample(Guard.WORST_CASE)).isEmpty();
  }

  /**
   * The induction step for any number of undecided plans: each one leaves a safe state, activates
   * no plan but itself, and deactivates only its targets.
   */
  @Test
  void provesThatEveryPlanPreservesInvariant() {
    SymbolicRule rule = createRule(2, List.of(ALL_CLASSES));
    List<BoolExpr> state = createState(rule, 2);
    List<BoolExpr> next = rule.applyPlan(state, 2).state();
    List<BoolExpr> retained = rule.createCandidate(state, 2);
    BoolExpr isChangedElsewhere =
        rule.joinAny(
            2,
            index ->
                context.mkNot(
                    context.mkAnd(
                        context.mkImplies(retained.get(index), next.get(index)),
                        context.mkImplies(next.get(index), state.get(index)))));
    BoolExpr violation = context.mkOr(context.mkNot(rule.isSafe(next)), isChangedElsewhere);
    assertThat(findModel(rule.isSafe(state), violation)).isEmpty();
  }

  /**
   * The conclusion: the guard over the counted plans admits the plan in every safe subset of them.
   * Three sums stand for any such plans: the targets, the other active plans and the inactive ones.
   */
  @Test
  void provesGuardForEverySafeSubset() {
    SymbolicRule rule = createRule(3, List.of(ALL_CLASSES));
    List<BoolExpr> subset = createState(rule, 3);
    BoolExpr condition =
        context.mkAnd(
            rule.isSafe(subset),
            context.mkNot(rule.hasInactiveTarget(subset, 3)),
            rule.isGuardSatisfied(rule.mapPlans(_ -> context.mkTrue()), 3, true));
    BoolExpr isAdmitted = rule.applyPlan(subset, 3).isAdmitted();
    assertThat(findModel(condition, isAdmitted)).isPresent();
    assertThat(findModel(condition, context.mkNot(isAdmitted))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "WORST_CASE", mode = EnumSource.Mode.EXCLUDE)
  void refutesWrongGuard(Guard guard) {
    assertThat(findGuardCounterexample(guard)).isPresent();
  }

  /** What "certified" claims: the plan may precede an undecided plan of any effects. */
  @Test
  void provesThatCertifiedPlanCommutes() {
    assertThat(
            findOrderDependence(
                EnumSet.complementOf(EnumSet.of(EffectClass.FREEZE, EffectClass.RELEASE))))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"FREEZE", "RELEASE"})
  void refutesThatEveryGuardedPlanCommutes(EffectClass effect) {
    assertThat(findOrderDependence(Set.of(effect))).isPresent();
  }

  @Test
  void provesThatAmendmentWithinItsTargetIsAdmitted() {
    SymbolicRule rule = createRule(2, List.of(Set.of(EffectClass.RESERVE, EffectClass.RELEASE)));
    List<BoolExpr> state = createState(rule, 2);
    BoolExpr condition =
        context.mkAnd(
            rule.isSafe(state),
            context.mkNot(rule.hasInactiveTarget(state, 2)),
            rule.isWithinTarget(2, 0));
    BoolExpr isRefused = context.mkNot(rule.applyPlan(state, 2).isAdmitted());

    assertThat(findModel(context.mkAnd(condition, rule.getPlan(2).exemptsAmendments), isRefused))
        .isEmpty();
    assertThat(findModel(condition, isRefused)).as("under version 1").isPresent();
  }

  @Test
  void provesThatFreezeAloneIsAlwaysAdmitted() {
    SymbolicRule rule = createRule(1, List.of(Set.of(EffectClass.FREEZE)));
    List<BoolExpr> state = createState(rule, 1);

    assertThat(findModel(rule.isSafe(state), context.mkNot(rule.applyPlan(state, 1).isAdmitted())))
        .isEmpty();
  }

  @Test
  void encodingAgreesWithSerialRule() {
    Airspace airspace = createAirspace(SymbolicPlan.CORRIDOR_COUNT, 2);
    Set<Status> statuses = EnumSet.noneOf(Status.class);
    for (int seed = 0; seed < 15; seed++) {
      RandomPlans generator = new RandomPlans(seed, airspace, SymbolicPlan.CELL_COUNT, 1, 1);
      TestHistory history = new TestHistory(airspace);
      List<SymbolicPlan> plans = new ArrayList<>();
      while (plans.size() < 8) {
        List<PlanId> earlierIds = history.listPlans().stream().map(DecidedPlan::getId).toList();
        Plan plan = history.addPlan(generator.createPlan()).plan().decodePlan();
        plans.add(new SymbolicPlan(context, plan, airspace, earlierIds));
      }
      SymbolicRule rule =
          new SymbolicRule(
              context, plans, List.of(context.mkInt(4), context.mkInt(6)), context.mkInt(2));
      List<BoolExpr> state = rule.mapPlans(_ -> context.mkFalse());
      for (int index = 0; index < plans.size(); index++) {
        Step step = rule.applyPlan(state, index);
        Status status = history.listPlans().get(index).verdict().status();
        assertThat(List.of(step.isAdmitted().simplify(), step.isExcluded().simplify()))
            .as("seed %d, plan %d", seed, index)
            .containsExactly(
                context.mkBool(status == Status.ADMITTED),
                context.mkBool(status == Status.EXCLUDED));
        state = step.state().stream().map(flag -> (BoolExpr) flag.simplify()).toList();
        statuses.add(status);
      }
    }
    assertThat(statuses).containsExactlyInAnyOrder(Status.values());
  }

  /** Searches for a pair that meets the entry's condition and whose two orders differ. */
  private Optional<Model> findCounterexample(Entry entry) {
    SymbolicRule rule =
        createRule(EARLIER_PLAN_COUNT, List.of(Set.of(entry.first()), Set.of(entry.second())));
    List<BoolExpr> state = createState(rule, EARLIER_PLAN_COUNT);
    int first = EARLIER_PLAN_COUNT;
    int second = first + 1;
    BoolExpr condition =
        switch (entry.commutativity()) {
          case ALWAYS -> context.mkTrue();
          case WHEN_DISJOINT -> context.mkNot(rule.hasOverlap(first, second));
          case UNDER_GUARD ->
              rule.isGuardSatisfied(rule.createCandidate(state, first), second, true);
          case NEVER -> context.mkFalse();
        };
    return findDifferentOrders(rule, state, condition);
  }

  private Optional<Model> findOrderDependence(Set<EffectClass> classes) {
    SymbolicRule rule = createRule(2, List.of(ALL_CLASSES, classes));
    List<BoolExpr> state = createState(rule, 2);
    return findDifferentOrders(
        rule, state, rule.isGuardSatisfied(rule.mapPlans(_ -> context.mkTrue()), 3, true));
  }

  /** Searches for a safe state in which the two orders of the last two plans differ. */
  private Optional<Model> findDifferentOrders(
      SymbolicRule rule, List<BoolExpr> state, BoolExpr condition) {
    int first = state.size() - 2;
    int second = first + 1;
    Step firstEarly = rule.applyPlan(state, first);
    Step secondLate = rule.applyPlan(firstEarly.state(), second);
    Step secondEarly = rule.applyPlan(state, second);
    Step firstLate = rule.applyPlan(secondEarly.state(), first);
    BoolExpr isDifferent =
        context.mkOr(
            context.mkXor(firstEarly.isExcluded(), firstLate.isExcluded()),
            context.mkXor(secondEarly.isExcluded(), secondLate.isExcluded()),
            rule.joinAny(
                state.size(),
                index ->
                    context.mkXor(firstLate.state().get(index), secondLate.state().get(index))));
    return findModel(context.mkAnd(rule.isSafe(state), condition), isDifferent);
  }

  /**
   * Searches for a plan that passes the guard but is not admitted after the undecided plans. These
   * have any effects, none included, so they also cover every order and every void attempt.
   */
  private Optional<Model> findGuardCounterexample(Guard guard) {
    SymbolicRule rule = createRule(1, Collections.nCopies(UNDECIDED_PLAN_COUNT + 1, ALL_CLASSES));
    List<BoolExpr> state = createState(rule, 1);
    int last = state.size() - 1;
    List<BoolExpr> conditions = new ArrayList<>();
    conditions.add(rule.isSafe(state));
    conditions.add(context.mkNot(rule.hasInactiveTarget(state, last)));
    List<BoolExpr> counted = state;
    List<BoolExpr> actual = state;
    for (int index = 1; index < last; index++) {
      actual = rule.applyPlan(actual, index).state();
      if (guard != Guard.IGNORES_COMMON_TARGETS) {
        conditions.add(context.mkNot(rule.hasCommonTarget(index, last)));
      }
      switch (guard) {
        case CURRENT_STATE -> {}
        case PAIRWISE -> conditions.add(rule.isGuardSatisfied(addPlan(state, index), last, true));
        case COUNTS_RELEASES -> counted = rule.createCandidate(counted, index);
        default -> counted = addPlan(counted, index);
      }
    }
    conditions.add(rule.isGuardSatisfied(counted, last, guard != Guard.IGNORES_COMPONENT_LIMIT));
    return findModel(
        context.mkAnd(conditions.toArray(BoolExpr[]::new)),
        context.mkNot(rule.applyPlan(actual, last).isAdmitted()));
  }

  private List<BoolExpr> addPlan(List<BoolExpr> state, int index) {
    List<BoolExpr> result = new ArrayList<>(state);
    result.set(index, context.mkTrue());
    return result;
  }

  private SymbolicRule createRule(int earlierCount, List<Set<EffectClass>> classesByPlan) {
    List<SymbolicPlan> plans = new ArrayList<>();
    for (int index = 0; index < earlierCount; index++) {
      plans.add(new SymbolicPlan(context, "earlier" + index, ALL_CLASSES, 0));
    }
    for (Set<EffectClass> classes : classesByPlan) {
      plans.add(new SymbolicPlan(context, "plan" + plans.size(), classes, earlierCount));
    }
    return new SymbolicRule(
        context,
        plans,
        List.of(
            SymbolicPlan.createNatural(context, "capacity0"),
            SymbolicPlan.createNatural(context, "capacity1")),
        context.mkIntConst("max_linked_corridors"));
  }

  private List<BoolExpr> createState(SymbolicRule rule, int earlierCount) {
    return rule.mapPlans(
        index -> index < earlierCount ? context.mkBoolConst("active" + index) : context.mkFalse());
  }

  private Optional<Model> findModel(BoolExpr condition, BoolExpr violation) {
    Solver solver = context.mkSolver();
    solver.add(new BoolExpr[] {condition, violation});
    return switch (solver.check()) {
      case SATISFIABLE -> Optional.of(solver.getModel());
      case UNSATISFIABLE -> Optional.empty();
      case UNKNOWN -> throw new AssertionError("Z3 gave no answer: " + solver.getReasonUnknown());
    };
  }
}
