package com.nightjar.skyway.engine.certificate;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import java.util.Locale;

/** The kinds of effect that a plan has. */
public enum EffectClass {
  RESERVE,
  CAPACITY_CAP,
  NOISE_CAP,
  CORRIDOR_CONSTRAINT,
  FREEZE,
  RELEASE;

  public static EffectClass of(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CapacityCap _ -> CAPACITY_CAP;
      case Constraint.NoiseCap _ -> NOISE_CAP;
      case Constraint.CorridorConstraint _ -> CORRIDOR_CONSTRAINT;
      case Constraint.Freeze _ -> FREEZE;
    };
  }

  /** Returns the union of the masks of the effects of {@code plan}. */
  public static int getPlanMask(Plan plan) {
    int mask = plan.reservations().isEmpty() ? 0 : RESERVE.getMask();
    mask |= plan.replaces().isEmpty() ? 0 : RELEASE.getMask();
    for (Constraint constraint : plan.constraints()) {
      mask |= of(constraint).getMask();
    }
    return mask;
  }

  public int getMask() {
    return 1 << ordinal();
  }

  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
