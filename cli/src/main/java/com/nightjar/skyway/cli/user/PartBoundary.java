package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Window;

/**
 * The present windows of two successive parts of a flight.
 *
 * @param linkedGapNanos the time between the parts when they became one flight, negative if they
 *     overlapped
 */
record PartBoundary(Window earlier, Window later, long linkedGapNanos) {
  /** Returns by how much the gap exceeds {@link #linkedGapNanos}. */
  long getGapChangeNanos() {
    return getGapNanos() - linkedGapNanos;
  }

  /** Returns whether the parts are contiguous, and adding {@code addedGapNanos} separates them. */
  boolean opensGap(long addedGapNanos, Airspace airspace) {
    return addedGapNanos > 0
        && airspace.getStartSlot(later) <= airspace.getEndSlot(earlier)
        && getGapNanos() + addedGapNanos > Math.max(0, linkedGapNanos);
  }

  /** Returns the boundary with a gap that is {@code nanos} shorter. */
  PartBoundary reduceGap(long nanos) {
    return new PartBoundary(earlier.shiftWindow(nanos), later, linkedGapNanos);
  }

  private long getGapNanos() {
    return later.startNanos() - earlier.endNanos();
  }
}
