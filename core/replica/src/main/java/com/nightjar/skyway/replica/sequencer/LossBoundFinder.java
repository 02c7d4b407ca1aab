package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.ProposalMessage;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.Replicator;
import java.util.BitSet;

/** Asks each other shard for its highest position. See {@link Replicator#setLossBound}. */
final class LossBoundFinder {
  private static final long REQUEST_INTERVAL_MICROS = 100_000;

  private final ReplicaConfig config;
  private final Replicator replicator;
  private final StatusRegistry registry;
  private final MessageBatcher<ProposalMessage> batcher;
  private final IntervalTimer requestTimer = new IntervalTimer(REQUEST_INTERVAL_MICROS);
  private final BitSet missingShards = new BitSet();
  private long lossBound = Positions.ORIGIN;
  private int askedRegion;

  LossBoundFinder(
      ReplicaConfig config,
      Replicator replicator,
      StatusRegistry registry,
      MessageBatcher<ProposalMessage> batcher) {
    this.config = config;
    this.replicator = replicator;
    this.registry = registry;
    this.batcher = batcher;
    missingShards.set(0, config.topology().getShardCount());
    missingShards.clear(config.getShard());
    if (!missingShards.isEmpty()) {
      replicator.requireLossBound();
    }
  }

  void sendDueRequests(long nowMicros) {
    if (replicator.isAwaitingLossBound() && requestTimer.pollExpiry(nowMicros)) {
      askedRegion = (askedRegion + 1) % config.getRegionCount();
      missingShards.stream()
          .forEach(shard ->
              batcher.addMessage(
                  config.topology().getNodeIndex(shard, askedRegion),
                  new ProposalMessage.LossBoundRequest(config.startNonce())));
    }
  }

  void receiveRequest(int senderNode, ProposalMessage.LossBoundRequest request) {
    // In both states the clock has reached the stores of the node's peers.
    if (replicator.isVoting() || replicator.isAwaitingLossBound()) {
      long knownPosition =
          Math.max(
              registry.getHighestEntryPosition(),
              registry.getMaximum(PartitionProgress::appendPosition));
      long clockPosition = Positions.createPosition(replicator.getClockMicros() + 1, 0);
      batcher.addMessage(
          senderNode,
          new ProposalMessage.LossBoundResponse(
              request.startNonce(), Math.max(knownPosition, clockPosition)));
    }
  }

  void receiveResponse(int senderNode, ProposalMessage.LossBoundResponse response) {
    if (response.startNonce() == config.startNonce()) {
      lossBound = Math.max(lossBound, response.position());
      missingShards.clear(config.topology().getShard(senderNode));
      if (missingShards.isEmpty()) {
        replicator.setLossBound(lossBound);
      }
    }
  }
}
