package com.nightjar.skyway.sharding;

import java.util.List;

/**
 * What one node has measured.
 *
 * @param busyCores the processors that its serving threads have needed in the last minute
 * @param busiestThreadShare the highest share of a processor that one of them has needed
 * @param sampleSeconds the time that {@code plans} cover, at most since the node's first sample
 * @param plans a sample of the plans that clients have sent to this node
 * @param isStarting whether the last minute overlaps the first of the process, which has cold code
 *     and catches up
 */
public record NodeUsage(
    int processorCount,
    double busyCores,
    double busiestThreadShare,
    double sampleSeconds,
    List<SampledPlan> plans,
    boolean isStarting) {
  /** The time that {@link #busyCores} covers. */
  public static final int MEASURED_SECONDS = 60;

  /** Returns the share of its capacity that the node uses. It can exceed 1. */
  public double computeUtilization() {
    return Math.max(busyCores / processorCount, busiestThreadShare);
  }

  public double computePlanRate() {
    return plans.stream().mapToDouble(SampledPlan::planCount).sum() / Math.max(1, sampleSeconds);
  }
}
