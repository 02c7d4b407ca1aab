package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replication.ReplicationStatus.StreamStatus;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.PlanStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Copies decided plans from a peer's store when that peer's log no longer reaches back to this
 * node, or when this node cannot get the votes of another partition. The transfer is incremental:
 * it continues from this node's {@code appendPosition}.
 */
final class SnapshotReceiver {

  private static final long MIN_REQUEST_INTERVAL_MICROS = 50_000;
  private static final long CHECKPOINT_INTERVAL_MICROS = 1_000_000;

  /**
   * An attempt this far below the indexed position of each of the node's partitions lacks a vote,
   * or is behind a long chain of votes. Another region may have its verdict already. See
   * journal/scaling.md.
   */
  private static final long MAX_UNDECIDED_MICROS = 250_000;

  /** Beyond this lag plans are copied even if only a few of them are undecided. */
  private static final long MAX_UNAPPLIED_MICROS = 3_000_000;

  /** The peers are asked for each deferred attempt, so they lack the votes of an older one too. */
  private static final long MAX_DEFERRED_MICROS = 1_000_000;

  private static final long BASE_PROBE_INTERVAL_MICROS = 5_000_000;

  private final ReplicaConfig config;
  private final int partition;
  private final Engine engine;
  private final AttemptFeeder feeder;
  private final PlanStore store;
  private final PartitionHealth health;
  private final GenerationGate gate;
  private final CopyFallback copyFallback;
  private final ShardDirectory directory;
  private final Outbox outbox;
  private final Counters counters;
  private final ChunkTimeout chunkTimeout = new ChunkTimeout();

  /** The position that the log needs the store to cover. */
  private long requiredPosition = Positions.ORIGIN;

  /** A region whose store is known to cover {@link #requiredPosition}. */
  private int offeringRegion;

  private int sourceRegion;
  private boolean isFirstRequest;
  private boolean isRequiredByLog;
  private long nextCheckpointMicros = Long.MIN_VALUE;
  private boolean isRequestOutstanding;
  private long progressMicros;
  private long nextRequestMicros = Long.MIN_VALUE;
  private long nextBaseProbeMicros = Long.MAX_VALUE;

  SnapshotReceiver(
      ReplicaConfig config,
      int partition,
      Engine engine,
      AttemptFeeder feeder,
      PlanStore store,
      PartitionHealth health,
      GenerationGate gate,
      ShardDirectory directory,
      Outbox outbox,
      Counters counters) {
    this.config = config;
    this.partition = partition;
    this.engine = engine;
    this.feeder = feeder;
    this.store = store;
    this.health = health;
    this.gate = gate;
    copyFallback = new CopyFallback(engine, health, gate);
    this.directory = directory;
    this.outbox = outbox;
    this.counters = counters;
  }

  void requireSnapshot(int region, long position) {
    isFirstRequest |= engine.getAppendPosition() >= requiredPosition;
    requiredPosition = Math.max(requiredPosition, position);
    offeringRegion = region;
    if (engine.getAppendPosition() >= position && !isRequestOutstanding) {
      checkpointStore();
    }
  }

  void runTimers(long nowMicros, long nodeIndexedPosition) {

    if (nowMicros < nextRequestMicros
        || (isRequestOutstanding
            && !chunkTimeout.hasExpired(nowMicros, progressMicros)
            && !copyFallback.delaysHandover(nowMicros - progressMicros))) {
      return;
    }
    isRequestOutstanding = false;
    long appendPosition = engine.getAppendPosition();
    isRequiredByLog = appendPosition < requiredPosition;
    if (isRequiredByLog) {
      sourceRegion = chooseSource();
      isFirstRequest = false;
      requestPlans(appendPosition);
    } else if (gate.isCopying()) {
      // Choosing also probes the peers, so that the first request goes to one that answers.
      int region = findConfirmedSource();
      if (copyFallback.isNeeded(nowMicros)) {
        requestFromRegion(region);
      }
    } else if (config.shardMap().getPartitionCount() > 1
        && Positions.getMicros(appendPosition - engine.getAppliedPosition()) < MAX_DEFERRED_MICROS
        && isHeldBackByVotes(Positions.getMicros(nodeIndexedPosition - appendPosition))) {
      requestFromRegion((sourceRegion + 1) % config.getRegionCount());
    } else {
      probePeerBase(nowMicros);
    }
  }

  /**
   * No peer gives the outcome of a deferred attempt that it has archived. So this requests a chunk,
   * whose base {@link StorePruner#acceptSource} checks, while an attempt is old enough for that.
   */
  private void probePeerBase(long nowMicros) {
    long ageMicros = Positions.getMicros(engine.getAppendPosition() - engine.getAppliedPosition());
    if (TimeUnit.MICROSECONDS.toSeconds(ageMicros) < ArchivedRange.MIN_AGE_SECONDS) {
      nextBaseProbeMicros = Long.MAX_VALUE;
    } else if (nowMicros >= nextBaseProbeMicros) {
      nextBaseProbeMicros = Long.MAX_VALUE;
      requestFromRegion((sourceRegion + 1) % config.getRegionCount());
    } else {
      nextBaseProbeMicros = Math.min(nextBaseProbeMicros, nowMicros + BASE_PROBE_INTERVAL_MICROS);
    }
  }

  /**
   * A transfer repeats every plan above {@code appendPosition}. If most are decided here already,
   * or the peers wait for the same shard, it only adds to the overload that delays the votes.
   */
  private boolean isHeldBackByVotes(long lagMicros) {
    return lagMicros > MAX_UNAPPLIED_MICROS
        || (lagMicros > MAX_UNDECIDED_MICROS
            && 2 * engine.getStatistics().undecidedCount() > health.getBacklog().getEntryCount()
            && !directory.isAnyShardOverloaded());
  }

  /** Returns the next healthy region after the last source, or else the one that offered. */
  private int chooseSource() {

    // Asking for every peer has all of them probed before the next choice.
    int[] usableRegions = listNextRegions(directory::isUsable);
    if (isFirstRequest) {
      return chooseFirstSource();
    }
    return usableRegions.length == 0 ? offeringRegion : usableRegions[0];
  }

  /**
   * Gives each partition another live peer, because the nearest one also serves this region's
   * clients.
   */
  private int chooseFirstSource() {
    List<StreamStatus> streams = health.getReport().replication().streams();
    int[] liveRegions =
        IntStream.range(0, streams.size())
            .filter(region -> region != config.getRegion() && streams.get(region).isOwnerTimely())
            .toArray();
    int offset =
        config.getRegion() * config.shardMap().listShardPartitions(config.getShard()).length;
    return liveRegions.length == 0
        ? offeringRegion
        : liveRegions[(offset + partition) % liveRegions.length];
  }

  private int findConfirmedSource() {
    int[] regions = listNextRegions(directory::isConfirmed);
    return regions.length == 0 ? (sourceRegion + 1) % config.getRegionCount() : regions[0];
  }

  /** Returns the other regions whose nodes {@code isAccepted}, starting after the last source. */
  private int[] listNextRegions(IntPredicate isAccepted) {
    return IntStream.rangeClosed(1, config.getRegionCount())
        .map(step -> (sourceRegion + step) % config.getRegionCount())
        .filter(
            region -> region != config.getRegion() && isAccepted.test(config.getPeerNode(region)))
        .toArray();
  }

  private void requestFromRegion(int region) {
    sourceRegion = region;
    if (region != config.getRegion()) {
      requestPlans(engine.getAppendPosition());
    }
  }

  private void requestPlans(long after) {
    isRequestOutstanding = true;
    progressMicros = health.getMonotonicMicros();
    nextRequestMicros = progressMicros + MIN_REQUEST_INTERVAL_MICROS;
    sendToSource(new PartitionMessage.SnapshotRequest(after));
  }

  /** An empty range ends the transfer of a source that is busy or has nothing more. */
  void applyChunk(int senderNode, PartitionMessage.SnapshotChunk chunk) {
    if (senderNode == config.nodeIndex()) {
      copyFallback.recordGatewayPage();
    }
    long after = chunk.after();
    long lastPosition = chunk.lastPosition();
    boolean hasMore = chunk.hasMore();
    // A chunk that starts above appendPosition would leave a gap.
    if (after > engine.getAppendPosition()) {
      return;
    }
    chunkTimeout.recordChunk(
        health.getMonotonicMicros(),
        progressMicros,
        chunk.plans().length
            + chunk.stubs().stream().mapToLong(stub -> stub.decided().estimateBytes()).sum());
    if (isRequestOutstanding && senderNode == config.getPeerNode(sourceRegion)) {
      progressMicros = health.getMonotonicMicros();
      isRequestOutstanding = hasMore && lastPosition > after;
      if (isRequestOutstanding) {
        sendToSource(new PartitionMessage.ChunkAcknowledgement());
      }
    }
    if (lastPosition <= engine.getAppendPosition()) {
      return;
    }
    chunk.stubs().forEach(store::addStub);
    if (restoreElements(new BinaryReader(chunk.plans()))) {
      engine.skipThrough(lastPosition);
      // The log waits for the transfer's last checkpoint, which the earlier ones keep small.
      if (isRequiredByLog && (!hasMore || health.getMonotonicMicros() >= nextCheckpointMicros)) {
        checkpointStore();
      }
    } else {
      // The transfer starts again once a vote request has decided the deferred target.
      isRequestOutstanding = false;
      nextRequestMicros = health.getMonotonicMicros() + MAX_UNDECIDED_MICROS;
    }
  }

  /** Returns false if the engine stopped before a plan whose target is deferred. */
  private boolean restoreElements(BinaryReader elements) {
    long after = engine.getAppendPosition();
    List<DecidedPlan> plans = new ArrayList<>();
    while (elements.hasRemaining()) {
      if (elements.readBoolean()) {
        DeferredAttempt attempt = DeferredAttempt.readFrom(elements);

        if (!engine.restorePlans(plans)) {
          return false;
        }
        plans.clear();
        if (attempt.position() > after && !isDropped(attempt)) {
          engine.restoreDeferredAttempt(feeder.addDeferredAttempt(attempt));
        }
      } else {
        DecidedPlan plan = DecidedPlan.readFrom(elements);
        if (plan.position() > after) {
          plans.add(plan);
          counters.incrementCounter(Counter.SNAPSHOT_PLANS);
        }
      }
    }
    return engine.restorePlans(plans);
  }

  private boolean isDropped(DeferredAttempt attempt) {
    return attempt.position() <= engine.getIndexedPosition()
        && engine.findUnappliedAttempt(attempt.position(), attempt.id()) == null;
  }

  private void checkpointStore() {
    store.advanceThrough(engine.getAppendPosition());
    store.requestCheckpoint();
    nextCheckpointMicros = health.getMonotonicMicros() + CHECKPOINT_INTERVAL_MICROS;
  }

  private void sendToSource(PartitionMessage message) {
    outbox.sendSnapshotMessage(config.getPeerNode(sourceRegion), partition, message);
  }
}
