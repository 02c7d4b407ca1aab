package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.TrackedAttempt.Phase;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The attempts whose evaluation goes on in later steps, so that it delays no other plan.
 *
 * <p>A paused corridor search holds a copy of its formula, so only a few attempts keep one. The
 * others start theirs again when one has ended, lowest position first.
 */
final class SuspendedAttempts {
  static final int MAX_SEARCH_COUNT = 16;

  private final ArrayDeque<TrackedAttempt> scanningAttempts = new ArrayDeque<>();
  private final ArrayDeque<TrackedAttempt> searchingAttempts = new ArrayDeque<>();
  private final PriorityQueue<TrackedAttempt> queuedAttempts =
      new PriorityQueue<>(Comparator.comparingLong(attempt -> attempt.position));

  void addAttempt(TrackedAttempt attempt, Evaluation.Progress progress) {
    attempt.progress = progress;
    if (progress.search() == null) {
      scanningAttempts.add(attempt);
    } else if (searchingAttempts.size() < MAX_SEARCH_COUNT) {
      searchingAttempts.add(attempt);
    } else {
      attempt.progress = progress.withoutSearch();
      queuedAttempts.add(attempt);
    }
  }

  boolean isEmpty() {
    return scanningAttempts.isEmpty() && searchingAttempts.isEmpty() && queuedAttempts.isEmpty();
  }

  /** Passes at most one scan and one search to {@code evaluateSlice}, which may add them again. */
  void resumeAttempts(Consumer<TrackedAttempt> evaluateSlice) {
    resumeAttempt(scanningAttempts.poll(), evaluateSlice);
    boolean startsSearch = searchingAttempts.size() < MAX_SEARCH_COUNT && !queuedAttempts.isEmpty();
    resumeAttempt(startsSearch ? queuedAttempts.poll() : searchingAttempts.poll(), evaluateSlice);
  }

  private static void resumeAttempt(
      @Nullable TrackedAttempt attempt, Consumer<TrackedAttempt> evaluateSlice) {
    if (attempt != null && attempt.getPhase() == Phase.EVALUATING) {
      evaluateSlice.accept(attempt);
    }
  }
}
