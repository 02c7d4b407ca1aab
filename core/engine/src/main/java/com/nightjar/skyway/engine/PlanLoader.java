package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Replacement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Indexes stored plans in a new engine. One loader adds the rows, and each other loader the entries
 * of some periods. They share nothing that changes, so they can run in parallel.
 */
final class PlanLoader {
  private static final int PART_COUNT = 2;

  /** A plan that has expired since the first deferred attempt, and that none needs. */
  record EvictedPlan() implements PreparedPlan {}

  /** Collects plans in batches. A new engine gives out consecutive handles. */
  private abstract class BatchLoader implements Consumer<PreparedPlan> {
    private List<StoredPlan> plans = new ArrayList<>();
    private int firstHandle = directory.plans.getRowCount();

    @Override
    public void accept(PreparedPlan plan) {
      if (plan instanceof StoredPlan stored) {
        plans.add(stored);
      }
      if (plans.size() == StoredPlan.BATCH_SIZE) {
        flushBatch();
      }
    }

    void finishLoad() {
      flushBatch();
    }

    private void flushBatch() {
      loadBatch(plans, firstHandle);
      firstHandle += plans.size();
      // A store of a reference in a new list needs no memory fence.
      plans = new ArrayList<>(StoredPlan.BATCH_SIZE);
    }

    abstract void loadBatch(List<StoredPlan> batch, int firstHandle);
  }

  private final class RowLoader extends BatchLoader {
    @Override
    void loadBatch(List<StoredPlan> batch, int firstHandle) {
      directory.plans.prefetchIds(StoredPlan.listIds(batch));
      for (StoredPlan plan : batch) {
        int handle =
            retention.addRow(
                plan.id(), plan.operatorHash(), plan.position(), plan.latestEndSeconds());
        directory.plans.setFlag(handle, PlanTable.Flag.DECIDED);
        if (plan.isAdmitted()) {
          directory.plans.setFlag(handle, PlanTable.Flag.ADMITTED);
        }
        if (directory.replacements.isUndecidedTarget(plan.id())) {
          directory.plans.setFlag(handle, PlanTable.Flag.TARGETED);
        }
        directory.plans.setReplacementPosition(handle, plan.replacementPosition());
        if (plan.footprint() == null) {
          directory.plans.setFlag(handle, PlanTable.Flag.REMOVED);
          if (plan.replacementPosition() != PlanTable.NOT_REPLACED) {
            retention.raiseMinReadPosition(plan.replacementPosition());
          }
        } else {
          addFootprint(handle, plan.footprint());
          if (plan.replacementPosition() != PlanTable.NOT_REPLACED) {
            retention.addRelease(handle, plan.replacementPosition());
          }
        }
      }
    }
  }

  private final class EntryLoader extends BatchLoader {
    private final ReservationIndex index;
    private final int part;
    private final ArrayDeque<TrackedAttempt> remainingAttempts = new ArrayDeque<>(deferredAttempts);

    EntryLoader(ReservationIndex index, int part) {
      this.index = index;
      this.part = part;
    }

    @Override
    void loadBatch(List<StoredPlan> batch, int firstHandle) {
      List<Area> ownAreas = new ArrayList<>(3 * batch.size());
      int[] endIndexes = new int[batch.size()];
      for (int planIndex = 0; planIndex < batch.size(); planIndex++) {
        List<Area> areas = batch.get(planIndex).getAreas();
        for (int areaIndex = 0; areaIndex < areas.size(); areaIndex++) {
          if (isOwnArea(areas.get(areaIndex))) {
            ownAreas.add(areas.get(areaIndex));
          }
        }
        endIndexes[planIndex] = ownAreas.size();
      }
      index.prefetchAreas(ownAreas, Long.MAX_VALUE);
      for (int areaIndex = 0, planIndex = 0; areaIndex < ownAreas.size(); areaIndex++) {
        while (endIndexes[planIndex] == areaIndex) {
          planIndex++;
        }
        addDeferredEntries(batch.get(planIndex).position());
        index.addEntry(
            ownAreas.get(areaIndex),
            firstHandle + planIndex,
            Objects.requireNonNull(batch.get(planIndex).footprint()));
      }
    }

    /**
     * Adds the deferred attempts below {@code endPosition}, which keeps buckets in position order.
     */
    void addDeferredEntries(long endPosition) {
      while (AttemptQueues.getFirstPosition(remainingAttempts) < endPosition) {
        TrackedAttempt attempt = remainingAttempts.removeFirst();
        for (Area area : attempt.getFootprint().areas()) {
          if (isOwnArea(area)) {
            index.addEntry(area, attempt.handle, attempt.getFootprint());
          }
        }
      }
    }

    @Override
    void finishLoad() {
      super.finishLoad();
      addDeferredEntries(Long.MAX_VALUE);
    }

    private boolean isOwnArea(Area area) {
      return Math.floorMod(area.getPeriod(), PART_COUNT) == part;
    }
  }

  private final ResourceIndex resources;
  private final PlanDirectory directory;
  private final OperatorQuotas quotas;
  private final FootprintBuilder footprints;
  private final Retention retention;
  private final List<ReservationIndex> parts;
  private final List<TrackedAttempt> deferredAttempts = new ArrayList<>();
  private final long firstDeferredPosition;
  private final List<BatchLoader> loaders = new ArrayList<>();

  /** Constraints are marked in buckets, so they are added after the merge. */
  private final SequencedMap<Integer, List<TileConstraint>> constraintsByHandle =
      new LinkedHashMap<>();

  /** Creates a loader that defers the attempts in {@code queues}. */
  PlanLoader(
      ResourceIndex resources,
      PlanDirectory directory,
      OperatorQuotas quotas,
      FootprintBuilder footprints,
      AttemptQueues queues,
      Retention retention) {
    this.resources = resources;
    this.directory = directory;
    this.quotas = quotas;
    this.footprints = footprints;
    this.retention = retention;
    firstDeferredPosition = queues.unindexed.getFirstPosition();
    while (!queues.unindexed.isEmpty()) {
      TrackedAttempt attempt = queues.unindexed.removeFirst();
      queues.addDeferred(attempt);
      attempt.footprint = footprints.buildFootprint(attempt.plan, attempt.handle);
      retention.retainForAttempt(attempt);
      if (!attempt.isInadmissible) {
        deferredAttempts.add(attempt);
        addFootprint(attempt.handle, attempt.getFootprint());
      }
    }
    parts = resources.reservations.splitIndex(PART_COUNT);
    loaders.add(new RowLoader());
    for (int part = 0; part < PART_COUNT; part++) {
      loaders.add(new EntryLoader(parts.get(part), part));
    }
  }

  List<Consumer<PreparedPlan>> listLoaders() {
    return List.copyOf(loaders);
  }

  BiFunction<DecidedPlan, @Nullable Replacement, PreparedPlan> createPlanPreparer() {
    FootprintBuilder builder = footprints.copyBuilder();
    return (plan, replacement) -> {
      boolean isReleased =
          replacement != null
              && (replacement.position() < firstDeferredPosition
                  || retention.isReleasable(plan.position(), replacement.position()));
      StoredPlan stored = StoredPlan.preparePlan(plan, replacement, isReleased, builder);
      return retention.isEvictable(stored) ? new EvictedPlan() : stored;
    };
  }

  void finishLoad(long appendPosition) {
    loaders.forEach(BatchLoader::finishLoad);
    resources.reservations.mergeIndexes(parts);
    while (!constraintsByHandle.isEmpty()) {
      // Each list is released at once, so that the heap never holds all constraints twice.
      Map.Entry<Integer, List<TileConstraint>> entry = constraintsByHandle.pollFirstEntry();
      resources.addConstraints(entry.getKey(), entry.getValue());
    }
    retention.markLoaded(appendPosition, Math.min(appendPosition, firstDeferredPosition - 1));
  }

  private void addFootprint(int handle, TileFootprint footprint) {
    quotas.addFootprint(handle, footprint);
    if (!footprint.constraints().isEmpty()) {
      constraintsByHandle.put(handle, footprint.constraints());
    }
  }
}
