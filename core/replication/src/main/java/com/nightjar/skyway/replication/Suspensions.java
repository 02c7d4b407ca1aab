package com.nightjar.skyway.replication;

/**
 * Suspends the silent peers when a leaving member needs their {@link Proxies}. All members then
 * forget such a peer's votes, and it needs f + 1 voters to return. Silence alone suspends nobody,
 * because a peer that is cut off or was killed can otherwise complete any majority. A wrong
 * suspension costs time, never safety.
 */
final class Suspensions {
  private static final long SILENCE_TIMEOUT_MICROS = 1_000_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final long[] observedIncarnations;
  private final long[] observedSinceMicros;

  Suspensions(MemberState member, MemberClock clock, PeerGroup peers, PeerHealth health) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
    this.observedIncarnations = new long[member.memberCount];
    this.observedSinceMicros = new long[member.memberCount];
  }

  /** Returns whether members are leaving, and some voters stay, but too few for a recovery. */
  boolean areProxiesNeeded() {
    boolean isAnyLeaving = member.isLeaving;
    int stayingCount = member.isLeaving ? 0 : 1;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(clock.getNowMicros())) {
        isAnyLeaving |= link.getReport().isLeaving();
        stayingCount += link.getReport().isLeaving() || !health.isLive(link.peer) ? 0 : 1;
      }
    }
    return isAnyLeaving && stayingCount > 0 && stayingCount <= member.getFaultLimit();
  }

  void suspendSilentPeers() {
    member.silentMask = findSilentPeers();
    if (member.silentMask == 0) {
      return;
    }
    for (int peer : MemberMasks.listMembers(member.silentMask)) {
      if (isSilentForMajority(peer)) {
        peers.raiseIncarnation(peer, member.getSuspendedIncarnation(peer));
        member.changeCount++;
      }
    }
  }

  private int findSilentPeers() {
    long now = clock.getNowMicros();
    int silentMask = 0;
    for (PeerLink link : peers.getLinks()) {
      int peer = link.peer;
      // Without a majority, this member may be the one that is cut off or was paused.
      if (observedIncarnations[peer] != member.incarnations[peer] || !health.hasMajority()) {
        observedIncarnations[peer] = member.incarnations[peer];
        observedSinceMicros[peer] = now;
      }
      long silenceMicros = now - Math.max(observedSinceMicros[peer], link.getReceivedAtMicros());
      if (silenceMicros >= SILENCE_TIMEOUT_MICROS
          && peer != member.memberIndex
          && !member.isSuspended(peer)
          && areProxiesNeeded()) {
        silentMask = MemberMasks.addMember(silentMask, peer);
      }
    }
    return silentMask;
  }

  private boolean isSilentForMajority(int peer) {
    int count = 1;
    for (PeerLink link : peers.getLinks()) {
      int silentMask =
          member.selectCurrentMembers(
              link.getReport().recovery().silentMask(), link.getIncarnations());
      if (link.isReachable(clock.getNowMicros()) && MemberMasks.containsMember(silentMask, peer)) {
        count++;
      }
    }
    return count >= member.majority;
  }
}
