package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Releases the attempts of each coarse zone in position order, as the zone closes. Each bucket of
 * the index lies in one zone, so it is filled in position order, and an attempt meets every lower
 * attempt, and no higher one, in the bucket when it is added.
 */
final class ZoneSweep {
  /** Receives an attempt once for each of its coarse zones, in batches. */
  interface Visitor {
    /** Announces the first {@code count} elements, which are visited next. */
    void prepareBatch(TrackedAttempt[] attempts, int[] coarseZones, int count);

    void visitAttempt(TrackedAttempt attempt, int coarseZone);
  }

  private static final class ZoneQueue {
    final int coarseZone;
    final Watermarks.ZonePromises promises;
    final AttemptHeap attempts = new AttemptHeap();
    long sweptPosition;
    boolean isListed;

    ZoneQueue(int coarseZone, Watermarks.ZonePromises promises) {
      this.coarseZone = coarseZone;
      this.promises = promises;
    }
  }

  /** Enough attempts to overlap their cache misses, and few enough to stay in the cache. */
  private static final int BATCH_SIZE = 16;

  private final TrackedAttempt[] batchAttempts = new TrackedAttempt[BATCH_SIZE];
  private final int[] batchZones = new int[BATCH_SIZE];
  private int batchCount;
  private final Watermarks watermarks;
  private final Visitor visitor;
  private final Int2ObjectHashMap<ZoneQueue> queueByZone = new Int2ObjectHashMap<>();
  private final List<ZoneQueue> pendingNetworkQueues = new ArrayList<>();
  private final List<ZoneQueue> pendingCellQueues = new ArrayList<>();

  ZoneSweep(Watermarks watermarks, Visitor visitor) {
    this.watermarks = watermarks;
    this.visitor = visitor;
  }

  /** Returns whether a zone of {@code attempt} has already released a higher attempt. */
  boolean isLate(TrackedAttempt attempt) {
    for (int coarseZone : attempt.coarseZones) {
      if (getOrCreateQueue(coarseZone).sweptPosition > attempt.position) {
        return true;
      }
    }
    return false;
  }

  void addAttempt(TrackedAttempt attempt) {
    for (int coarseZone : attempt.coarseZones) {
      ZoneQueue queue = getOrCreateQueue(coarseZone);
      queue.attempts.addAttempt(attempt);
      if (!queue.isListed) {
        queue.isListed = true;
        (Zones.isNetworkZone(coarseZone) ? pendingNetworkQueues : pendingCellQueues).add(queue);
      }
    }
  }

  /**
   * Sweeps every zone. Networks go first, so that a flight is usually complete, and doomed if it
   * must be, before the next flight in its cells is indexed.
   */
  void sweepZones() {
    sweepQueues(pendingNetworkQueues);
    sweepQueues(pendingCellQueues);
    visitBatch();
  }

  /** Sweeps the zones of {@code attempt} only. */
  void sweepZonesOf(TrackedAttempt attempt) {
    for (int coarseZone : Arrays.copyOf(attempt.coarseZones, attempt.openZoneCount)) {
      sweepQueue(getOrCreateQueue(coarseZone));
    }
    visitBatch();
  }

  /** Returns whether a zone is closed at {@code position}, and swept through it. */
  boolean isSwept(int coarseZone, long position) {
    ZoneQueue queue = queueByZone.get(coarseZone);
    return queue == null
        ? watermarks.createZonePromises(coarseZone).getClosedPosition() >= position
        : queue.promises.getClosedPosition() >= position
            && queue.attempts.getFirstPosition() > position;
  }

  private void sweepQueues(List<ZoneQueue> queues) {
    int keptCount = 0;
    for (int index = 0; index < queues.size(); index++) {
      ZoneQueue queue = queues.get(index);
      sweepQueue(queue);
      queue.isListed = !queue.attempts.isEmpty();
      if (queue.isListed) {
        queues.set(keptCount++, queue);
      }
    }
    while (queues.size() > keptCount) {
      queues.removeLast();
    }
  }

  private void sweepQueue(ZoneQueue queue) {
    long closedPosition = queue.promises.getClosedPosition();
    while (!queue.attempts.isEmpty() && queue.attempts.getFirstPosition() <= closedPosition) {
      TrackedAttempt attempt = queue.attempts.removeFirst();
      if (!attempt.isDropped) {
        queue.sweptPosition = attempt.position;
        batchAttempts[batchCount] = attempt;
        batchZones[batchCount++] = queue.coarseZone;
        if (batchCount == BATCH_SIZE) {
          visitBatch();
        }
      }
    }
  }

  private void visitBatch() {
    visitor.prepareBatch(batchAttempts, batchZones, batchCount);
    for (int index = 0; index < batchCount; index++) {
      visitor.visitAttempt(batchAttempts[index], batchZones[index]);
    }
    batchCount = 0;
  }

  private ZoneQueue getOrCreateQueue(int coarseZone) {
    ZoneQueue queue = queueByZone.get(coarseZone);
    if (queue == null) {
      queue = new ZoneQueue(coarseZone, watermarks.createZonePromises(coarseZone));
      queueByZone.put(coarseZone, queue);
    }
    return queue;
  }
}
