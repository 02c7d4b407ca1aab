package com.nightjar.skyway.storage;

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
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of each plan's {@link IndexTerm}s, apart from its label. It runs for every stored
 * plan, so it creates no object for a reservation or a flight's term.
 */
final class TermExtractor implements PlanCodec.ReservationVisitor {

  /** From this resolution on, the cells of one group lie in one zone. */
  private static final int MIN_GROUPED_RESOLUTION = 2;

  private final ToLongFunction<PlanId> findOperatorKey;
  private final Function<PlanId, @Nullable DecidedPlan> findTarget;
  private final LongConsumer visitor;

  /** The zones of the current reservation. */
  private final IntArrayList zones = new IntArrayList();

  private int resolution;
  private long operatorFlightsKey;

  // The days and the last zone of the previous reservation, whose keys are not visited again.
  private long firstDay;
  private long lastDay;
  private int previousZone;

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

  /** Visits the keys, some perhaps repeatedly, and returns that of the plan's operator. */
  long visitKeys(DecidedPlan plan) {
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
    return operatorKey;
  }

  @Override
  public void setResolution(int cellResolution) {
    resolution = cellResolution;
    firstDay = Long.MIN_VALUE;
  }

  @Override
  public void visitCells(long prefix, long mask) {
    if (resolution < MIN_GROUPED_RESOLUTION) {
      for (long rest = mask; rest != 0; rest &= rest - 1) {
        addZone(prefix << GROUP_BITS | Long.numberOfTrailingZeros(rest));
      }
    } else {
      addZone(prefix << GROUP_BITS);
    }
  }

  @Override
  public void finishReservation(long layerMask, long startSeconds, long endSeconds) {
    if (IndexTerm.getDay(startSeconds) != firstDay || IndexTerm.getDay(endSeconds - 1) != lastDay) {
      firstDay = IndexTerm.getDay(startSeconds);
      lastDay = IndexTerm.getDay(endSeconds - 1);
      previousZone = -1;
      IndexTerm.visitDayKeys(operatorFlightsKey, startSeconds, endSeconds, visitor);
    }
    for (int index = 0; index < zones.size(); index++) {
      if (zones.getInt(index) != previousZone) {
        previousZone = zones.getInt(index);
        IndexTerm.visitDayKeys(
            IndexTerm.getFlightsKey(previousZone), startSeconds, endSeconds, visitor);
      }
    }
    zones.clear();
  }

  private void addZone(long cellPath) {
    int zone = Zones.getCellZone(Cells.createCell(cellPath, resolution));
    if (zones.isEmpty() || zones.getInt(zones.size() - 1) != zone) {
      zones.addInt(zone);
    }
  }

  private void visitEffects(DecidedPlan plan, String operator, long operatorKey) {
    operatorFlightsKey = IndexTerm.getFlightsKey(operator);
    PlanCodec.Effects effects = PlanCodec.decodeEffects(plan.plan().content(), this);
    effects.constraints().forEach(this::visitConstraint);
    if (plan.getId().isChange()) {
      visitor.accept(IndexTerm.CHANGES.key());
    }
    for (PlanId id : effects.replaces()) {
      DecidedPlan target =
          findOperatorKey.applyAsLong(id) == operatorKey ? null : findTarget.apply(id);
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
      visitor.accept(IndexTerm.CLOSURES.key());
    }
  }

  private static String getOperator(DecidedPlan plan) {
    return PlanCodec.decodeOperator(plan.plan().content());
  }
}
