package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the plans of a listing. An index serves each kind. */
public sealed interface PlanFilter {
  PlanFilter ALL = new ByFields(null, null, null, null);

  /**
   * Returns zones of which every selected plan touches one, or null if every partition is asked.
   */
  default int @Nullable [] findZones(Airspace airspace) {
    return switch (this) {
      case InArea area -> PlanParts.listAreaZones(area.cells(), airspace);
      case AtPositions positions ->
          positions.cells().size() == 0
              ? null
              : PlanParts.listAreaZones(positions.cells(), airspace);
      case OnCorridors filter -> findNetworkZones(filter.corridors(), airspace);
      case ByIds(List<PlanId> ids) -> listHomeZones(ids);
      case WithStubs(List<PlanId> ids) -> ids.isEmpty() ? null : listHomeZones(ids);
      case ByInactiveTarget(List<PlanId> targets) -> listHomeZones(targets);
      case ByLabel label -> label.homeZone() instanceof Integer zone ? new int[] {zone} : null;
      case ByFields _, Notices _, EndingAfter _ -> null;
    };
  }

  /** No plan constrains a corridor that only a later generation's airspace has. */
  private static int @Nullable [] findNetworkZones(List<String> corridors, Airspace airspace) {
    int[] zones =
        corridors.stream()
            .filter(airspace::hasCorridor)
            .mapToInt(name -> Zones.getNetworkZone(airspace.getCorridor(name).networkIndex()))
            .sorted()
            .distinct()
            .toArray();
    return zones.length == 0 ? null : zones;
  }

  private static int[] listHomeZones(List<PlanId> ids) {
    return ids.stream().mapToInt(PlanId::getHomeZone).sorted().distinct().toArray();
  }

  /**
   * The plans that have each field that is not null.
   *
   * @param flightWindow selects the admitted flights of {@code operator} that reserve a slot of it
   * @param filingWindow selects the plans filed in it
   */
  record ByFields(
      @Nullable String operator,
      @Nullable Status status,
      @Nullable Window flightWindow,
      @Nullable Window filingWindow)
      implements PlanFilter {}

  /**
   * The plans with an operator and reference.
   *
   * @param homeZone selects the plans at home in its partition, or null for all
   */
  record ByLabel(String operator, String reference, @Nullable Integer homeZone)
      implements PlanFilter {
    public ByLabel(String operator, String reference) {
      this(operator, reference, null);
    }
  }

  /**
   * The admitted plans that reserve or constrain an area, replaced or not, at any date.
   *
   * @param operator their operator, or null for any
   */
  record InArea(CellSet cells, Window window, @Nullable String operator) implements PlanFilter {
    public InArea(CellSet cells, Window window) {
      this(cells, window, null);
    }

    public boolean isConstrainedBy(Plan plan, Airspace airspace) {
      return plan.constraints().stream()
          .filter(constraint ->
              constraint.coversAnySlot(
                  airspace.getStartSlot(window), airspace.getEndSlot(window), airspace))
          .anyMatch(constraint ->
              switch (constraint) {
                case Constraint.CellConstraint area -> area.cells().overlapsCells(cells);
                case Constraint.CorridorConstraint names ->
                    streamCorridors(airspace).anyMatch(names.corridors()::contains);
              });
    }

    /** Returns the names of the corridors through the area. */
    public Stream<String> streamCorridors(Airspace airspace) {
      return cells.stream()
          .mapToObj(airspace::listCorridors)
          .flatMap(List::stream)
          .distinct()
          .map(index ->
              airspace
                  .getConfig()
                  .corridorNetworks()
                  .get(index.networkIndex())
                  .corridors()
                  .get(index.corridorIndex())
                  .name());
    }
  }

  /**
   * The admitted plans that constrain one of {@code corridors}, which is not empty, replaced or
   * not.
   */
  record OnCorridors(List<String> corridors, Window window) implements PlanFilter {
    public boolean isConstrainedBy(Plan plan) {
      return plan.constraints().stream()
          .anyMatch(constraint ->
              constraint instanceof Constraint.CorridorConstraint clause
                  && clause.window().overlapsWindow(window)
                  && !Collections.disjoint(clause.corridors(), corridors));
    }
  }

  /**
   * What a feed needs: an operator's plans, and at least the closures and the plans that replaced
   * one.
   */
  record Notices(String operator) implements PlanFilter {}

  /** The plans with a window that ends after {@code unixSeconds}, whatever their verdicts. */
  record EndingAfter(long unixSeconds) implements PlanFilter {}

  /** The plans with one of {@code ids}, which is not empty. */
  record ByIds(List<PlanId> ids) implements PlanFilter {}

  /**
   * The plans with one of {@code ids}, or all if that is empty. A removed plan is listed as its
   * {@link PlanStubs stub}.
   */
  record WithStubs(List<PlanId> ids) implements PlanFilter {
    public static final WithStubs ALL_PLANS = new WithStubs(List.of());
  }

  /**
   * The plans that were excluded because one of {@code targets}, which is not empty, was not
   * active.
   */
  record ByInactiveTarget(List<PlanId> targets) implements PlanFilter {}

  /**
   * The plans at rising {@code positions} that {@link Query.ActivePlans} returned for {@code
   * cells}. Without cells, every partition is asked.
   */
  record AtPositions(List<Long> positions, CellSet cells) implements PlanFilter {}
}
