package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.TrackedAttempt.Phase;
import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides a running engine's attempts as a peer's history states. See {@link EngineLoader}. */
final class SnapshotRestorer {
  private final PlanDirectory directory;
  private final EnginePositions positions;
  private final AttemptQueues queues;
  private final Watermarks watermarks;
  private final AttemptScheduler scheduler;
  private final AttemptIndexer indexer;
  private final AttemptApplier applier;
  private final ReservationIndex reservations;

  SnapshotRestorer(
      PlanDirectory directory,
      EnginePositions positions,
      AttemptQueues queues,
      Watermarks watermarks,
      AttemptScheduler scheduler,
      AttemptIndexer indexer,
      AttemptApplier applier,
      ReservationIndex reservations) {
    this.directory = directory;
    this.positions = positions;
    this.queues = queues;
    this.watermarks = watermarks;
    this.scheduler = scheduler;
    this.indexer = indexer;
    this.applier = applier;
    this.reservations = reservations;
  }

  boolean restorePlans(List<DecidedPlan> plans) {
    Set<TrackedAttempt> restoredAttempts = new HashSet<>();
    directory.plans.prefetchIds(plans.stream().map(DecidedPlan::getId).toList());
    for (DecidedPlan plan : plans) {
      positions.requireAboveAppendPosition(plan.position());
      if (applier.hasDeferredTarget(
          plan, PlanCodec.decodePreamble(plan.plan().content()).replaces())) {
        applyThrough(plan.position() - 1, restoredAttempts);
        return false;
      }
      restoredAttempts.add(decidePlan(plan));
    }
    if (!plans.isEmpty()) {
      applyThrough(plans.getLast().position(), restoredAttempts);
    }
    return true;
  }

  @Nullable TrackedAttempt findUnappliedAttempt(long position, PlanId id) {
    for (TrackedAttempt attempt : directory.listUnappliedAttempts(id)) {
      if (attempt.position == position && !attempt.isDuplicate) {
        return attempt;
      }
    }
    return null;
  }

  void restoreDeferredAttempt(TrackedAttempt attempt) {
    skipThrough(attempt.position - 1);
    indexer.indexAttempts(attempt.position, Long.MAX_VALUE);
    // A checkpoint may precede the step that drops a duplicate, and a restart would then decide it.
    if (attempt.getPhase() != Phase.DROPPED && !attempt.isDeferred && !attempt.isDuplicate) {
      applier.deferAttempt(attempt);
    }
  }

  void skipThrough(long position) {
    applyThrough(position, Set.of());
  }

  private TrackedAttempt decidePlan(DecidedPlan plan) {
    TrackedAttempt attempt = findUnappliedAttempt(plan.position(), plan.getId());
    if (attempt == null) {
      attempt =
          scheduler.registerAttempt(
              plan.position(), plan.plan(), AttemptIndexer.UNKNOWN_ZONES, false);
      indexer.enqueueAttempt(attempt);
      scheduler.decideAttempt(attempt, plan, false);
    } else if (attempt.isUndecided()) {
      scheduler.decideAttempt(attempt, plan, true);
    } else if (!attempt.getDecidedPlan().verdict().equals(plan.verdict())) {
      throw new IllegalStateException(
          "plan %s has verdict %s, but the peer's is %s"
              .formatted(plan.getId(), attempt.getDecidedPlan().verdict(), plan.verdict()));
    }
    return attempt;
  }

  /** Applies {@code restoredAttempts}, and drops the other queued ones through {@code position}. */
  private void applyThrough(long position, Set<TrackedAttempt> restoredAttempts) {
    if (position <= positions.appendPosition) {
      return;
    }
    for (TrackedAttempt attempt : queues.listQueuedAttempts(position)) {
      if (attempt.isUndecided()) {
        scheduler.dropAttempt(attempt);
      } else if (attempt.getPhase() == Phase.DECIDED && !restoredAttempts.contains(attempt)) {
        throw new IllegalStateException(
            "plan %s is decided at position %s, but the peer's history omits it"
                .formatted(attempt.plan.id(), Positions.formatPosition(attempt.position)));
      }
    }
    watermarks.advanceAllWatermarks(position);
    // The plans can span days, so memory is reclaimed after each batch.
    long batchPosition;
    do {
      long entryCount = directory.plans.getTotalEntryCount();
      batchPosition = indexer.indexAttempts(position, AttemptIndexer.BATCH_COST);
      positions.indexedPosition = Math.max(positions.indexedPosition, batchPosition);
      reservations.compactForEntries(directory.plans.getTotalEntryCount() - entryCount);
      applier.applyAttempts(batchPosition, Integer.MAX_VALUE);
    } while (batchPosition < position);
  }
}
