package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.engine.EngineStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Adds up the statistics of a node's engines. A plan counts once in each partition that it touches.
 */
final class EngineTotals {
  private EngineTotals() {}

  static EngineStatistics sumStatistics(List<EngineStatistics> engines) {
    return new EngineStatistics(
        sumValues(engines, EngineStatistics::certifiedCount),
        sumValues(engines, EngineStatistics::inadmissibleCount),
        sumValues(engines, EngineStatistics::residueCount),
        sumValues(engines, EngineStatistics::undecidedCount),
        sumValues(engines, EngineStatistics::livePlanCount),
        sumValues(engines, EngineStatistics::indexBytes),
        sumValues(engines, EngineStatistics::freeBytes),
        sumValues(engines, EngineStatistics::undecidedBytes),
        sumHistograms(engines.stream().map(EngineStatistics::hyperedgeSizes).toList()),
        sumHistograms(engines.stream().map(EngineStatistics::dependencyDepths).toList()));
  }

  private static <T> long sumValues(List<T> items, ToLongFunction<T> getValue) {
    return items.stream().mapToLong(getValue).sum();
  }

  private static List<Long> sumHistograms(List<List<Long>> histograms) {
    long[] sums = new long[histograms.stream().mapToInt(List::size).max().orElse(0)];
    for (List<Long> histogram : histograms) {
      for (int index = 0; index < histogram.size(); index++) {
        sums[index] += histogram.get(index);
      }
    }
    return Arrays.stream(sums).boxed().toList();
  }
}
