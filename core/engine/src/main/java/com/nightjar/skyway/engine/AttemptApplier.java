package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.TrackedAttempt.Phase;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes decided plans to the history in position order. An attempt that would hold up all higher
 * ones for long is <em>deferred</em> instead, and applied out of order once it is decided.
 */
final class AttemptApplier {
  private final PlanDirectory directory;
  private final EnginePositions positions;
  private final AttemptQueues queues;
  private final AttemptScheduler scheduler;
  private final Retention retention;
  private final EngineListener listener;
  private long deferrablePosition = Positions.ORIGIN;

  AttemptApplier(
      PlanDirectory directory,
      EnginePositions positions,
      AttemptQueues queues,
      AttemptScheduler scheduler,
      Retention retention,
      EngineListener listener) {
    this.directory = directory;
    this.positions = positions;
    this.queues = queues;
    this.scheduler = scheduler;
    this.retention = retention;
    this.listener = listener;
  }

  void allowDeferralThrough(long position) {
    deferrablePosition = Math.max(deferrablePosition, position);
  }

  /**
   * Applies or defers up to {@code maxCount} attempts of each kind, through {@code maxPosition},
   * which is indexed. Returns whether more may remain.
   */
  boolean applyAttempts(long maxPosition, int maxCount) {
    int count = 0;
    for (; count < maxCount; count++) {
      if (count % PlanDirectory.PREFETCH_BATCH_SIZE == 0) {
        prefetchDecidedAttempts();
      }
      if (!passFirstAttempt(maxPosition)) {
        break;
      }
    }
    positions.appendPosition =
        Math.max(
            positions.appendPosition,
            Math.min(maxPosition, AttemptQueues.getFirstPosition(queues.indexed) - 1));
    count += queues.decidedDeferred.isEmpty() ? 0 : applyDeferredAttempts(maxCount);
    if (queues.deferred.isEmpty()) {
      positions.appliedPosition = positions.appendPosition;
      retention.endDeferrals();
    } else {
      positions.appliedPosition =
          Math.min(positions.appendPosition, queues.deferred.first().position - 1);
    }
    retention.reclaimMemory(count);
    return count >= maxCount;
  }

  /** Defers an indexed attempt. */
  void deferAttempt(TrackedAttempt attempt) {
    queues.indexed.remove(attempt);
    queues.addDeferred(attempt);
    retention.retainForAttempt(attempt);
    listener.onDeferred(attempt);
  }

  /**
   * Returns whether {@code plan} must wait for one of its {@code targets} to be applied. Other
   * partitions' votes can admit a replacement before its target is decided here.
   */
  boolean hasDeferredTarget(DecidedPlan plan, List<PlanId> targets) {
    if (queues.deferred.isEmpty() || plan.verdict().status() != Status.ADMITTED) {
      return false;
    }
    for (PlanId target : targets) {
      for (TrackedAttempt attempt : directory.listUnappliedAttempts(target)) {
        if (attempt.isDeferred && attempt.position < plan.position()) {
          return true;
        }
      }
    }
    return false;
  }

  private void prefetchDecidedAttempts() {
    int count = 0;
    for (TrackedAttempt attempt : queues.indexed) {
      if (attempt.isUndecided() || count == PlanDirectory.PREFETCH_BATCH_SIZE) {
        break;
      }
      count++;
    }
    directory.prefetchAttempts(queues.indexed, count);
  }

  /** Removes the lowest indexed attempt if it need not wait, and returns whether it did. */
  private boolean passFirstAttempt(long maxPosition) {
    TrackedAttempt attempt = queues.indexed.peekFirst();
    if (attempt == null || attempt.position > maxPosition) {
      return false;
    }
    boolean isDecided = attempt.getPhase() == Phase.DECIDED;
    if (attempt.getPhase() == Phase.DROPPED) {
      queues.indexed.removeFirst();
    } else if (isDecided && !hasDeferredTarget(attempt.getDecidedPlan(), attempt.targets)) {
      queues.indexed.removeFirst();
      applyAttempt(attempt);
      positions.appendPosition = attempt.position;
    } else if (attempt.position <= deferrablePosition && (isDecided || attempt.isCommitted)) {
      deferAttempt(attempt);
    } else {
      return false;
    }
    return true;
  }

  private int applyDeferredAttempts(int maxCount) {
    int count = 0;
    Iterator<TrackedAttempt> attempts = queues.decidedDeferred.iterator();
    while (count < maxCount && attempts.hasNext()) {
      TrackedAttempt attempt = attempts.next();
      if (attempt.position <= positions.appendPosition
          && !hasDeferredTarget(attempt.getDecidedPlan(), attempt.targets)) {
        attempts.remove();
        queues.removeDeferred(attempt);
        applyAttempt(attempt);
        count++;
      }
    }
    return count;
  }

  private void applyAttempt(TrackedAttempt attempt) {
    dropVoidAttempts(attempt);
    DecidedPlan plan = attempt.getDecidedPlan();
    attempt.enterPhase(Phase.APPLIED);
    if (attempt.isDeferred) {
      listener.onAppliedLate(attempt, plan);
    } else {
      listener.onApplied(plan);
      directory.history.addIndexRecord(
          IndexRecordCodec.finishRecord(
              plan, directory.plans.getOperatorHash(attempt.handle), attempt.packedFootprint));
      if (attempt.zoneDays != null && plan.verdict().status() == Status.ADMITTED) {
        directory.history.addZoneDays(attempt.zoneDays);
      }
    }
    directory.attempts.setAttempt(attempt.handle, null);
    if (!attempt.targets.isEmpty() && plan.verdict().status() == Status.ADMITTED) {
      for (PlanId target : attempt.targets) {
        releaseTarget(target, attempt);
      }
      directory.replacements.removeAttempt(attempt);
    }
  }

  private void releaseTarget(PlanId target, TrackedAttempt replacement) {
    int handle = directory.plans.findDecidedHandle(target, replacement.targetHandle);
    // A target that a forced recovery lost can be saved again above its replacement.
    if (handle != PlanTable.NO_HANDLE
        && directory.plans.getPosition(handle) < replacement.position) {
      retention.addRelease(handle, replacement.position);
      directory.history.addPositionHint(target, directory.plans.getPosition(handle));
    }
  }

  /** Drops the other attempts at the position of a decided one, and late ones below it. */
  private void dropVoidAttempts(TrackedAttempt decided) {
    while (AttemptQueues.getFirstPosition(queues.indexed) <= decided.position) {
      TrackedAttempt attempt = queues.indexed.removeFirst();
      if (attempt.getPhase() != Phase.DROPPED) {
        scheduler.dropAttempt(attempt);
      }
    }
    boolean isAnyDropped = !queues.deferred.isEmpty();
    while (isAnyDropped) {
      isAnyDropped =
          dropIfAtPosition(queues.deferred.lower(decided), decided.position)
              || dropIfAtPosition(queues.deferred.higher(decided), decided.position);
    }
  }

  private boolean dropIfAtPosition(@Nullable TrackedAttempt attempt, long position) {
    if (attempt == null || attempt.position != position) {
      return false;
    }
    scheduler.dropAttempt(attempt);
    return true;
  }
}
