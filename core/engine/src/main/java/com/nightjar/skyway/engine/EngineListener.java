package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.Verdict;

/** Receives the engine's outputs. It does not call the engine's mutating methods. */
public interface EngineListener {
  /** Reports this shard's vote on a shared attempt, once. It considers this shard's zones only. */
  void onVote(Attempt attempt, Verdict vote, Evidence evidence);

  /**
   * Reports what the vote on a shared attempt will be, if it commits, for either outcome of the one
   * shared attempt that it waits for. A listener may ignore it, because {@link #onVote} follows.
   */
  default void onConditionalVote(
      Attempt attempt, Attempt blocker, Verdict voteIfAdmitted, Verdict voteOtherwise) {}

  /** Reports that a shared attempt cannot be admitted, before its vote is known. */
  void onInadmissible(Attempt attempt);

  /** Returns the {@link Evidence#decisionDelayMillis} of an attempt that is decided now. */
  default long getDecisionDelayMillis(Attempt attempt) {
    return 0;
  }

  /** Reports the final verdict of an attempt, in any order of positions. */
  void onDecided(Attempt attempt, DecidedPlan plan);

  /** Reports that the attempt is void, or that another attempt of its plan is decided. */
  void onDropped(Attempt attempt);

  /**
   * Reports a committed attempt that the append position passes although it is not applied. The
   * listener stores it until {@link #onAppliedLate} or {@link #onDropped}, and adds it again after
   * a restart. Only a caller that allows or restores deferrals gets this call.
   */
  default void onDeferred(Attempt attempt) {
    throw new UnsupportedOperationException("the listener stores no deferred attempts");
  }

  /**
   * Reports a decided plan that was not deferred, in position order and after its targets. The
   * listener adds it to the {@link PlanHistory} before returning.
   */
  void onApplied(DecidedPlan plan);

  /** Like {@link #onApplied}, for a deferred attempt at or below the append position. */
  default void onAppliedLate(Attempt attempt, DecidedPlan plan) {
    throw new UnsupportedOperationException("the listener stores no deferred attempts");
  }
}
