package com.nightjar.skyway.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws indexes with probabilities proportional to their weights. */
final class WeightedChoice {
  private final double[] cumulativeWeights;

  WeightedChoice(double[] weights) {
    cumulativeWeights = weights.clone();
    for (int index = 1; index < weights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
  }

  int drawIndex(SplittableRandom random) {
    double value = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, value);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
