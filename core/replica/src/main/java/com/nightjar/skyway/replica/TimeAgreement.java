package com.nightjar.skyway.replica;

/** How far a node can rely on the service time. */
public enum TimeAgreement {
  /** The node does not vote yet, so it may have only its own clock. */
  UNKNOWN,
  /** The position clock or the wall clocks confirm it. */
  CONFIRMED,
  /**
   * Both the position clock and a wall clock contradict it, as after a step of most wall clocks.
   */
  DISPUTED,
  /** As {@link #DISPUTED}, with the position clock ahead: the time is at least the service time. */
  DISPUTED_AS_EARLY;

  public boolean isDisputed() {
    return this == DISPUTED || this == DISPUTED_AS_EARLY;
  }
}
