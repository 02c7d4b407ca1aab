package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.storage.IndexTerm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What each {@link PlanFilter} selects, and the index terms that find those plans. */
public final class FilterRules {
  /** Each term is one seek in the index, for every page. */
  private static final int MAX_AREA_TERM_COUNT = 8192;

  private FilterRules() {}

  public static boolean matchesPlan(PlanFilter filter, DecidedPlan plan, Airspace airspace) {
    Verdict verdict = plan.verdict();
    return switch (filter) {
      case PlanFilter.ByFields fields -> matchesFields(fields, plan, airspace);
      case PlanFilter.ByLabel label ->
          hasOperator(plan, label.operator())
              && PlanCodec.decodeHeader(plan.plan().content())
                  .reference()
                  .equals(label.reference());
      case PlanFilter.InArea area ->
          verdict.status() == Status.ADMITTED
              && (area.operator() == null || hasOperator(plan, area.operator()))
              && touchesArea(plan.plan().decodePlan(), area, airspace);
      case PlanFilter.OnCorridors corridors ->
          verdict.status() == Status.ADMITTED
              && corridors.isConstrainedBy(plan.plan().decodePlan());
      case PlanFilter.Notices notices ->
          hasOperator(plan, notices.operator())
              || (verdict.status() == Status.ADMITTED && mayAffectOthers(plan.plan().decodePlan()));
      case PlanFilter.EndingAfter end ->
          PlanCodec.decodeLatestEndSeconds(plan.plan().content()) > end.unixSeconds();
      case PlanFilter.WithStubs plans ->
          plans.ids().isEmpty() || plans.ids().contains(plan.getId());
      case PlanFilter.ByIds plans -> plans.ids().contains(plan.getId());
      case PlanFilter.ByInactiveTarget plans ->
          verdict.conflict() != null
              && verdict.conflict().target() != null
              && plans.targets().contains(verdict.conflict().target());
      case PlanFilter.AtPositions plans ->
          Collections.binarySearch(plans.positions(), plan.position()) >= 0;
    };
  }

  /** Returns whether the plan held {@code area} when its time there came. */
  public static boolean wasHeld(PlanFilter.InArea area, PlanRecord record, Airspace airspace) {
    Window held =
        Amendments.getRecordWindow(
            record.decided().getFiledMicros(), record.replacement(), airspace);
    Window window =
        new Window(
            Math.max(held.startNanos(), area.window().startNanos()),
            Math.min(held.endNanos(), area.window().endNanos()));
    return held.overlapsWindow(area.window())
        && matchesPlan(new PlanFilter.InArea(area.cells(), window), record.decided(), airspace);
  }

  /**
   * Returns whether a listing could lack a removed plan, unless its caller can tell by the keys.
   */
  static boolean maySelectRemovedPlan(PlanFilter filter, ArchivedRange archived) {
    Predicate<@Nullable Window> isEarly =
        window -> window == null || window.getStartSeconds() < archived.cutoffSeconds();
    return switch (filter) {
      case PlanFilter.ByFields fields ->
          isEarly.test(fields.flightWindow()) && isEarly.test(fields.filingWindow());
      case PlanFilter.InArea area -> isEarly.test(area.window());
      case PlanFilter.OnCorridors corridors -> isEarly.test(corridors.window());
      case PlanFilter.EndingAfter end -> end.unixSeconds() < archived.cutoffSeconds();
      case PlanFilter.ByLabel _, PlanFilter.Notices _ -> true;
      case PlanFilter.ByIds _,
          PlanFilter.WithStubs _,
          PlanFilter.ByInactiveTarget _,
          PlanFilter.AtPositions _ ->
          false;
    };
  }

  /**
   * Returns terms of which each selected plan has one, or none if most plans are selected or the
   * terms would be too many. No plan was filed after {@code filedSeconds}.
   */
  static List<IndexTerm> listTerms(PlanFilter filter, long filedSeconds, Airspace airspace) {
    return switch (filter) {
      case PlanFilter.ByFields fields -> listFieldTerms(fields, airspace);
      case PlanFilter.ByLabel label ->
          List.of(IndexTerm.ofLabel(label.operator(), label.reference()));
      case PlanFilter.InArea area -> listAreaTerms(area, filedSeconds, airspace);
      case PlanFilter.OnCorridors names ->
          names.corridors().stream().map(IndexTerm::ofConstrainedCorridor).toList();
      case PlanFilter.Notices(String operator) ->
          List.of(
              IndexTerm.ofOperator(operator), IndexTerm.ofWithdrawal(operator), IndexTerm.CLOSURES);
      case PlanFilter.ByInactiveTarget plans ->
          plans.targets().stream().map(IndexTerm::ofInactiveTarget).toList();
      case PlanFilter.ByIds _,
          PlanFilter.WithStubs _,
          PlanFilter.AtPositions _,
          PlanFilter.EndingAfter _ ->
          List.of();
    };
  }

  private static List<IndexTerm> listFieldTerms(PlanFilter.ByFields fields, Airspace airspace) {
    if (fields.status() != null && fields.status() != Status.ADMITTED) {
      return List.of(IndexTerm.ofStatus(fields.status(), fields.operator()));
    }
    if (fields.operator() == null) {
      return List.of();
    }
    return fields.flightWindow() == null
        ? List.of(IndexTerm.ofOperator(fields.operator()))
        : IndexTerm.listFlightTerms(
            fields.operator(), roundToSlots(fields.flightWindow(), airspace));
  }

  private static List<IndexTerm> listAreaTerms(
      PlanFilter.InArea area, long filedSeconds, Airspace airspace) {
    int[] zones = Zones.listCellZones(area.cells());
    Window window = roundToSlots(area.window(), airspace);
    if (hasTooManyTerms(zones.length, window)) {
      // No flight ends later. The factor allows for the clock of the node that checked its end.
      long horizonSeconds = filedSeconds + 2 * PlanValidator.MAX_FUTURE_SECONDS;
      window =
          Window.ofSeconds(
              window.getStartSeconds(),
              Math.clamp(horizonSeconds, window.getStartSeconds(), window.getEndSeconds()));
    }
    if (hasTooManyTerms(zones.length, window)) {
      return List.of();
    }
    List<IndexTerm> terms = new ArrayList<>();
    for (int zone : zones) {
      terms.add(IndexTerm.ofConstrainedZone(zone));
      terms.addAll(IndexTerm.listFlightTerms(zone, window));
    }
    area.streamCorridors(airspace).map(IndexTerm::ofConstrainedCorridor).forEach(terms::add);
    return terms;
  }

  /** A zone has a term for its constraints, and one for each day that {@code window} touches. */
  private static boolean hasTooManyTerms(int zoneCount, Window window) {
    long dayCount =
        TimeUnit.SECONDS.toDays(window.getEndSeconds() - 1)
            - TimeUnit.SECONDS.toDays(window.getStartSeconds())
            + 1;
    return zoneCount * (1 + dayCount) > MAX_AREA_TERM_COUNT;
  }

  private static boolean matchesFields(
      PlanFilter.ByFields fields, DecidedPlan plan, Airspace airspace) {
    Status status = plan.verdict().status();
    Window window = fields.flightWindow();
    Window filingWindow = fields.filingWindow();
    long filedNanos = TimeUnit.MICROSECONDS.toNanos(plan.getFiledMicros());
    return (fields.status() == null || fields.status() == status)
        && (filingWindow == null
            || (filedNanos >= filingWindow.startNanos() && filedNanos < filingWindow.endNanos()))
        && (fields.operator() == null || hasOperator(plan, fields.operator()))
        && (window == null
            || (status == Status.ADMITTED
                && streamReservations(plan.plan().decodePlan(), window, airspace)
                    .findAny()
                    .isPresent()));
  }

  private static boolean touchesArea(Plan plan, PlanFilter.InArea area, Airspace airspace) {
    return streamReservations(plan, area.window(), airspace)
            .anyMatch(reservation -> reservation.cells().stream().anyMatch(area.cells()::contains))
        || area.isConstrainedBy(plan, airspace);
  }

  static boolean mayAffectOthers(Plan plan) {
    return !plan.replaces().isEmpty() || !Closures.listClosures(plan).isEmpty();
  }

  private static boolean hasOperator(DecidedPlan plan, String operator) {
    return PlanCodec.decodeHeader(plan.plan().content()).operator().equals(operator);
  }

  private static Stream<Reservation> streamReservations(
      Plan plan, Window window, Airspace airspace) {
    Window slots = roundToSlots(window, airspace);
    return plan.reservations().stream()
        .filter(reservation -> reservation.window().overlapsWindow(slots));
  }

  private static Window roundToSlots(Window window, Airspace airspace) {
    return Window.ofSeconds(
        airspace.getSlotStartSeconds(airspace.getStartSlot(window)),
        airspace.getSlotStartSeconds(airspace.getEndSlot(window)));
  }
}
