package com.nightjar.skyway.model;

/** Which active plans of an area a read selects. The ordinals are the wire format. */
public enum AreaSelection {
  /** The plans that reserve or constrain its cells, or constrain a corridor through one. */
  ALL,

  /**
   * The plans that reserve or constrain its cells. The read does not wait for an undecided corridor
   * constraint, whose verdict can depend on a failed shard.
   */
  CELLS,

  /** The plans that constrain its cells or a corridor through one. */
  CONSTRAINTS;

  public boolean includesReservations() {
    return this != CONSTRAINTS;
  }

  public boolean includesCorridors() {
    return this != CELLS;
  }
}
