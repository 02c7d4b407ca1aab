package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded plan. It has a footprint only if a deferred attempt or a read may find it active. Its
 * constraints have no handle yet.
 */
record StoredPlan(
    PlanId id,
    long operatorHash,
    long position,
    long latestEndSeconds,
    boolean isAdmitted,
    long replacementPosition,
    @Nullable TileFootprint footprint)
    implements PreparedPlan {
  /** This many plans are indexed together, so that their cache misses overlap. */
  static final int BATCH_SIZE = 96;

  static StoredPlan preparePlan(
      DecidedPlan plan,
      @Nullable Replacement replacement,
      boolean isReleased,
      FootprintBuilder builder) {
    boolean isAdmitted = plan.verdict().status() == Status.ADMITTED;
    byte[] content = plan.plan().content();
    return new StoredPlan(
        plan.getId(),
        PlanCodec.hashOperator(content),
        plan.position(),
        PlanCodec.decodeLatestEndSeconds(content),
        isAdmitted,
        replacement == null ? PlanTable.NOT_REPLACED : replacement.position(),
        isAdmitted && !isReleased
            ? builder.buildFootprint(plan.plan(), PlanTable.NO_HANDLE)
            : null);
  }

  static List<PlanId> listIds(List<StoredPlan> plans) {
    return plans.stream().map(StoredPlan::id).toList();
  }

  List<Area> getAreas() {
    return footprint == null ? List.of() : footprint.areas();
  }
}
