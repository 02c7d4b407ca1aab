package com.nightjar.skyway.solver;

import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Evaluates the corridor rule for one network in one slot. Results are functions of the arguments
 * alone: no assignment, solver history or time affects them. An instance is not thread-safe.
 *
 * <p>This is the reference for verification. The engine has its own solver.
 */
public final class CorridorSolver {
  /** The state of the worst component. Later constants take precedence. */
  public enum Result {
    /** Every component is within the limit and satisfiable. */
    SATISFIABLE,
    /** No component fails, but one has more corridors than the limit. */
    OVER_LIMIT,
    /** A component within the limit has no satisfying assignment. */
    UNSATISFIABLE
  }

  private final int maxLinkedCorridors;
  private final CardinalitySolver cardinalitySolver = new CardinalitySolver();

  public CorridorSolver(int maxLinkedCorridors) {
    this.maxLinkedCorridors = maxLinkedCorridors;
  }

  /** Returns the components that the choice clauses link. Unlinked corridors are omitted. */
  public static List<BitSet> listComponents(List<CorridorClause> clauses) {
    List<BitSet> components = new ArrayList<>();
    for (CorridorClause clause : clauses) {
      if (clause.isChoice()) {
        BitSet merged = (BitSet) clause.corridors().clone();
        for (int index = components.size() - 1; index >= 0; index--) {
          if (components.get(index).intersects(merged)) {
            merged.or(components.remove(index));
          }
        }
        components.add(merged);
      }
    }
    return components;
  }

  /**
   * Evaluates the components that contain a corridor of {@code scope}.
   *
   * @param reserved the corridors that must be open
   * @param scope usually the corridors of the plan under evaluation: active plans alone leave every
   *     component satisfiable and within the limit
   */
  public Result solve(List<CorridorClause> clauses, BitSet reserved, BitSet scope) {
    BitSet open = (BitSet) reserved.clone();
    BitSet closed = new BitSet();
    for (CorridorClause clause : clauses) {
      if (!clause.isChoice()) {
        (clause.isClosure() ? closed : open).or(clause.corridors());
      }
    }
    BitSet contradicted = (BitSet) open.clone();
    contradicted.and(closed);
    Result result = Result.SATISFIABLE;
    for (BitSet component : listComponents(clauses)) {
      if (component.intersects(scope)) {
        Result componentResult = solveComponent(clauses, component, open, closed);
        if (componentResult == Result.UNSATISFIABLE) {
          return componentResult;
        }
        result = componentResult == Result.OVER_LIMIT ? componentResult : result;
      }
      contradicted.andNot(component);
    }
    return contradicted.intersects(scope) ? Result.UNSATISFIABLE : result;
  }

  private Result solveComponent(
      List<CorridorClause> clauses, BitSet component, BitSet open, BitSet closed) {
    if (component.cardinality() > maxLinkedCorridors) {
      return Result.OVER_LIMIT;
    }
    return component.stream().anyMatch(corridor -> open.get(corridor) && closed.get(corridor))
        ? Result.UNSATISFIABLE
        : cardinalitySolver.solveClauses(listChoices(clauses, component), open, closed);
  }

  /** Evaluates the components that {@code own} touches, together with {@code others}. */
  public Result solveDemands(CorridorDemand own, List<CorridorDemand> others) {
    List<CorridorClause> clauses = new ArrayList<>(own.clauses());
    BitSet reserved = (BitSet) own.reserved().clone();
    for (CorridorDemand other : others) {
      clauses.addAll(other.clauses());
      reserved.or(other.reserved());
    }
    return solve(clauses, reserved, own.listCorridors());
  }

  /**
   * Returns the canonical core, as rising indexes of {@code others}.
   *
   * <p>A deletion pass removes, in list order, each member without which the result is still
   * unsatisfiable. A removal can split a component that was over the limit and so make an earlier
   * member redundant; passes therefore repeat until one removes nothing.
   *
   * @param others the active plans' demands in position order, unsatisfiable with {@code own}
   */
  public int[] findCore(CorridorDemand own, List<CorridorDemand> others) {
    BitSet core = new BitSet();
    core.set(0, others.size());
    int corridorCount = own.reserved().length();
    for (CorridorDemand other : others) {
      corridorCount = Math.max(corridorCount, other.reserved().length());
    }
    int[] reserverCounts = new int[corridorCount];
    addReservers(reserverCounts, own, 1);
    others.forEach(other -> addReservers(reserverCounts, other, 1));
    int previousSize;
    do {
      previousSize = core.cardinality();
      for (int index = core.nextSetBit(0); index >= 0; index = core.nextSetBit(index + 1)) {
        CorridorDemand member = others.get(index);
        core.clear(index);
        boolean isFormulaUnchanged =
            addReservers(reserverCounts, member, -1) && member.clauses().isEmpty();
        if (!isFormulaUnchanged
            && solveDemands(own, selectDemands(others, core)) != Result.UNSATISFIABLE) {
          addReservers(reserverCounts, member, 1);
          core.set(index);
        }
      }
    } while (core.cardinality() < previousSize);
    return core.stream().toArray();
  }

  /**
   * Adds {@code count} for each reserved corridor, and returns whether all still have a reserver.
   */
  private static boolean addReservers(int[] reserverCounts, CorridorDemand demand, int count) {
    boolean areAllReserved = true;
    BitSet reserved = demand.reserved();
    for (int index = reserved.nextSetBit(0); index >= 0; index = reserved.nextSetBit(index + 1)) {
      reserverCounts[index] += count;
      areAllReserved &= reserverCounts[index] > 0;
    }
    return areAllReserved;
  }

  private static List<CorridorDemand> selectDemands(List<CorridorDemand> demands, BitSet indexes) {
    List<CorridorDemand> selected = new ArrayList<>(demands.size());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      selected.add(demands.get(index));
    }
    return selected;
  }

  private static List<CorridorClause> listChoices(List<CorridorClause> clauses, BitSet component) {
    List<CorridorClause> choices = new ArrayList<>();
    for (CorridorClause clause : clauses) {
      if (clause.corridors().intersects(component) && clause.isChoice()) {
        choices.add(clause);
      }
    }
    return choices;
  }
}
