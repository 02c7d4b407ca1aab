package com.nightjar.skyway.solver;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.List;

/** Decides plans with the serial rule at positions 1, 2, 3 and so on. */
public final class TestHistory {
  private final Airspace airspace;
  private final SerialRule serialRule;
  private final List<DecidedPlan> plans = new ArrayList<>();

  public TestHistory(Airspace airspace) {
    this.airspace = airspace;
    this.serialRule = new SerialRule(airspace);
  }

  public DecidedPlan addPlan(Plan plan) {
    EncodedPlan encoded = PlanCodec.encodeSavedPlan(plan, airspace);
    long position = plans.size() + 1L;
    Verdict verdict = serialRule.applyPlan(encoded, position);
    Evidence evidence = new Evidence(Evidence.Path.RESIDUE, position - 1, 0);
    plans.add(new DecidedPlan(encoded, position, verdict, evidence));
    return plans.getLast();
  }

  public SerialRule getSerialRule() {
    return serialRule;
  }

  public List<DecidedPlan> listPlans() {
    return List.copyOf(plans);
  }
}
