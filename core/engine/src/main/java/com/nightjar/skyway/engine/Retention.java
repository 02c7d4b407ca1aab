package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Takes released and expired plans out of memory. Only positions drive it, never a clock, and a
 * delay changes no answer, so each call does a bounded amount of work.
 */
final class Retention {
  /** A slot stays this long after its end: the age limit of windows, and slack for late reads. */
  private static final long RETENTION_SECONDS = PlanValidator.MAX_PAST_SECONDS + 600;

  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long READ_RETENTION =
      Positions.createPosition(Engine.READ_RETENTION_MICROS, 0);

  /** Each call handles this many releases and evictions, and as many more as plans were applied. */
  private static final int MIN_BATCH_SIZE = 64;

  /** A compaction starts once the released plans have this fraction of the index's entries. */
  private static final int COMPACTION_DIVISOR = 8;

  private final ResourceIndex resources;
  private final PlanTable plans;
  private final OperatorQuotas quotas;
  private final EnginePositions positions;
  private final ChangeLog changes;

  /** The entries of the plans that were released since the last compaction started. */
  private long releasedEntryCount;

  /** Pairs of the position of a replacement and the handle of its target. */
  private final LongArrayQueue releases = new LongArrayQueue();

  /** The pairs that are due, but whose targets are active for a deferred attempt. */
  private final LongArrayQueue blockedReleases = new LongArrayQueue();

  private final DeferredDependencies dependencies = new DeferredDependencies();

  /** See {@link Engine#allowReleaseThrough}. */
  private long releasablePosition = Positions.ORIGIN;

  /** Plans at or below it were loaded or skipped, so their rows and releases may be missing. */
  private long loadedPosition = Positions.ORIGIN;

  /** The index still holds every plan that is active at or above it. */
  private long minReadPosition = Positions.ORIGIN;

  /** A lower bound on the windows and positions of the deferred attempts, in Unix seconds. */
  private long minDeferredSeconds = Long.MAX_VALUE;

  Retention(
      ResourceIndex resources,
      PlanTable plans,
      OperatorQuotas quotas,
      EnginePositions positions,
      ChangeLog changes) {
    this.changes = changes;
    this.positions = positions;
    this.resources = resources;
    this.plans = plans;
    this.quotas = quotas;
  }

  /** Ends a load, which has omitted the plans replaced at or below {@code appliedPosition}. */
  void markLoaded(long appendPosition, long appliedPosition) {
    loadedPosition = appendPosition;
    raiseMinReadPosition(appliedPosition);
  }

  /** Records that the index lacks a plan that was replaced at {@code position}. */
  void raiseMinReadPosition(long position) {
    minReadPosition = Math.max(minReadPosition, position);
  }

  void allowReleaseThrough(long position) {
    releasablePosition = Math.max(releasablePosition, position);
  }

  /**
   * Returns whether a load can omit the footprint of a plan that was replaced above a deferred
   * attempt.
   */
  boolean isReleasable(long planPosition, long replacementPosition) {
    return replacementPosition <= releasablePosition
        && !dependencies.hasAttemptBetween(planPosition, replacementPosition);
  }

  /** Returns whether a load can omit a plan with this end, unless it {@link #isDependency}. */
  boolean isExpired(long latestEndSeconds) {
    return latestEndSeconds
        < getSeconds(releasablePosition)
            - RETENTION_SECONDS
            - resources.airspace.getConfig().slotSeconds();
  }

  /** A load omits the periods that end at or before this slot, unless {@link #isEntryNeeded}. */
  long getFirstLoadedSlot() {
    return Math.floorDiv(
        getSeconds(releasablePosition) - RETENTION_SECONDS,
        resources.airspace.getConfig().slotSeconds());
  }

  /** Returns whether a deferred attempt may read an entry of an ended period in {@code tile}. */
  boolean isEntryNeeded(int handle, long tile) {
    return plans.getPosition(handle) <= dependencies.getEndPosition(tile);
  }

  /** Returns whether a deferred attempt may read the plan at {@code position} in {@code tiles}. */
  boolean isDependency(long position, LongStream tiles) {
    return dependencies.containsPlan(position, tiles);
  }

  /** Keeps the row of a deferred attempt, and the plans that its evaluation may still read. */
  void retainForAttempt(TrackedAttempt attempt) {
    plans.setFlag(attempt.handle, PlanTable.Flag.RETAINED);
    if (attempt.footprint != null) {
      dependencies.addAttempt(attempt.position, attempt.footprint);
    }
    Window window = attempt.plan.decodePlan().findEnclosingWindow();
    long startSeconds = window == null ? Long.MAX_VALUE : window.getStartSeconds();
    minDeferredSeconds =
        Math.min(minDeferredSeconds, Math.min(startSeconds, getSeconds(attempt.position)));
  }

  /** Reports that no attempt is deferred. */
  void endDeferrals() {
    minDeferredSeconds = Long.MAX_VALUE;
  }

  long getMinReadPosition() {
    return minReadPosition;
  }

  /** Returns whether an applied attempt of the plan would still have its row. */
  boolean isRowRetained(EncodedPlan plan) {
    return isRowRetained(
        PlanCodec.decodeLatestEndSeconds(plan.content()), PlanCodec.decodeTargets(plan.content()));
  }

  boolean isRowRetained(long latestEndSeconds, List<PlanId> targets) {
    if (latestEndSeconds != 0) {
      return latestEndSeconds
          > getSeconds(positions.appendPosition) - PlanValidator.MAX_PAST_SECONDS;
    }
    // A cancellation lies above its target, unless that was lost and saved again. A salvage can
    // lose
    // any target, and a forced recovery of an earlier release could lose one of several.
    if (targets.size() != 1 || changes.getConfiguration().mayLackTargets()) {
      return false;
    }
    long evictedSeconds = getSeconds(positions.appendPosition) - RETENTION_SECONDS;
    int target = plans.findDecidedHandle(targets.getFirst());
    return target != PlanTable.NO_HANDLE
        && plans.getPosition(target) > loadedPosition
        && getSeconds(plans.getPosition(target)) > evictedSeconds;
  }

  /** Adds a row that expires after its position, and after the last period of its entries. */
  int addRow(PlanId id, long operatorHash, long position, long latestEndSeconds) {
    long lastSlot = resources.airspace.getStartSlot(latestEndSeconds - 1);
    long periodEndSeconds =
        resources.airspace.getSlotStartSeconds(Tiles.getStartSlot(Tiles.getPeriod(lastSlot) + 1));
    int handle = plans.addRow(id, position, Math.max(periodEndSeconds, getSeconds(position)));
    quotas.addRow(handle, operatorHash);
    return handle;
  }

  /** Records that the applied plan at {@code position} replaces the one in row {@code handle}. */
  void addRelease(int handle, long position) {
    plans.setReplacementPosition(handle, position);
    releases.addLong(position);
    releases.addLong(handle);
  }

  /** Removes a plan's constraints, and lets the next scans drop its entries. */
  void removePlan(int handle) {
    plans.setFlag(handle, PlanTable.Flag.REMOVED);
    quotas.removeFootprint(handle);
    resources.tileTable.removeConstraints(handle);
  }

  /** Drops those entries of a removed plan that are recent. */
  void removeEntries(int handle, TileFootprint footprint) {
    for (Area area : footprint.areas()) {
      resources.reservations.removeEntry(area, handle, footprint);
    }
  }

  void reclaimMemory(int appliedCount) {
    int batchSize = MIN_BATCH_SIZE + appliedCount;
    dependencies.removeAttemptsThrough(positions.appliedPosition);
    releasePlans(blockedReleases, Math.min(batchSize, blockedReleases.size() / 2));
    releasePlans(releases, batchSize);
    if (!resources.reservations.continueCompaction()
        && releasedEntryCount > plans.getTotalEntryCount() / COMPACTION_DIVISOR) {
      releasedEntryCount = 0;
      resources.reservations.startCompaction();
    }
    evictExpiredPlans(batchSize);
  }

  private void releasePlans(LongArrayQueue queue, int maxCount) {
    long duePosition = Math.max(positions.appliedPosition - READ_RETENTION, releasablePosition);
    for (int count = 0;
        count < maxCount && !queue.isEmpty() && queue.peekLong() <= duePosition;
        count++) {
      long position = queue.pollLong();
      int handle = (int) queue.pollLong();
      if (plans.getReplacementPosition(handle) != position) {
        // The row has been evicted.
        raiseMinReadPosition(position);
      } else if (dependencies.hasAttemptBetween(plans.getPosition(handle), position)) {
        blockedReleases.addLong(position);
        blockedReleases.addLong(handle);
      } else {
        raiseMinReadPosition(position);
        releasedEntryCount += plans.getEntryCount(handle);
        removePlan(handle);
      }
    }
  }

  /**
   * Of what ends between {@code retainedSeconds} and {@code evictedSeconds}, only the dependencies
   * stay.
   */
  private void evictExpiredPlans(int batchSize) {
    long evictedSeconds = getSeconds(positions.appendPosition) - RETENTION_SECONDS;
    long retainedSeconds =
        Math.min(
            evictedSeconds,
            Math.max(
                minDeferredSeconds - 1, getSeconds(positions.appliedPosition) - RETENTION_SECONDS));
    int slotSeconds = resources.airspace.getConfig().slotSeconds();
    resources.reservations.evictBefore(Math.floorDiv(retainedSeconds, slotSeconds));
    resources.reservations.prunePeriodsBefore(
        Math.floorDiv(evictedSeconds, slotSeconds), this::findEntryFilter);
    plans.evictRows(
        evictedSeconds,
        retainedSeconds,
        batchSize,
        this::isRowNeeded,
        handle -> {
          resources.tileTable.removeConstraints(handle);
          quotas.removeRow(handle);
        });
  }

  private @Nullable IntPredicate findEntryFilter(long tile) {
    long endPosition = dependencies.getEndPosition(tile);
    return endPosition == Long.MIN_VALUE ? null : handle -> retainRowThrough(handle, endPosition);
  }

  private boolean retainRowThrough(int handle, long endPosition) {
    boolean isNeeded =
        plans.getPosition(handle) <= endPosition && !plans.hasFlag(handle, PlanTable.Flag.REMOVED);
    if (isNeeded) {
      plans.setFlag(handle, PlanTable.Flag.RETAINED);
    }
    return isNeeded;
  }

  private boolean isRowNeeded(int handle) {
    return plans.hasFlag(handle, PlanTable.Flag.RETAINED)
        || (plans.hasFlag(handle, PlanTable.Flag.HAS_CONSTRAINT)
            && dependencies.hasAttemptBetween(
                plans.getPosition(handle), plans.getReplacementPosition(handle)));
  }

  private static long getSeconds(long position) {
    return Positions.getMicros(position) / MICROS_PER_SECOND;
  }
}
