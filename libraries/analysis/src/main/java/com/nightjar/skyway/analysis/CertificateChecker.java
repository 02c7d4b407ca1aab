package com.nightjar.skyway.analysis;

import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.SerialRule;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Re-checks instance certificates against the serial rule, without the engine's code. */
public final class CertificateChecker {
  private final SerialRule serialRule;

  /** The caller applies each plan to {@code serialRule} after checking its certificate. */
  public CertificateChecker(SerialRule serialRule) {
    this.serialRule = serialRule;
  }

  /**
   * Returns why the certificate of the next plan is invalid, or null if it is valid or {@code
   * evidence} is not a certificate.
   */
  public @Nullable String findDefect(Plan plan, long position, Evidence evidence) {
    if (!evidence.path().hasPassedGuard()) {
      return null;
    }
    if (evidence.path() == Evidence.Path.CERTIFIED
        && (!plan.replaces().isEmpty()
            || plan.constraints().stream().anyMatch(Constraint.Freeze.class::isInstance))) {
      return "the plan is certified, but a freeze or a release does not commute with every plan";
    }
    String frontier = Positions.formatPosition(evidence.frontier());
    if (evidence.frontier() >= position) {
      return "frontier %s is not below position %s"
          .formatted(frontier, Positions.formatPosition(position));
    }
    Plan guardedPart = selectGuardedPart(plan, position);
    Verdict verdict = serialRule.checkPlan(guardedPart, evidence.frontier());
    if (verdict.status() != Status.ADMITTED) {
      Conflict conflict = verdict.conflict();
      return "in the worst case above frontier %s the plan is %s%s"
          .formatted(
              frontier,
              verdict.status().getApiName(),
              conflict == null ? "" : " by rule " + conflict.rule().getApiName());
    }
    long peakUnits = serialRule.getPeakUnits(guardedPart, evidence.frontier());
    if (peakUnits > evidence.worstCaseUnits()) {
      return "worst_case_units is %d, but a triple holds %d in the worst case above frontier %s"
          .formatted(evidence.worstCaseUnits(), peakUnits, frontier);
    }
    long maxCapacity = serialRule.getRules().getMaxCapacity(plan, position);
    if (evidence.worstCaseUnits() > maxCapacity) {
      return "worst_case_units is %d, expected at most the capacity %d"
          .formatted(evidence.worstCaseUnits(), maxCapacity);
    }
    return null;
  }

  /**
   * Omits the slots over an hour old. The guard may not see them, and the plan's targets hold them.
   */
  static Plan selectGuardedPart(Plan plan, long position) {
    long startNanos =
        TimeUnit.MICROSECONDS.toNanos(Positions.getMicros(position))
            - TimeUnit.SECONDS.toNanos(PlanValidator.MAX_PAST_SECONDS);
    return plan.withEffects(
        Amendments.clipReservations(plan.reservations(), Window.createOpenEnded(startNanos)),
        plan.constraints(),
        plan.replaces());
  }
}
