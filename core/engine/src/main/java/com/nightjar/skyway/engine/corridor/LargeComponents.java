package com.nightjar.skyway.engine.corridor;

import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.solver.CorridorSolver;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Solves components of more than {@link PackedClauses#VARIABLE_COUNT} corridors. Only a saved plan
 * of {@link RuleVersion#V1} can have such a limit, and its replay must give the same verdict.
 */
final class LargeComponents {
  private LargeComponents() {}

  static Result solveComponent(
      FormulaBuilder.Network network, Component component, List<Clause> clauses) {
    List<CorridorClause> modelClauses =
        clauses.stream()
            .map(clause ->
                new CorridorClause(
                    network.index(),
                    clause.isClosure(),
                    createSet(clause.corridors()),
                    clause.atLeast()))
            .toList();
    CorridorSolver solver = new CorridorSolver(network.maxLinkedCorridors());
    return switch (solver.solve(modelClauses, new BitSet(), createSet(component.getCorridor(0)))) {
      case SATISFIABLE -> Result.SATISFIABLE;
      case OVER_LIMIT -> Result.OVER_LIMIT;
      case UNSATISFIABLE -> Result.UNSATISFIABLE;
    };
  }

  private static BitSet createSet(int... corridors) {
    return Arrays.stream(corridors).collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
