package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.ProposalMessage;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replication.Replicator;
import java.util.function.IntFunction;

/** Passes the proposals that this node's stream cannot take, or would delay, to another region. */
final class Forwarder {
  private final ReplicaConfig config;
  private final Replicator replicator;
  private final Stamper stamper;
  private final MessageBatcher<ProposalMessage> batcher;
  private final Counters counters;

  Forwarder(
      ReplicaConfig config,
      Replicator replicator,
      Stamper stamper,
      MessageBatcher<ProposalMessage> batcher,
      Counters counters) {
    this.config = config;
    this.replicator = replicator;
    this.stamper = stamper;
    this.batcher = batcher;
    this.counters = counters;
  }

  /** Sends the proposal to the region that decides it soonest, unless that is this one or none. */
  boolean forwardProposal(Proposal proposal) {
    return proposal.remainingForwardCount() > 0
        && sendProposal(region -> proposal.forwardTo(region, config.topology()));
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
                node -> node == config.nodeIndex() ? config.getPeerNode(region) : node));
  }

  private boolean sendProposal(IntFunction<Proposal> createProposalForRegion) {
    int region = replicator.selectAppendingMember(stamper.canAppend());
    if (region < 0 || region == config.getRegion()) {
      return false;
    }
    Proposal proposal = createProposalForRegion.apply(region);
    batcher.addMessage(config.getPeerNode(region), new ProposalMessage.Forward(proposal));
    replicator.recordForward(region, proposal.payload().plan().content().length);
    counters.incrementCounter(Counter.FORWARDED_PLANS);
    return true;
  }
}
