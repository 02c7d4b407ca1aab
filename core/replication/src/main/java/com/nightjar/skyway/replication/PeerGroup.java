package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.List;

/** The links to the current incarnations of all peers. */
final class PeerGroup {
  private final MemberState member;
  private final MemberClock clock;

  /** One link for each member. The link at this member's own index never receives a frame. */
  private final List<PeerLink> links = new ArrayList<>();

  PeerGroup(MemberState member, MemberClock clock) {
    this.member = member;
    this.clock = clock;
    for (int peer = 0; peer < member.memberCount; peer++) {
      links.add(new PeerLink(peer, member.memberCount));
    }
  }

  List<PeerLink> getLinks() {
    return links;
  }

  PeerLink getLink(int peer) {
    return links.get(peer);
  }

  void mergeIncarnations(long[] incarnations) {
    for (int peer = 0; peer < incarnations.length; peer++) {
      raiseIncarnation(peer, incarnations[peer]);
    }
  }

  /** Adopts a higher incarnation, and forgets the older one's reports and proxy. */
  void raiseIncarnation(int peer, long incarnation) {
    if (incarnation > member.incarnations[peer]) {
      // A suspension alone has the counter 0.
      boolean isFirst =
          member.isVoting
              && member.incarnations[peer] >>> MemberState.NONCE_BITS == 0
              && !MemberState.isSuspension(incarnation);
      member.firstIncarnationMask =
          isFirst
              ? MemberMasks.addMember(member.firstIncarnationMask, peer)
              : MemberMasks.removeMember(member.firstIncarnationMask, peer);
      member.incarnations[peer] = incarnation;
      member.proxyMask = MemberMasks.removeMember(member.proxyMask, peer);
      member.silentMask = MemberMasks.removeMember(member.silentMask, peer);
      member.longSilentMask = MemberMasks.removeMember(member.longSilentMask, peer);
      member.absentMask = MemberMasks.removeMember(member.absentMask, peer);
      links.set(peer, new PeerLink(peer, member.memberCount));
    }
  }

  /** Returns whether any peer reports a fence or a limit for {@code stream}. */
  boolean hasFences(int stream) {
    int streamMask = 0;
    for (int peer = 0; peer < links.size(); peer++) {
      streamMask |= links.get(peer).getFencedStreamMask();
    }
    return MemberMasks.containsMember(streamMask, stream);
  }

  /** Returns the highest position of the group's origin and of the reported plan stores. */
  long findHighestStoredPosition() {
    long position = Math.max(member.originPosition, member.releasedPosition);
    for (PeerLink link : links) {
      position = Math.max(position, link.getReport().releasedPosition());
    }
    return position;
  }

  /** Returns the nearest reachable peer in {@code candidateMask}, or -1. */
  int findNearestPeer(int candidateMask) {
    int nearest = -1;
    long nearestMicros = Long.MAX_VALUE;
    for (PeerLink link : links) {
      if (MemberMasks.containsMember(candidateMask, link.peer)
          && link.isReachable(clock.getNowMicros())
          && link.delay.getMinRoundTripMicros() < nearestMicros) {
        nearest = link.peer;
        nearestMicros = link.delay.getMinRoundTripMicros();
      }
    }
    return nearest;
  }
}
