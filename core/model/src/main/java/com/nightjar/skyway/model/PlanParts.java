package com.nightjar.skyway.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Restricts a plan to some of its cells. */
public final class PlanParts {
  private PlanParts() {}

  /** Returns the cells that {@code plan} reserves or constrains. */
  public static CellSet listCells(Plan plan) {
    return CellSet.of(
        Stream.concat(
                plan.reservations().stream().map(Reservation::cells),
                streamCellConstraints(plan).map(Constraint.CellConstraint::cells))
            .flatMapToLong(CellSet::stream)
            .toArray());
  }

  /**
   * Returns the reservations and constraints of {@code plan} in {@code cells}, with all its
   * targets.
   */
  public static Plan selectCellPart(Plan plan, CellSet cells) {
    UnaryOperator<CellSet> restrict = cells::intersectCells;
    return plan.withEffects(
        restrictReservations(plan, restrict),
        streamCellConstraints(plan)
            .map(constraint -> constraint.withCells(restrict.apply(constraint.cells())))
            .filter(constraint -> constraint.cells().size() > 0)
            .map(Constraint.class::cast)
            .toList(),
        plan.replaces());
  }

  /** Returns what the corridor rule judges of {@code plan}, with all its targets. */
  public static Plan selectCorridorPart(Plan plan, Airspace airspace) {
    return plan.withEffects(
        restrictReservations(
            plan,
            own ->
                CellSet.of(
                    own.stream()
                        .filter(cell -> !airspace.listCorridors(cell).isEmpty())
                        .toArray())),
        plan.constraints().stream()
            .filter(Constraint.CorridorConstraint.class::isInstance)
            .toList(),
        plan.replaces());
  }

  /** Returns the reservations of {@code plan} in {@code cells} and {@code window}. */
  public static List<Reservation> selectReservations(Plan plan, CellSet cells, Window window) {
    return Amendments.clipReservations(restrictReservations(plan, cells::intersectCells), window);
  }

  public static boolean isEmpty(Plan plan) {
    return plan.reservations().isEmpty()
        && plan.constraints().isEmpty()
        && plan.replaces().isEmpty()
        && plan.options().change() == null;
  }

  private static List<Reservation> restrictReservations(
      Plan plan, UnaryOperator<CellSet> restrict) {
    return plan.reservations().stream()
        .map(reservation ->
            new Reservation(
                restrict.apply(reservation.cells()), reservation.layerMask(), reservation.window()))
        .filter(reservation -> reservation.cells().size() > 0)
        .toList();
  }

  private static Stream<Constraint.CellConstraint> streamCellConstraints(Plan plan) {
    return plan.constraints().stream()
        .filter(Constraint.CellConstraint.class::isInstance)
        .map(Constraint.CellConstraint.class::cast);
  }

  /**
   * Returns the sorted, distinct zones of {@code cells} and of the corridor networks through them.
   */
  public static int[] listAreaZones(CellSet cells, Airspace airspace) {
    ZoneSetBuilder zones = new ZoneSetBuilder();
    Arrays.stream(Zones.listCellZones(cells)).forEach(zones::addZone);
    airspace.addNetworkZones(cells, zones);
    return zones.toSortedArray();
  }
}
