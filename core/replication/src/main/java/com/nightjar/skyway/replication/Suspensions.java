package com.nightjar.skyway.replication;

import java.util.function.ToIntFunction;

/**
 * Suspends the silent peers that have stopped, and all silent peers while a member is leaving. All
 * members then forget such a peer's votes, and it recovers before it votes again. A wrong
 * suspension costs time, never safety.
 *
 * <p>A peer that is only silent for long is <i>absent</i>. It can still complete any majority, and
 * before cluster version 6 a {@link Resumption} waits for every other missing peer.
 */
final class Suspensions {
  private static final long ABSENCE_TIMEOUT_MICROS = 30_000_000;

  /** Applies if the peer must recover anyway, or if another member is about to restart. */
  private static final long SHORT_SILENCE_TIMEOUT_MICROS = 1_000_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final long[] observedIncarnations;
  private final long[] observedSinceMicros;
  private final long[] refusedAtMicros;

  Suspensions(MemberState member, MemberClock clock, PeerGroup peers, PeerHealth health) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
    this.observedIncarnations = new long[member.memberCount];
    this.observedSinceMicros = new long[member.memberCount];
    this.refusedAtMicros = new long[member.memberCount];
  }

  void recordRefusedConnection(int peer) {
    refusedAtMicros[peer] = clock.getNowMicros();
  }

  void suspendSilentPeers() {
    classifyPeers();
    member.absentMask &= member.longSilentMask;
    if ((member.silentMask | member.longSilentMask) == 0) {
      return;
    }
    for (int peer : MemberMasks.listMembers(member.longSilentMask & ~member.absentMask)) {
      if (1 + countReports(peer, PeerReport::longSilentMask) >= member.majority) {
        member.absentMask = MemberMasks.addMember(member.absentMask, peer);
      }
    }
    for (int peer : MemberMasks.listMembers(member.silentMask)) {
      if (1 + countReports(peer, report -> report.recovery().silentMask()) >= member.majority) {
        peers.raiseIncarnation(peer, member.getSuspendedIncarnation(peer));
        member.changeCount++;
      }
    }
  }

  private void classifyPeers() {
    long now = clock.getNowMicros();
    member.silentMask = 0;
    member.longSilentMask = 0;
    for (PeerLink link : peers.getLinks()) {
      int peer = link.peer;
      // Without a majority, this member may be the one that is cut off or was paused.
      if (observedIncarnations[peer] != member.incarnations[peer] || !health.hasMajority()) {
        observedIncarnations[peer] = member.incarnations[peer];
        observedSinceMicros[peer] = now;
      }
      long silenceMicros = now - Math.max(observedSinceMicros[peer], link.getReceivedAtMicros());
      if (silenceMicros >= SHORT_SILENCE_TIMEOUT_MICROS
          && peer != member.memberIndex
          && !member.isSuspended(peer)
          && (hasStopped(link) || isAnyMemberLeaving())) {
        member.silentMask = MemberMasks.addMember(member.silentMask, peer);
      }
      if (peer != member.memberIndex && isSilentForLong(link, silenceMicros)) {
        member.longSilentMask = MemberMasks.addMember(member.longSilentMask, peer);
      }
    }
  }

  /** An absence outlasts this member's majority, and a new voter takes it from its peers. */
  private boolean isSilentForLong(PeerLink link, long silenceMicros) {
    if (MemberMasks.containsMember(member.absentMask, link.peer)) {
      return clock.getNowMicros() - link.getReceivedAtMicros() >= SHORT_SILENCE_TIMEOUT_MICROS;
    }
    return silenceMicros >= ABSENCE_TIMEOUT_MICROS
        || (silenceMicros >= SHORT_SILENCE_TIMEOUT_MICROS
            && countReports(link.peer, PeerReport::absentMask) > 0);
  }

  private boolean hasStopped(PeerLink link) {
    return link.getReport().isLeaving()
        || refusedAtMicros[link.peer] > Math.max(0, link.getReceivedAtMicros());
  }

  private boolean isAnyMemberLeaving() {
    return member.isLeaving
        || peers.getLinks().stream()
            .anyMatch(
                link -> link.getReport().isLeaving() && link.isReachable(clock.getNowMicros()));
  }

  /** Returns how many reachable peers report {@code peer} in the mask of {@code getMask}. */
  private int countReports(int peer, ToIntFunction<PeerReport> getMask) {
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      int mask =
          member.selectCurrentMembers(getMask.applyAsInt(link.getReport()), link.getIncarnations());
      if (link.isReachable(clock.getNowMicros()) && MemberMasks.containsMember(mask, peer)) {
        count++;
      }
    }
    return count;
  }
}
