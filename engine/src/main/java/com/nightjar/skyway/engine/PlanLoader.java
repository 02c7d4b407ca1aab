package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Indexes stored plans at startup, in batches whose cache misses overlap. */
final class PlanLoader {
  private static final int BATCH_SIZE = 48;

  private record StoredPlan(DecidedPlan plan, @Nullable Replacement replacement) {}

  private record ActivePlan(int handle, TileFootprint footprint) {}

  private final EngineState state;
  private final Retention retention;
  private final List<StoredPlan> storedPlans = new ArrayList<>();
  private final List<ActivePlan> activePlans = new ArrayList<>();
  private final List<Area> areas = new ArrayList<>();

  PlanLoader(EngineState state, Retention retention) {
    this.state = state;
    this.retention = retention;
  }

  void addPlan(DecidedPlan plan, @Nullable Replacement replacement) {
    storedPlans.add(new StoredPlan(plan, replacement));
    if (storedPlans.size() == BATCH_SIZE) {
      flushBatch();
    }
  }

  void flushBatch() {
    storedPlans.forEach(stored -> state.plans.prefetchId(stored.plan().getId()));
    storedPlans.forEach(stored -> addRow(stored.plan(), stored.replacement()));
    state.reservations.prefetchAreas(areas, Long.MAX_VALUE);
    for (ActivePlan plan : activePlans) {
      for (Area area : plan.footprint().areas()) {
        state.reservations.addEntry(area, plan.handle(), plan.footprint());
      }
      plan.footprint().constraints().forEach(state.tileTable::addConstraint);
    }
    storedPlans.clear();
    activePlans.clear();
    areas.clear();
  }

  private void addRow(DecidedPlan plan, @Nullable Replacement replacement) {
    int handle = retention.addRow(plan.getId(), plan.position(), PlanCodec.decodeLatestEndSeconds(plan.plan().content()));
    state.plans.setFlag(handle, PlanTable.Flag.DECIDED);
    boolean isAdmitted = plan.verdict().status() == Status.ADMITTED;
    if (isAdmitted) {
      state.plans.setFlag(handle, PlanTable.Flag.ADMITTED);
    }
    if (replacement != null) {
      state.plans.setReplacementPosition(handle, replacement.position());
    }
    if (isAdmitted && replacement == null) {
      TileFootprint footprint = state.footprints.buildFootprint(plan.plan(), handle);
      activePlans.add(new ActivePlan(handle, footprint));
      areas.addAll(footprint.areas());

    } else {
      state.plans.setFlag(handle, PlanTable.Flag.REMOVED);
    }
    
  }
}
