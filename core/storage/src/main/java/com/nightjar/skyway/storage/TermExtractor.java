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
import com.nightjar.skyway.model.Zones;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of each plan's {@link IndexTerm}s, apart from its label. It runs for every stored
 * plan, so it creates no object for a reservation or a flight's term.
 */
final class TermExtractor {

  /** From this resolution on, the cells of one group lie in one zone. */
  private static final int MIN_GROUPED_RESOLUTION = 2;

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
    String operator = getOperator(plan);
    long operatorKey = IndexTerm.getOperatorKey(operator);
    visitor.accept(operatorKey);
    Verdict verdict = plan.verdict();
    if (verdict.status() == Status.ADMITTED) {
      visitEffects(plan, operator, operatorKey);
    } else {
      visitor.accept(IndexTerm.ofStatus(verdict.status(), null).key());
      visitor.accept(IndexTerm.ofStatus(verdict.status(), operator).key());
      if (verdict.conflict() != null && verdict.conflict().target() != null) {
        visitor.accept(IndexTerm.ofInactiveTarget(verdict.conflict().target()).key());
      }
    }
    return hasClosure ? 0 : operatorKey;
  }

  private void visitReservations() {
    int resolution = groups.getResolution();
    int zoneShift = Cells.DIGIT_BITS * (resolution - Zones.getZoneResolution(resolution));
    // The starts of the previous group's first and last day, and its zone. Their keys are visited.
    long firstDaySeconds = Long.MIN_VALUE;
    long lastDaySeconds = Long.MIN_VALUE;
    long zonePath = -1;
    for (int group = 0; group < groups.getGroupCount(); group++) {
      long startSeconds = groups.getStartSeconds(groups.getReservationIndex(group));
      long endSeconds = groups.getEndSeconds(groups.getReservationIndex(group));
      if (!isInDay(startSeconds, firstDaySeconds) || !isInDay(endSeconds - 1, lastDaySeconds)) {
        firstDaySeconds = IndexTerm.getDay(startSeconds) * IndexTerm.DAY_SECONDS;
        lastDaySeconds = IndexTerm.getDay(endSeconds - 1) * IndexTerm.DAY_SECONDS;
        zonePath = -1;
        IndexTerm.visitDayKeys(operatorFlightsKey, startSeconds, endSeconds, visitor);
      }
      long mask = resolution < MIN_GROUPED_RESOLUTION ? groups.getMask(group) : 1;
      for (; mask != 0; mask &= mask - 1) {
        long path =
            groups.getPrefix(group) << CellGroups.GROUP_BITS | Long.numberOfTrailingZeros(mask);
        if (path >>> zoneShift != zonePath) {
          zonePath = path >>> zoneShift;
          int zone = Zones.getCellZone(Cells.createCell(path, resolution));
          IndexTerm.visitDayKeys(IndexTerm.getFlightsKey(zone), startSeconds, endSeconds, visitor);
        }
      }
    }
  }

  private static boolean isInDay(long seconds, long dayStartSeconds) {
    return seconds >= dayStartSeconds && seconds < dayStartSeconds + IndexTerm.DAY_SECONDS;
  }

  private void visitEffects(DecidedPlan plan, String operator, long operatorKey) {
    operatorFlightsKey = IndexTerm.getFlightsKey(operator);
    PlanCodec.Effects effects = PlanCodec.decodeEffects(plan.plan().content(), groups);
    visitReservations();
    effects.constraints().forEach(this::visitConstraint);
    if (plan.getId().isChange()) {
      visitor.accept(IndexTerm.CHANGES.key());
    }
    for (PlanId id : effects.replaces()) {
      DecidedPlan target =
          findOperatorKey.applyAsLong(id) == operatorKey ? null : findTarget.apply(id);
      if (target != null
          && PlanCodec.decodeEffects(target.plan().content(), groups).constraints().stream()
              .anyMatch(constraint -> Closures.getClosedLayers(constraint) != 0)) {
        visitor.accept(IndexTerm.CLOSURES.key());
      }
      if (target != null && !getOperator(target).equals(operator)) {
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
