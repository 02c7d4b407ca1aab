package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.PlanId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives an {@link Engine} the plans of its own store, or of a peer's. */
public interface EngineLoader {
  /**
   * Starts to index the stored plans. Only the store's deferred attempts have been added before.
   * The loader uses only this engine, and never its listener, so it may run on another thread.
   * {@link #skipThrough} with the store's append position ends the load.
   */
  IndexLoader startLoad();

  /**
   * Applies the next plans above the append position of a peer's history, and advances that
   * position to the last. Their own attempts are decided, and other undecided ones in that range
   * are dropped.
   *
   * @return false if it stopped before a plan whose target is deferred here
   */
  boolean restorePlans(List<DecidedPlan> plans);

  /** Finds an attempt that is neither applied nor dropped. */
  @Nullable Attempt findUnappliedAttempt(long position, PlanId id);

  /**
   * Reports that the next element of a peer's history is this committed attempt, which the peer has
   * deferred. The caller then restores or skips through its position or further.
   */
  void restoreDeferredAttempt(Attempt attempt);

  /**
   * Reports that no other plan exists between the append position and {@code position}, to which it
   * advances. Undecided attempts in that range are dropped.
   */
  void skipThrough(long position);
}
