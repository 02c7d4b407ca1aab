package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.RecordPages;
import java.io.IOException;
import java.util.List;

/** A store or a file with verdicts. Its {@code toString} is its path. */
interface PlanSource {
  /** Returns whether the source receives the plans that touch {@code zone}. */
  boolean hasZone(int zone);

  /**
   * Returns the positions at which it has each plan of this cluster that touches {@code zone}, its
   * stub or its open attempt. Elsewhere, a plan's absence proves nothing.
   */
  List<PositionInterval> listCoveredIntervals(int zone);

  /** Returns a position at or below which the source has nothing. */
  default long getStartPosition() {
    return Positions.ORIGIN;
  }

  /** Returns a position above which the source has nothing. */
  long getLastPosition();

  ArchivedRange getRemovedRange();

  /** Starts reading at least the plans above {@code after}, in position order. */
  RecordPages openPlans(long after) throws IOException;

  /**
   * Visits a stub for each plan that {@code range} removes, whether the source has the plan or its
   * stub.
   */
  void scanStubs(ArchivedRange range, History.RecordVisitor visitor) throws IOException;

  /**
   * Returns whether an attempt in {@code zone} at {@code position} is void unless the source has
   * its verdict.
   */
  default boolean hasOutcome(int zone, long position) {
    for (PositionInterval interval : listCoveredIntervals(zone)) {
      if (interval.containsPosition(position)) {
        return true;
      }
    }
    return false;
  }
}
