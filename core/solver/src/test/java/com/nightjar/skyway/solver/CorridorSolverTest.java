package com.nightjar.skyway.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import com.nightjar.skyway.solver.CorridorSolver.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CorridorSolverTest {
  private final CorridorSolver solver = new CorridorSolver(24);

  @Test
  void matchesEnumerationOfAssignments() {
    Map<Result, Integer> counts = new EnumMap<>(Result.class);
    for (int seed = 0; seed < 6000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int corridorCount = random.nextInt(4, 13);
      List<CorridorClause> clauses = new ArrayList<>();
      for (int remaining = random.nextInt(1, 14); remaining > 0; remaining--) {
        long mask = random.nextInt(1, 1 << corridorCount);
        int atLeast = Math.max(1, Long.bitCount(mask) / 2 + random.nextInt(-1, 2));
        clauses.add(createClause(random.nextBoolean(), mask, atLeast));
      }
      int reserved = random.nextBoolean() ? 0 : 1 << random.nextInt(corridorCount);
      Result expected =
          IntStream.range(0, 1 << corridorCount)
                  .anyMatch(open -> (reserved & ~open) == 0 && isSatisfied(clauses, open))
              ? Result.SATISFIABLE
              : Result.UNSATISFIABLE;
      assertThat(solver.solve(clauses, createSet(reserved), createSet(-1)))
          .as("seed %d", seed)
          .isEqualTo(expected);
      counts.merge(expected, 1, Integer::sum);
    }
    assertThat(counts.values()).hasSize(2).allMatch(count -> count > 1000);
  }

  @Test
  void solvesCountingFormulaAtLimit() {
    long all = (1 << 24) - 1;
    CorridorClause closure = createClause(true, all, 12);
    assertThat(solveAll(closure, createClause(false, all, 12))).isEqualTo(Result.SATISFIABLE);
    assertThat(solveAll(closure, createClause(false, all, 13))).isEqualTo(Result.UNSATISFIABLE);
  }

  @Test
  void solvesCountingFormulaUnderRaisedLimit() {
    long all = (1L << 60) - 1;
    CorridorSolver wideSolver = new CorridorSolver(60);
    for (int openCount : List.of(30, 31)) {
      var clauses = List.of(createClause(true, all, 30), createClause(false, all, openCount));
      assertThat(wideSolver.solve(clauses, new BitSet(), createSet(all)))
          .isEqualTo(openCount == 30 ? Result.SATISFIABLE : Result.UNSATISFIABLE);
    }
  }

  @Test
  void doesNotSolveComponentOverLimit() {
    long all = (1 << 25) - 1;
    assertThat(solveAll(createClause(true, all, 1), createClause(false, all, 25)))
        .isEqualTo(Result.OVER_LIMIT);
    assertThat(solveAll(createClause(true, all, 25))).isEqualTo(Result.SATISFIABLE);
  }

  @Test
  void prefersFailureToComponentOverLimit() {
    assertThat(
            solveAll(
                createClause(true, (1 << 25) - 1, 1),
                createClause(true, 1 << 30, 1),
                createClause(false, 1 << 30, 1)))
        .isEqualTo(Result.UNSATISFIABLE);
  }

  @Test
  void ignoresComponentsOutsideScope() {
    List<CorridorClause> clauses = List.of(createClause(true, 0b011, 1));
    assertThat(solver.solve(clauses, createSet(0b111), createSet(0b100)))
        .isEqualTo(Result.SATISFIABLE);
    assertThat(solver.solve(clauses, createSet(0b111), createSet(0b001)))
        .isEqualTo(Result.UNSATISFIABLE);
  }

  /** The first member is necessary until the link's removal exposes the plan's contradiction. */
  @Test
  void repeatsDeletionPassAfterComponentSplits() {
    CorridorDemand own =
        new CorridorDemand(List.of(createClause(true, 0b0011, 1)), createSet(0b1011));
    List<CorridorDemand> others =
        List.of(
            new CorridorDemand(List.of(createClause(true, 0b1000, 1)), new BitSet()),
            new CorridorDemand(List.of(createClause(false, 0b0110, 1)), new BitSet()));
    assertThat(new CorridorSolver(2).findCore(own, others)).isEmpty();
  }

  @Test
  void startsNoThread() {
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    long startedCount = threads.getTotalStartedThreadCount();
    for (int size = 4; size <= 24; size++) {
      long all = (1L << size) - 1;
      solveAll(createClause(true, all, 2), createClause(false, all, 2));
    }
    // A timer would start one thread for each of the 21 formulas; the JVM may start a few itself.
    assertThat(threads.getTotalStartedThreadCount() - startedCount).isLessThan(10);
  }

  private Result solveAll(CorridorClause... clauses) {
    return solver.solve(List.of(clauses), new BitSet(), createSet(-1));
  }

  private static boolean isSatisfied(List<CorridorClause> clauses, long open) {
    return clauses.stream()
        .allMatch(clause ->
            Long.bitCount(clause.corridors().toLongArray()[0] & (clause.isClosure() ? ~open : open))
                >= clause.atLeast());
  }

  private static CorridorClause createClause(boolean isClosure, long mask, int atLeast) {
    return new CorridorClause(0, isClosure, createSet(mask), atLeast);
  }

  private static BitSet createSet(long mask) {
    return BitSet.valueOf(new long[] {mask});
  }
}
