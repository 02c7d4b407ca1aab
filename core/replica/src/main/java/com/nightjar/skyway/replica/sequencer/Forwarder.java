package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.ProposalMessage;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replication.Replicator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Passes the proposals that this node's stream cannot take, or would delay, to another region. */
final class Forwarder {
  /** A region's frames may omit an entry for this long after it has read the proposal. */
  private static final long ENTRY_DELAY_MICROS = 10_000;

  /** After this time the partition proposes a plan again. */
  private static final long MAX_RESEND_AGE_MICROS = 300_000;

  private static final long MAX_GROUP_DELAY_MICROS = 20_000;

  private record SentProposal(Proposal proposal, long sentAtMicros) {}

  private final ReplicaConfig config;
  private final Replicator replicator;
  private final Stamper stamper;
  private final MessageBatcher<ProposalMessage> batcher;
  private final Counters counters;
  private final LongSupplier monotonicClock;
  private final long[] forwardedAtMicros;

  /** For each region, the proposals that it may not have stamped yet, oldest first. */
  private final List<ArrayDeque<SentProposal>> unconfirmedByRegion;

  Forwarder(
      ReplicaConfig config,
      Replicator replicator,
      Stamper stamper,
      MessageBatcher<ProposalMessage> batcher,
      Counters counters,
      LongSupplier monotonicClock) {
    this.config = config;
    this.replicator = replicator;
    this.stamper = stamper;
    this.batcher = batcher;
    this.counters = counters;
    this.monotonicClock = monotonicClock;
    forwardedAtMicros = new long[config.getRegionCount()];
    Arrays.fill(forwardedAtMicros, Long.MIN_VALUE / 2);
    unconfirmedByRegion =
        Stream.generate(ArrayDeque<SentProposal>::new).limit(config.getRegionCount()).toList();
  }

  /** Sends the proposal to the region that decides it soonest, unless that is this one or none. */
  boolean forwardProposal(Proposal proposal) {
    int region =
        proposal.remainingForwardCount() > 0
            ? sendProposal(target -> proposal.forwardTo(target, config.topology()))
            : -1;
    if (region >= 0) {
      forwardedAtMicros[region] = monotonicClock.getAsLong();
      unconfirmedByRegion.get(region).add(new SentProposal(proposal, forwardedAtMicros[region]));
    }
    return region >= 0;
  }

  /** Returns a bit for each region whose stream may still commit a forwarded plan. */
  int getTargetMask(long nowMicros) {
    int mask = 0;
    for (int region = 0; region < forwardedAtMicros.length; region++) {
      mask |= nowMicros - forwardedAtMicros[region] < MAX_RESEND_AGE_MICROS ? 1 << region : 0;
    }
    return mask;
  }

  /**
   * Passes to {@code proposer} what was forwarded to a region that has since stalled or failed. If
   * that region stamps it too, the lower attempt counts. In an overloaded group, peers often fall
   * silent without having lost anything, and the copies would add to the load.
   */
  void resendUnconfirmedProposals(
      long nowMicros, long groupDelayMicros, Consumer<Proposal> proposer) {
    for (int region = 0; region < unconfirmedByRegion.size(); region++) {
      ArrayDeque<SentProposal> unconfirmed = unconfirmedByRegion.get(region);
      if (unconfirmed.isEmpty()) {
        continue;
      }
      long maxAgeMicros =
          Math.min(replicator.getEchoAgeMicros(region) + ENTRY_DELAY_MICROS, MAX_RESEND_AGE_MICROS);
      while (unconfirmed.peek() instanceof SentProposal first
          && nowMicros - first.sentAtMicros() > maxAgeMicros) {
        unconfirmed.remove();
      }
      if (replicator.isPeerSilent(region)
          && groupDelayMicros < MAX_GROUP_DELAY_MICROS
          && replicator.selectAppendingMember(stamper.canAppend()) != region) {
        List<SentProposal> lostProposals = new ArrayList<>(unconfirmed);
        unconfirmed.clear();
        counters.addValue(Counter.RETRIED_PROPOSALS, lostProposals.size());
        // Each copy has one forward less, so that their number is bounded.
        lostProposals.forEach(lost -> proposer.accept(lost.proposal().consumeForward()));
      }
    }
  }

  /**
   * Forwards a crossing proposal of this node while its stream cannot append. The other shards'
   * parts keep their nodes, because their nodes in the stamping region may have failed.
   */
  boolean forwardOwnPart(Proposal proposal) {
    return proposal.payload().crossesShards()
        && !stamper.canAppend()
        && sendProposal(region ->
            proposal.replacePartNodes(
                node -> node == config.nodeIndex() ? config.getPeerNode(region) : node))
            >= 0;
  }

  /** Returns the recipient's region, or -1 if nothing was sent. */
  private int sendProposal(IntFunction<Proposal> createProposalForRegion) {
    int region = replicator.selectAppendingMember(stamper.canAppend());
    if (region < 0 || region == config.getRegion()) {
      return -1;
    }
    Proposal proposal = createProposalForRegion.apply(region);
    batcher.addMessage(config.getPeerNode(region), new ProposalMessage.Forward(proposal));
    replicator.recordForward(region, proposal.payload().plan().content().length);
    counters.incrementCounter(Counter.FORWARDED_PLANS);
    return region;
  }
}
