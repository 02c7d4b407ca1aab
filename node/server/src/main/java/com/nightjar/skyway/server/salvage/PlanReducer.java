package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Removes from a plan the cells or corridors at which it does not fit. */
final class PlanReducer {
  private final Airspace airspace;
  private final ActiveSet activeSet;
  private final Function<PlanId, @Nullable Window> findFlightWindow;

  PlanReducer(
      Airspace airspace, ActiveSet activeSet, Function<PlanId, @Nullable Window> findFlightWindow) {
    this.airspace = airspace;
    this.activeSet = activeSet;
    this.findFlightWindow = findFlightWindow;
  }

  /**
   * Returns a part of {@code plan}, which has a target, that fits the active set. It may have no
   * effect.
   */
  Plan reducePlan(Plan plan) {
    Plan reduced = plan;
    for (Verdict verdict = checkPlan(reduced);
        verdict.status() != Status.ADMITTED;
        verdict = checkPlan(reduced)) {
      Plan next =
          verdict.conflict() == null
              ? removeChoices(reduced)
              : removeConflict(reduced, verdict.conflict());
      reduced = next.equals(reduced) ? removeCorridorEffects(reduced) : next;
    }
    return reduced;
  }

  /** No single corridor explains the failure, as when a component exceeds the limit. */
  private static Plan removeCorridorEffects(Plan plan) {
    Plan reduced =
        plan.withEffects(
            List.of(),
            plan.constraints().stream()
                .filter(Constraint.CellConstraint.class::isInstance)
                .toList(),
            plan.replaces());
    if (reduced.equals(plan)) {
      throw new IllegalStateException(
          "no cell explains why the caps of plan %s do not fit".formatted(plan.replaces()));
    }
    return reduced;
  }

  private Verdict checkPlan(Plan plan) {
    return activeSet.checkPlan(PlanCodec.encodeSavedPlan(plan, airspace));
  }

  /** A quarantined plan has no conflict. Only choices enlarge a component. */
  private static Plan removeChoices(Plan plan) {
    return plan.withEffects(
        plan.reservations(),
        plan.constraints().stream()
            .filter(constraint ->
                !(constraint instanceof Constraint.CorridorConstraint clause && clause.isChoice()))
            .toList(),
        plan.replaces());
  }

  private Plan removeConflict(Plan plan, Conflict conflict) {
    List<Constraint> constraints = new ArrayList<>();
    for (Constraint constraint : plan.constraints()) {
      if (!constraint.coversSlot(conflict.slot(), airspace)) {
        constraints.add(constraint);
      } else if (constraint instanceof Constraint.CellConstraint cap) {
        constraints.addAll(reduceCap(plan, cap, conflict));
      } else {
        constraints.addAll(
            reduceClause(plan, constraints, (Constraint.CorridorConstraint) constraint, conflict));
      }
    }
    return constraints.equals(plan.constraints())
        ? plan.withEffects(
            reduceReservations(plan.reservations(), conflict), constraints, plan.replaces())
        : plan.withEffects(plan.reservations(), mergeCaps(constraints), plan.replaces());
  }

  private List<Reservation> reduceReservations(List<Reservation> reservations, Conflict conflict) {
    LongPredicate isFailingCell =
        conflict.rule() == Rule.CORRIDOR
            ? cell ->
                airspace.listCorridors(cell).stream()
                    .anyMatch(corridor -> corridor.networkIndex() == conflict.networkIndex())
            : cell -> cell == conflict.cell();
    long failingLayers = conflict.rule() == Rule.CAPACITY ? 1L << conflict.layer() : -1L;
    return reservations.stream()
        .map(reservation ->
            airspace.overlapsSlot(reservation.window(), conflict.slot())
                    && (reservation.layerMask() & failingLayers) != 0
                ? new Reservation(
                    removeCells(reservation.cells(), isFailingCell),
                    reservation.layerMask(),
                    reservation.window())
                : reservation)
        .filter(reservation -> reservation.cells().size() > 0)
        .toList();
  }

  private List<Constraint> reduceCap(Plan plan, Constraint.CellConstraint cap, Conflict conflict) {
    Constraint failingPart = cap.withCells(CellSet.of(conflict.cell()));
    if (!cap.cells().contains(conflict.cell())
        || fitsSlot(plan, List.of(failingPart), conflict.slot())) {
      return List.of(cap);
    }
    List<Constraint> parts = postponeConstraint(failingPart, conflict);
    if (cap.cells().size() > 1) {
      parts.add(cap.withCells(removeCells(cap.cells(), cell -> cell == conflict.cell())));
    }
    return parts;
  }

  private List<Constraint> reduceClause(
      Plan plan,
      List<Constraint> keptConstraints,
      Constraint.CorridorConstraint clause,
      Conflict conflict) {
    Predicate<Constraint> fits =
        part ->
            fitsSlot(
                plan,
                Stream.concat(
                        keptConstraints.stream()
                            .filter(Constraint.CorridorConstraint.class::isInstance),
                        Stream.of(part))
                    .toList(),
                conflict.slot());
    if (conflict.rule() != Rule.CORRIDOR || fits.test(clause)) {
      return List.of(clause);
    }
    if (clause.isChoice()) {
      return postponeConstraint(clause, conflict);
    }
    List<String> keptNames = new ArrayList<>();
    List<String> failingNames = new ArrayList<>();
    for (String name : clause.corridors()) {
      keptNames.add(name);
      if (!fits.test(selectCorridors(clause, keptNames))) {
        failingNames.add(keptNames.removeLast());
      }
    }
    List<Constraint> parts = postponeConstraint(selectCorridors(clause, failingNames), conflict);
    if (!keptNames.isEmpty()) {
      parts.add(selectCorridors(clause, keptNames));
    }
    return parts;
  }

  /**
   * A part that a flight is in the way of applies again after the conflict's slot. Any other is
   * dropped.
   */
  private List<Constraint> postponeConstraint(Constraint part, Conflict conflict) {
    List<Constraint> parts = new ArrayList<>();
    long startNanos = airspace.getSlotStartNanos(conflict.slot() + 1);
    if (startNanos < part.window().endNanos()
        && conflict.core().stream()
            .anyMatch(id ->
                findFlightWindow.apply(id) instanceof Window window
                    && airspace.overlapsSlot(window, conflict.slot()))) {
      parts.add(part.withWindow(new Window(startNanos, part.window().endNanos())));
    }
    return parts;
  }

  private boolean fitsSlot(Plan plan, List<Constraint> constraints, long slot) {
    Window window =
        new Window(airspace.getSlotStartNanos(slot), airspace.getSlotStartNanos(slot + 1));
    List<Constraint> inSlot =
        constraints.stream()
            .filter(constraint -> constraint.coversSlot(slot, airspace))
            .map(constraint -> constraint.withWindow(window))
            .toList();
    return checkPlan(plan.withEffects(List.of(), inSlot, plan.replaces())).status()
        == Status.ADMITTED;
  }

  /** Combines the constraints that differ only in their cells. */
  private static List<Constraint> mergeCaps(List<Constraint> constraints) {
    Map<Constraint, Constraint> mergedByKey = new LinkedHashMap<>();
    for (Constraint constraint : constraints) {
      if (constraint instanceof Constraint.CellConstraint cap) {
        mergedByKey.merge(
            cap.withCells(CellSet.of()),
            cap,
            (other, _) ->
                cap.withCells(
                    CellSet.of(
                        LongStream.concat(
                                ((Constraint.CellConstraint) other).cells().stream(),
                                cap.cells().stream())
                            .toArray())));
      } else {
        mergedByKey.put(constraint, constraint);
      }
    }
    return List.copyOf(mergedByKey.values());
  }

  private static Constraint selectCorridors(
      Constraint.CorridorConstraint clause, List<String> names) {
    return new Constraint.CorridorConstraint(
        clause.terms(), clause.isClosure(), names, names.size());
  }

  private static CellSet removeCells(CellSet cells, LongPredicate filter) {
    return CellSet.of(cells.stream().filter(filter.negate()).toArray());
  }
}
