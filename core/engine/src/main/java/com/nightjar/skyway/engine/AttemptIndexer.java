package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.TrackedAttempt.Phase;
import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds attempts to the index in position order, and evaluates the guard on them. So an attempt
 * finds every lower attempt, and no higher one, in its buckets. The footprints of a batch share one
 * buffer. An attempt keeps a copy only if it needs the footprint again.
 */
final class AttemptIndexer {
  static final int[] UNKNOWN_ZONES = {};

  /** The cost of an attempt besides its footprint, where each area or tile constraint costs 1. */
  static final int ATTEMPT_COST = 8;

  /** Enough attempts to overlap their cache misses, and few enough to stay in the cache. */
  static final int BATCH_COST = 1024;

  private static final int MAX_BATCH_SIZE = 64;
  private static final long GUARD_SLICE_COUNT = 4;

  /** A larger footprint's buckets are prefetched in parts of this size, and not with its batch. */
  private static final int PREFETCHED_AREA_COUNT = 256;

  private final EngineConfig config;
  private final ResourceIndex resources;
  private final OperatorQuotas quotas;
  private final AttemptQueues queues;
  private final LoadGuard guard;
  private final AttemptScheduler scheduler;
  private final FootprintBuilder footprints;

  /** Above it, the rest of an attempt's guard is left to the evaluation, which can be suspended. */
  private final long maxGuardCost;

  private final List<Area> batchAreas = new ArrayList<>();
  private long lastPosition = Positions.ORIGIN;

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  AttemptIndexer(
      EngineConfig config,
      ResourceIndex resources,
      OperatorQuotas quotas,
      FootprintBuilder footprints,
      AttemptQueues queues,
      LoadGuard guard,
      AttemptScheduler scheduler,
      int sliceCost) {
    maxGuardCost = GUARD_SLICE_COUNT * sliceCost;
    this.config = config;
    this.resources = resources;
    this.quotas = quotas;
    this.footprints = footprints;
    this.queues = queues;
    this.guard = guard;
    this.scheduler = scheduler;
  }

  void enqueueAttempt(TrackedAttempt attempt) {
    if (attempt.position < lastPosition) {
      attempt.isLate = true;
      scheduler.removeFromWorstCase(attempt);
    }
    queues.unindexed.addAttempt(attempt);
  }

  /**
   * Indexes batches of the attempts through {@code closedPosition} until they have cost {@code
   * maxCost}. Returns the position through which all are indexed.
   */
  long indexAttempts(long closedPosition, long maxCost) {
    long cost = 0;
    while (cost < maxCost && queues.unindexed.getFirstPosition() <= closedPosition) {
      cost += indexBatch(closedPosition);
    }
    return Math.min(closedPosition, queues.unindexed.getFirstPosition() - 1);
  }

  /** Returns the cost of the batch. */
  private int indexBatch(long closedPosition) {
    List<TrackedAttempt> attempts = removeNextAttempts(closedPosition);
    scheduler.prefetchAttempts(attempts);
    List<TrackedAttempt> batch = new ArrayList<>(attempts.size());
    batchAreas.clear();
    int cost = 0;
    for (TrackedAttempt attempt : attempts) {
      if (cost >= BATCH_COST) {
        queues.unindexed.addAttempt(attempt);
        continue;
      }
      queues.indexed.add(attempt);
      lastPosition = Math.max(lastPosition, attempt.position);
      cost += ATTEMPT_COST;
      if (!attempt.isLate && (attempt.isUndecided() || !attempt.isInadmissible)) {
        TileFootprint footprint =
            footprints.buildFootprint(
                attempt.plan,
                attempt.handle,
                mayHaveOwnNetworkZone(attempt),
                attempt.isShared || attempt.zones.length == 0);
        attempt.footprint = footprint;
        attempt.zoneDays = footprints.listZoneDays();
        batch.add(attempt);
        if (footprint.areas().size() <= PREFETCHED_AREA_COUNT) {
          for (int index = 0; index < footprint.areas().size(); index++) {
            batchAreas.add(footprint.areas().get(index));
          }
        }
        cost += footprint.areas().size() + footprint.constraints().size();
      }
    }
    prefetchBuckets(batchAreas);
    for (int index = 0; index < batch.size(); index++) {
      indexAttempt(batch.get(index));
    }
    footprints.recycleBuffer();
    return cost;
  }

  private List<TrackedAttempt> removeNextAttempts(long closedPosition) {
    List<TrackedAttempt> attempts = new ArrayList<>(MAX_BATCH_SIZE / 4);
    while (attempts.size() < MAX_BATCH_SIZE
        && queues.unindexed.getFirstPosition() <= closedPosition) {
      attempts.add(queues.unindexed.removeFirst());
    }
    return attempts;
  }

  private void indexAttempt(TrackedAttempt attempt) {
    if (attempt.isInadmissible) {
      attempt.candidateRuleMask = Evaluator.ALL_RULES;
    } else {
      addToIndex(attempt, attempt.getFootprint());
    }
    if (attempt.isUndecided()) {
      scheduler.startEvaluation(attempt);
    }
    attempt.footprint =
        attempt.getPhase() == Phase.EVALUATING ? attempt.getFootprint().copyFootprint() : null;
  }

  private void addToIndex(TrackedAttempt attempt, TileFootprint footprint) {
    List<Area> areas = footprint.areas();
    quotas.addFootprint(attempt.handle, footprint);
    attempt.packedFootprint = IndexRecordCodec.packFootprint(footprint);
    long guardCost = 0;
    for (int index = 0; index < areas.size(); index++) {
      if (areas.size() > PREFETCHED_AREA_COUNT && index % PREFETCHED_AREA_COUNT == 0) {
        prefetchBuckets(
            areas.subList(index, Math.min(index + PREFETCHED_AREA_COUNT, areas.size())));
      }
      Area area = areas.get(index);
      long maxUnits = resources.reservations.addEntry(area, attempt.handle, footprint);
      if (guardCost > maxGuardCost) {
        attempt.candidateRuleMask = Evaluator.ALL_RULES;
      } else if (attempt.isUndecided()) {
        guardCost += guard.checkArea(attempt, footprint, area, maxUnits);
      }
    }
    for (int index = 0; index < footprint.constraints().size(); index++) {
      TileConstraint constraint = footprint.constraints().get(index);
      attempt.candidateRuleMask |= LoadGuard.getRuleBit(constraint.rule());
      resources.addConstraint(constraint, footprint.constraints().size());
    }
  }

  private void prefetchBuckets(List<Area> areas) {
    resources.reservations.prefetchAreas(
        areas, resources.airspace.getConfig().defaultCapacity() - 1L);
  }

  /** The zones are sorted, so the network zones are last. */
  private boolean mayHaveOwnNetworkZone(TrackedAttempt attempt) {
    int[] zones = attempt.zones;
    for (int index = zones.length - 1; index >= 0 && Zones.isNetworkZone(zones[index]); index--) {
      if (!attempt.isShared || config.isOwnZone(zones[index])) {
        return true;
      }
    }
    return zones.length == 0;
  }
}
