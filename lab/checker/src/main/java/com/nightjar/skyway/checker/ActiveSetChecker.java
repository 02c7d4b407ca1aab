package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.SerialRule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Checks that the plans which are live after a salvage fit together. Their verdicts cannot be
 * replayed.
 */
final class ActiveSetChecker {
  private ActiveSetChecker() {}

  static void checkActivePlans(
      Airspace airspace,
      List<DecidedPlan> plans,
      List<DecidedPlan> admittedChanges,
      long through,
      Findings findings) {
    SerialRule rule = new SerialRule(airspace);
    admittedChanges.stream()
        .filter(change -> change.position() <= through)
        .forEachOrdered(change ->
            rule.assumeAdmitted(change.getId(), change.plan().decodePlan(), change.position()));
    long position = through;
    for (Map.Entry<PlanId, Plan> entry : listLivePlans(plans, through).entrySet()) {
      Verdict verdict =
          rule.applyPlan(
              entry.getKey(), SerialRule.selectStateEffects(entry.getValue()), ++position);
      if (verdict.status() != Status.ADMITTED) {
        findings.addViolation(
            Violation.WRONG_VERDICT,
            "plan %s is active after a salvage, but does not fit: %s"
                .formatted(entry.getKey(), verdict));
      }
    }
    findings.addCoverage("plans that are live after a salvage", position - through);
  }

  private static Map<PlanId, Plan> listLivePlans(List<DecidedPlan> plans, long through) {
    long minEndSeconds =
        TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(through))
            - PlanValidator.MAX_PAST_SECONDS;
    Map<PlanId, Plan> plansById = new LinkedHashMap<>();
    for (DecidedPlan listed : plans) {
      if (listed.position() <= through && listed.verdict().status() == Status.ADMITTED) {
        Plan plan = listed.plan().decodePlan();
        plan.replaces().forEach(plansById::remove);
        if (plan.findEnclosingWindow() instanceof Window window
            && window.getEndSeconds() >= minEndSeconds) {
          plansById.put(listed.getId(), plan);
        }
      }
    }
    return plansById;
  }
}
