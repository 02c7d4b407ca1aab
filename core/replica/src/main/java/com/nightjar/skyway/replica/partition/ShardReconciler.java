package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.DryRun;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.ReconciliationMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.storage.PlanStore;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Restores the plans that a forced recovery of this shard has lost and that other shards have
 * decided. All watermarks pass through it, and it withholds them below the next such plan. See
 * docs/protocol.md.
 */
final class ShardReconciler {
  private static final long RETRY_INTERVAL_MICROS = 1_000_000;

  private final ReplicaConfig config;
  private final int partition;
  private final Engine engine;
  private final PlanStore store;
  private final PartitionHealth health;
  private final GenerationGate gate;
  private final Outbox outbox;
  private final long[] watermarks;
  private final IntervalTimer retryTimer = new IntervalTimer(RETRY_INTERVAL_MICROS);
  private long lossBound = Positions.ORIGIN;
  private long maxWatermark = Long.MAX_VALUE;
  private int askedRegion;

  /** Null while no plan is missing. */
  private @Nullable CrossingPlanFetcher fetcher;

  /** The unfinished check of the plan at {@link #checkedPosition}. */
  private @Nullable DryRun check;

  private long checkedPosition = Positions.ORIGIN;
  private long contradictedPosition = Positions.ORIGIN;

  ShardReconciler(
      ReplicaConfig config,
      int partition,
      Engine engine,
      PlanStore store,
      PartitionHealth health,
      GenerationGate gate,
      Outbox outbox) {
    this.config = config;
    this.partition = partition;
    this.engine = engine;
    this.store = store;
    this.health = health;
    this.gate = gate;
    this.outbox = outbox;
    watermarks = new long[config.getRegionCount()];
  }

  void advanceWatermark(int stream, long position) {
    watermarks[stream] = position;
    long allowedPosition = Math.max(health.getWatermark(stream), Math.min(position, maxWatermark));
    health.setWatermark(stream, allowedPosition);
    gate.advanceWatermark(stream, allowedPosition);
  }

  void startReconciliation(long newLossBound) {
    lossBound = newLossBound;
    if (engine.getAppendPosition() < lossBound) {
      maxWatermark = health.getLowestWatermark();
      fetcher = new CrossingPlanFetcher(config, partition, outbox, lossBound);
      fetcher.skipThrough(maxWatermark);
      health.setReconciliationDetail(
          "copying the plans that a forced recovery lost from the other shards, which must all run; restore a backup if they have archived those plans");
    }
  }

  void receivePage(int senderPartition, ReconciliationMessage.Page page) {
    if (fetcher != null) {
      fetcher.receivePage(senderPartition, page);
    }
  }

  /** Handles at most one plan, and returns whether another step of the engine should follow. */
  boolean restoreNextPlan() {
    if (fetcher == null || gate.isCopying()) {
      return false;
    }
    fetcher.skipThrough(engine.getAppendPosition());
    DecidedPlan plan = fetcher.findNextPlan();
    boolean isPlanDue =
        plan != null
            && plan.position() != contradictedPosition
            && engine.getAppliedPosition() == plan.position() - 1;
    if (plan != null && isPlanDue && restorePlan(plan)) {
      fetcher.skipThrough(plan.position());
    }
    long previousWatermark = maxWatermark;
    maxWatermark = fetcher.getCompletePosition();
    if (maxWatermark >= lossBound) {
      maxWatermark = Long.MAX_VALUE;
      fetcher = null;
      health.setReconciliationDetail("");
    }
    for (int stream = 0; stream < watermarks.length; stream++) {
      advanceWatermark(stream, watermarks[stream]);
    }
    return isPlanDue || maxWatermark > previousWatermark;
  }

  void runTimers(long nowMicros) {
    if (fetcher == null || gate.isCopying()) {
      return;
    }
    if (retryTimer.pollExpiry(nowMicros)) {
      fetcher.sendVoteResets();
      // A replica that has finished replaces the other shards.
      askedRegion = (askedRegion + 1) % config.getRegionCount();
      if (askedRegion != config.getRegion()) {
        outbox.sendSnapshotMessage(
            config.getPeerNode(askedRegion),
            partition,
            new PartitionMessage.SnapshotRequest(engine.getAppendPosition()));
      }
    }
    fetcher.requestPages(nowMicros);
  }

  /** Returns whether {@code decided} is restored, or does not touch this partition. */
  private boolean restorePlan(DecidedPlan decided) {
    return !touchesPartition(decided)
        || ((decided.verdict().status() != Status.ADMITTED || isAdmissible(decided))
            && engine.restorePlans(List.of(decided)));
  }

  /**
   * A target that is stored here only for the zones of its own targets does not count. Of a lost
   * target, only the home zone is known.
   */
  private boolean touchesPartition(DecidedPlan decided) {
    Plan plan = decided.plan().decodePlan();
    List<EncodedPlan> targets =
        plan.replaces().stream()
            .map(store::findPlanById)
            .filter(Objects::nonNull)
            .map(DecidedPlan::plan)
            .toList();
    int[] zones = Zones.listPlanZones(decided.getId(), plan, targets, config.airspace());
    return Arrays.binarySearch(config.shardMap().listPartitions(zones), partition) >= 0
        || plan.replaces().stream()
            .anyMatch(id -> config.shardMap().getHomePartition(id) == partition);
  }

  /** Runs one slice of the check. An admission may rest on a plan that only this shard had. */
  private boolean isAdmissible(DecidedPlan decided) {
    if (check == null || checkedPosition != decided.position()) {
      checkedPosition = decided.position();
      check = engine.startDryRun(decided.plan(), decided.position() - 1);
      // A lost target holds no airspace, but may have exempted the plan from a freeze.
      check.selectStateRules();
    }
    Verdict vote = check.runSlice();
    if (vote == null) {
      return false;
    }
    check = null;
    if (vote.status() != Status.ADMITTED) {
      contradictedPosition = decided.position();
      health.setReconciliationDetail(
          "another shard has admitted plan %s, whose verdict rests on a plan that the forced recovery lost: restore a backup"
              .formatted(decided.getId()));
    }
    return vote.status() == Status.ADMITTED;
  }
}
