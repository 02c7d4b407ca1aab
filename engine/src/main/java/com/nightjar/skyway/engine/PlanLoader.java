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

  static final int BATCH_SIZE = 96;

  private final EngineState state;
  private final Retention retention;
  private List<StoredPlan> storedPlans = new ArrayList<>();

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
    prefetchPlans(storedPlans);
    storedPlans.forEach(this::indexPlan);
    // A store of a reference in a new list needs no memory fence.
    storedPlans = new ArrayList<>(BATCH_SIZE);
  }

  /** Loads the ids and buckets of {@code plans} into the cache. */
  void prefetchPlans(List<StoredPlan> plans) {
    List<Area> areas = new ArrayList<>(5 * plans.size());
    List<PlanId> ids = new ArrayList<>(plans.size());
    for (StoredPlan plan : plans) {
      ids.add(plan.id());
      List<Area> planAreas = plan.footprint() == null ? List.of() : plan.footprint().areas();
      for (int index = 0; index < planAreas.size(); index++) {
        areas.add(planAreas.get(index));
      }
    }
    state.plans.prefetchIds(ids);
    state.reservations.prefetchAreas(areas, Long.MAX_VALUE);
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
    } else {
      addFootprint(handle, footprint);
    }
  }

  /** Indexes an admitted plan that is above all plans in its buckets. */
  void addFootprint(int handle, TileFootprint footprint) {
    for (int index = 0; index < footprint.areas().size(); index++) {
      state.reservations.addEntry(footprint.areas().get(index), handle, footprint);
    }
    for (int index = 0; index < footprint.constraints().size(); index++) {
      state.addConstraint(
          footprint.constraints().get(index).withHandle(handle), footprint.constraints().size());
    }
  }
}
