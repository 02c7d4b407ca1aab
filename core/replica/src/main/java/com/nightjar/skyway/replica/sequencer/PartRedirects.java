package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.ProposalMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Records the nodes that reject parts because their streams are closed ahead of the clock. Their
 * parts are then stamped that far ahead, or go to the same shard in another region.
 */
final class PartRedirects {
  private static final long LIFETIME_MICROS = 1_000_000;

  private record Redirect(int targetNode, long leadMicros, long expiryMicros) {}

  /**
   * A larger lead is a step of the other shard's clock. Added to this clock after the same step, it
   * would put positions that far ahead for good.
   */
  static final long MAX_LEAD_MICROS = 2_000_000;

  private final Topology topology;
  private final Map<Integer, Redirect> redirectsByNode = new HashMap<>();

  PartRedirects(Topology topology) {
    this.topology = topology;
  }

  /** Returns false if the part was merely late. */
  boolean recordRejection(int node, ProposalMessage.PartRejected rejection, long nowMicros) {
    int region = rejection.preferredRegion();
    if (region < 0 || region >= topology.regions().size()) {
      throw new MalformedDataException("preferredRegion " + region + " is not in the topology");
    }
    int targetNode = topology.getNodeIndex(topology.getShard(node), region);
    long leadMicros =
        Math.clamp(Positions.getMicros(rejection.bound()) - nowMicros, 0, MAX_LEAD_MICROS);
    if (targetNode == node && leadMicros == 0) {
      return false;
    }
    redirectsByNode.put(node, new Redirect(targetNode, leadMicros, nowMicros + LIFETIME_MICROS));
    return true;
  }

  Proposal redirectParts(Proposal proposal) {
    return redirectsByNode.isEmpty() ? proposal : proposal.replacePartNodes(this::getTargetNode);
  }

  /** Returns the highest lead of the streams that get parts of {@code payload}. */
  long getStreamLeadMicros(EntryPayload payload) {
    long leadMicros = 0;
    for (int node : payload.partNodes()) {
      Redirect redirect = redirectsByNode.get(node);
      leadMicros = Math.max(leadMicros, redirect == null ? 0 : redirect.leadMicros());
    }
    return leadMicros;
  }

  void removeExpiredRedirects(long nowMicros) {
    redirectsByNode.values().removeIf(redirect -> redirect.expiryMicros() <= nowMicros);
  }

  private int getTargetNode(int node) {
    Redirect redirect = redirectsByNode.get(node);
    return redirect == null ? node : redirect.targetNode();
  }
}
