package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.engine.EngineListener;
import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;

/**
 * Stops the node before it reports or stores a quarantine that may replace a verdict of 0.1.0. That
 * release had no limit on its search, and its disks do not show whether the search had finished.
 */
record Format1QuarantineGuard(EngineListener listener) implements EngineListener {
  // Unset by default, because a listed plan's verdict may change. It lets the node start, so set it
  // after telling the plan's operator. See journal/bug-format-1-after-upgrade.md.
  private static final String ACCEPTED_IDS_VARIABLE = "SKYWAY_ACCEPT_QUARANTINE";

  /** Guards only an airspace in which a search can reach the limit. */
  static Engine createEngine(EngineConfig config, PlanHistory history, EngineListener listener) {
    boolean hasLargeComponents =
        RuleVersion.V1.getMaxLinkedCorridors(config.airspace())
            > Airspace.MAX_LINKED_CORRIDOR_COUNT;
    return Engines.createEngine(
        config, history, hasLargeComponents ? new Format1QuarantineGuard(listener) : listener);
  }

  @Override
  public void onDecided(Attempt attempt, DecidedPlan plan) {
    if (plan.verdict().status() == Status.QUARANTINED
        && PlanCodec.decodeOptions(plan.plan().content()).ruleVersion() == RuleVersion.V1
        && !System.getenv()
            .getOrDefault(ACCEPTED_IDS_VARIABLE, "")
            .contains(plan.getId().toString())) {
      throw new IllegalStateException(
          "plan %s of operator \"%s\" would be quarantined, but 0.1.0 may have reported another verdict without storing it; start 0.1.0 on a copy of the data from before the upgrade and stop it with SIGTERM, or tell the operator and add the id to %s"
              .formatted(
                  plan.getId(),
                  PlanCodec.decodeOperator(plan.plan().content()),
                  ACCEPTED_IDS_VARIABLE));
    }
    listener.onDecided(attempt, plan);
  }

  @Override
  public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {
    listener.onVote(attempt, vote, evidence);
  }

  @Override
  public void onConditionalVote(
      Attempt attempt, Attempt blocker, Verdict voteIfAdmitted, Verdict voteOtherwise) {
    listener.onConditionalVote(attempt, blocker, voteIfAdmitted, voteOtherwise);
  }

  @Override
  public void onInadmissible(Attempt attempt) {
    listener.onInadmissible(attempt);
  }

  @Override
  public long getDecisionDelayMillis(Attempt attempt) {
    return listener.getDecisionDelayMillis(attempt);
  }

  @Override
  public void onDropped(Attempt attempt) {
    listener.onDropped(attempt);
  }

  @Override
  public void onDeferred(Attempt attempt) {
    listener.onDeferred(attempt);
  }

  @Override
  public void onApplied(DecidedPlan plan) {
    listener.onApplied(plan);
  }

  @Override
  public void onAppliedLate(Attempt attempt, DecidedPlan plan) {
    listener.onAppliedLate(attempt, plan);
  }
}
