package com.nightjar.skyway.replication;

import java.util.Arrays;
import java.util.List;

/** Chooses, for each stream whose leader's frames are late, a peer that relays the stream. */
final class RelaySelector {
  private final MemberState member;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final List<StreamReplica> streams;
  private final int[] relayPeers;
  private final int[] relayMasks;

  RelaySelector(
      MemberState member, PeerGroup peers, PeerHealth health, List<StreamReplica> streams) {
    this.member = member;
    this.peers = peers;
    this.health = health;
    this.streams = streams;
    this.relayPeers = new int[member.memberCount];
    this.relayMasks = new int[member.memberCount];
    Arrays.fill(relayPeers, -1);
  }

  /** Returns the streams that {@code peer} is asked to relay. */
  int getRelayMask(int peer) {
    return relayMasks[peer];
  }

  void refreshRelays() {
    Arrays.fill(relayMasks, 0);
    for (StreamReplica stream : streams) {
      int relay = selectRelay(stream.getLeader(), relayPeers[stream.stream]);
      if (relay >= 0) {
        relayMasks[relay] = MemberMasks.addMember(relayMasks[relay], stream.stream);
      }
      if (relay != relayPeers[stream.stream]) {
        relayPeers[stream.stream] = relay;
        member.changeCount++;
      }
    }
  }

  private int selectRelay(int leader, int currentRelay) {
    if (leader == member.memberIndex
        || MemberMasks.containsMember(health.getLowLagMask(), leader)
        || health.isQueueTolerable(leader)) {
      return -1;
    }
    int candidateMask = 0;
    for (PeerLink link : peers.getLinks()) {
      if (MemberMasks.containsMember(link.getReport().lowLagMask(), leader)) {
        candidateMask = MemberMasks.addMember(candidateMask, link.peer);
      }
    }
    candidateMask &= health.getLowLagMask();
    int currentMask = currentRelay < 0 ? 0 : MemberMasks.addMember(0, currentRelay);
    int relay = peers.findNearestPeer(candidateMask & currentMask);
    return relay >= 0 ? relay : peers.findNearestPeer(candidateMask);
  }
}
