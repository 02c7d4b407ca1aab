package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the plans that were filed after a sync's {@code as_of} and that contradict its files. The
 * plans of an earlier copy of the same request agree with them.
 */
final class LaterChanges {
  private record Filing(long position, long filedMicros) {
    static Filing of(String position, Instant filedAt) {
      return new Filing(
          Positions.parsePosition("position", position),
          ChronoUnit.MICROS.between(Instant.EPOCH, filedAt));
    }
  }

  private final ZoneSync.Service service;
  private final RequestTime requestTime;
  private final FreezeComparison comparison;
  private @Nullable String changedReference;

  LaterChanges(ZoneSync.Service service, RequestTime requestTime, FreezeComparison comparison) {
    this.service = service;
    this.requestTime = requestTime;
    this.comparison = comparison;
  }

  /** Returns the reference of a checked plan that may be later, or null. */
  @Nullable String getChangedReference() {
    return changedReference;
  }

  /** Returns whether {@code listed}, which the run would undo, is certainly later. */
  boolean checkPlan(ListedPlan listed) {
    return checkFiling(listed.reference(), Filing.of(listed.position(), listed.filedAt()));
  }

  /** Returns whether the plan that has replaced {@code listed} is certainly later. */
  boolean checkReplacement(ListedPlan listed) {
    return checkFiling(
        listed.reference(),
        Filing.of(
            Objects.requireNonNull(listed.replacedPosition()),
            Objects.requireNonNull(listed.replacedAt())));
  }

  /** Returns whether a later plan has certainly changed {@code zone}. */
  boolean checkZone(SourceZone zone, List<StoredClosure> predecessors) {
    boolean isChanged = false;
    for (StoredClosure closure : predecessors) {
      Filing filing = Filing.of(closure.listed.position(), closure.listed.filedAt());
      if (mayBeLater(filing) && !agreesWithZone(closure, zone, predecessors)) {
        isChanged |= checkFiling(closure.plan.reference(), skipPermitChanges(closure.plan, filing));
      }
    }
    return isChanged;
  }

  private boolean agreesWithZone(
      StoredClosure closure, SourceZone zone, List<StoredClosure> predecessors) {
    boolean isAddition =
        closure.plan.replaces().isEmpty()
            && predecessors.stream()
                .anyMatch(other ->
                    other != closure && other.plan.reference().equals(closure.plan.reference()));
    return (isAddition
            || closure.zoneReference.equals(zone.reference)
            || zone.hasPart(closure.plan.reference()))
        && zone.parts.stream().anyMatch(part -> comparison.hasSameEffect(closure.plan, part));
  }

  /** A run keeps a zone's permits, so it undoes only the version that set the freezes. */
  private Filing skipPermitChanges(Plan lastPlan, Filing lastFiling) {
    Plan plan = lastPlan;
    Filing filing = lastFiling;
    while (mayBeLater(filing) && plan.replaces().size() == 1) {
      PlanAnswer target = service.readPlan(plan.replaces().getFirst());
      if (!(target.plan() instanceof Plan previous)
          || !Closures.hasOnlyFreezes(previous)
          || StoredClosure.getPermits(previous).equals(StoredClosure.getPermits(plan))
          || !comparison.hasSameEffect(previous, plan)) {
        break;
      }
      plan = previous;
      filing =
          Filing.of(
              Objects.requireNonNull(target.position()), Objects.requireNonNull(target.filedAt()));
    }
    return filing;
  }

  private boolean checkFiling(String reference, Filing filing) {
    if (!mayBeLater(filing)) {
      return false;
    }
    changedReference = reference;
    return requestTime.precedesFiling(
        filing.position(),
        filing.filedMicros(),
        ChronoUnit.MICROS.between(Instant.EPOCH, service.readServiceTime()));
  }

  private boolean mayBeLater(Filing filing) {
    return requestTime.mayPrecedeFiling(filing.position(), filing.filedMicros());
  }
}
