package com.nightjar.skyway.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Acquires the <i>proxies</i> of suspended peers. The holder of a proxy has everything that the
 * peer's votes can have committed, so its answer to a recovery stands for the peer's too.
 */
final class Proxies {
  /** The reports of the voters that have synced one suspension. */
  private static final class Acquisition {
    final long suspendedIncarnation;
    final long ownIncarnation;
    final @Nullable RecoveryResponse[] answers;

    Acquisition(MemberState member, int peer) {
      suspendedIncarnation = member.incarnations[peer];
      ownIncarnation = member.ownIncarnation;
      answers = new RecoveryResponse[member.memberCount];
    }
  }

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final List<StreamReplica> streams;
  private final @Nullable Acquisition[] acquisitions;
  private long handoverStartMicros = Timing.DISTANT_PAST_MICROS;

  Proxies(
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      PeerHealth health,
      List<StreamReplica> streams) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
    this.streams = streams;
    this.acquisitions = new Acquisition[member.memberCount];
  }

  void recordReport(PeerLink link) {
    PeerReport report = link.getReport();
    int pendingMask =
        member.selectCurrentMembers(
            report.recovery().suspendedMask() & ~member.proxyMask, link.getIncarnations());
    if (pendingMask == 0 || !member.isVoting || !report.isVoting()) {
      return;
    }
    for (int peer : MemberMasks.listMembers(pendingMask)) {
      @Nullable RecoveryResponse[] answers = getAcquisition(peer).answers;
      RecoveryResponse previous = answers[link.peer];
      if (previous != null && previous.isCurrent(peers)) {
        previous.lowerTails();
      } else if (report.streams().stream().allMatch(stream -> stream.fences().isEmpty())) {
        // A voter never copies a fence or limit, so it cannot catch up with a report that has one.
        answers[link.peer] = new RecoveryResponse(link);
      }
    }
  }

  void acquireProxies() {
    int pendingMask = member.getDurableSuspendedMask() & ~member.proxyMask;
    if (pendingMask == 0 || !member.isVoting) {
      return;
    }
    for (int peer : MemberMasks.listMembers(pendingMask)) {
      if (1 + countSatisfiedResponses(getAcquisition(peer)) >= member.majority) {
        member.proxyMask = MemberMasks.addMember(member.proxyMask, peer);
        member.changeCount++;
      }
    }
  }

  /** A peer that failed just now still looks live, so each must echo a later frame. */
  void startHandover() {
    handoverStartMicros = clock.getNowMicros();
  }

  /** See {@link RecoveryStatus#isAwaitingProxies}. */
  boolean isAwaitingProxies() {
    int coveredMask = MemberMasks.addMember(0, member.memberIndex);
    for (PeerLink link : peers.getLinks()) {
      if (link.getEchoedMicros() > handoverStartMicros
          && link.getLatenessMicros(clock.getNowMicros())
              <= health.getAllowedLagMicros(link.peer)) {
        int proxyMask = link.getReport().recovery().proxyMask();
        coveredMask |= member.selectCurrentMembers(proxyMask, link.getIncarnations());
        coveredMask = MemberMasks.addMember(coveredMask, link.peer);
      }
    }
    return coveredMask != MemberMasks.createFullMask(member.memberCount);
  }

  private int countSatisfiedResponses(Acquisition acquisition) {
    int count = 0;
    for (RecoveryResponse answer : acquisition.answers) {
      if (answer != null
          && answer.isCurrent(peers)
          && answer.refreshSatisfaction(streams, clock.getNowMicros())) {
        count++;
      }
    }
    return count;
  }

  /** Returns the acquisition for the current incarnations of {@code peer} and of this member. */
  private Acquisition getAcquisition(int peer) {
    Acquisition acquisition = acquisitions[peer];
    if (acquisition == null
        || acquisition.suspendedIncarnation != member.incarnations[peer]
        || acquisition.ownIncarnation != member.ownIncarnation) {
      acquisition = new Acquisition(member, peer);
      acquisitions[peer] = acquisition;
    }
    return acquisition;
  }
}
