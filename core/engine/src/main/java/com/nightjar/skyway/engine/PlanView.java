package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Tells which indexed plans are active just below one position, as far as that is known now. */
final class PlanView {
  /** Whether a plan is active in the view, in rising order. */
  enum Presence {
    ABSENT,
    /** It depends on the undecided attempt that {@link #getBlocker} returns. */
    POSSIBLE,
    CERTAIN
  }

  private final PlanDirectory directory;
  private final PlanTable plans;
  private final long endPosition;
  private List<PlanId> ignoredIds = List.of();
  private @Nullable IntHashSet ignoredHandles;
  private @Nullable TrackedAttempt blocker;
  private boolean hasUsedRelease;
  private int assumedHandle = PlanTable.NO_HANDLE;
  private boolean isAssumedAdmitted;

  /** Creates the view of the positions below {@code endPosition}. */
  PlanView(PlanDirectory directory, long endPosition) {
    this.directory = directory;
    this.plans = directory.plans;
    this.endPosition = endPosition;
  }

  /** Makes every attempt of {@code id} absent. It precedes {@link #getPresence}. */
  void ignorePlan(PlanId id) {
    if (ignoredIds.isEmpty()) {
      ignoredIds = new ArrayList<>(2);
    }
    ignoredIds.add(id);
  }

  /** Treats the undecided attempt in row {@code handle} as decided. */
  void assumeOutcome(int handle, boolean isAdmitted) {
    assumedHandle = handle;
    isAssumedAdmitted = isAdmitted;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Returns the Unix second of the view's position. */
  long getEndSeconds() {
    return TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(endPosition));
  }

  PlanId getId(int handle) {
    return plans.getId(handle);
  }

  long getPosition(int handle) {
    return plans.getPosition(handle);
  }

  /** Returns the content of a row's plan, which may need a read of the history. */
  EncodedPlan readPlan(int handle) {
    TrackedAttempt attempt = directory.attempts.findAttempt(handle);
    return attempt == null ? directory.getDecidedPlan(handle).plan() : attempt.plan;
  }

  /** Returns whether the row, and so each later entry of its bucket, is above the view. */
  boolean isAbove(int handle) {
    return plans.getPosition(handle) >= endPosition;
  }

  Presence getPresence(int handle) {
    return findPresence(handle, true);
  }

  /** Returns the presence of a row even if its plan is ignored. */
  Presence getPresenceBeforeReplacement(int handle) {
    return findPresence(handle, false);
  }

  private Presence findPresence(int handle, boolean mayBeIgnored) {
    if (isAbove(handle)
        || (handle == assumedHandle && !isAssumedAdmitted)
        || plans.hasFlag(handle, PlanTable.Flag.REMOVED)
        || plans.getReplacementPosition(handle) < endPosition
        || (mayBeIgnored && isIgnored(handle))) {
      return Presence.ABSENT;
    }
    Presence presence =
        plans.hasFlag(handle, PlanTable.Flag.TARGETED)
            ? getPresenceAfterReplacers(plans.getId(handle))
            : Presence.CERTAIN;
    return presence == Presence.ABSENT
            || handle == assumedHandle
            || plans.hasFlag(handle, PlanTable.Flag.ADMITTED)
        ? presence
        : dependOn(directory.getAttempt(handle));
  }

  /** Returns whether the plan is active, also if it has left memory. Its home zone is closed. */
  Presence getTargetPresence(PlanId id, int hint) {
    int handle = plans.findDecidedHandle(id, hint);
    if (handle != PlanTable.NO_HANDLE) {
      boolean isActive =
          plans.hasFlag(handle, PlanTable.Flag.ADMITTED)
              && !isAbove(handle)
              && plans.getReplacementPosition(handle) >= endPosition;
      return isActive ? getPresenceAfterReplacers(id) : Presence.ABSENT;
    }
    for (TrackedAttempt attempt : directory.listUndecidedAttempts(id)) {
      if (attempt.position < endPosition && !attempt.isInadmissible) {
        return dependOn(attempt);
      }
    }
    DecidedPlan plan = directory.history.findPlanById(id);
    if (plan == null
        || plan.position() >= endPosition
        || plan.verdict().status() != Status.ADMITTED) {
      return Presence.ABSENT;
    }
    Replacement replacement = directory.history.findReplacement(id);
    return replacement != null && replacement.position() < endPosition
        ? Presence.ABSENT
        : getPresenceAfterReplacers(id);
  }

  /** Returns the attempt behind the last {@link Presence#POSSIBLE}. */
  TrackedAttempt getBlocker() {
    return Objects.requireNonNull(blocker);
  }

  /** Returns whether a plan was absent because of a release above {@code through}. */
  boolean hasUsedRelease() {
    return hasUsedRelease;
  }

  /** Finds the handles only now, because most replacements have no candidate resource. */
  private boolean isIgnored(int handle) {
    if (ignoredIds.isEmpty()) {
      return false;
    }
    if (ignoredHandles == null) {
      ignoredHandles = new IntHashSet();
      for (PlanId id : ignoredIds) {
        for (int ignoredHandle : plans.listHandles(id)) {
          ignoredHandles.add(ignoredHandle);
        }
      }
    }
    return ignoredHandles.contains(handle);
  }

  private Presence getPresenceAfterReplacers(PlanId id) {
    if (directory.replacements.findAdmitted(id, endPosition) != null) {
      hasUsedRelease = true;
      return Presence.ABSENT;
    }
    TrackedAttempt replacer = directory.replacements.findUndecided(id, endPosition);
    return replacer == null ? Presence.CERTAIN : dependOn(replacer);
  }

  private Presence dependOn(TrackedAttempt attempt) {
    blocker = attempt;
    return Presence.POSSIBLE;
  }
}
