package com.nightjar.skyway.engine.corridor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.solver.CorridorSolver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first clause of each formula is the plan's own, and each other is one member's. */
class CoreSearchTest {
  private static final long STEP_COST = 50;

  private final FormulaBuilder builder = new FormulaBuilder();
  private long totalCost;
  private long maxStepCost;

  @Test
  void matchesReferenceResultsAndCores() {
    List<Result> results = new ArrayList<>();
    for (int seed = 0; seed < 4000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int corridorCount = random.nextInt(5, 30);
      List<Clause> clauses = new ArrayList<>();
      for (int remaining = random.nextInt(2, 20); remaining > 0; remaining--) {
        int size = random.nextInt(1, 6);
        int[] corridors = drawCorridors(random, corridorCount, size);
        clauses.add(new Clause(corridors, random.nextBoolean(), 1 + random.nextInt(size)));
      }
      int limit = random.nextInt(2, 25);
      CoreSearch search = runSearch(clauses, limit);
      assertReferenceResult(search, clauses, limit);
      if (search.getResult() == Result.UNSATISFIABLE) {
        List<CorridorDemand> demands = listDemands(clauses);
        int[] expected = new CorridorSolver(limit).findCore(demands.removeFirst(), demands);
        assertThat(search.listCore())
            .as("seed %d", seed)
            .isEqualTo(Arrays.stream(expected).mapToObj(index -> createId(index + 1)).toList());
      }
      results.add(search.getResult());
    }
    assertThat(List.of(Result.SATISFIABLE, Result.OVER_LIMIT, Result.UNSATISFIABLE))
        .allMatch(result -> Collections.frequency(results, result) > 400);
  }

  /** With few sets, many corridors are equivalent. */
  @Test
  void matchesReferenceOnDenseFormulasInBoundedSteps() {
    int satisfiableCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Clause> clauses = new ArrayList<>();
      int setCount = random.nextInt(2, 12);
      for (int set = 0; set < setCount; set++) {
        int[] corridors = drawCorridors(random, 24, 12);
        int closedCount = setCount < 7 ? random.nextInt(2, 11) : 6;
        clauses.add(new Clause(corridors, true, closedCount));
        clauses.add(new Clause(corridors, false, 12 - closedCount));
      }
      CoreSearch search = runSearch(clauses, 24);
      assertReferenceResult(search, clauses, 24);
      satisfiableCount += search.getResult() == Result.SATISFIABLE ? 1 : 0;
    }
    assertThat(satisfiableCount).isBetween(30, 270);
    assertThat(totalCost).isGreaterThan(1000 * STEP_COST);
    assertThat(maxStepCost).isLessThan(4 * STEP_COST);
  }

  @Test
  void refutesCountingFormulaWithoutEnumeration() {
    int[] corridors = IntStream.range(0, 24).toArray();
    CoreSearch search =
        runSearch(List.of(new Clause(corridors, true, 12), new Clause(corridors, false, 13)), 24);

    assertThat(search.listCore()).containsExactly(createId(1));
    assertThat(search.getResult()).isEqualTo(Result.UNSATISFIABLE);
    assertThat(totalCost).isLessThan(100);
  }

  @Test
  void findsSmallCoreAmongManyMembersInNearlyLinearWork() {
    List<Clause> clauses = new ArrayList<>(List.of(new Clause(new int[] {0, 1}, false, 2)));
    clauses.addAll(Collections.nCopies(20_000, new Clause(new int[] {0, 1}, true, 1)));

    assertThat(runSearch(clauses, 24).listCore()).containsExactly(createId(20_000));
    assertThat(totalCost).isLessThan(20L * clauses.size());
  }

  private CoreSearch runSearch(List<Clause> clauses, int limit) {
    List<CoreSearch.Member> members =
        IntStream.range(1, clauses.size())
            .mapToObj(index -> new CoreSearch.Member(createId(index), List.of(clauses.get(index))))
            .toList();
    CoreSearch search =
        new CoreSearch(
            builder, new FormulaBuilder.Network(0, limit), clauses.subList(0, 1), members);
    for (boolean isFinished = false; !isFinished; ) {
      WorkBudget budget = new WorkBudget(STEP_COST);
      isFinished = search.continueSearch(budget);
      totalCost += budget.getUsedCost();
      maxStepCost = Math.max(maxStepCost, budget.getUsedCost());
    }
    return search;
  }

  private static void assertReferenceResult(CoreSearch search, List<Clause> clauses, int limit) {
    List<CorridorDemand> demands = listDemands(clauses);
    assertThat(search.getResult().name())
        .isEqualTo(new CorridorSolver(limit).solveDemands(demands.removeFirst(), demands).name());
  }

  private static List<CorridorDemand> listDemands(List<Clause> clauses) {
    List<CorridorDemand> demands = new ArrayList<>();
    for (Clause clause : clauses) {
      BitSet corridors = new BitSet();
      Arrays.stream(clause.corridors()).forEach(corridors::set);
      CorridorClause value = new CorridorClause(0, clause.isClosure(), corridors, clause.atLeast());
      demands.add(new CorridorDemand(List.of(value), new BitSet()));
    }
    return demands;
  }

  private static int[] drawCorridors(SplittableRandom random, int corridorCount, int size) {
    return random.ints(0, corridorCount).distinct().limit(size).toArray();
  }

  private static PlanId createId(int index) {
    return new PlanId(0, 0, index);
  }
}
