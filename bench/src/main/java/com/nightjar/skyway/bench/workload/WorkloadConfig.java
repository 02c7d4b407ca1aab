package com.nightjar.skyway.bench.workload;

import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import java.util.List;

/**
 * The parameters of a generated workload. The airspace depends on {@code profile} and {@code seed}
 * only, so one cluster directory serves every rate, duration and part.
 *
 * @param ratePerSecond the operations a second of all parts together
 * @param remoteShare the share of flights sent from another region than the nearest
 */
public record WorkloadConfig(
    Profile profile,
    int ratePerSecond,
    int durationSeconds,
    long seed,
    double remoteShare,
    List<Topology.Region> regions,
    Part part) {
  public static final double DEFAULT_REMOTE_SHARE = 0.1;

  /** Checks the ranges. */
  public WorkloadConfig {
    PlanValidator.requireRange("rate", ratePerSecond, 1, 10_000_000);
    PlanValidator.requireRange("seconds", durationSeconds, 1, PlanValidator.MAX_PAST_SECONDS);
    if (!(remoteShare >= 0 && remoteShare <= 0.5)) {
      throw RequestException.createInvalid("remote-share is %s, expected 0 to 0.5", remoteShare);
    }
  }

  /** Describes a whole workload for the twelve reference regions. */
  public WorkloadConfig(Profile profile, int ratePerSecond, int durationSeconds, long seed) {
    this(
        profile,
        ratePerSecond,
        durationSeconds,
        seed,
        DEFAULT_REMOTE_SHARE,
        ReferenceNetwork.REGIONS,
        Part.WHOLE);
  }

  /** Returns the number of operations of all parts together. */
  public long getOperationCount() {
    return (long) ratePerSecond * durationSeconds;
  }
}
