package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import java.util.Arrays;
import java.util.List;

/** The counters behind {@link EngineStatistics}. */
final class StatisticsRecorder {
  private final long[] pathCounts = new long[Evidence.Path.values().length];
  private final long[] hyperedgeSizes = new long[Integer.SIZE];
  private final long[] dependencyDepths = new long[Integer.SIZE];
  private long undecidedCount;
  private long undecidedBytes;

  void recordAdded() {
    undecidedCount++;
  }

  /** Counts the excess bytes of an undecided attempt, once. That may decode its plan. */
  void recordExcessBytes(TrackedAttempt attempt) {
    if (!attempt.isExcessCounted && attempt.isUndecided()) {
      attempt.isExcessCounted = true;
      undecidedBytes += attempt.getExcessBytes();
    }
  }

  void recordDropped(TrackedAttempt attempt) {
    undecidedBytes -= attempt.isExcessCounted ? attempt.getExcessBytes() : 0;
    undecidedCount--;
  }

  void recordDecided(TrackedAttempt attempt, DecidedPlan plan) {
    undecidedBytes -= attempt.isExcessCounted ? attempt.getExcessBytes() : 0;
    undecidedCount--;
    pathCounts[plan.evidence().path().ordinal()]++;
    addSample(dependencyDepths, attempt.dependencyDepth);
    Conflict conflict = plan.verdict().conflict();
    if (conflict != null) {
      addSample(hyperedgeSizes, conflict.core().size() + 1);
    }
  }

  EngineStatistics createStatistics(int rowCount, long byteCount, long freeByteCount) {
    return new EngineStatistics(
        pathCounts[Evidence.Path.CERTIFIED.ordinal()] + pathCounts[Evidence.Path.GUARDED.ordinal()],
        pathCounts[Evidence.Path.INADMISSIBLE.ordinal()],
        pathCounts[Evidence.Path.RESIDUE.ordinal()],
        undecidedCount,
        rowCount,
        byteCount,
        freeByteCount,
        undecidedBytes,
        copyHistogram(hyperedgeSizes),
        copyHistogram(dependencyDepths));
  }

  private static void addSample(long[] histogram, int value) {
    histogram[Integer.SIZE - Integer.numberOfLeadingZeros(value)]++;
  }

  private static List<Long> copyHistogram(long[] histogram) {
    int length = histogram.length;
    while (length > 0 && histogram[length - 1] == 0) {
      length--;
    }
    return Arrays.stream(histogram, 0, length).boxed().toList();
  }
}
