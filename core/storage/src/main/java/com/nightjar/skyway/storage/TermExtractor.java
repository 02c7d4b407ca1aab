package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.ZoneDays;
import com.nightjar.skyway.model.Zones;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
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
  private final LongConsumer zoneDayVisitor = this::visitZoneDay;
  private long operatorFlightsKey;
  private long lastDay;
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
    long operatorKey = visitOperator(IndexTerm.hashOperator(plan.plan().content()));
    Verdict verdict = plan.verdict();
    if (verdict.status() == Status.ADMITTED) {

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

  /**
   * Is {@link #visitKeys} for an admitted plan whose {@link ZoneDays} are the elements [startIndex,
   * endIndex) of {@code zoneDays}. It has no other effect than to replace flights of its operator.
   */
  long visitFlightKeys(long operatorHash, LongArrayList zoneDays, int startIndex, int endIndex) {
    long operatorKey = visitOperator(operatorHash);
    for (int index = startIndex; index < endIndex; index++) {
      visitZoneDay(zoneDays.getLong(index));
    }
    return operatorKey;
  }

  /** Starts a plan, and returns the key of its operator. */
  private long visitOperator(long operatorHash) {
    operatorFlightsKey = IndexTerm.getOperatorFlightsKey(operatorHash);
    lastDay = Long.MIN_VALUE;
    long operatorKey = IndexTerm.getOperatorKey(operatorHash);
    visitor.accept(operatorKey);
    return operatorKey;
  }

  private void visitZoneDay(long zoneDay) {
    long day = ZoneDays.getDay(zoneDay);
    if (day != lastDay) {
      lastDay = day;
      visitor.accept(IndexTerm.getDayKey(operatorFlightsKey, day));
    }
    visitor.accept(IndexTerm.getDayKey(IndexTerm.getFlightsKey(ZoneDays.getZone(zoneDay)), day));
  }

  private void visitEffects(DecidedPlan plan, long operatorKey) {
    PlanCodec.Effects effects = PlanCodec.decodeEffects(plan.plan().content(), groups);
    ZoneDays.visitZoneDays(groups, zoneDayVisitor);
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
