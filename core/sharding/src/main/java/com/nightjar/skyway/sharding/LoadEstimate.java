package com.nightjar.skyway.sharding;

import java.util.Collections;
import java.util.List;

/**
 * The modelled load of a sample under one map. Lists are in the order of the topology's nodes.
 *
 * @param meanLoads each node's mean over the sample
 * @param peakLoads each node's load in its busiest period
 * @param crossingShare the share of plans that touch several shards
 */
public record LoadEstimate(List<Double> meanLoads, List<Double> peakLoads, double crossingShare) {
  public double getHighestLoad() {
    return Collections.max(peakLoads);
  }
}
