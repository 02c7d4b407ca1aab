package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Decides open attempts of one generation as a region that hears nothing more would. Each partition
 * votes only on committed parts at known positions, so every verdict is the old cluster's.
 */
final class GenerationReplay {
  private static final int PLANS_PER_STEP = 1024;

  private static final class Tally {
    int voteCount;
    Verdict verdict = Verdict.ADMITTED;
    Evidence evidence = Evidence.EMPTY;
  }

  private final Layout layout;
  private final List<OpenAttempt> attempts;
  private final RetainedPlans plans;
  private final Map<Integer, ReplayedPartition> partitionsById = new TreeMap<>();
  private final Queue<ReplayedPartition.Vote> votes = new ArrayDeque<>();
  private final Map<OpenAttempt, Tally> tallyByAttempt = new HashMap<>();

  /** {@code attempts} is not empty, and in position order. */
  GenerationReplay(
      Layout layout, List<OpenAttempt> attempts, Coverage coverage, RetainedPlans plans) {
    this.layout = layout;
    this.attempts = attempts;
    this.plans = plans;
    for (OpenAttempt attempt : attempts.reversed()) {
      long lastPosition = Math.min(attempt.position, coverage.getInterval(layout).through());
      for (int partition : listPartitions(attempt)) {
        partitionsById.computeIfAbsent(
            partition,
            _ ->
                new ReplayedPartition(
                    new EngineConfig(
                        layout.airspace(), layout.shardMap(), partition, /* streamCount= */ 1),
                    Math.min(lastPosition, coverage.getPartitionPosition(layout, partition)),
                    plans,
                    votes));
      }
    }
  }

  /** Adds the plans that it can decide to the retained ones. */
  void decideAttempts() {
    // An engine orders its attempts itself, and indexes none above its watermark.
    for (OpenAttempt attempt : attempts) {
      for (int partition : listPartitions(attempt)) {
        getPartition(partition)
            .addAttempt(
                attempt,
                attempt.committedShards.get(layout.shardMap().getPartitionShard(partition)));
      }
    }
    int planCount = 0;
    for (DecidedPlan plan : plans.listPlans(attempts.getLast().position)) {
      for (int id :
          layout.shardMap().listPartitions(plans.listZones(plan.plan(), layout.airspace()))) {
        if (partitionsById.get(id) instanceof ReplayedPartition partition) {
          partition.addPlan(plan);
        }
      }
      if (++planCount % PLANS_PER_STEP == 0) {
        evaluateThrough(plan.position());
      }
    }
    // A step of an engine may end before it has evaluated all shared attempts that were woken.
    int idleStepCount = 0;
    while (idleStepCount <= attempts.size()) {
      idleStepCount = evaluateThrough(Long.MAX_VALUE) ? 0 : idleStepCount + 1;
    }
  }

  /** Returns whether any partition voted. */
  private boolean evaluateThrough(long position) {
    partitionsById.values().forEach(partition -> partition.evaluateThrough(position));
    boolean hasVotes = !votes.isEmpty();
    while (!votes.isEmpty()) {
      countVote(votes.remove());
    }
    return hasVotes;
  }

  private void countVote(ReplayedPartition.Vote vote) {
    OpenAttempt attempt = vote.attempt();
    Tally tally = tallyByAttempt.computeIfAbsent(attempt, _ -> new Tally());
    if (vote.verdict() != null) {
      tally.voteCount++;
      tally.verdict = tally.verdict.combineVotes(vote.verdict());
      tally.evidence = tally.evidence.combineEvidence(vote.evidence());
    }
    if (tally.voteCount == listPartitions(attempt).length) {
      plans.addPlan(
          new DecidedPlan(attempt.payload.plan(), attempt.position, tally.verdict, tally.evidence));
      updateEngines(
          attempt,
          (engine, handle) -> engine.resolveAttempt(handle, tally.verdict, tally.evidence));
    } else if (!Verdict.ADMITTED.equals(vote.verdict())) {
      updateEngines(attempt, Engine::markInadmissible);
    }
  }

  private void updateEngines(OpenAttempt attempt, BiConsumer<Engine, Attempt> update) {
    for (int partition : listPartitions(attempt)) {
      getPartition(partition).updateAttempt(attempt, update);
    }
  }

  private int[] listPartitions(OpenAttempt attempt) {
    return layout.shardMap().listPartitions(attempt.payload.zones());
  }

  private ReplayedPartition getPartition(int id) {
    return Objects.requireNonNull(partitionsById.get(id));
  }
}
