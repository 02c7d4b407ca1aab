package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import java.util.List;

/** The plans that a read reflects: those at or below {@code through}, and those in {@code plus}. */
public record AppliedSet(String through, List<PlanId> plus) {
  public static AppliedSet of(long through) {
    return new AppliedSet(Positions.formatPosition(through), List.of());
  }
}
