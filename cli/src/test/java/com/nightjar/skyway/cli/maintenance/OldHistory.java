package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.solver.SerialRule;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A history that ends now, and whose plans were filed days ago. */
public final class OldHistory implements History {
  private final Airspace airspace;

  private final long nowSeconds = Instant.now().getEpochSecond();
  private final List<DecidedPlan> plans = new ArrayList<>();
  private final SerialRule rule;

  private int endAgeDays;

  public OldHistory() {
    this(new Airspace(AirspaceConfig.DEFAULT));
  }

  OldHistory(Airspace airspace) {
    this.airspace = airspace;
    rule = new SerialRule(airspace);
  }

  /** Makes the history end this long ago. */
  public void setAgeDays(int ageDays) {
    endAgeDays = ageDays;
  }

  public DecidedPlan addPlan(int ageDays, Plan plan) {
    return addPlan(ageDays, PlanCodec.encodePlan(plan, airspace));
  }

  DecidedPlan addPlan(int ageDays, EncodedPlan encoded) {
    long position =
        Math.max(
            Positions.createPosition(createWindow(ageDays).startNanos() / 1000, 0),
            plans.isEmpty() ? 0 : plans.getLast().position() + 1);
    plans.add(
        new DecidedPlan(
            encoded,
            position,
            rule.applyPlan(encoded, position),
            new Evidence(Evidence.Path.RESIDUE, 0, 0)));
    return plans.getLast();
  }

  @Override
  public Airspace getAirspace() {
    return airspace;
  }

  @Override
  public long getThrough() {
    return Positions.createPosition(createWindow(endAgeDays).startNanos() / 1000, 0);
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    StateSummary summary = StateSummary.EMPTY;
    for (DecidedPlan plan : plans) {
      visitor.visitPlan(plan);
      summary = summary.addPlan(plan, plan.plan().decodePlan().replaces());
    }
    return summary;
  }

  public Window createWindow(int ageDays) {
    long startSeconds = nowSeconds - 86_400L * ageDays;
    return Window.ofSeconds(startSeconds, startSeconds + 60);
  }
}
