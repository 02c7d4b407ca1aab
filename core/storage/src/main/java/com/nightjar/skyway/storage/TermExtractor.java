package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.ZoneHints;
import com.nightjar.skyway.model.Zones;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of each plan's {@link IndexTerm}s, apart from its label. It runs for many stored
 * plans, so it creates no object for a reservation or a flight's term.
 */
final class TermExtractor {

  private final ToLongFunction<PlanId> findOperatorKey;
  private final Function<PlanId, @Nullable DecidedPlan> findTarget;
  private final LongConsumer visitor;

  private final CellGroups groups = new CellGroups();
  private long operatorFlightsKey;
  private boolean hasClosure;

  /**
   * {@code findOperatorKey} is a cheap guess: a target is read unless it returns the filer's key.
   */
  TermExtractor(
      ToLongFunction<PlanId> findOperatorKey,
      Function<PlanId, @Nullable DecidedPlan> findTarget,
      LongConsumer visitor) {
    this.findOperatorKey = findOperatorKey;
    this.findTarget = findTarget;
    this.visitor = visitor;
  }

  /**
   * Visits the keys, some perhaps repeatedly, and returns that of the plan's operator. It returns 0
   * for a closure, so that its replacement reads it.
   */
  long visitKeys(DecidedPlan plan) {
    hasClosure = false;
    long operatorHash = IndexTerm.hashOperator(plan.plan().content());
    long operatorKey = IndexTerm.getOperatorKey(operatorHash);
    visitor.accept(operatorKey);
    Verdict verdict = plan.verdict();
    if (verdict.status() == Status.ADMITTED) {
      operatorFlightsKey = IndexTerm.getOperatorFlightsKey(operatorHash);
      visitEffects(plan, operatorKey);
    } else {
      visitor.accept(IndexTerm.ofStatus(verdict.status(), null).key());
      visitor.accept(IndexTerm.ofStatus(verdict.status(), getOperator(plan)).key());
      if (verdict.conflict() != null && verdict.conflict().target() != null) {
        visitor.accept(IndexTerm.ofInactiveTarget(verdict.conflict().target()).key());
      }
    }
    return hasClosure ? 0 : operatorKey;
  }

  /** Visits consecutive reservations of the same days together, which are usually all. */
  private void visitReservations() {
    int startGroup = 0;
    for (int index = 0; index < groups.getReservationCount(); ) {
      long startSeconds = groups.getStartSeconds(index);
      long endSeconds = groups.getEndSeconds(index);
      long firstDaySeconds = IndexTerm.getDay(startSeconds) * IndexTerm.DAY_SECONDS;
      long lastDaySeconds = IndexTerm.getDay(endSeconds - 1) * IndexTerm.DAY_SECONDS;
      do {
        index++;
      } while (index < groups.getReservationCount()
          && isInDay(groups.getStartSeconds(index), firstDaySeconds)
          && isInDay(groups.getEndSeconds(index) - 1, lastDaySeconds));
      IndexTerm.visitDayKeys(operatorFlightsKey, startSeconds, endSeconds, visitor);
      visitZones(startGroup, groups.getEndGroup(index - 1), startSeconds, endSeconds);
      startGroup = groups.getEndGroup(index - 1);
    }
  }

  private void visitZones(int startGroup, int endGroup, long startSeconds, long endSeconds) {
    int resolution = groups.getResolution();
    int zoneShift = Cells.DIGIT_BITS * (resolution - Zones.getZoneResolution(resolution));
    // A route along a border alternates between two zones.
    long lastZonePath = -1;
    long previousZonePath = -1;
    for (int group = startGroup; group < endGroup; group++) {
      long mask = resolution < ZoneHints.MIN_GROUPED_RESOLUTION ? groups.getMask(group) : 1;
      do {
        long path =
            groups.getPrefix(group) << CellGroups.GROUP_BITS | Long.numberOfTrailingZeros(mask);
        if (path >>> zoneShift != lastZonePath && path >>> zoneShift != previousZonePath) {
          previousZonePath = lastZonePath;
          lastZonePath = path >>> zoneShift;
          int zone = Zones.getPathZone(path, resolution);
          IndexTerm.visitDayKeys(IndexTerm.getFlightsKey(zone), startSeconds, endSeconds, visitor);
        }
        mask &= mask - 1;
      } while (mask != 0);
    }
  }

  private static boolean isInDay(long seconds, long dayStartSeconds) {
    return seconds >= dayStartSeconds && seconds < dayStartSeconds + IndexTerm.DAY_SECONDS;
  }

  private void visitEffects(DecidedPlan plan, long operatorKey) {
    PlanCodec.Effects effects = PlanCodec.decodeEffects(plan.plan().content(), groups);
    visitReservations();
    for (int index = 0; index < effects.constraints().size(); index++) {
      visitConstraint(effects.constraints().get(index));
    }
    if (plan.getId().isChange()) {
      visitor.accept(IndexTerm.CHANGES.key());
    }
    for (int index = 0; index < effects.replaces().size(); index++) {
      PlanId id = effects.replaces().get(index);
      DecidedPlan target =
          findOperatorKey.applyAsLong(id) == operatorKey ? null : findTarget.apply(id);
      if (target != null
          && PlanCodec.decodeEffects(target.plan().content(), groups).constraints().stream()
              .anyMatch(constraint -> Closures.getClosedLayers(constraint) != 0)) {
        visitor.accept(IndexTerm.CLOSURES.key());
      }
      if (target != null && !getOperator(target).equals(getOperator(plan))) {
        visitor.accept(IndexTerm.ofWithdrawal(getOperator(target)).key());
      }
    }
  }

  private void visitConstraint(Constraint constraint) {
    switch (constraint) {
      case Constraint.CellConstraint area ->
          Arrays.stream(Zones.listCellZones(area.cells()))
              .forEach(zone -> visitor.accept(IndexTerm.ofConstrainedZone(zone).key()));
      case Constraint.CorridorConstraint names ->
          names
              .corridors()
              .forEach(name -> visitor.accept(IndexTerm.ofConstrainedCorridor(name).key()));
    }
    if (Closures.getClosedLayers(constraint) != 0) {
      hasClosure = true;
      visitor.accept(IndexTerm.CLOSURES.key());
    }
  }

  private static String getOperator(DecidedPlan plan) {
    return PlanCodec.decodeOperator(plan.plan().content());
  }
}
