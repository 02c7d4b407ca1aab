package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import java.util.Arrays;
import java.util.OptionalInt;

/** Proposes a pending plan to the sequencer, and again when its attempt is lost. */
final class ProposalRetrier {
  /** A proposal that has not come back as an entry by then is presumed lost. */
  static final long RETRY_INTERVAL_MICROS = 300_000;

  private static final long REFUSED_RETRY_DELAY_MICROS = 10_000;
  private static final long DISTANT_PAST_MICROS = Long.MIN_VALUE / 2;
  private static final int MAX_FORWARD_COUNT = 2;
  private static final int[] NO_NODES = {};

  private final ShardMap shardMap;
  private final NodeEnvironment environment;
  private final Engine engine;
  private final ShardDirectory directory;
  private final Counters counters;

  ProposalRetrier(
      ShardMap shardMap,
      NodeEnvironment environment,
      Engine engine,
      ShardDirectory directory,
      Counters counters) {
    this.shardMap = shardMap;
    this.environment = environment;
    this.engine = engine;
    this.directory = directory;
    this.counters = counters;
  }

  /** Refuses a plan that would stay undecided until one of its shards returns. */
  void requireAvailableShards(PartitionRequest.Submit submit) {
    findUnavailableShard(submit)
        .ifPresent(shard -> {
          throw new RequestException(
              ErrorCode.UNAVAILABLE, ShardDirectory.formatUnavailableMessage(shard));
        });
  }

  /**
   * Returns false while a shard of the plan is only presumed available. An attempt for a failed
   * shard would block its cells in the other shards too.
   */
  boolean haveShardsAnswered(PartitionRequest.Submit submit) {
    boolean haveAllAnswered = true;
    if (shardMap.shardCount() > 1) {
      for (int shard : shardMap.listShards(submit.zones())) {
        haveAllAnswered &= directory.hasShardAnswered(shard);
      }
    }
    return haveAllAnswered;
  }

  void proposePlan(PendingPlan plan, long nowMicros) {
    PartitionRequest.Submit submit = plan.submit;
    int[] partNodes = choosePartNodes(submit.zones());
    // Every other retry stays here, or at least keeps its other shards' part nodes, so that a
    // failed node in the forwarding target's region cannot block the plan. The first retry usually
    // follows a takeover, after which this node's stream is closed far ahead.
    boolean mayForward =
        plan.proposalCount % 2 == 0 || (plan.proposalCount == 1 && partNodes.length == 0);
    Proposal proposal =
        new Proposal(
            new EntryPayload(submit.plan(), submit.zones(), partNodes),
            submit.after(),
            submit.until(),
            submit.expiryMicros(),
            mayForward ? MAX_FORWARD_COUNT : 0);
    plan.proposalCount++;
    plan.openProposals.add(proposal);
    plan.lastProposalMicros = nowMicros;
    boolean isStagedFirst =
        EntryPayload.needsStaging(submit.plan()) && plan.getPriority().isUrgent();
    environment.postToSequencer(new SequencerMessage.Propose(proposal, isStagedFirst));
  }

  /**
   * An entry that may still be in the worker's queue is not lost. A retry would add to that queue.
   */
  void retryIfLost(PendingPlan plan, long nowMicros, long queueDelayMicros) {
    if (nowMicros - plan.lastProposalMicros < RETRY_INTERVAL_MICROS + queueDelayMicros) {
      return;
    }
    plan.lastProposalMicros = nowMicros;
    if (!engine.hasUndecidedAttempt(plan.getId()) && findUnavailableShard(plan.submit).isEmpty()) {
      counters.incrementCounter(Counter.RETRIED_PROPOSALS);
      proposePlan(plan, nowMicros);
    }
  }

  static void scheduleRetryAfterDrop(PendingPlan plan) {
    plan.lastProposalMicros = DISTANT_PAST_MICROS;
  }

  static void scheduleRetryAfterRefusal(PendingPlan plan) {
    plan.lastProposalMicros -= RETRY_INTERVAL_MICROS - REFUSED_RETRY_DELAY_MICROS;
  }

  private int[] choosePartNodes(int[] zones) {
    int[] shards = shardMap.shardCount() == 1 ? NO_NODES : shardMap.listShards(zones);
    return shards.length <= 1
        ? NO_NODES
        : Arrays.stream(shards).map(directory::chooseNode).toArray();
  }

  private OptionalInt findUnavailableShard(PartitionRequest.Submit submit) {
    return shardMap.shardCount() == 1
        ? OptionalInt.empty()
        : Arrays.stream(shardMap.listShards(submit.zones()))
            .filter(shard -> !directory.isShardAvailable(shard))
            .findFirst();
  }
}
