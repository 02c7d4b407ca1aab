package com.nightjar.skyway.replica.peer;

import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Tells another shard's outage from a network partition of this node, by asking the nodes of its
 * own shard group.
 */
public final class PeerProbes {
  private static final long PROBE_INTERVAL_MICROS = 200_000;

  /** After an outage, a peer may notice the shard's return this much earlier. */
  private static final long MIN_DISAGREEMENT_MICROS = 1_000_000;

  private static final long CONFIRMATION_LIFETIME_MICROS = 3_000_000;

  /** The latest series of confirmations of a shard that this node does not reach. */
  private static final class Disagreement {
    final IntervalTimer probeTimer = new IntervalTimer(PROBE_INTERVAL_MICROS);
    long startMicros;
    long expiryMicros = Long.MIN_VALUE;
    boolean isLasting;
  }

  private final ReplicaConfig config;
  private final int worker;
  private final Outbox outbox;
  private final LongSupplier clock;
  private final IntPredicate isShardConfirmed;
  private final Map<Integer, Disagreement> disagreementByShard = new HashMap<>();

  PeerProbes(
      ReplicaConfig config,
      int worker,
      Outbox outbox,
      LongSupplier clock,
      IntPredicate isShardConfirmed) {
    this.config = config;
    this.worker = worker;
    this.outbox = outbox;
    this.clock = clock;
    this.isShardConfirmed = isShardConfirmed;
  }

  /** Answers from the confirmations that earlier calls have asked for. */
  public boolean isReachedOnlyByPeers(int shard) {
    if (shard == config.getShard() || isShardConfirmed.test(shard)) {
      disagreementByShard.remove(shard);
      return false;
    }
    long nowMicros = clock.getAsLong();
    Disagreement disagreement = disagreementByShard.computeIfAbsent(shard, _ -> new Disagreement());
    if (disagreement.probeTimer.pollExpiry(nowMicros)) {
      for (int region = 0; region < config.getRegionCount(); region++) {
        if (region != config.getRegion()) {
          outbox.sendToNode(config.getPeerNode(region), new PeerMessage.ShardProbe(worker, shard));
        }
      }
    }
    return disagreement.isLasting && nowMicros < disagreement.expiryMicros;
  }

  public void answerProbe(int senderNode, PeerMessage.ShardProbe probe) {
    int shard = probe.shard();
    if (shard < config.topology().getShardCount()
        && shard != config.getShard()
        && isShardConfirmed.test(shard)) {
      outbox.sendToNode(senderNode, new PeerMessage.ShardConfirmation(probe.callerWorker(), shard));
    }
  }

  public void recordConfirmation(int shard) {
    if (disagreementByShard.get(shard) instanceof Disagreement disagreement) {
      long nowMicros = clock.getAsLong();
      if (nowMicros >= disagreement.expiryMicros) {
        disagreement.startMicros = nowMicros;
      }
      disagreement.expiryMicros = nowMicros + CONFIRMATION_LIFETIME_MICROS;
      disagreement.isLasting = nowMicros - disagreement.startMicros > MIN_DISAGREEMENT_MICROS;
    }
  }
}
