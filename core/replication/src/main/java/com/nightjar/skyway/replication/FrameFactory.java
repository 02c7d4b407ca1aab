package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.List;

/** Creates frames that report the current state of this member. */
final class FrameFactory {
  private final MemberState member;
  private final MemberClock clock;
  private final List<StreamReplica> streams;
  private final PeerHealth health;
  private final FramePacer pacer;
  private final FailureDetector detector;
  private final RelaySelector relays;
  private final WatermarkLead leads;
  private final AppendPolicy appends;
  private long sequence;

  FrameFactory(
      MemberState member,
      MemberClock clock,
      List<StreamReplica> streams,
      PeerHealth health,
      FramePacer pacer,
      FailureDetector detector,
      RelaySelector relays,
      WatermarkLead leads,
      AppendPolicy appends) {
    this.member = member;
    this.clock = clock;
    this.streams = streams;
    this.health = health;
    this.pacer = pacer;
    this.detector = detector;
    this.relays = relays;
    this.leads = leads;
    this.appends = appends;
  }

  /** The fields that the frames of one call have in common. */
  record SharedFields(
      long wallMicros, int suspectMask, RecoveryReport recovery, List<StreamReport> streams) {}

  SharedFields createSharedFields() {
    List<StreamReport> reports = new ArrayList<>(streams.size());
    int suspectMask = 0;
    for (StreamReplica stream : streams) {
      reports.add(stream.createReport());
      if (detector.isSuspected(stream)) {
        suspectMask = MemberMasks.addMember(suspectMask, stream.stream);
      }
    }
    return new SharedFields(
        clock.getWallMicros(), suspectMask, member.createRecoveryReport(), reports);
  }

  /** {@code gapMicros} bounds how long the entries in {@code segments} have waited. */
  Frame createFrame(
      PeerLink link,
      SharedFields shared,
      long gapMicros,
      boolean isFetchResponse,
      List<Segment> segments,
      List<FetchRequest> requests,
      List<BaseOffer> offers) {
    PeerReport report =
        new PeerReport(
            member.isVoting,
            member.isLeaving,
            member.isResumed,
            member.isContinuous && member.isVersion6Active,
            member.longSilentMask,
            member.absentMask,
            member.isVersion6Active ? member.firstIncarnationMask : 0,
            member.durableIncarnations[link.peer],
            member.originPosition,
            member.releasedPosition,
            health.getLowLagMask(),
            health.getLivePeerMask(),
            shared.suspectMask(),
            relays.getRelayMask(link.peer),
            new LinkReport(
                pacer.getRequestedVoteDelayMicros(link.peer, gapMicros),
                pacer.getRequestedFrameIntervalMicros(link.peer),
                health.getQuorumRoundTripMicros(),
                leads.getRequestedLeadMicros(link.peer),
                appends.getAppendLeadMicros(),
                member.syncLatencyMicros,
                appends.hasLinkBacklog()),
            shared.recovery(),
            shared.streams());
    return new Frame(
        sequence++,
        isFetchResponse,
        member.incarnations,
        member.isTrackingMachines() ? member.machineIncarnations : Frame.NO_MACHINES,
        link.createClockSample(clock, shared.wallMicros()),
        report,
        segments,
        requests,
        offers);
  }
}
