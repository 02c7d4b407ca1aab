package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the parts of one member, and fixes the order in which they run. */
final class GroupReplicator implements Replicator {
  private final ReplicationEnvironment environment;
  private final MemberState member;
  private final MemberClock clock;
  private final ListenerQueue events;
  private final List<StreamReplica> streams = new ArrayList<>();
  private final List<StreamLeader> leaders = new ArrayList<>();
  private final StreamLeader ownLeader;
  private final PeerGroup peers;
  private final ClockSynchronizer synchronizer;
  private final PeerHealth health;
  private final FramePacer pacer;
  private final VoteCounter votes;
  private final LogReplay replay;
  private final LogWriter writer;
  private final LogRetention retention;
  private final Recovery recovery;
  private final Resumption resumption;
  private final MachineTracker machines;
  private final Suspensions suspensions;
  private final Proxies proxies;
  private final DuplicateDetector duplicates;
  private final CatchUp catchUp;
  private final FailureDetector detector;
  private final FenceController fences;
  private final WatermarkLead leads;
  private final AppendBudget budget;
  private final PayloadStager stager;
  private final TakeoverPredictor takeovers;
  private final AppendPolicy appends;
  private final LeadershipPolicy policy;
  private final RelaySelector relays;
  private final FrameCodec decoder;
  private final FrameSender sender;
  private final FetchResponder responder;
  private long lagsRefreshedAtMicros = Timing.DISTANT_PAST_MICROS;
  private boolean isStarted;

  GroupReplicator(
      ReplicationConfig config,
      ReplicationEnvironment environment,
      ReplicationListener<?> listener) {
    this.environment = environment;
    member = new MemberState(config);
    clock = new MemberClock(environment, member);
    events = new ListenerQueue(listener, member);
    ChunkPool pool = new ChunkPool();
    for (int index = 0; index < member.memberCount; index++) {
      StreamReplica stream = new StreamReplica(index, events, pool);
      streams.add(stream);
      leaders.add(new StreamLeader(stream, member, clock));
    }
    ownLeader = leaders.get(member.memberIndex);
    peers = new PeerGroup(member, clock);
    synchronizer = new ClockSynchronizer(member, clock, peers, streams);
    health = new PeerHealth(member, clock, peers);
    pacer = new FramePacer(member, peers, health);
    votes = new VoteCounter(member, peers);
    replay = new LogReplay(member, streams);
    writer = new LogWriter(environment, member, clock, pacer, streams);
    retention = new LogRetention(member, clock, peers, streams, writer);
    recovery = new Recovery(member, clock, peers, streams, events, config);
    resumption = new Resumption(environment, member, clock);
    machines = new MachineTracker(member);
    suspensions = new Suspensions(member, clock, peers, health);
    proxies = new Proxies(member, clock, peers, health, streams);
    duplicates = new DuplicateDetector(member, config.memberNames().get(member.memberIndex));
    catchUp = new CatchUp(member, clock, peers, health, streams, events, listener);
    detector = new FailureDetector(member, clock, peers, health, streams);
    fences = new FenceController(member, streams, votes, detector);
    leads = new WatermarkLead(member, clock, peers, health);
    stager = new PayloadStager(member, clock, peers);
    takeovers = new TakeoverPredictor(member, clock, peers, ownLeader);
    budget = new AppendBudget(member, clock, peers, takeovers);
    appends = new AppendPolicy(member, clock, peers, health, ownLeader, writer, budget, takeovers);
    policy = new LeadershipPolicy(member, clock, health, detector, catchUp);
    relays = new RelaySelector(member, peers, health, streams);
    decoder = new FrameCodec(member.memberCount);
    FrameFactory frames =
        new FrameFactory(member, clock, streams, health, pacer, detector, relays, leads, appends);
    sender = new FrameSender(environment, member, clock, peers, leaders, pacer, frames);
    responder = new FetchResponder(environment, member, peers, streams, frames);
  }

  @Override
  public void replayRecord(long sequence, ByteBuffer record) {
    requireStarted(false, "replayRecord");
    replay.replayRecord(sequence, record);
  }

  @Override
  public @Nullable ForcedRecovery findForcedRecovery() {
    return replay.findForcedRecovery();
  }

  @Override
  public void setRestartRecord(RestartRecord record) {
    requireStarted(false, "setRestartRecord");
    resumption.setStoredRecord(record);
  }

  @Override
  public void setMachineMarker(MachineMarker marker) {
    requireStarted(false, "setMachineMarker");
    machines.setMarker(marker);
  }

  @Override
  public void markDataLost() {
    member.hasLostData = true;
  }

  @Override
  public long findRecoveredPosition() {
    return member.isWitness
        ? streams.stream().mapToLong(StreamReplica::findMaxPosition).min().orElseThrow()
        : 0;
  }

  @Override
  public void markUnused() {
    member.isMarkedUnused = true;
  }

  @Override
  public void markSuccessor() {
    requireStarted(false, "markSuccessor");
    member.isSuccessor = true;
  }

  @Override
  public void setFirstStartBlocked(boolean isBlocked) {
    member.isFirstStartBlocked = isBlocked;
  }

  @Override
  public void requireStoredPosition(long position) {
    requireStarted(false, "requireStoredPosition");
    events.requireStoredPosition(position);
  }

  @Override
  public void followSuccessor(long positionMicros) {
    synchronizer.followSuccessor(positionMicros);
  }

  @Override
  public void followPredecessor(long positionMicros) {
    synchronizer.followPredecessor(positionMicros);
  }

  @Override
  public void raiseOrigin(long position) {
    member.originPosition = Math.max(member.originPosition, position);
  }

  @Override
  public void startRecovery(long storedPosition) {
    requireStarted(false, "startRecovery");
    isStarted = true;
    clock.updateNow();
    member.releasedPosition = Math.max(0, storedPosition);
    member.isVersion6Active = environment.isVersion6Active();
    replay.finishReplay();
    machines.loadMarker();
    if (resumption.resumeIncarnation()) {
      resumption.findServiceMicros().ifPresent(synchronizer::confirmTime);
      recovery.startRecovery();
    } else {
      recovery.startIncarnation();
    }
    if (replay.lacksCheckpoint()) {
      // It lets a later replay accept the witness mark of this recovery.
      writer.writeCheckpoint();
    }
    resumption.updateRecord();
    synchronizer.steerClocks();
    publishChanges();
  }

  @Override
  public void receiveFrame(int peer, ByteBuffer buffer) {
    requireStarted(true, "receiveFrame");
    if (peer < 0 || peer >= member.memberCount || peer == member.memberIndex) {
      throw new IllegalArgumentException(
          "peer " + peer + " is not another member of a group of " + member.memberCount);
    }
    Frame frame = peers.getLink(peer).payloadAssembler.decodeMessage(buffer, decoder);
    if (frame == null) {
      return;
    }
    startStep();
    if (!Epochs.acceptFrame(streams, frame)) {
      return;
    }
    // Votes of older incarnations must be gone before this frame's votes join them.
    peers.mergeIncarnations(frame.incarnations());
    machines.mergeIncarnations(frame.machineIncarnations());
    if (member.incarnations[member.memberIndex] != member.ownIncarnation) {
      duplicates.recordConflict();
      recovery.startIncarnation();
    } else if (resumption.isIncarnationReused(frame) || machines.isMachineSuperseded()) {
      recovery.startIncarnation();
      resumption.updateRecord();
    }
    if (frame.incarnations()[peer] == member.incarnations[peer]) {
      applyFrame(peers.getLink(peer), frame);
    }
    publishChanges();
  }

  @Override
  public void handleLogSynced(long sequence) {
    startStep();
    writer.handleSynced(sequence, sender::queueVote);
    resumption.updateRecord();
    streams.forEach(votes::countVotes);
    sender.sendDueVotes();
    events.deliverEvents();
  }

  @Override
  public void flushOutput() {
    requireStarted(true, "flushOutput");
    startStep();
    member.isVersion6Active = environment.isVersion6Active();
    sender.refreshLinkStates();
    synchronizer.steerClocks();
    suspensions.suspendSilentPeers();
    if (clock.getNowMicros() - lagsRefreshedAtMicros >= Timing.LAG_REFRESH_INTERVAL_MICROS) {
      lagsRefreshedAtMicros = clock.getNowMicros();
      health.refreshCommonLateness();
      leads.refreshLeads();
      pacer.refreshSlack();
      refreshPollIntervals();
    }
    writer.refreshSyncLatency();
    health.refreshHealth();
    recovery.advanceRecovery();
    machines.updateMarker();
    resumption.updateRecord();
    proxies.acquireProxies();
    fences.advanceFences();
    takeovers.refreshPrediction();
    appends.refreshTargets();
    detector.refreshSuspicion();
    relays.refreshRelays();
    requestEntries();
    policy.startElections(leaders);
    for (StreamLeader leader : leaders) {
      leader.advanceStream(votes, health.hasMajority() && !writer.isBacklogFull());
    }
    writer.writeChanges();
    sender.sendDueFrames();
    budget.refreshBudget();
    responder.sendNextChunk(clock.getNowMicros());
    retention.dropReleasedEntries();
    events.deliverEvents();
    catchUp.requestSnapshot();
  }

  @Override
  public void sendDueFrames() {
    requireStarted(true, "sendDueFrames");
    startStep();
    ownLeader.advanceWatermark();
    sender.sendDueFrames();
    publishChanges();
  }

  @Override
  public SyncRequest pollSyncRequest() {
    return writer.pollSyncRequest();
  }

  @Override
  public long getClockMicros() {
    clock.updateNow();
    return clock.getSteeredMicros();
  }

  @Override
  public long getClockGapMicros() {
    return clock.getServiceMicros() - clock.getSteeredMicros();
  }

  @Override
  public long getServiceMicros() {
    clock.updateNow();
    return clock.getServiceMicros();
  }

  @Override
  public boolean isServiceTimeDisputed() {
    return synchronizer.isServiceTimeDisputed();
  }

  @Override
  public boolean isServiceTimeConfirmed() {
    return synchronizer.isServiceTimeConfirmed();
  }

  @Override
  public void followShards(long differenceMicros, long positionMicros, long floorMicros) {
    clock.updateNow();
    synchronizer.followShards(differenceMicros, positionMicros, floorMicros);
  }

  @Override
  public long getFloorMicros() {
    return clock.floor.getFloorMicros();
  }

  @Override
  public boolean submitStatement(OperatorStatement statement) {
    if (!statement.findContradiction(getStatus()).isEmpty()) {
      return false;
    }
    switch (statement) {
      // By then, an earlier process on another machine detects its pause.
      case OperatorStatement.CurrentDisk _ -> recovery.attestMember(Resumption.MAX_PAUSE_MICROS);
      case OperatorStatement.OnlyProcess _ -> member.isOnlyProcess = true;
      case OperatorStatement.NewGroup _ -> recovery.attestMember(0);
      case OperatorStatement.CurrentTime(long unixMicros) -> synchronizer.confirmTime(unixMicros);
    }
    return true;
  }

  @Override
  public void handleRefusedConnection(int peer) {
    clock.updateNow();
    suspensions.recordRefusedConnection(peer);
  }

  @Override
  public boolean canAppend() {
    clock.updateNow();
    return appends.canAppend();
  }

  @Override
  public int selectAppendingMember(boolean mayAppendLocally) {
    clock.updateNow();
    takeovers.detectStall();
    return appends.selectAppendingMember(mayAppendLocally);
  }

  @Override
  public long getLowestAppendPosition() {
    return ownLeader.getLowestAppendPosition();
  }

  @Override
  public boolean stagePayload(
      Object key, int byteCount, boolean isUrgent, Supplier<byte[]> encoder) {
    clock.updateNow();
    return stager.stagePayload(key, byteCount, isUrgent, encoder);
  }

  @Override
  public void appendEntry(long position, byte[] payload) {
    // The timeouts and limits of canAppend may pass between the caller's check and this call.
    if (!appends.isOwnStreamOpen()) {
      throw new IllegalStateException("member " + member.memberIndex + " does not lead its stream");
    }
    if (position < getLowestAppendPosition()) {
      throw new IllegalArgumentException(
          "position is " + position + ", expected at least " + getLowestAppendPosition());
    }
    if (payload.length > Replicators.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload has " + payload.length + " bytes, limit is " + Replicators.MAX_PAYLOAD_BYTES);
    }
    budget.chargePayload(payload.length);
    events.deliverSeen(member.memberIndex, ownLeader.appendPayload(position, payload));
  }

  @Override
  public void releaseThrough(long storedPosition) {
    requireStarted(true, "releaseThrough");
    boolean wasStoreComplete = events.isStoreComplete();
    member.releasedPosition = Math.max(member.releasedPosition, storedPosition);
    if (!wasStoreComplete) {
      streams.forEach(stream -> events.addWatermark(stream.stream, stream.getWatermark()));
    }
    catchUp.installOfferedBases();
    publishChanges();
  }

  @Override
  public void setFailbackEnabled(boolean isEnabled) {
    policy.setFailbackEnabled(isEnabled);
  }

  @Override
  public void startHandover() {
    clock.updateNow();
    proxies.startHandover();
    member.isLeaving = true;
    member.changeCount++;
  }

  @Override
  public boolean isVoting() {
    return member.isVoting;
  }

  @Override
  public long getLinkBacklogMicros() {
    return budget.getBacklogMicros();
  }

  @Override
  public boolean hasLimitedLinks() {
    return budget.isLimited();
  }

  @Override
  public void recordForward(int peer, int byteCount) {
    peers.getLink(peer).backlog.recordMessage(byteCount);
  }

  @Override
  public boolean isPeerLive(int peer) {
    return health.isLive(peer);
  }

  @Override
  public boolean isPeerSilent(int peer) {
    return appends.isPeerSilent(peer);
  }

  @Override
  public long getEchoAgeMicros(int peer) {
    return clock.getNowMicros() - peers.getLink(peer).getEchoedMicros();
  }

  @Override
  public boolean isPeerReachable(int peer) {
    return peers.getLink(peer).isReachable(clock.getNowMicros());
  }

  @Override
  public long getRoundTripMicros(int peer) {
    return peers.getLink(peer).delay.getSmoothedRoundTripMicros();
  }

  @Override
  public ReplicationStatus getStatus() {
    long clockMicros = getClockMicros();
    List<ReplicationStatus.StreamStatus> statuses = new ArrayList<>();
    for (StreamReplica stream : streams) {
      statuses.add(
          new ReplicationStatus.StreamStatus(
              stream.getLeader(),
              stream.getPromisedBallot(),
              stream.getCommitIndex(),
              Math.max(0, clockMicros - Positions.getMicros(stream.getWatermark())),
              getRoundTripMicros(stream.stream),
              stream.stream == member.memberIndex
                  ? 0
                  : peers.getLink(stream.stream).delay.getMinRoundTripMicros(),
              isPeerLive(stream.stream),
              peers.getLink(stream.stream).getOwnerState()));
    }
    return new ReplicationStatus(
        member.isVoting,
        health.hasRespondingMajority(),
        member.getIncarnationCounter(),
        recovery.describeProgress(health),
        List.copyOf(statuses),
        recovery.createStatus(proxies.isAwaitingProxies()),
        clock.getServiceMicros(),
        synchronizer.getLagMicros(),
        member.watermarkLeadMicros,
        health.getSyncAllowanceMicros(),
        member.pollIntervals);
  }

  /** Precedes every step that can count or send a vote. */
  private void startStep() {
    clock.updateNow();
    takeovers.detectStall();
    if (resumption.pollPause()) {
      recovery.startRecovery();
    }
  }

  private void applyFrame(PeerLink link, Frame frame) {
    PeerReport report = frame.report();
    member.absentMask = MemberMasks.removeMember(member.absentMask, link.peer);
    if (report.recovery().isWitness()) {
      member.firstIncarnationMask =
          MemberMasks.removeMember(member.firstIncarnationMask, link.peer);
    }
    member.originPosition = Math.max(member.originPosition, report.originPosition());
    frame.offers().forEach(catchUp::acceptOffer);
    if (!writer.isBacklogFull() && !catchUp.isLogFull()) {
      for (Segment segment : frame.segments()) {
        if (frame.isFetchResponse()) {
          catchUp.acceptFetchedSegment(segment);
        } else {
          streams.get(segment.stream()).acceptSegment(segment);
        }
      }
    }
    boolean isEchoValid = frame.incarnations()[member.memberIndex] == member.ownIncarnation;
    if (link.recordFrame(frame, clock, isEchoValid)) {
      for (StreamReplica stream : streams) {
        StreamReport streamReport = report.streams().get(stream.stream);
        stream.raisePromise(streamReport.promisedBallot());
        votes.applyReport(stream, streamReport);
        fences.applyReport(stream, streamReport);
      }
      recovery.recordResponse(link, frame.machineIncarnations());
      proxies.recordReport(link);
    }
    for (FetchRequest request : frame.requests()) {
      responder.addRequest(link.peer, request);
    }
  }

  private void refreshPollIntervals() {
    List<PollIntervals.PeerDelays> delays = new ArrayList<>();
    for (PeerLink link : peers.getLinks()) {
      if (link.peer != member.memberIndex
          && health.isLive(link.peer)
          && link.getReport().link().appendLeadMicros() <= member.flushIntervalMicros) {
        delays.add(
            new PollIntervals.PeerDelays(
                link.getReport().link().quorumRoundTripMicros(),
                link.delay.getMinRoundTripMicros()));
      }
    }
    member.pollIntervals =
        PollIntervals.computeIntervals(
            member.flushIntervalMicros, health.getQuorumRoundTripMicros(), delays);
    member.pollIntervalMicros = member.pollIntervals.frameMicros();
  }

  private void requestEntries() {
    catchUp.installOfferedBases();
    boolean canRequest = writer.canAcceptCatchUp() && !catchUp.isLogFull();
    for (StreamFetcher fetcher : catchUp.getFetchers()) {
      int source = fetcher.selectSource(canRequest);
      if (source >= 0) {
        sender.queueRequest(source, fetcher.createRequest());
      }
    }
  }

  private void publishChanges() {
    writer.writeChanges();
    events.deliverEvents();
  }

  private void requireStarted(boolean expected, String method) {
    if (isStarted != expected) {
      throw new IllegalStateException(
          method + " was called " + (isStarted ? "after" : "before") + " startRecovery");
    }
  }
}
