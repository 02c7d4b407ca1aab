package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.uber.h3core.util.LatLng;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes plans and verdicts for people. */
final class PlanText {
  private PlanText() {}

  static String describeTimes(@Nullable Instant filedAt, @Nullable Instant decidedAt) {
    return "filed at " + filedAt + (decidedAt == null ? "" : ", decided at " + decidedAt);
  }

  /** Returns a line with the status, the id and the label, and then the reason, if any. */
  static List<String> describeVerdict(
      PlanId id, String label, PlanStatus status, @Nullable ConflictAnswer conflict) {
    List<String> lines =
        new ArrayList<>(
            List.of("%-11s %s  %s".formatted(status.getApiName(), id, label).stripTrailing()));
    if (conflict != null) {
      lines.add("  " + describeConflict(conflict));
      conflict.core().forEach(member -> lines.add("  conflicts with " + member));
    } else if (status == PlanStatus.QUARANTINED) {
      lines.add("  not proved safe, so it holds no airspace");
    } else if (status == PlanStatus.PENDING) {
      lines.add("  saved, but not decided yet: ask again with 'skyway status'");
    }
    return lines;
  }

  private static String describeReplacement(PlanId replacement, @Nullable PlanId current) {
    return "  NO LONGER ACTIVE: replaced by "
        + replacement
        + (current == null ? "" : "; " + describeCurrent(current));
  }

  static String describeCurrent(PlanId current) {
    return current.equals(PlanId.REDACTED)
        ? "the flight may have an active amendment, which the node cannot read now or this token may not read"
        : "the current plan is " + current;
  }

  /** An admitted plan that is no longer active has the status "replaced". */
  static List<String> describeInactive(
      PlanId id, String label, PlanId replacement, @Nullable PlanId current) {
    return new ArrayList<>(
        List.of(
            "%-11s %s  %s".formatted("replaced", id, label),
            describeReplacement(replacement, current)));
  }

  static List<String> describeListed(ListedPlan listed) {
    String label = formatLabel(listed.operator(), listed.reference());
    List<String> lines =
        listed.replacedBy() == null
            ? describeVerdict(listed.id(), label, listed.status(), listed.conflict())
            : describeInactive(listed.id(), label, listed.replacedBy(), null);
    if (listed.plan() != null) {
      lines.addAll(describeContent(listed.plan()));
    }
    return lines;
  }

  /** An active emergency's answer lacks {@code closed} if the node could not read it in time. */
  static List<String> describeCrossedClosures(Plan plan, SubmitAnswer answer) {
    if (answer.closed() instanceof List<ClosedArea> closed) {
      return closed.stream().map(closure -> "  CROSSES " + describeClosure(closure)).toList();
    }
    return plan.isEmergency()
            && !plan.reservations().isEmpty()
            && Boolean.TRUE.equals(answer.active())
        ? List.of("  MAY CROSS closures that were not read in time; 'skyway clearance' lists them")
        : List.of();
  }

  static String describeClosure(ClosedArea area) {
    return "CLOSED: layers %s of %d cell(s) from %s to %s by %s  %s"
        .formatted(
            area.layers(),
            area.cells().size(),
            area.start(),
            area.end(),
            area.plan(),
            area.reason())
        .strip();
  }

  static String formatLabel(@Nullable String operator, @Nullable String reference) {
    return operator == null ? "" : operator + "/" + reference;
  }

  static List<String> describeContent(Plan plan) {
    List<String> lines = new ArrayList<>();
    Window window = plan.findEnclosingWindow();
    if (window != null) {
      lines.add(
          "  from %s to %s%s"
              .formatted(
                  Rfc3339.formatTime(window.startNanos()),
                  window.isOpenEnded() ? "its cancellation" : Rfc3339.formatTime(window.endNanos()),
                  plan.isEmergency() ? ", emergency" : ""));
    }
    if (!plan.reservations().isEmpty()) {
      lines.add(
          "  reserves %d unit(s) in %d cell(s)"
              .formatted(
                  plan.units(),
                  plan.reservations().stream()
                      .flatMapToLong(reservation -> reservation.cells().stream())
                      .distinct()
                      .count()));
    }
    plan.constraints().stream()
        .collect(
            Collectors.groupingBy(
                constraint ->
                    describeConstraint(constraint)
                        + describePermits(Closures.getPermits(constraint))
                        + describeTerms(constraint.terms()),
                TreeMap::new,
                Collectors.counting()))
        .forEach((text, count) ->
            lines.add("  " + text + (count == 1 ? "" : " (%d times)".formatted(count))));
    lines.addAll(describeAircraft(plan.options().aircraft()));
    if (plan.isContingency()) {
      lines.add("  CONTINGENCY of flight " + plan.options().contingencyFor());
    }
    plan.replaces().forEach(target -> lines.add("  replaces " + target));
    return lines;
  }

  static String formatCellCenter(String cell) {
    LatLng center = Cells.H3.cellToLatLng(cell);
    return String.format(Locale.ROOT, "%.5f,%.5f", center.lat, center.lng);
  }

  private static String describeConstraint(Constraint constraint) {
    return switch (constraint) {
      case Constraint.Freeze freeze when freeze.layerMask() != Constraint.Freeze.ALL_LAYERS ->
          "freezes layers %s of %d cell(s)"
              .formatted(BitSet.valueOf(new long[] {freeze.layerMask()}), freeze.cells().size());
      case Constraint.Freeze freeze -> "freezes %d cell(s)".formatted(freeze.cells().size());
      case Constraint.CapacityCap cap ->
          "caps layers %s of %d cell(s) at %d unit(s)"
              .formatted(
                  BitSet.valueOf(new long[] {cap.layerMask()}), cap.cells().size(), cap.limit());
      case Constraint.NoiseCap cap ->
          "caps the noise of %d cell(s) at %d dB".formatted(cap.cells().size(), cap.limitDb());
      case Constraint.CorridorConstraint corridor ->
          "%s %d of the corridors %s"
              .formatted(
                  corridor.isClosure() ? "closes" : "keeps open",
                  corridor.atLeast(),
                  corridor.corridors());
    };
  }

  /** Returns one line, or none. Control characters could forge further lines. */
  static List<String> describeAircraft(@Nullable Aircraft aircraft) {
    return aircraft == null
        ? List.of()
        : List.of(
            "  aircraft \"%s\", contact \"%s\""
                .formatted(aircraft.id(), aircraft.contact())
                .replaceAll("\\p{Cc}", "?"));
  }

  private static String describePermits(Permits permits) {
    return (permits.bindsEmergencies() ? ", also for emergencies" : "")
        + (permits.exemptOperators().isEmpty() ? "" : ", except for " + permits.exemptOperators());
  }

  private static String describeTerms(Constraint.Terms terms) {
    WeeklySchedule schedule = terms.schedule();
    return (schedule == null
            ? ""
            : " in %d weekly period(s) of time zone %s"
                .formatted(schedule.periods().size(), schedule.timeZone()))
        + (terms.reason().isEmpty() ? "" : ", reason: " + terms.reason());
  }

  private static String describeConflict(ConflictAnswer conflict) {
    String location =
        conflict.cell() == null
            ? ""
            : "cell %s (%s)".formatted(conflict.cell(), formatCellCenter(conflict.cell()));
    return switch (conflict.rule()) {
      case TARGET_INACTIVE ->
          "target_inactive: %s was not admitted, or is already replaced"
              .formatted(conflict.target());
      case CAPACITY ->
          "capacity: layer %d of %s is full at %s"
              .formatted(conflict.layer(), location, conflict.slotStart());
      case NOISE ->
          "noise: %s would exceed its noise cap at %s".formatted(location, conflict.slotStart());
      case FREEZE -> "freeze: %s is frozen at %s".formatted(location, conflict.slotStart());
      case CORRIDOR ->
          "corridor: the constraints of network %s cannot all hold at %s"
              .formatted(conflict.network(), conflict.slotStart());
    };
  }
}
