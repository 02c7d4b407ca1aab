package com.nightjar.skyway.engine;

/** How a new plan relates to the deferred attempts, in rising order of its chance to join them. */
public enum DeferralForecast {
  /** It shares no tile and no corridor network with one. */
  DISJOINT,

  /** It does, and depends on none. Together with other new plans it still may. */
  OVERLAPPING,

  /** It depends on one, or needs a long evaluation where it overlaps them or in a corridor. */
  WAITING
}
