package com.nightjar.skyway.model;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plans into which a flight is split, in time order, if it exceeds the triples of one. */
public final class FlightParts {
  private FlightParts() {}

  /** A reference is not a key, so only a plan without room for another cell has a next part. */
  public static boolean continuesFlight(Plan previous, Plan next, Airspace airspace) {
    return isFull(previous, airspace)
        && previous.operator().equals(next.operator())
        && previous.reference().equals(next.reference())
        && Stream.of(previous, next)
            .allMatch(plan -> plan.constraints().isEmpty() && plan.replaces().isEmpty());
  }

  /** Returns whether the reservations of {@code plan} leave no room for all layers of a cell. */
  public static boolean isFull(Plan plan, Airspace airspace) {
    long tripleCount =
        plan.reservations().stream()
            .mapToLong(reservation ->
                (airspace.getEndSlot(reservation.window())
                        - airspace.getStartSlot(reservation.window()))
                    * reservation.cells().size()
                    * Long.bitCount(reservation.layerMask()))
            .sum();
    return tripleCount <= PlanSize.MAX_SMALL_PLAN_SIZE
        && tripleCount + airspace.getConfig().layerCount() > PlanSize.MAX_SMALL_PLAN_SIZE;
  }

  /**
   * Returns whether a plan begins where {@code import} would continue a full one. A split within a
   * slot can separate disjoint cells, whose parts are then filed in succession.
   *
   * @param overlapSlotCount the end slot of the full plan less the start slot of the other
   */
  public static boolean isSplitPoint(
      long overlapSlotCount, boolean isFiledNext, BooleanSupplier sharesCell) {
    return (overlapSlotCount == 1 && isFiledNext)
        || ((overlapSlotCount == 0 || overlapSlotCount == 1) && sharesCell.getAsBoolean());
  }

  /** Returns the parts of one flight, annotated with its start and with the ids of all. */
  public static List<Plan> linkParts(List<Plan> parts, Airspace airspace) {
    if (parts.size() == 1 || parts.size() > PlanValidator.MAX_REPLACES_COUNT) {
      return addFlightStart(parts);
    }
    List<PlanId> ids =
        parts.stream().map(part -> PlanCodec.encodePlan(part, airspace).id()).toList();
    return addFlightStart(parts).stream()
        .map(part -> part.withAnnotations(part.options().annotations().withFlightParts(ids)))
        .toList();
  }

  /**
   * Returns the parts of the flight of {@code plan}. A part that is not among those that it names
   * was edited after they were linked, and has none.
   */
  public static List<PlanId> listPartIds(PlanId id, Plan plan) {
    List<PlanId> ids = plan.options().annotations().flightParts();
    boolean isDerived = !plan.replaces().isEmpty() || plan.options().retryCount() > 0;
    return isDerived || ids.contains(id) ? ids : List.of();
  }

  /** Returns the parts that {@code plan} names, if it is one of them. */
  public static List<PlanId> listLinkedIds(PlanId id, Plan plan) {
    List<PlanId> ids = plan.options().annotations().flightParts();
    return ids.contains(id) ? ids : List.of();
  }

  /**
   * Returns the id under which {@code plan} is among the parts that it names, or null. A part that
   * was given targets after it was linked, as in a reroute, has another id.
   */
  public static @Nullable PlanId findLinkedId(PlanId id, Plan plan, Airspace airspace) {
    List<PlanId> statedIds = plan.options().annotations().flightParts();
    if (statedIds.isEmpty() || plan.reservations().isEmpty()) {
      return null;
    }
    if (statedIds.contains(id)) {
      return id;
    }
    Plan imported =
        plan.withEffects(plan.reservations(), plan.constraints(), List.of())
            .withOptions(Plan.Options.DEFAULT);
    PlanId importedId = PlanCodec.encodePlan(imported, airspace).id();
    return statedIds.contains(importedId) ? importedId : null;
  }

  /** Returns the parts of one flight, of which those that begin later state its start. */
  public static List<Plan> addFlightStart(List<Plan> parts) {
    long startNanos =
        parts.stream()
            .map(Plan::findFlightStartNanos)
            .filter(Objects::nonNull)
            .reduce(Long.MAX_VALUE, Math::min);
    return parts.stream()
        .map(part ->
            part.findFlightStartNanos() instanceof Long ownNanos && ownNanos > startNanos
                ? part.withAnnotations(part.options().annotations().withFlightStart(startNanos))
                : part)
        .toList();
  }
}
