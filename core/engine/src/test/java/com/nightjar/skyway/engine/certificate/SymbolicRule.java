package com.nightjar.skyway.engine.certificate;

import static com.nightjar.skyway.engine.certificate.SymbolicPlan.CELL_COUNT;
import static com.nightjar.skyway.engine.certificate.SymbolicPlan.CLAUSES;
import static com.nightjar.skyway.engine.certificate.SymbolicPlan.CORRIDOR_COUNT;
import static com.nightjar.skyway.engine.certificate.SymbolicPlan.RESOURCES;

import com.microsoft.z3.BoolExpr;
import com.microsoft.z3.Context;
import com.microsoft.z3.Expr;
import com.microsoft.z3.IntSort;
import com.nightjar.skyway.engine.certificate.SymbolicPlan.Clause;
import com.nightjar.skyway.engine.certificate.SymbolicPlan.Resource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The serial rule as Z3 terms. A state has one flag for each plan: whether it is active. */
final class SymbolicRule {
  /** The verdict of one plan, and the next state. */
  record Step(BoolExpr isAdmitted, BoolExpr isExcluded, List<BoolExpr> state) {}

  private final Context context;
  private final List<SymbolicPlan> plans;
  private final List<Expr<IntSort>> capacities;
  private final Expr<IntSort> maxLinkedCorridors;

  SymbolicRule(
      Context context,
      List<SymbolicPlan> plans,
      List<Expr<IntSort>> capacities,
      Expr<IntSort> maxLinkedCorridors) {
    this.context = context;
    this.plans = plans;
    this.capacities = capacities;
    this.maxLinkedCorridors = maxLinkedCorridors;
  }

  Step applyPlan(List<BoolExpr> state, int index) {
    List<BoolExpr> candidate = createCandidate(state, index);
    BoolExpr isExcluded =
        context.mkOr(
            hasInactiveTarget(state, index), isFrozen(candidate, index), isViolated(candidate));
    BoolExpr isAdmitted = context.mkNot(context.mkOr(isExcluded, hasComponentOverLimit(candidate)));
    return new Step(
        isAdmitted,
        isExcluded,
        mapPlans(
            other -> (BoolExpr) context.mkITE(isAdmitted, candidate.get(other), state.get(other))));
  }

  /** Returns the active plans, less those that plan {@code index} replaces, plus that plan. */
  List<BoolExpr> createCandidate(List<BoolExpr> state, int index) {
    return mapPlans(other ->
        other == index
            ? context.mkTrue()
            : context.mkAnd(state.get(other), context.mkNot(isTarget(index, other))));
  }

  /** The invariant of the active plans. */
  BoolExpr isSafe(List<BoolExpr> state) {
    return context.mkNot(context.mkOr(isViolated(state), hasComponentOverLimit(state)));
  }

  /**
   * The guard, which reads only what plan {@code index} touches.
   *
   * @param counted the plans that the guard counts, besides the plan
   * @param requiresLimit false only to test a wrong guard, which accepts components over the limit
   */
  BoolExpr isGuardSatisfied(List<BoolExpr> counted, int index, boolean requiresLimit) {
    SymbolicPlan plan = plans.get(index);
    List<BoolExpr> candidate = createCandidate(counted, index);
    List<BoolExpr> failures = new ArrayList<>(List.of(isFrozen(candidate, index)));
    for (Resource resource : RESOURCES) {
      BoolExpr hasLoad = plan.hasLoad(context, resource);
      failures.add(context.mkAnd(hasLoad, isOverloaded(candidate, resource)));
      failures.add(
          isLimitExceeded(
              plan, resource, getTotal(candidate, resource), needsOpen(candidate, resource)));
    }
    for (int corridor = 0; corridor < CORRIDOR_COUNT; corridor++) {
      BoolExpr isOverLimit = requiresLimit ? isOverLimit(candidate, corridor) : context.mkFalse();
      failures.add(
          context.mkAnd(
              touchesCorridor(plan, corridor),
              context.mkOr(isOverLimit, isComponentFailed(candidate, corridor))));
    }
    return context.mkNot(joinAny(failures.stream()));
  }

  BoolExpr hasInactiveTarget(List<BoolExpr> state, int index) {
    return joinAny(
        plans.size(),
        other -> context.mkAnd(isTarget(index, other), context.mkNot(state.get(other))));
  }

  SymbolicPlan getPlan(int index) {
    return plans.get(index);
  }

  /**
   * Returns whether plan {@code index} replaces {@code targetIndex} and reserves no more than it.
   */
  BoolExpr isWithinTarget(int index, int targetIndex) {
    SymbolicPlan plan = plans.get(index);
    SymbolicPlan target = plans.get(targetIndex);
    BoolExpr needsMore =
        context.mkOr(
            context.mkGt(plan.units, target.units),
            joinAny(
                RESOURCES.stream()
                    .map(resource ->
                        context.mkOr(
                            context.mkGt(plan.loads.get(resource), target.loads.get(resource)),
                            context.mkAnd(
                                plan.needsOpen.get(resource),
                                context.mkNot(target.needsOpen.get(resource)))))),
            joinAny(
                CLAUSES.stream()
                    .map(clause ->
                        context.mkAnd(
                            plan.hasClause.get(clause),
                            context.mkNot(target.hasClause.get(clause))))));
    return context.mkAnd(isTarget(index, targetIndex), context.mkNot(needsMore));
  }

  BoolExpr hasCommonTarget(int first, int second) {
    return joinAny(
        plans.size(), other -> context.mkAnd(isTarget(first, other), isTarget(second, other)));
  }

  /** Returns whether two plans name a common cell, corridor or target. */
  BoolExpr hasOverlap(int first, int second) {
    SymbolicPlan firstPlan = plans.get(first);
    SymbolicPlan secondPlan = plans.get(second);
    return context.mkOr(
        hasCommonTarget(first, second),
        joinAny(
            CELL_COUNT,
            cell -> context.mkAnd(touchesCell(firstPlan, cell), touchesCell(secondPlan, cell))),
        joinAny(
            CORRIDOR_COUNT,
            corridor ->
                context.mkAnd(
                    touchesCorridor(firstPlan, corridor), touchesCorridor(secondPlan, corridor))));
  }

  List<BoolExpr> mapPlans(IntFunction<BoolExpr> createFlag) {
    return IntStream.range(0, plans.size()).mapToObj(createFlag).toList();
  }

  BoolExpr joinAny(int count, IntFunction<BoolExpr> createTerm) {
    return joinAny(IntStream.range(0, count).mapToObj(createTerm));
  }

  private BoolExpr joinAny(Stream<BoolExpr> terms) {
    return context.mkOr(terms.toArray(BoolExpr[]::new));
  }

  private BoolExpr isTarget(int index, int target) {
    List<BoolExpr> targets = plans.get(index).replacesPlan;
    return target < targets.size() ? targets.get(target) : context.mkFalse();
  }

  private BoolExpr touchesCell(SymbolicPlan plan, int cell) {
    return context.mkOr(
        plan.reservesCell[cell],
        joinAny(listFreezes(cell).map(plan.hasFreeze::get)),
        joinAny(
            RESOURCES.stream()
                .filter(other -> other.cell() == cell)
                .map(other -> context.mkOr(plan.hasLimit.get(other), plan.hasZeroCap.get(other)))));
  }

  private BoolExpr touchesCorridor(SymbolicPlan plan, int corridor) {
    return joinAny(listClauses(1 << corridor).map(plan.hasClause::get));
  }

  private BoolExpr isViolated(List<BoolExpr> state) {
    return context.mkOr(
        joinAny(RESOURCES.stream().map(resource -> isOverloaded(state, resource))),
        joinAny(CORRIDOR_COUNT, corridor -> isComponentFailed(state, corridor)));
  }

  private BoolExpr isOverloaded(List<BoolExpr> state, Resource resource) {
    Expr<IntSort> total = getTotal(state, resource);
    BoolExpr needsOpen = needsOpen(state, resource);
    return context.mkOr(
        resource.isNoise()
            ? context.mkFalse()
            : context.mkGt(total, capacities.get(resource.cell())),
        hasActivePlan(state, plan -> isLimitExceeded(plan, resource, total, needsOpen)));
  }

  private BoolExpr isLimitExceeded(
      SymbolicPlan plan, Resource resource, Expr<IntSort> total, BoolExpr needsOpen) {
    return context.mkOr(
        context.mkAnd(plan.hasLimit.get(resource), context.mkGt(total, plan.limits.get(resource))),
        context.mkAnd(plan.hasZeroCap.get(resource), needsOpen));
  }

  private BoolExpr needsOpen(List<BoolExpr> state, Resource resource) {
    return hasActivePlan(state, plan -> plan.needsOpen.get(resource));
  }

  private Expr<IntSort> getTotal(List<BoolExpr> state, Resource resource) {
    return IntStream.range(0, plans.size())
        .mapToObj(index -> countIf(state.get(index), plans.get(index).loads.get(resource)))
        .reduce(context.mkInt(0), (sum, load) -> context.mkAdd(sum, load));
  }

  private BoolExpr isFrozen(List<BoolExpr> state, int index) {
    List<BoolExpr> others =
        mapPlans(other -> other == index ? context.mkFalse() : state.get(other));
    return joinAny(
        SymbolicPlan.FREEZES.stream()
            .map(freeze ->
                context.mkAnd(
                    isBinding(freeze, index),
                    hasActivePlan(
                        others, other -> other.bindsFlight(context, freeze, plans.get(index))))));
  }

  private BoolExpr isBinding(SymbolicPlan.Freeze freeze, int index) {
    SymbolicPlan plan = plans.get(index);
    List<BoolExpr> holders =
        mapPlans(other ->
            context.mkAnd(
                plan.exemptsAmendments,
                isTarget(index, other),
                context.mkGe(plans.get(other).units, plan.units)));
    return context.mkAnd(
        context.mkNot(
            joinAny(RESOURCES.stream().filter(freeze::coversResource).map(plan.exitsFrom::get))),
        joinAny(
            CELL_COUNT,
            cell ->
                context.mkAnd(
                    isInside(plan, freeze, cell),
                    context.mkNot(
                        hasActivePlan(holders, holder -> isInside(holder, freeze, cell))))));
  }

  private BoolExpr isInside(SymbolicPlan plan, SymbolicPlan.Freeze freeze, int cell) {
    return joinAny(
        RESOURCES.stream()
            .filter(resource -> resource.cell() == cell && freeze.coversResource(resource))
            .map(resource -> plan.hasLoad(context, resource)));
  }

  private static Stream<SymbolicPlan.Freeze> listFreezes(int cell) {
    return SymbolicPlan.FREEZES.stream().filter(freeze -> (freeze.cellMask() >> cell & 1) != 0);
  }

  private BoolExpr hasComponentOverLimit(List<BoolExpr> state) {
    return joinAny(CORRIDOR_COUNT, corridor -> isOverLimit(state, corridor));
  }

  private BoolExpr isOverLimit(List<BoolExpr> state, int corridor) {
    Expr<IntSort> size =
        IntStream.range(0, CORRIDOR_COUNT)
            .mapToObj(other -> countIf(isConnected(state, corridor, other), context.mkInt(1)))
            .reduce(context.mkInt(0), (sum, member) -> context.mkAdd(sum, member));
    return context.mkGt(size, maxLinkedCorridors);
  }

  /** Returns whether the corridor's component is within the limit and breaks every assignment. */
  private BoolExpr isComponentFailed(List<BoolExpr> state, int corridor) {
    Map<Clause, BoolExpr> isApplicable = new HashMap<>();
    for (Clause clause : CLAUSES) {
      int member = Integer.numberOfTrailingZeros(clause.corridorMask());
      isApplicable.put(
          clause, context.mkAnd(hasClause(state, clause), isConnected(state, corridor, member)));
    }
    BoolExpr isSatisfiable =
        joinAny(
            1 << CORRIDOR_COUNT,
            openMask ->
                context.mkNot(
                    joinAny(
                        CLAUSES.stream()
                            .filter(clause -> !isSatisfied(clause, openMask))
                            .map(isApplicable::get))));
    return context.mkNot(context.mkOr(isOverLimit(state, corridor), isSatisfiable));
  }

  /** Among 3 corridors, a path has at most one intermediate corridor. */
  private BoolExpr isConnected(List<BoolExpr> state, int first, int second) {
    if (first == second) {
      return context.mkTrue();
    }
    int third = CORRIDOR_COUNT - first - second;
    return context.mkOr(
        isLinked(state, first, second),
        context.mkAnd(isLinked(state, first, third), isLinked(state, third, second)));
  }

  private BoolExpr isLinked(List<BoolExpr> state, int first, int second) {
    return joinAny(listClauses(1 << first | 1 << second).map(clause -> hasClause(state, clause)));
  }

  private BoolExpr hasClause(List<BoolExpr> state, Clause clause) {
    return hasActivePlan(state, plan -> plan.hasClause.get(clause));
  }

  private BoolExpr hasActivePlan(List<BoolExpr> state, Function<SymbolicPlan, BoolExpr> condition) {
    return joinAny(
        plans.size(), index -> context.mkAnd(state.get(index), condition.apply(plans.get(index))));
  }

  private Expr<IntSort> countIf(BoolExpr condition, Expr<IntSort> value) {
    return context.mkITE(condition, value, context.mkInt(0));
  }

  private static boolean isSatisfied(Clause clause, int openMask) {
    int matchingMask = clause.corridorMask() & (clause.isClosure() ? ~openMask : openMask);
    return Integer.bitCount(matchingMask) >= clause.atLeast();
  }

  private static Stream<Clause> listClauses(int corridorMask) {
    return CLAUSES.stream().filter(clause -> (corridorMask & ~clause.corridorMask()) == 0);
  }
}
