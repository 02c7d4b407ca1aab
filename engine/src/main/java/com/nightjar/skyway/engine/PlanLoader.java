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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Indexes stored plans at startup, in batches whose cache misses overlap. */
final class PlanLoader {
  /** A decoded plan. Only an active one has a footprint, whose constraints have no handle yet. */
  record StoredPlan(
      PlanId id,
      long position,
      long latestEndSeconds,
      boolean isAdmitted,
      long replacementPosition,
      @Nullable TileFootprint footprint)
      implements PreparedPlan {}

  private static final int BATCH_SIZE = 48;

  private final EngineState state;
  private final Retention retention;
  private final List<StoredPlan> storedPlans = new ArrayList<>();
  private final List<Area> areas = new ArrayList<>();

  PlanLoader(EngineState state, Retention retention) {
    this.state = state;
    this.retention = retention;
  }

  static StoredPlan preparePlan(
      DecidedPlan plan, @Nullable Replacement replacement, FootprintBuilder builder) {
    boolean isAdmitted = plan.verdict().status() == Status.ADMITTED;
    return new StoredPlan(
        plan.getId(),
        plan.position(),
        PlanCodec.decodeLatestEndSeconds(plan.plan().content()),
        isAdmitted,
        replacement == null ? PlanTable.NOT_REPLACED : replacement.position(),
        isAdmitted && replacement == null
            ? builder.buildFootprint(plan.plan(), PlanTable.NO_HANDLE)
            : null);
  }

  void addPlan(StoredPlan plan) {
    storedPlans.add(plan);
    if (storedPlans.size() == BATCH_SIZE) {
      flushBatch();
    }
  }

  void flushBatch() {
    for (StoredPlan plan : storedPlans) {
      state.plans.prefetchId(plan.id());
    }
    for (StoredPlan plan : storedPlans) {
      List<Area> planAreas = plan.footprint() == null ? List.of() : plan.footprint().areas();
      for (int index = 0; index < planAreas.size(); index++) {
        areas.add(planAreas.get(index));
      }
    }
    state.reservations.prefetchAreas(areas, Long.MAX_VALUE);
    storedPlans.forEach(this::indexPlan);
    storedPlans.clear();
    areas.clear();
  }

  private void indexPlan(StoredPlan plan) {
    int handle = retention.addRow(plan.id(), plan.position(), plan.latestEndSeconds());
    state.plans.setFlag(handle, PlanTable.Flag.DECIDED);
    if (plan.isAdmitted()) {
      state.plans.setFlag(handle, PlanTable.Flag.ADMITTED);
    }
    state.plans.setReplacementPosition(handle, plan.replacementPosition());
    TileFootprint footprint = plan.footprint();
    if (footprint == null) {
      state.plans.setFlag(handle, PlanTable.Flag.REMOVED);
      return;
    }
    for (int index = 0; index < footprint.areas().size(); index++) {
      state.reservations.addEntry(footprint.areas().get(index), handle, footprint);
    }
    for (int index = 0; index < footprint.constraints().size(); index++) {
      state.tileTable.addConstraint(footprint.constraints().get(index).withHandle(handle));
    }
  }
}
