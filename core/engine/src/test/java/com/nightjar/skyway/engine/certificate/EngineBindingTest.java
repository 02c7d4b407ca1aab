package com.nightjar.skyway.engine.certificate;

import static com.nightjar.skyway.model.TestPlans.BASE_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Expr;
import com.nightjar.skyway.engine.SmallCases;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.solver.TestHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Binds the class table and the Z3 model to the real engine, on every history of {@link
 * SmallCases}.
 */
class EngineBindingTest {
  /**
   * One ordered pair of plans after some earlier ones. A guard counts only if it counted the first.
   */
  private record PairCase(boolean commutes, boolean hasPassedGuard, boolean isDisjoint) {}

  static List<ClassCertificates.Entry> listEntries() {
    return ClassCertificates.STANDARD.listEntries();
  }

  /** The engine's verdicts determine each entry, so any other value fails. */
  @ParameterizedTest
  @MethodSource("listEntries")
  void entryIsWhatEngineDoes(ClassCertificates.Entry entry) {
    List<PairCase> cases = new ArrayList<>();
    for (int count = 0; count <= SmallCases.TARGETS.size(); count++) {
      List<Plan> earlier = SmallCases.TARGETS.subList(0, count);
      for (Plan first : SmallCases.PLANS_BY_CLASS.get(entry.first())) {
        SmallCases.PLANS_BY_CLASS.get(entry.second()).stream()
            .filter(second -> !second.equals(first))
            .forEach(second ->
                cases.addAll(
                    List.of(runPair(earlier, first, second), runPair(earlier, second, first))));
      }
    }

    assertThat(classifyCases(cases)).isEqualTo(entry.commutativity());
  }

  @Test
  void modelSerialRuleAndEngineAgreeOnEveryHistoryOfThreePlans() {
    List<Plan> plans = SmallCases.listAllPlans();
    int count = plans.size();
    Set<Status> statuses = EnumSet.noneOf(Status.class);
    try (Context context = new Context()) {
      ConcreteModel model = new ConcreteModel(context, plans);
      for (int number = 0; number < count * count * count; number++) {
        List<Integer> indexes =
            List.of(number % count, number / count % count, number / count / count);
        if (Set.copyOf(indexes).size() == indexes.size()) {
          List<Plan> sequence = indexes.stream().map(plans::get).toList();
          TestHistory history = new TestHistory(SmallCases.AIRSPACE);
          List<Status> expected =
              sequence.stream().map(plan -> history.addPlan(plan).verdict().status()).toList();

          assertThat(model.applyPlans(indexes)).as("model, plans %s", indexes).isEqualTo(expected);
          assertThat(SmallCases.runEngine(sequence).statuses())
              .as("engine, plans %s", indexes)
              .isEqualTo(expected);
          statuses.addAll(expected);
        }
      }
    }
    assertThat(statuses).containsExactly(Status.values());
  }

  private static Commutativity classifyCases(List<PairCase> cases) {
    if (cases.stream().allMatch(PairCase::commutes)) {
      return Commutativity.ALWAYS;
    }
    List<PairCase> guarded = cases.stream().filter(PairCase::hasPassedGuard).toList();
    if (guarded.stream().allMatch(PairCase::commutes)
        && !guarded.stream().allMatch(PairCase::isDisjoint)) {
      return Commutativity.UNDER_GUARD;
    }
    return cases.stream().filter(PairCase::isDisjoint).allMatch(PairCase::commutes)
        ? Commutativity.WHEN_DISJOINT
        : Commutativity.NEVER;
  }

  private static PairCase runPair(List<Plan> earlier, Plan first, Plan second) {
    SmallCases.Outcome outcome =
        SmallCases.runEngine(Stream.concat(earlier.stream(), Stream.of(first, second)).toList());
    List<Status> swapped =
        new ArrayList<>(
            SmallCases.runEngine(Stream.concat(earlier.stream(), Stream.of(second, first)).toList())
                .statuses());
    Collections.swap(swapped, earlier.size(), earlier.size() + 1);
    if (outcome.isCertified()) {
      assertThat(swapped)
          .as("certified %s after %s", second, first)
          .map(Status.ADMITTED::equals)
          .isEqualTo(outcome.statuses().stream().map(Status.ADMITTED::equals).toList());
    }
    return new PairCase(
        swapped.equals(outcome.statuses()),
        outcome.hasPassedGuard() && outcome.statuses().get(earlier.size()) == Status.ADMITTED,
        Collections.disjoint(listNames(first), listNames(second)));
  }

  /** Returns the targets, layers of cells, and corridors that the plan names. */
  private static Set<Object> listNames(Plan plan) {
    Footprint footprint = new Footprint(plan, SmallCases.AIRSPACE);
    Set<Object> names = new HashSet<>(plan.replaces());
    ObjLongConsumer<CellSet> addLayers =
        (cells, layerMask) ->
            cells.stream()
                .forEach(cell ->
                    LongStream.of(layerMask & 1, layerMask & 2)
                        .filter(bit -> bit != 0)
                        .forEach(bit -> names.add(List.of(cell, bit))));
    plan.reservations()
        .forEach(reservation -> addLayers.accept(reservation.cells(), reservation.layerMask()));
    footprint.getCellConstraints().stream()
        .map(Footprint.Interval::value)
        .forEach(constraint ->
            addLayers.accept(
                constraint.cells(),
                constraint instanceof Constraint.Freeze freeze
                    ? freeze.layerMask()
                    : Constraint.Freeze.ALL_LAYERS));
    footprint
        .getCorridorDemand(
            new Footprint.NetworkSlot(SmallCases.AIRSPACE.getStartSlot(BASE_SECONDS), 0))
        .listCorridors()
        .stream()
        .forEach(names::add);
    return names;
  }

  /** The model's verdict on each of some real plans, as a formula of the state. */
  private static final class ConcreteModel {
    private final Context context;
    private final BoolExpr[] flags;
    private final List<SymbolicRule.Step> steps;
    private final Map<List<Object>, Boolean> valueByArguments = new HashMap<>();

    ConcreteModel(Context context, List<Plan> plans) {
      this.context = context;
      List<PlanId> targetIds = SmallCases.TARGETS.stream().map(SmallCases::getId).toList();
      SymbolicRule rule =
          new SymbolicRule(
              context,
              plans.stream()
                  .map(plan -> new SymbolicPlan(context, plan, SmallCases.AIRSPACE, targetIds))
                  .toList(),
              List.of(context.mkInt(4), context.mkInt(6)),
              context.mkInt(2));
      flags =
          rule.mapPlans(index -> context.mkBoolConst("active" + index)).toArray(BoolExpr[]::new);
      steps =
          IntStream.range(0, plans.size())
              .mapToObj(index -> simplifyStep(rule.applyPlan(List.of(flags), index)))
              .toList();
    }

    List<Status> applyPlans(List<Integer> indexes) {
      List<Status> statuses = new ArrayList<>();
      Set<Integer> active = Set.of();
      for (int index : indexes) {
        SymbolicRule.Step step = steps.get(index);
        Set<Integer> state = active;
        Status failure =
            evaluateFormula(step.isExcluded(), state) ? Status.EXCLUDED : Status.QUARANTINED;
        statuses.add(evaluateFormula(step.isAdmitted(), state) ? Status.ADMITTED : failure);
        active =
            indexes.stream()
                .filter(other -> evaluateFormula(step.state().get(other), state))
                .collect(Collectors.toSet());
      }
      return statuses;
    }

    private boolean evaluateFormula(BoolExpr formula, Set<Integer> active) {
      return valueByArguments.computeIfAbsent(
          List.of(formula, active),
          _ -> {
            Expr<?>[] values =
                IntStream.range(0, flags.length)
                    .mapToObj(index -> context.mkBool(active.contains(index)))
                    .toArray(Expr<?>[]::new);
            return formula.substitute(flags, values).simplify().isTrue();
          });
    }

    private static SymbolicRule.Step simplifyStep(SymbolicRule.Step step) {
      UnaryOperator<BoolExpr> simplifyFormula = formula -> (BoolExpr) formula.simplify();
      return new SymbolicRule.Step(
          simplifyFormula.apply(step.isAdmitted()),
          simplifyFormula.apply(step.isExcluded()),
          step.state().stream().map(simplifyFormula).toList());
    }
  }
}
