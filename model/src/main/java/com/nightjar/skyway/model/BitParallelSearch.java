package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An exhaustive search for an assignment of few corridors, whose cost has a fixed bound.
 *
 * <p>The bits of one word are the 64 assignments of 6 corridors. The search branches on the others,
 * and backtracks when no bit remains, so it visits at most 2^19 nodes. See
 * journal/corridor-solver.md for the comparison with Sat4j.
 */
final class BitParallelSearch {
  static final int MAX_CORRIDOR_COUNT = 24;

  private static final int WORD_VARIABLE_COUNT = 6;

  /**
   * A clause over the branching variables of {@code branchMask}.
   *
   * @param candidates by the number of those variables with the adverse value, the assignments of
   *     the word's variables that can still satisfy the clause
   */
  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  private record Row(int branchMask, long[] candidates) {}

  /** For each branching variable, the clauses that its being open, or closed, counts against. */
  private final Row[][] closureRows;

  private final Row[][] accessRows;

  private BitParallelSearch(List<Row> closures, List<Row> accesses, int branchCount) {
    closureRows = indexRows(closures, branchCount);
    accessRows = indexRows(accesses, branchCount);
  }

  /** {@code corridors} is the union of the clauses' corridors; each clause is satisfiable alone. */
  static boolean isSatisfiable(List<CorridorClause> clauses, BitSet corridors) {
    int[] occurrenceCounts = new int[corridors.length()];
    clauses.forEach(clause -> clause.corridors().stream().forEach(at -> occurrenceCounts[at]++));
    int[] variables =
        corridors.stream()
            .boxed()
            .sorted(Comparator.comparingInt(corridor -> occurrenceCounts[corridor]))
            .mapToInt(Integer::intValue)
            .toArray();
    List<Row> closures = new ArrayList<>();
    List<Row> accesses = new ArrayList<>();
    long candidates = -1;
    for (CorridorClause clause : clauses) {
      Row row = createRow(clause, variables);
      (clause.isClosure() ? closures : accesses).add(row);
      candidates &= row.candidates()[0];
    }
    int branchCount = Math.max(0, variables.length - WORD_VARIABLE_COUNT);
    return new BitParallelSearch(closures, accesses, branchCount)
        .searchAssignment(branchCount - 1, 0, 0, candidates);
  }

  /** Assigns the branching variables from {@code variable}, the most frequent, down to 0. */
  private boolean searchAssignment(int variable, int openMask, int closedMask, long candidates) {
    if (candidates == 0 || variable < 0) {
      return candidates != 0;
    }
    int nextOpenMask = openMask | 1 << variable;
    int nextClosedMask = closedMask | 1 << variable;
    return searchAssignment(
            variable - 1,
            nextOpenMask,
            closedMask,
            filterCandidates(closureRows[variable], nextOpenMask, candidates))
        || searchAssignment(
            variable - 1,
            openMask,
            nextClosedMask,
            filterCandidates(accessRows[variable], nextClosedMask, candidates));
  }

  private static long filterCandidates(Row[] rows, int adverseMask, long candidates) {
    long remaining = candidates;
    for (int index = 0; index < rows.length && remaining != 0; index++) {
      Row row = rows[index];
      remaining &= row.candidates()[Integer.bitCount(row.branchMask() & adverseMask)];
    }
    return remaining;
  }

  private static Row createRow(CorridorClause clause, int[] variables) {
    int mask = 0;
    for (int variable = 0; variable < variables.length; variable++) {
      mask |= clause.corridors().get(variables[variable]) ? 1 << variable : 0;
    }
    int branchMask = mask >>> WORD_VARIABLE_COUNT;
    int slack = Integer.bitCount(mask) - clause.atLeast();
    long[] candidates = new long[MAX_CORRIDOR_COUNT + 1];
    for (int openMask = 0; openMask < Long.SIZE; openMask++) {
      int adverseMask = mask & (clause.isClosure() ? openMask : openMask ^ (Long.SIZE - 1));
      if (Integer.bitCount(adverseMask) <= slack) {
        candidates[slack - Integer.bitCount(adverseMask)] |= 1L << openMask;
      }
    }
    for (int adverseCount = slack; adverseCount > 0; adverseCount--) {
      candidates[adverseCount - 1] |= candidates[adverseCount];
    }
    return new Row(branchMask, candidates);
  }

  private static Row[][] indexRows(List<Row> rows, int branchCount) {
    return IntStream.range(0, branchCount)
        .mapToObj(variable ->
            rows.stream()
                .filter(row -> (row.branchMask() >>> variable & 1) != 0)
                .toArray(Row[]::new))
        .toArray(Row[][]::new);
  }
}
