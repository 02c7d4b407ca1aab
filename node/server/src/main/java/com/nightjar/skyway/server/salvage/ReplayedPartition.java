package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.engine.EngineListener;
import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanHistory;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The engine of one partition in a {@link GenerationReplay}, and its view of the history. */
final class ReplayedPartition implements EngineListener, PlanHistory {
  /**
   * A vote on {@code attempt}. Without a verdict, it says only that the attempt is inadmissible.
   */
  record Vote(OpenAttempt attempt, @Nullable Verdict verdict, Evidence evidence) {}

  private static final int[] UNKNOWN_ZONES = {};

  private final RetainedPlans plans;
  private final Queue<Vote> votes;
  private final long closedPosition;
  private final Engine engine;
  private final Map<OpenAttempt, Attempt> handleByAttempt = new HashMap<>();
  private final Map<Attempt, OpenAttempt> attemptByHandle = new HashMap<>();
  private long appliedPosition = Positions.ORIGIN;

  /** The partition may lack plans above {@code closedPosition}, so it judges nothing there. */
  ReplayedPartition(
      EngineConfig config, long closedPosition, RetainedPlans plans, Queue<Vote> votes) {
    this.closedPosition = closedPosition;
    this.plans = plans;
    this.votes = votes;
    engine = Engines.createEngine(config, this, this);
  }

  void addPlan(DecidedPlan plan) {
    if (plan.position() <= closedPosition) {
      engine.resolveAttempt(
          engine.addAttempt(plan.position(), plan.plan(), UNKNOWN_ZONES, /* isShared= */ true),
          plan.verdict(),
          plan.evidence());
    }
  }

  void addAttempt(OpenAttempt attempt, boolean isCommitted) {
    if (attempt.position <= closedPosition) {
      Attempt handle =
          engine.addAttempt(
              attempt.position,
              attempt.payload.plan(),
              attempt.payload.zones(),
              /* isShared= */ true);
      handleByAttempt.put(attempt, handle);
      attemptByHandle.put(handle, attempt);
      if (isCommitted) {
        engine.commitAttempt(handle);
      }
    }
  }

  /** Runs {@code update} if the engine has {@code attempt}. */
  void updateAttempt(OpenAttempt attempt, BiConsumer<Engine, Attempt> update) {
    if (handleByAttempt.get(attempt) instanceof Attempt handle) {
      update.accept(engine, handle);
    }
  }

  /** Evaluates, once everything at or below {@code position} has been added. */
  void evaluateThrough(long position) {
    engine.advanceWatermark(0, Math.min(position, closedPosition));
    engine.evaluateAttempts();
  }

  @Override
  public void onVote(Attempt handle, Verdict vote, Evidence evidence) {
    votes.add(new Vote(Objects.requireNonNull(attemptByHandle.get(handle)), vote, evidence));
  }

  @Override
  public void onInadmissible(Attempt handle) {
    votes.add(new Vote(Objects.requireNonNull(attemptByHandle.get(handle)), null, Evidence.EMPTY));
  }

  @Override
  public void onDecided(Attempt handle, DecidedPlan plan) {}

  @Override
  public void onDropped(Attempt handle) {}

  @Override
  public void onApplied(DecidedPlan plan) {
    appliedPosition = plan.position();
  }

  @Override
  public @Nullable DecidedPlan findPlanById(PlanId id) {
    DecidedPlan plan = plans.findPlanById(id);
    return plan != null && plan.position() <= appliedPosition ? plan : null;
  }

  @Override
  public @Nullable DecidedPlan findPlanAtPosition(long position) {
    return position <= appliedPosition ? plans.findPlanAtPosition(position) : null;
  }

  @Override
  public @Nullable Replacement findReplacement(PlanId target) {
    Replacement replacement = plans.findReplacement(target);
    return replacement != null && replacement.position() <= appliedPosition ? replacement : null;
  }

  @Override
  public List<DecidedPlan> listChanges() {
    return plans.listChanges().stream().filter(plan -> plan.position() <= appliedPosition).toList();
  }
}
