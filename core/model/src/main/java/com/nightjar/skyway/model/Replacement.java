package com.nightjar.skyway.model;

/**
 * The admitted plan that replaced another.
 *
 * @param clockOffsetMicros see {@link EncodedPlan#clockOffsetMicros}
 */
public record Replacement(PlanId id, long position, long clockOffsetMicros) {
  public Replacement(PlanId id, long position) {
    this(id, position, 0);
  }

  public static Replacement of(DecidedPlan plan) {
    return new Replacement(plan.getId(), plan.position(), plan.plan().clockOffsetMicros());
  }

  public long getFiledMicros() {
    return Positions.getMicros(position) + clockOffsetMicros;
  }
}
