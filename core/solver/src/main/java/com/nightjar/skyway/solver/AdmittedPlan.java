package com.nightjar.skyway.solver;

import com.nightjar.skyway.model.CellDemand;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.PlanId;
import java.util.Comparator;

/** What {@link SerialRule} keeps of an admitted plan. {@code index} rises with the position. */
final class AdmittedPlan {
  static final long NOT_REPLACED = Long.MAX_VALUE;
  static final Comparator<AdmittedPlan> POSITION_ORDER =
      Comparator.comparingInt(plan -> plan.index);

  final int index;
  final PlanId id;
  final long position;
  final CellDemand unitDemand;
  final CellDemand noiseDemand;
  long replacementPosition = NOT_REPLACED;

  AdmittedPlan(int index, PlanId id, long position, Footprint footprint) {
    this.index = index;
    this.id = id;
    this.position = position;
    unitDemand = footprint.getUnitDemand();
    noiseDemand = footprint.getNoiseDemand();
  }
}
