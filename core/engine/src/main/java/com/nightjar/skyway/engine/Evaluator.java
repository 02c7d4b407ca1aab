package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleEdit;
import java.util.function.Supplier;

/** Runs the rules of one evaluation in {@link Conflict#REPORT_ORDER}. */
final class Evaluator {
  static final int ALL_RULES = -1;

  private static final Rule[] RULES = Rule.values();

  private final EngineConfig config;
  private final ResourceIndex resources;
  private final Capacities capacities;
  private final ChangeLog changes;
  private final RuleCertificates certificates;
  private final LoadGuard guard;
  private final CorridorRuleCheck corridorCheck;

  Evaluator(
      EngineConfig config,
      ResourceIndex resources,
      Capacities capacities,
      ChangeLog changes,
      RuleCertificates certificates,
      LoadGuard guard) {
    this.config = config;
    this.resources = resources;
    this.capacities = capacities;
    this.changes = changes;
    this.certificates = certificates;
    this.guard = guard;
    corridorCheck = new CorridorRuleCheck(resources, certificates);
  }

  /** Evaluates the rules whose bits are set in {@code ruleMask}. The others are known to hold. */
  void evaluateRules(Evaluation evaluation, int ruleMask) {
    ConfigurationChange change = evaluation.footprint.options().change();
    if (change != null) {
      ChangeCheck.checkChange(resources, capacities, changes, certificates, evaluation, change);
      return;
    }
    int remainingRules = ruleMask & -LoadGuard.getRuleBit(evaluation.progress.rule());
    for (Rule rule : RULES) {
      if ((remainingRules & LoadGuard.getRuleBit(rule)) != 0 && !evaluation.isComplete()) {
        switch (rule) {
          case TARGET_INACTIVE -> checkTargets(evaluation);
          case CAPACITY, NOISE, FREEZE ->
              new CellRuleCheck(resources, capacities, guard, certificates, evaluation, rule)
                  .checkRule();
          case CORRIDOR -> checkCorridors(evaluation);
        }
      }
    }
  }

  ViolationScan createViolationScan(RuleEdit edit, Supplier<PlanView> createView) {
    return new ViolationScan(resources, changes, edit, createView);
  }

  private void checkCorridors(Evaluation evaluation) {
    corridorCheck.checkRule(evaluation);
    if (evaluation.getSuspension() == null) {
      RetirementCheck.checkRule(resources.airspace, changes, evaluation);
    }
  }

  /** Only a target's home shard sees all its attempts and replacements, so only it judges. */
  private void checkTargets(Evaluation evaluation) {
    for (PlanId target : evaluation.footprint.targets()) {
      if (!config.isOwnZone(target.getHomeZone()) || evaluation.isComplete()) {
        continue;
      }
      PlanView.Presence presence =
          evaluation.view.getTargetPresence(target, evaluation.targetHandle);
      if (presence == PlanView.Presence.ABSENT) {
        evaluation.reportFailure(() -> Conflict.createTargetInactive(target));
      } else if (presence == PlanView.Presence.POSSIBLE
          && certificates.getPolicy(Rule.TARGET_INACTIVE) != RuleCertificates.Policy.IGNORE) {
        evaluation.reportBlocker(evaluation.view.getBlocker());
      }
    }
  }
}
