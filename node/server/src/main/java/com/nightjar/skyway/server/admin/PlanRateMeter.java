package com.nightjar.skyway.server.admin;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.replica.ReplicaService;

/** Measures the plans that a node decides each second. One thread makes all calls. */
public final class PlanRateMeter {
  public static final long INTERVAL_MILLIS = 250;

  private final ReplicaService replica;
  private long previousCount;
  private double rate;

  public PlanRateMeter(ReplicaService replica) {
    this.replica = replica;
  }

  /** Is called every {@link #INTERVAL_MILLIS}. */
  public void takeSample() {
    EngineStatistics engine = replica.getStatus().engine();
    long count = engine.certifiedCount() + engine.inadmissibleCount() + engine.residueCount();
    rate = 1000.0 * (double) (count - previousCount) / INTERVAL_MILLIS;
    previousCount = count;
  }

  public double getRate() {
    return rate;
  }
}
