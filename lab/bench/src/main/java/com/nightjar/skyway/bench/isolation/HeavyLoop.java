package com.nightjar.skyway.bench.isolation;

import java.util.Locale;

/** A kind of costly request, which each of several connections repeats in a closed loop. */
public enum HeavyLoop {
  /** Pages of 10,000 plans with their content. */
  LISTINGS(16),
  /** Dry runs of a capacity cap on 10,000 cells around the node's city, for 28 days. */
  DRY_RUNS(16),
  /** Occupancy reads with 1,000,000 entries. */
  OCCUPANCY(16),
  /** Inquiries into 10,000 cells, which return 10,000 plans. */
  INQUIRIES(16),
  /** Searches through 1,800 slots of delay for a flight of 100 cells that never fits. */
  ALTERNATIVES(16),
  /** Replays of the feed from its beginning. */
  FEEDS(1000),
  /** Plans of 10,000 cells all over the United States. */
  SCATTERED_PLANS(100),
  /** Plans of 100 adjacent cells for 100 slots. */
  LARGE_PLANS(256);

  private final int connectionCount;

  HeavyLoop(int connectionCount) {
    this.connectionCount = connectionCount;
  }

  /** Returns whether it saves more triples than the serial rule can replay in minutes. */
  public boolean savesLargePlans() {
    return this == SCATTERED_PLANS || this == LARGE_PLANS;
  }

  int getConnectionCount() {
    return connectionCount;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
