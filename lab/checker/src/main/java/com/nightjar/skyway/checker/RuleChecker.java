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
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.solver.SerialRule;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays one component, and checks its ids, verdicts, conflicts, certificates and reads. */
final class RuleChecker {
  private final Airspace airspace;
  private final Predicate<PlanId> isMissing;
  private final List<PositionInterval> salvagedIntervals;
  private final Findings findings;
  private final SerialRule rule;
  private final CertificateChecker certificateChecker;

  RuleChecker(
      Airspace airspace,
      Predicate<PlanId> isMissing,
      List<PositionInterval> salvagedIntervals,
      Findings findings) {
    this.salvagedIntervals = salvagedIntervals;
    this.isMissing = isMissing;
    this.airspace = airspace;
    this.findings = findings;
    rule = new SerialRule(airspace);
    certificateChecker = new CertificateChecker(rule);
  }

  /** An admitted change concerns every component, and must be admitted in each. */
  void checkComponent(ComponentSplitter.Component component, List<DecidedPlan> admittedChanges) {
    Stream.concat(
            component.plans().stream().filter(plan -> !plan.isAdmittedChange()),
            admittedChanges.stream())
        .sorted(Comparator.comparingLong(DecidedPlan::position))
        .forEachOrdered(listed -> checkPlan(listed, listed.plan().decodePlan()));
    for (PositionInterval interval : salvagedIntervals) {
      ActiveSetChecker.checkActivePlans(
          airspace, component.plans(), admittedChanges, interval.through(), findings);
    }
    component.reads().forEach(this::checkRead);
    recordCoverage(component.plans(), component.reads().size());
  }

  private void recordCoverage(List<DecidedPlan> plans, int readCount) {
    findings.addCoverage("occupancy reads", readCount);
    findings.addCoverage(
        "conflicts", plans.stream().filter(plan -> plan.verdict().conflict() != null).count());
    findings.addCoverage(
        "instance certificates",
        plans.stream().filter(plan -> plan.evidence().path().hasPassedGuard()).count());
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
      if (isMissing.test(dependency)) {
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
    Verdict expected = rule.applyPlan(listed.getId(), plan, listed.position());
    if (expected.status() != listed.verdict().status()) {
      reportDefect(
          Violation.WRONG_VERDICT,
          listed,
          "it is %s, expected %s".formatted(listed.verdict().status().getApiName(), expected));
    } else if (conflictDefect != null) {
      reportDefect(Violation.INVALID_CONFLICT, listed, conflictDefect);
    } else if (certificateDefect != null) {
      reportDefect(Violation.INVALID_CERTIFICATE, listed, certificateDefect);
    } else if (expected.status() == Status.ADMITTED
        && listed.evidence().path() == Evidence.Path.INADMISSIBLE) {
      reportDefect(
          Violation.INVALID_CERTIFICATE, listed, "it is admitted, but its path is INADMISSIBLE");
    }
  }

  private void assumeVerdict(DecidedPlan listed, Plan plan) {
    if (listed.verdict().status() == Status.ADMITTED) {
      rule.assumeAdmitted(listed.getId(), plan, listed.position());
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
        new HashSet<>(rule.readOccupancy(read.cells(), read.window(), read.through()));
    Set<OccupancyEntry> actual = new HashSet<>(read.entries());
    if (!actual.equals(expected) || actual.size() != read.entries().size()) {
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

  private void reportDefect(Violation violation, DecidedPlan plan, String defect) {
    findings.addViolation(
        violation,
        "plan %s at %s: %s"
            .formatted(plan.getId(), Positions.formatPosition(plan.position()), defect));
  }
}
