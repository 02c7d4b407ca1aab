package com.nightjar.skyway.engine.corridor;

import com.nightjar.skyway.model.PlanId;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Solves the formula of one slot, and finds the canonical core if it is unsatisfiable. It owns a
 * copy of its input, so it can pause at any point.
 *
 * <p>The canonical core is what remains when passes delete, in position order, each plan without
 * which the formula still fails. While the formula is monotonic, one trial deletes a whole range of
 * plans with the same outcome, so a core of k among n plans takes O(k log n) trials.
 */
public final class CoreSearch {
  /** The clauses of one active plan, its reservations included. */
  public record Member(PlanId id, List<Clause> clauses) {}

  /** All that a search's result and core depend on. */
  record Input(FormulaBuilder.Network network, List<PlanId> memberIds, IntBuffer clauses) {}

  private final FormulaBuilder builder;
  private final FormulaBuilder.Network network;
  private final List<Clause> ownClauses;
  private final List<Member> members;
  private final List<Member> core;
  private boolean isShared;
  private Result result = Result.UNKNOWN;
  private boolean isFinished;

  /** The formula without {@link #omittedCount} members from {@link #keptCount} on. */
  private @Nullable Formula trial;

  private int keptCount;
  private int omittedCount;
  private boolean isMonotonic;

  /** Whether this pass has kept a member that a later deletion could make redundant. */
  private boolean hasProvisionalMember;

  private boolean needsAnotherPass;

  /** {@code members} is in position order. */
  public CoreSearch(
      FormulaBuilder builder,
      FormulaBuilder.Network network,
      List<Clause> ownClauses,
      List<Member> members) {
    this.builder = builder;
    this.network = network;
    this.ownClauses = ownClauses;
    this.members = members;
    core = new ArrayList<>(members);
  }

  /** Returns whether the search has finished. Every call makes progress. */
  public boolean continueSearch(WorkBudget budget) {
    while (!isFinished && !budget.isExhausted()) {
      Formula formula = trial == null ? buildTrial(budget) : trial;
      Result trialResult = formula.solveFormula(budget);
      trial = trialResult == Result.UNKNOWN ? formula : null;
      if (trial == null) {
        applyTrial(trialResult, formula.isMonotonic());
      }
    }
    return isFinished;
  }

  /**
   * Returns the recent search of an equal input, or else this one, which later callers then get.
   * The flights through one corridor thus pay for a long search once.
   */
  public CoreSearch shareSearch() {
    if (isShared) {
      return this;
    }
    isShared = true;
    IntStream.Builder words = IntStream.builder();
    encodeClauses(ownClauses, words);
    members.forEach(member -> encodeClauses(member.clauses(), words));
    List<PlanId> memberIds = members.stream().map(Member::id).toList();
    return builder
        .getCache()
        .shareSearch(new Input(network, memberIds, IntBuffer.wrap(words.build().toArray())), this);
  }

  public boolean isFinished() {
    return isFinished;
  }

  public int getNetworkIndex() {
    return network.index();
  }

  /** Returns the result with all members, which is known before the core is. */
  public Result getResult() {
    return result;
  }

  /** Returns the core of a finished search whose result is unsatisfiable. */
  public List<PlanId> listCore() {
    List<PlanId> ids = new ArrayList<>(core.size());
    core.forEach(member -> ids.add(member.id()));
    return List.copyOf(ids);
  }

  private static void encodeClauses(List<Clause> clauses, IntStream.Builder words) {
    words.add(clauses.size());
    for (Clause clause : clauses) {
      words.add(clause.isClosure() ? 1 : 0).add(clause.atLeast()).add(clause.corridors().length);
      IntStream.of(clause.corridors()).forEach(words);
    }
  }

  private Formula buildTrial(WorkBudget budget) {
    List<Clause> clauses = new ArrayList<>(ownClauses.size() + 2 * core.size());
    addClauses(ownClauses, clauses);
    for (int index = 0; index < core.size(); index++) {
      if (index < keptCount || index >= keptCount + omittedCount) {
        addClauses(core.get(index).clauses(), clauses);
      }
    }
    return builder.buildFormula(network, clauses, ownClauses.size(), budget);
  }

  /** Unlike {@link List#addAll}, it makes no temporary array. */
  private static void addClauses(List<Clause> clauses, List<Clause> output) {
    for (int index = 0; index < clauses.size(); index++) {
      output.add(clauses.get(index));
    }
  }

  private void applyTrial(Result trialResult, boolean isTrialMonotonic) {
    result = result == Result.UNKNOWN ? trialResult : result;
    if (trialResult == Result.UNSATISFIABLE) {
      core.subList(keptCount, keptCount + omittedCount).clear();
      needsAnotherPass |= hasProvisionalMember;
      isMonotonic = isTrialMonotonic;
      omittedCount = isMonotonic ? Math.max(1, 2 * omittedCount) : 1;
    } else if (omittedCount > 1) {
      omittedCount /= 2;
    } else {
      keptCount += omittedCount;
      hasProvisionalMember |= !isMonotonic;
    }
    if (keptCount == core.size() && needsAnotherPass) {
      keptCount = 0;
      omittedCount = 1;
      hasProvisionalMember = false;
      needsAnotherPass = false;
    }
    omittedCount = Math.min(omittedCount, core.size() - keptCount);
    isFinished = omittedCount == 0;
  }
}
