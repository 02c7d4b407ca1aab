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

  void recordAdded() {
    undecidedCount++;
  }

  void recordDropped() {
    undecidedCount--;
  }

  void recordDecided(DecidedPlan plan, int dependencyDepth) {
    undecidedCount--;
    pathCounts[plan.evidence().path().ordinal()]++;
    addSample(dependencyDepths, dependencyDepth);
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
