package com.nightjar.skyway.checker;

import com.nightjar.skyway.analysis.CertificateChecker;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.solver.SerialRule;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays one slice, and checks its ids, verdicts, conflicts, certificates and reads. */
final class RuleChecker {
  private final Airspace airspace;
  private final Slice slice;
  private final Predicate<PlanId> isListed;
  private final List<PositionInterval> salvagedIntervals;
  private final Findings findings;
  private final SerialRule rule;
  private final CertificateChecker certificateChecker;
  private final Set<PlanId> confirmedQuarantines = new HashSet<>();

  RuleChecker(
      Airspace airspace,
      Slice slice,
      Predicate<PlanId> isListed,
      List<PositionInterval> salvagedIntervals,
      Findings findings) {
    this.salvagedIntervals = salvagedIntervals;
    this.slice = slice;
    this.isListed = isListed;
    this.airspace = airspace;
    this.findings = findings;
    rule =
        new SerialRule(
            airspace,
            location ->
                slice.containsLocation(Zones.getCellZone(location.cell()), location.slot()));
    certificateChecker = new CertificateChecker(rule);
  }

  /**
   * Returns the quarantined plans whose verdict this slice confirms or must assume. An admitted
   * change concerns every slice, and must be admitted in each.
   */
  Set<PlanId> checkSlice(List<DecidedPlan> admittedChanges) {
    Stream.concat(
            slice.plans().stream().filter(plan -> !plan.isAdmittedChange() && isJudged(plan)),
            admittedChanges.stream())
        .sorted(Comparator.comparingLong(DecidedPlan::position))
        .forEachOrdered(listed -> checkPlan(listed, listed.plan().decodePlan()));
    for (PositionInterval interval : salvagedIntervals) {
      ActiveSetChecker.checkActivePlans(
          airspace, slice.plans(), admittedChanges, interval.through(), findings);
    }
    slice.reads().forEach(this::checkRead);
    return confirmedQuarantines;
  }

  private boolean isJudged(DecidedPlan listed) {
    Conflict conflict = listed.verdict().conflict();
    return conflict == null
        || conflict.rule() == Rule.TARGET_INACTIVE
        || slice.containsLocation(Slice.getZone(conflict), conflict.slot());
  }

  private void checkPlan(DecidedPlan listed, Plan plan) {
    if (!PlanCodec.matchesId(plan, listed.getId(), airspace)) {
      reportDefect(Violation.WRONG_LISTING, listed, "the id is not that of the listed content");
    }
    if (salvagedIntervals.stream()
        .anyMatch(interval -> interval.containsPosition(listed.position()))) {
      assumeVerdict(listed, plan);
      return;
    }
    Conflict conflict = listed.verdict().conflict();
    for (PlanId dependency : conflict == null ? plan.replaces() : conflict.core()) {
      // A member of a core that another part lists is not at the conflict's location.
      if (!isListed.test(dependency)
          && (conflict == null || slice.isOwnZone().test(dependency.getHomeZone()))) {
        reportDefect(
            Violation.LOST_PLAN,
            listed,
            "its verdict cannot be checked, because it rests on the unlisted plan " + dependency);
        assumeVerdict(listed, plan);
        return;
      }
    }
    String conflictDefect =
        conflict == null ? null : findConflictDefect(plan, listed.position(), conflict);
    String certificateDefect =
        certificateChecker.findDefect(plan, listed.position(), listed.evidence());
    Status status = listed.verdict().status();
    Verdict expected =
        status == Status.ADMITTED
            ? rule.applyPlan(listed.getId(), plan, listed.position())
            : rule.checkPlan(plan, listed.position() - 1);
    if (status == Status.QUARANTINED && expected.status() != Status.ADMITTED) {
      confirmedQuarantines.add(listed.getId());
    }
    // The component that is over the limit may be in another slice.
    if (expected.status() != status
        && (status != Status.QUARANTINED || expected.status() == Status.EXCLUDED)) {
      reportDefect(
          Violation.WRONG_VERDICT,
          listed,
          "it is %s, expected %s".formatted(status.getApiName(), expected));
    } else if (conflictDefect != null) {
      reportDefect(Violation.INVALID_CONFLICT, listed, conflictDefect);
    } else if (certificateDefect != null) {
      reportDefect(Violation.INVALID_CERTIFICATE, listed, certificateDefect);
    } else if (status == Status.ADMITTED
        && listed.evidence().path() == Evidence.Path.INADMISSIBLE) {
      reportDefect(
          Violation.INVALID_CERTIFICATE, listed, "it is admitted, but its path is INADMISSIBLE");
    }
  }

  private void assumeVerdict(DecidedPlan listed, Plan plan) {
    if (listed.verdict().status() == Status.ADMITTED) {
      rule.assumeAdmitted(listed.getId(), plan, listed.position());
    } else if (listed.verdict().status() == Status.QUARANTINED) {
      confirmedQuarantines.add(listed.getId());
    }
  }

  private @Nullable String findConflictDefect(Plan plan, long position, Conflict conflict) {
    if (plan.options().change() == null) {
      return rule.findConflictDefect(plan, conflict);
    }
    Conflict expected = rule.checkPlan(plan, position - 1).conflict();
    return conflict.equals(expected)
        ? null
        : "the conflict is %s, expected %s".formatted(conflict, expected);
  }

  private void checkRead(HistoryEntry.Read read) {
    Set<OccupancyEntry> expected =
        rule.readOccupancy(read.cells(), read.window(), read.through()).stream()
            .filter(this::isInSlice)
            .collect(Collectors.toSet());
    List<OccupancyEntry> entries =
        read.entries().stream()
            .filter(entry -> isInSlice(entry) || !isRequested(entry, read))
            .toList();
    Set<OccupancyEntry> actual = new HashSet<>(entries);
    if (!actual.equals(expected) || actual.size() != entries.size()) {
      findings.addViolation(
          Violation.WRONG_OCCUPANCY,
          "a read through %s with %d entries lacks %s and wrongly has %s"
              .formatted(
                  Positions.formatPosition(read.through()),
                  read.entries().size(),
                  expected.stream().filter(entry -> !actual.contains(entry)).limit(2).toList(),
                  actual.stream().filter(entry -> !expected.contains(entry)).limit(2).toList()));
    }
  }

  private boolean isInSlice(OccupancyEntry entry) {
    return slice.containsLocation(Zones.getCellZone(entry.cell()), entry.slot());
  }

  private boolean isRequested(OccupancyEntry entry, HistoryEntry.Read read) {
    return read.cells().contains(entry.cell())
        && entry.slot() >= airspace.getStartSlot(read.window())
        && entry.slot() < airspace.getEndSlot(read.window());
  }

  private void reportDefect(Violation violation, DecidedPlan plan, String defect) {
    findings.addViolation(
        violation,
        "plan %s at %s: %s"
            .formatted(plan.getId(), Positions.formatPosition(plan.position()), defect));
  }
}
