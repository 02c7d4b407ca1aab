package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Plan;
import org.jspecify.annotations.Nullable;

/**
 * The nearest changes of a flight that would be admitted now. They hold no airspace.
 *
 * @param delay the shortest delay in the same layers, or null if none fits
 * @param layer the smallest change of layers at the same times, or null if none fits
 */
public record AlternativesAnswer(
    @Nullable Alternative delay, @Nullable Alternative layer, AppliedSet appliedSet) {
  /** A change, and the plan to file for it. */
  public record Alternative(long delaySeconds, int layerOffset, Plan plan) {}
}
