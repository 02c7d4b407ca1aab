package com.nightjar.skyway.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of plans in position order.
 *
 * @param nextAfter the {@code after} of the next page, or null if this page reaches {@code through}
 * @param archivedThrough the position through which the page may lack archived plans, or null
 */
public record ListingAnswer(
    List<ListedPlan> plans,
    @Nullable String nextAfter,
    @Nullable String archivedThrough,
    AppliedSet appliedSet) {
  public ListingAnswer(List<ListedPlan> plans, @Nullable String nextAfter, AppliedSet appliedSet) {
    this(plans, nextAfter, null, appliedSet);
  }
}
