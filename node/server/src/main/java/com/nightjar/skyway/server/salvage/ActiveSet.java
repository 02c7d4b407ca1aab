package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.DryRun;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.engine.EngineListener;
import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.solver.SerialRule;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A growing set of plans that fit together under the last configuration. Targets and freezes are
 * ignored, because they restrict only the order of admissions.
 */
final class ActiveSet implements EngineListener, PlanHistory {
  private static final int[] UNKNOWN_ZONES = {};

  private final Airspace airspace;
  private final List<DecidedPlan> changes;

  private final Engine engine;

  private long position;
  private @Nullable Verdict lastVerdict;

  ActiveSet(Airspace airspace, List<DecidedPlan> changes, long startPosition) {
    this.airspace = airspace;
    this.changes = changes;
    position = startPosition;
    engine =
        Engines.createEngine(
            new EngineConfig(airspace, ShardMap.createHashed(1, airspace), 0, /* streamCount= */ 1),
            this,
            this);
    // An attempt that never commits keeps the engine from evicting the old slots of long plans. An
    // overload there could make the verdict of an amendment depend on the time of that eviction.
    engine.addAttempt(
        Positions.ORIGIN + 1,
        PlanCodec.encodePlan(Salvage.createCancellation(PlanId.REDACTED), airspace),
        UNKNOWN_ZONES,
        /* isShared= */ false);
  }

  /** Adds {@code plan} if the result is admitted. No id may be passed twice. */
  Verdict addPlan(EncodedPlan plan) {
    EncodedPlan effects = selectEffects(plan);
    if (effects == null) {
      return Verdict.ADMITTED;
    }
    position++;
    lastVerdict = null;
    engine.commitAttempt(
        engine.addAttempt(position, effects, UNKNOWN_ZONES, /* isShared= */ false));
    engine.advanceWatermark(0, position);
    engine.evaluateAttempts();
    return Objects.requireNonNull(lastVerdict);
  }

  /** Returns what {@link #addPlan} would, and changes nothing. */
  Verdict checkPlan(EncodedPlan plan) {
    EncodedPlan effects = selectEffects(plan);
    if (effects == null) {
      return Verdict.ADMITTED;
    }
    DryRun check = engine.startDryRun(effects, position);
    Verdict verdict = null;
    while (verdict == null) {
      verdict = check.runSlice();
    }
    return verdict;
  }

  @Override
  public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {}

  @Override
  public void onInadmissible(Attempt attempt) {}

  @Override
  public void onDecided(Attempt attempt, DecidedPlan plan) {
    lastVerdict = plan.verdict();
  }

  @Override
  public void onDropped(Attempt attempt) {}

  @Override
  public void onApplied(DecidedPlan plan) {}

  /** No plan is ever applied. */
  @Override
  public @Nullable DecidedPlan findPlanById(PlanId id) {
    return null;
  }

  @Override
  public @Nullable DecidedPlan findPlanAtPosition(long planPosition) {
    return null;
  }

  @Override
  public @Nullable Replacement findReplacement(PlanId target) {
    return null;
  }

  @Override
  public List<DecidedPlan> listChanges() {
    return changes;
  }

  /**
   * Returns the plan, under its own id, without targets and freezes, or null if nothing remains.
   */
  private @Nullable EncodedPlan selectEffects(EncodedPlan encoded) {
    Plan plan = encoded.decodePlan();
    Plan effects = SerialRule.selectStateEffects(plan);
    if (effects.findEnclosingWindow() == null) {
      return null;
    }
    return effects.equals(plan)
        ? encoded
        : new EncodedPlan(encoded.id(), PlanCodec.encodeSavedPlan(effects, airspace).content());
  }
}
