package com.nightjar.skyway.model;

import org.jspecify.annotations.Nullable;

/**
 * A search through the earlier versions of flights. The caller reads the plan of each {@link
 * #findNextTarget}, and then adds or skips it.
 */
public interface VersionSearch {
  /** Returns the plan to read next, or null once the search is complete. */
  @Nullable PlanId findNextTarget();

  /** Adds the plan that {@link #findNextTarget} named. */
  void addTarget(Plan plan, long filedMicros);

  /** Skips the plan that {@link #findNextTarget} named, which ended hours ago or is lost. */
  void skipArchivedTarget();
}
