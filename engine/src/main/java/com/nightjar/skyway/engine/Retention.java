package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import java.util.ArrayDeque;

/**
 * Takes released and expired plans out of memory. Only {@code through} drives it, never a clock,
 * and a delay changes no answer, so each call does a bounded amount of work.
 */
final class Retention {
  /** A slot stays this long after its end: the age limit of windows, and slack for late reads. */
  private static final long RETENTION_SECONDS = PlanValidator.MAX_PAST_SECONDS + 600;

  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long READ_RETENTION =
      Positions.createPosition(Engine.READ_RETENTION_MICROS, 0);

  /** Each call handles this many releases and evictions, and as many more as plans were applied. */
  private static final int MIN_BATCH_SIZE = 64;

  private record Release(int handle, long position) {}

  private final EngineState state;
  private final ArrayDeque<Release> releases = new ArrayDeque<>();

  /** Plans at or below it were loaded or skipped, so their rows and releases may be missing. */
  private long loadedPosition = Positions.ORIGIN;

  /** The index still holds every plan that is active at or above it. */
  private long minReadPosition = Positions.ORIGIN;

  Retention(EngineState state) {
    this.state = state;
  }

  /** Ends a load. A replacement at or below {@code position} has left no trace in the index. */
  void markLoaded(long position) {
    loadedPosition = position;
    minReadPosition = Math.max(minReadPosition, position);
  }

  long getMinReadPosition() {
    return minReadPosition;
  }

  /** Returns whether an applied attempt of the plan would still have its row. */
  boolean isRowRetained(TrackedAttempt attempt) {
    long evictedSeconds = getSeconds(state.through) - RETENTION_SECONDS;
    if (attempt.latestEndSeconds != 0) {
      return attempt.latestEndSeconds > getSeconds(state.through) - PlanValidator.MAX_PAST_SECONDS;
    }
    // Every attempt of a bare cancellation is above its targets.
    int target = state.plans.findDecidedHandle(attempt.targets.getFirst());
    return target != PlanTable.NO_HANDLE
        && state.plans.getPosition(target) > loadedPosition
        && getSeconds(state.plans.getPosition(target)) > evictedSeconds;
  }

  /** Schedules the eviction of a row, after that of the last period that it has an entry in. */
  void scheduleExpiry(int handle, long latestEndSeconds) {
    long lastSlot = Math.floorDiv(latestEndSeconds - 1, state.airspace.getConfig().slotSeconds());
    long periodEndSeconds =
        state.airspace.getSlotStartSeconds(Tiles.getStartSlot(Tiles.getPeriod(lastSlot) + 1));
    state.plans.scheduleExpiry(
        handle, Math.max(periodEndSeconds, getSeconds(state.plans.getPosition(handle))));
  }

  /** Records that the plan at {@code position}, which is being applied, replaces {@code target}. */
  void addRelease(PlanId target, long position) {
    int handle = state.plans.findDecidedHandle(target);
    if (handle != PlanTable.NO_HANDLE) {
      state.plans.setReplacementPosition(handle, position);
      releases.add(new Release(handle, position));
    }
  }

  void reclaimMemory(int appliedCount) {
    int batchSize = MIN_BATCH_SIZE + appliedCount;
    for (int count = 0;
        count < batchSize
            && !releases.isEmpty()
            && releases.getFirst().position() <= state.through - READ_RETENTION;
        count++) {
      applyRelease(releases.removeFirst());
    }
    long evictedSeconds = getSeconds(state.through) - RETENTION_SECONDS;
    state.reservations.evictBefore(
        Math.floorDiv(evictedSeconds, state.airspace.getConfig().slotSeconds()));
    state.plans.evictRows(evictedSeconds, batchSize, state.tileTable::removeConstraints);
  }

  private void applyRelease(Release release) {
    int handle = release.handle();
    minReadPosition = Math.max(minReadPosition, release.position());
    boolean isEvicted =
        state.plans.hasFlag(handle, PlanTable.Flag.DROPPED)
            || state.plans.getReplacementPosition(handle) != release.position();
    if (!isEvicted && !state.plans.hasFlag(handle, PlanTable.Flag.REMOVED)) {
      EncodedPlan plan = state.getDecidedPlan(handle).plan();
      TileFootprint footprint = state.footprints.buildFootprint(plan, handle);
      state.reservations.prefetchAreas(footprint.areas(), ReservationIndex.SCAN_ALL);
      state.removeFromIndex(handle, footprint, _ -> false);
    }
  }

  private static long getSeconds(long position) {
    return Positions.getMicros(position) / MICROS_PER_SECOND;
  }
}
