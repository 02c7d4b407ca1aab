package com.nightjar.skyway.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decided plans that have been applied in position order. Lookups are synchronous. */
public interface PlanHistory {
  @Nullable DecidedPlan findPlanById(PlanId id);

  /** Finds a plan without the index of ids, which is faster. */
  @Nullable DecidedPlan findPlanAtPosition(long position);

  @Nullable Replacement findReplacement(PlanId target);

  /** Returns the admitted changes of the configuration, in position order. */
  List<DecidedPlan> listChanges();

  /** Tells where a plan is that the last applied plan replaces. It only saves a lookup. */
  default void addPositionHint(PlanId target, long position) {}

  /**
   * Offers the {@link IndexRecords} of the last plan that was applied in order, for a later load.
   */
  default void addIndexRecord(long[] words) {}

  /**
   * Offers the {@link ZoneDays} of the last plan that was applied in order. That plan is admitted,
   * and neither has a constraint nor changes the configuration.
   */
  default void addZoneDays(long[] zoneDays) {}
}
