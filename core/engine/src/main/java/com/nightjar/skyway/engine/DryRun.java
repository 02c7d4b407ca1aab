package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Verdict;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The evaluation of a plan that is not kept, in slices of bounded work. */
public final class DryRun {
  private final Evaluator evaluator;
  private final TileFootprint footprint;
  private final Supplier<PlanView> createView;
  private Evaluation.Progress progress = Evaluation.Progress.START;
  private boolean isSearching;

  DryRun(Evaluator evaluator, TileFootprint footprint, Supplier<PlanView> createView) {
    this.evaluator = evaluator;
    this.footprint = footprint;
    this.createView = createView;
  }

  /** Returns the vote at once, or null if it depends on an undecided attempt. */
  @Nullable Verdict checkAllRules() {
    Verdict vote;
    do {
      vote = checkUntilLongSearch();
    } while (isSearching);
    return vote;
  }

  /** The same, but it also returns null in a corridor search that exceeds one slice. */
  public @Nullable Verdict checkUntilLongSearch() {
    return checkRules(Evaluator.ALL_RULES);
  }

  /** Returns whether the last check has paused in a corridor search. */
  public boolean isSearching() {
    return isSearching;
  }

  /** The same as {@link #checkAllRules}, without the corridor rule. */
  public @Nullable Verdict checkCellRules() {
    return checkRules(~LoadGuard.getRuleBit(Rule.CORRIDOR));
  }

  /** Returns the vote, or null if it needs another slice or depends on an undecided attempt. */
  public @Nullable Verdict runSlice() {
    Evaluation evaluation =
        new Evaluation(createView.get(), footprint, progress, Evaluation.SLICE_COST);
    evaluator.evaluateRules(evaluation, Evaluator.ALL_RULES);
    progress = Objects.requireNonNullElse(evaluation.getSuspension(), progress);
    return evaluation.findVote();
  }

  /** Starts to list the plans that conflict with {@code edit} at the dry run's position. */
  public ViolationScan startViolationScan(RuleEdit edit) {
    return evaluator.createViolationScan(edit, createView);
  }

  private @Nullable Verdict checkRules(int ruleMask) {
    Evaluation evaluation = new Evaluation(createView.get(), footprint, progress);
    evaluator.evaluateRules(evaluation, ruleMask);
    Evaluation.Progress suspension = evaluation.getSuspension();
    isSearching = suspension != null && suspension.search() != null;
    progress = Objects.requireNonNullElse(suspension, progress);
    if (suspension != null && !isSearching) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the dry run timed out, because very many constraints or plans overlap its plan");
    }
    return evaluation.findVote();
  }
}
