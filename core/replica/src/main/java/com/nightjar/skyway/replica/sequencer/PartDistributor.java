package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.ProposalMessage;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replication.Replicator;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * Stamps the plans that cross shards, sends each shard its part, and appends other nodes' parts.
 */
final class PartDistributor {
  /** The most that a part is stamped ahead to absorb local delays. */
  private static final long MAX_PART_LEAD_MICROS = 15_000;

  /**
   * A late part raises the lead by this much, and every part lowers it by 1/64 of that, so the lead
   * settles where 1 part in 64 is late. See journal/scaling.md.
   */
  private static final long PART_LEAD_STEP_MICROS = 256;

  private static final long PART_RETENTION_MICROS = 1_000_000;
  private static final int MAX_RESTAMP_COUNT = 4;

  private record SentAttempt(Proposal proposal, int restampCount, long stampMicros) {}

  private final ReplicaConfig config;
  private final Replicator replicator;
  private final Stamper stamper;
  private final MessageBatcher<ProposalMessage> batcher;
  private final Counters counters;
  private final IntToLongFunction getHoldMicros;
  private final TreeMap<Long, SentAttempt> sentAttemptsByPosition = new TreeMap<>();
  private final PartRedirects redirects;
  private long extraPartLeadMicros;
  private long partClockMicros;

  PartDistributor(
      ReplicaConfig config,
      Replicator replicator,
      Stamper stamper,
      MessageBatcher<ProposalMessage> batcher,
      Counters counters,
      IntToLongFunction getHoldMicros) {
    this.config = config;
    this.replicator = replicator;
    this.stamper = stamper;
    this.batcher = batcher;
    this.counters = counters;
    this.getHoldMicros = getHoldMicros;
    redirects = new PartRedirects(config.topology());
  }

  /** Returns false if nothing was appended or sent. */
  boolean proposePlan(Proposal proposal) {
    return stampAttempt(
        new SentAttempt(proposal, 0, replicator.getClockMicros()), Positions.ORIGIN);
  }

  /**
   * Appends a part or rejects it. A rejection only causes another attempt: what voids this one is
   * the stream's watermark passing its position.
   */
  void receivePart(int senderNode, ProposalMessage.Part part) {
    long bound = stamper.getAppendBound();
    boolean canAppend = stamper.canAppend();
    if (canAppend && part.position() > bound) {
      stamper.appendEntry(part.position(), part.payload());
      return;
    }
    counters.incrementCounter(Counter.REJECTED_PARTS);
    int region = replicator.selectAppendingMember(canAppend);
    if (region >= 0) {
      long nextBound = region == config.getRegion() ? bound : Positions.ORIGIN;
      batcher.addMessage(
          senderNode, new ProposalMessage.PartRejected(part.position(), nextBound, region));
    }
  }

  void receiveRejection(int senderNode, ProposalMessage.PartRejected rejection) {
    long nowMicros = replicator.getClockMicros();
    boolean isRedirected = redirects.recordRejection(senderNode, rejection, nowMicros);
    SentAttempt attempt = sentAttemptsByPosition.remove(rejection.position());
    if (attempt == null || attempt.restampCount() == MAX_RESTAMP_COUNT || !stamper.canAppend()) {
      return;
    }
    if (!isRedirected) {
      long maxLeadMicros = MAX_PART_LEAD_MICROS + 2 * config.flushIntervalMicros();
      extraPartLeadMicros = Math.min(maxLeadMicros, extraPartLeadMicros + PART_LEAD_STEP_MICROS);
    }
    long bound = rejection.bound();
    if (Positions.getMicros(bound) - nowMicros > PartRedirects.MAX_LEAD_MICROS
        || (isRedirected && attempt.restampCount() > 0)) {
      // The remembered lead falls short, and the stream advances until the next part arrives.
      long roundTripMicros = nowMicros - attempt.stampMicros() + 2 * config.flushIntervalMicros();
      bound +=
          Positions.createPosition(
              Math.min(PART_RETENTION_MICROS, roundTripMicros << (attempt.restampCount() + 1)), 0);
    }
    stampAttempt(new SentAttempt(attempt.proposal(), attempt.restampCount() + 1, nowMicros), bound);
  }

  /** Forgets the attempts that are too old for a rejection. Called periodically. */
  void removeExpiredAttempts() {
    redirects.removeExpiredRedirects(replicator.getClockMicros());
    sentAttemptsByPosition
        .headMap(Positions.createPosition(replicator.getClockMicros() - PART_RETENTION_MICROS, 0))
        .clear();
  }

  private boolean stampAttempt(SentAttempt attempt, long bound) {
    long nowMicros = replicator.getClockMicros();
    Proposal proposal = redirects.redirectParts(attempt.proposal());
    EntryPayload payload = proposal.payload();
    // A falling lead must not reverse the order of consecutive plans.
    partClockMicros = Math.max(partClockMicros, nowMicros + extraPartLeadMicros);
    long leadMicros =
        redirects.getStreamLeadMicros(payload)
            + getLongestHoldMicros(payload)
            + ((getPartDelayMicros(payload) + partClockMicros - nowMicros)
                << attempt.restampCount());
    long position =
        stamper.stampProposal(
            proposal, Math.max(bound, Positions.createPosition(nowMicros + leadMicros, 0)));
    if (position == Positions.ORIGIN) {
      return false;
    }
    for (int node : payload.partNodes()) {
      if (node != config.nodeIndex()) {
        batcher.addMessage(node, new ProposalMessage.Part(position, payload));
      }
    }
    sentAttemptsByPosition.put(position, attempt);
    extraPartLeadMicros = Math.max(0, extraPartLeadMicros - PART_LEAD_STEP_MICROS / 64);
    return true;
  }

  /** See {@link PacketPacer#getHoldMicros}. */
  private long getLongestHoldMicros(EntryPayload payload) {
    long holdMicros = 0;
    for (int node : payload.partNodes()) {
      holdMicros = Math.max(holdMicros, getHoldMicros.applyAsLong(node));
    }
    return holdMicros;
  }

  /** Returns the usual time until the farthest part reaches its stream. */
  private long getPartDelayMicros(EntryPayload payload) {
    long delayMicros = 0;
    for (int node : payload.partNodes()) {
      int region = config.topology().getRegion(node);
      if (region != config.getRegion()) {
        delayMicros = Math.max(delayMicros, replicator.getRoundTripMicros(region) / 2);
      }
    }
    return delayMicros + 2 * config.flushIntervalMicros();
  }
}
