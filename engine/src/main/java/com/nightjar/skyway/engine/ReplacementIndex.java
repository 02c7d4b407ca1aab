package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.PlanId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** By target, the attempts that may replace it or have replaced it and are not yet applied. */
final class ReplacementIndex {
  private static final class Replacers {
    final TreeSet<TrackedAttempt> undecided = new TreeSet<>(TrackedAttempt.POSITION_ORDER);
    @Nullable TrackedAttempt admitted;
  }

  private final Map<PlanId, Replacers> replacersByTarget = new HashMap<>();

  boolean isTargeted(PlanId id) {
    return replacersByTarget.containsKey(id);
  }

  void addUndecided(TrackedAttempt attempt) {
    for (PlanId target : attempt.targets) {
      replacersByTarget.computeIfAbsent(target, _ -> new Replacers()).undecided.add(attempt);
    }
  }

  void markAdmitted(TrackedAttempt attempt) {
    for (int index = 0; index < attempt.targets.size(); index++) {
      PlanId target = attempt.targets.get(index);
      Replacers replacers = Objects.requireNonNull(replacersByTarget.get(target));
      replacers.undecided.remove(attempt);
      replacers.admitted = attempt;
    }
  }

  /** Forgets an attempt that cannot be admitted, or that is admitted and applied. */
  void removeAttempt(TrackedAttempt attempt) {
    for (PlanId target : attempt.targets) {
      Replacers replacers = replacersByTarget.get(target);
      if (replacers != null) {
        replacers.undecided.remove(attempt);
        if (attempt.equals(replacers.admitted)) {
          replacers.admitted = null;
        }
        if (replacers.admitted == null && replacers.undecided.isEmpty()) {
          replacersByTarget.remove(target);
        }
      }
    }
  }

  /** Returns the admitted replacement of {@code target} below {@code endPosition}, if any. */
  @Nullable TrackedAttempt findAdmitted(PlanId target, long endPosition) {
    Replacers replacers = replacersByTarget.get(target);
    return replacers == null ? null : filterBelow(replacers.admitted, endPosition);
  }

  /** Returns the lowest undecided replacement of {@code target} below {@code endPosition}. */
  @Nullable TrackedAttempt findUndecided(PlanId target, long endPosition) {
    Replacers replacers = replacersByTarget.get(target);
    return replacers == null || replacers.undecided.isEmpty()
        ? null
        : filterBelow(replacers.undecided.first(), endPosition);
  }

  private static @Nullable TrackedAttempt filterBelow(
      @Nullable TrackedAttempt attempt, long endPosition) {
    return attempt != null && attempt.position < endPosition ? attempt : null;
  }
}
