package com.nightjar.skyway.model;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A closure is a constraint that keeps new flights out of cells: a freeze or a capacity cap of 0.
 */
public final class Closures {
  private Closures() {}

  /** Returns the mask of the layers that {@code constraint} closes, or 0 if it is no closure. */
  public static long getClosedLayers(Constraint constraint) {
    return switch (constraint) {
      case Constraint.Freeze freeze -> freeze.layerMask();
      case Constraint.CapacityCap cap when cap.limit() == 0 -> cap.layerMask();
      default -> 0;
    };
  }

  /** Returns the permits of a freeze, and {@link Permits#NONE} for any other constraint. */
  public static Permits getPermits(Constraint constraint) {
    return constraint instanceof Constraint.Freeze freeze ? freeze.permits() : Permits.NONE;
  }

  /** Returns {@code constraints} with {@code edit} applied to the permits of each freeze. */
  public static List<Constraint> editPermits(
      List<Constraint> constraints, UnaryOperator<Permits> edit) {
    return constraints.stream()
        .map(constraint ->
            constraint instanceof Constraint.Freeze freeze
                ? freeze.withPermits(edit.apply(freeze.permits()))
                : constraint)
        .toList();
  }

  /** Returns the freeze of a plan that has no other constraint and no reservation, or null. */
  public static Constraint.@Nullable Freeze findOnlyFreeze(Plan plan) {
    return plan.reservations().isEmpty()
            && plan.constraints().size() == 1
            && plan.constraints().getFirst() instanceof Constraint.Freeze freeze
        ? freeze
        : null;
  }

  /** Returns whether {@code plan} has freezes and no other effect, and is no declaration. */
  public static boolean hasOnlyFreezes(Plan plan) {
    return !plan.isFlight()
        && !plan.constraints().isEmpty()
        && plan.constraints().stream().allMatch(Constraint.Freeze.class::isInstance);
  }

  /** Returns the closures among the constraints of {@code plan}. */
  public static List<Constraint.CellConstraint> listClosures(Plan plan) {
    return plan.constraints().stream()
        .filter(constraint -> getClosedLayers(constraint) != 0)
        .map(Constraint.CellConstraint.class::cast)
        .toList();
  }

  /**
   * Returns whether {@code closure} closes a (cell, layer, slot) that {@code flight} reserves
   * without a permit. It covers an emergency even if it does not bind it.
   */
  public static boolean coversFlight(
      Constraint.CellConstraint closure, Plan flight, Airspace airspace) {
    return !getPermits(closure).exemptsOperator(flight.operator())
        && flight.reservations().stream()
            .anyMatch(reservation ->
                (getClosedLayers(closure) & reservation.layerMask()) != 0
                    && closure.coversAnySlot(
                        airspace.getStartSlot(reservation.window()),
                        airspace.getEndSlot(reservation.window()),
                        airspace)
                    && reservation.cells().stream().anyMatch(closure.cells()::contains));
  }
}
