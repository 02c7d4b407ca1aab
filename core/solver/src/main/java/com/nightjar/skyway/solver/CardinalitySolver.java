package com.nightjar.skyway.solver;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.solver.CorridorSolver.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.sat4j.core.VecInt;
import org.sat4j.pb.SolverFactory;
import org.sat4j.specs.ContradictionException;
import org.sat4j.specs.ISolver;
import org.sat4j.specs.TimeoutException;

/** Decides with Sat4j whether cardinality clauses have a common assignment. */
final class CardinalitySolver {
  private static final int MAX_CACHE_SIZE = 4096;

  /**
   * A formula of more than {@link Airspace#MAX_LINKED_CORRIDOR_COUNT} free corridors counts as over
   * the limit once its conflicts times its corridors reach this; a conflict costs more with each
   * corridor. Only a plan of {@link RuleVersion#V1} can have one.
   */
  private static final int MAX_SEARCH_SIZE = 48_000;

  /** Makes the number of conflicts independent of the order of the clauses. */
  private static final Comparator<CorridorClause> CANONICAL_ORDER =
      Comparator.comparing(CorridorClause::isClosure)
          .thenComparingInt(CorridorClause::atLeast)
          .thenComparing(clause -> clause.corridors().toLongArray(), Arrays::compare);

  private final Map<List<CorridorClause>, Result> resultCache = new HashMap<>();

  /** {@code open} and {@code closed} are fixed, and disjoint on the corridors of the clauses. */
  Result solveClauses(List<CorridorClause> clauses, BitSet open, BitSet closed) {
    List<CorridorClause> residualClauses = new ArrayList<>();
    BitSet closureCorridors = new BitSet();
    BitSet accessCorridors = new BitSet();
    for (CorridorClause clause : clauses) {
      BitSet free = (BitSet) clause.corridors().clone();
      free.andNot(clause.isClosure() ? closed : open);
      int atLeast = clause.atLeast() - (clause.corridors().cardinality() - free.cardinality());
      free.andNot(clause.isClosure() ? open : closed);
      if (atLeast > free.cardinality()) {
        return Result.UNSATISFIABLE;
      }
      if (atLeast > 0) {
        residualClauses.add(
            new CorridorClause(clause.networkIndex(), clause.isClosure(), free, atLeast));
        (clause.isClosure() ? closureCorridors : accessCorridors).or(free);
      }
    }
    if (!closureCorridors.intersects(accessCorridors)) {
      return Result.SATISFIABLE;
    }
    if (resultCache.size() >= MAX_CACHE_SIZE) {
      resultCache.clear();
    }
    residualClauses.sort(CANONICAL_ORDER);
    return resultCache.computeIfAbsent(residualClauses, CardinalitySolver::searchAssignment);
  }

  /** Uses cutting planes: resolution, Sat4j's default, is exponential on formulas that count. */
  private static Result searchAssignment(List<CorridorClause> clauses) {
    Map<Integer, Integer> variableByCorridor = new HashMap<>();
    for (CorridorClause clause : clauses) {
      clause.corridors().stream()
          .forEach(index -> variableByCorridor.putIfAbsent(index, variableByCorridor.size() + 1));
    }
    ISolver solver = SolverFactory.newCuttingPlanes();
    // A limit in conflicts replaces the default wall-clock timeout and its timer thread.
    solver.setTimeoutOnConflicts(
        variableByCorridor.size() > Airspace.MAX_LINKED_CORRIDOR_COUNT
            ? MAX_SEARCH_SIZE / variableByCorridor.size()
            : Integer.MAX_VALUE);
    solver.newVar(variableByCorridor.size());
    try {
      for (CorridorClause clause : clauses) {
        int sign = clause.isClosure() ? -1 : 1;
        int[] literals =
            clause.corridors().stream()
                .map(index -> sign * Objects.requireNonNull(variableByCorridor.get(index)))
                .toArray();
        solver.addAtLeast(new VecInt(literals), clause.atLeast());
      }
      return solver.isSatisfiable() ? Result.SATISFIABLE : Result.UNSATISFIABLE;
    } catch (ContradictionException _) {
      return Result.UNSATISFIABLE;
    } catch (TimeoutException _) {
      return Result.OVER_LIMIT;
    }
  }
}
