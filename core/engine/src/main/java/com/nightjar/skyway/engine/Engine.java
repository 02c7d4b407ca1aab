package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import java.util.List;

/**
 * One partition's deterministic conflict engine. One thread makes all calls. It indexes and judges
 * only the cells and corridor networks in its zones, and those targets that it stores.
 *
 * <p>Calls that name an attempt that is already decided or dropped have no effect.
 */
public interface Engine extends EngineReader, EngineLoader {
  /**
   * Adds an entry that may commit, above {@link #getAppendPosition}. Two attempts have one position
   * only if one of them will be void.
   *
   * @param zones a sorted subset of the result of {@link Zones#listPlanZones}, with all its network
   *     zones
   * @param isShared whether other partitions vote too, so that only {@link #resolveAttempt} decides
   *     it
   */
  Attempt addAttempt(long position, EncodedPlan plan, int[] zones, boolean isShared);

  /**
   * Announces the plans of the next attempts, so that their cache misses overlap. It is optional.
   */
  void prefetchPlans(List<EncodedPlan> plans);

  void commitAttempt(Attempt attempt);

  /** Reports that every part of a shared attempt is committed, so that its plan is saved. */
  void confirmAttempt(Attempt attempt);

  void voidAttempt(Attempt attempt);

  /** Reports that another partition will not admit a shared attempt. */
  void markInadmissible(Attempt attempt);

  /**
   * Gives a shared attempt its final verdict, possibly before its commit or its vote here.
   *
   * @param evidence the combined evidence of all partitions' votes
   */
  void resolveAttempt(Attempt attempt, Verdict verdict, Evidence evidence);

  /** Reports that every attempt of {@code stream} at or below {@code position} has been added. */
  void advanceWatermark(int stream, long position);

  /**
   * Lets {@link #getAppendPosition} pass the committed attempts at or below {@code position} that
   * are still undecided. Each is reported to {@link EngineListener#onDeferred} first.
   */
  void allowDeferralThrough(long position);

  /**
   * Lets the plans that were replaced at or below {@code position} leave memory, even above a
   * deferred attempt, unless it may read them. Reads below it may then fail, and a load omits what
   * had expired there. It is at most the append position, or that of the store.
   */
  void allowReleaseThrough(long position);

  /**
   * Indexes, decides and applies some of what the calls so far allow, and returns whether more
   * remains. The work is bounded by a constant and the attempts added since the last call.
   */
  boolean evaluateNextAttempts();

  /** Calls {@link #evaluateNextAttempts} until it returns false. */
  default void evaluateAttempts() {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = evaluateNextAttempts();
    }
  }

  /** Returns by how much the indexing trailed the watermarks after the last step. */
  long getBacklogMicros();

  /** Returns an immutable copy of the counters. */
  EngineStatistics getStatistics();
}
