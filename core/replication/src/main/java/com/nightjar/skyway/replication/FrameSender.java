package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Selects the segments for each peer, and decides when a frame is due. */
final class FrameSender {
  private static final int MAX_LIVE_ENTRY_BYTES = 1 << 20;

  /** The sending state for one peer. */
  private static final class Outbox {
    final List<PushCursor> cursors = new ArrayList<>();
    final List<FetchRequest> requests = new ArrayList<>();

    /** The streams whose cursors may be active. */
    int pushedMask;

    long sentAtMicros = Timing.DISTANT_PAST_MICROS;
    long sentChangeCount;
    long sentVoteCount;
    long voteDeadlineMicros = Long.MAX_VALUE;
  }

  private final ReplicationEnvironment environment;
  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final List<StreamLeader> leaders;
  private final FramePacer pacer;
  private final FrameFactory frames;
  private final FrameCodec codec;
  private final List<Outbox> outboxes = new ArrayList<>();
  private long voteCount;

  // The streams that this member leads, and those for which it has recorded a fence.
  private int leaderMask;
  private int fencedMask;

  FrameSender(
      ReplicationEnvironment environment,
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      List<StreamLeader> leaders,
      FramePacer pacer,
      FrameFactory frames) {
    this.environment = environment;
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.leaders = leaders;
    this.pacer = pacer;
    this.frames = frames;
    this.codec = new FrameCodec(member.memberCount);
    for (int peer = 0; peer < member.memberCount; peer++) {
      Outbox outbox = new Outbox();
      leaders.forEach(_ -> outbox.cursors.add(new PushCursor()));
      outboxes.add(outbox);
    }
  }

  /** Replaces an unsent request for the same stream, because a frame has at most one for each. */
  void queueRequest(int peer, FetchRequest request) {
    List<FetchRequest> requests = outboxes.get(peer).requests;
    requests.removeIf(earlier -> earlier.stream() == request.stream());
    requests.add(request);
  }

  /**
   * Announces a durable vote: to {@code leader} by {@code deadlineMicros}, and later to the others.
   */
  void queueVote(int leader, long deadlineMicros) {
    Outbox outbox = outboxes.get(leader);
    outbox.voteDeadlineMicros = Math.min(outbox.voteDeadlineMicros, deadlineMicros);
    voteCount++;
  }

  void refreshLinkStates() {
    for (PeerLink link : peers.getLinks()) {
      if (link.peer != member.memberIndex) {
        link.backlog.setState(environment.getLinkState(link.peer), clock.getNowMicros());
      }
    }
  }

  /** Sends the frames that cannot wait for the next poll. */
  void sendDueFrames() {
    sendFrames(this::isFrameDue);
    StreamLog ownLog = leaders.get(member.memberIndex).stream.log;
    for (PeerLink link : peers.getLinks()) {
      PushCursor cursor = outboxes.get(link.peer).cursors.get(member.memberIndex);
      link.backlog.setWithheldBytes(link.backlog.isCongested() ? cursor.getUnsentBytes(ownLog) : 0);
    }
  }

  /** Sends the frames whose votes cannot wait for the next poll. */
  void sendDueVotes() {
    sendFrames(link -> isVoteDue(outboxes.get(link.peer)));
  }

  private void sendFrames(Predicate<PeerLink> filter) {
    refreshStreamMasks();
    FrameFactory.SharedFields shared = null;
    for (PeerLink link : peers.getLinks()) {
      if (link.peer != member.memberIndex && filter.test(link) && !isThrottled(link)) {
        shared = shared == null ? frames.createSharedFields() : shared;
        sendLiveFrame(link, outboxes.get(link.peer), shared);
      }
    }
  }

  private boolean isThrottled(PeerLink link) {
    long now = clock.getNowMicros();
    return now - outboxes.get(link.peer).sentAtMicros < link.backlog.getFrameIntervalMicros();
  }

  private boolean isFrameDue(PeerLink link) {
    Outbox outbox = outboxes.get(link.peer);
    long intervalMicros;
    if (updateCursors(link, outbox)) {
      intervalMicros = pacer.getEntryIntervalMicros(link.peer);
    } else if (outbox.sentVoteCount != voteCount) {
      intervalMicros = pacer.getBusyIntervalMicros(link.peer);
    } else {
      intervalMicros = pacer.getHeartbeatIntervalMicros(link.peer);
    }
    return isDue(outbox.sentAtMicros + intervalMicros)
        || isVoteDue(outbox)
        || outbox.sentChangeCount != member.changeCount
        || !outbox.requests.isEmpty()
        || link.payloadSender.isFragmentDue(clock.getNowMicros());
  }

  private boolean isVoteDue(Outbox outbox) {
    return isDue(outbox.voteDeadlineMicros);
  }

  /** Returns whether no later poll is nearer to {@code deadlineMicros}. */
  private boolean isDue(long deadlineMicros) {
    return clock.getNowMicros() + member.pollIntervalMicros / 2 > deadlineMicros;
  }

  private void refreshStreamMasks() {
    leaderMask = 0;
    fencedMask = 0;
    for (StreamLeader leader : leaders) {
      if (leader.isLeader()) {
        leaderMask = MemberMasks.addMember(leaderMask, leader.stream.stream);
      }
      Fence fence = leader.stream.getFences().fence();
      if (fence.index() > 0 && !fence.isInherited()) {
        fencedMask = MemberMasks.addMember(fencedMask, leader.stream.stream);
      }
    }
  }

  /**
   * Returns the streams to push. They include a fenced one of which the peer lacks entries: it
   * closes a stream only with the entries through its limits, and a fetch takes longer.
   */
  private int selectPushedStreams(PeerLink link) {
    int pushedMask = leaderMask | selectRelayedStreams(link);
    for (int mask = fencedMask; mask != 0; mask &= mask - 1) {
      int stream = Integer.numberOfTrailingZeros(mask);
      Fence fence = leaders.get(stream).stream.getFences().fence();
      if (link.getStreamReport(stream).tail().index() < fence.index()) {
        pushedMask = MemberMasks.addMember(pushedMask, stream);
      }
    }
    return pushedMask;
  }

  /**
   * A leader that stalls is late everywhere, and then sends its backlog itself. So a request counts
   * only if the peer has repeated it since the leader was last late here.
   */
  private int selectRelayedStreams(PeerLink link) {
    int relayMask = link.getReport().relayMask() & MemberMasks.createFullMask(leaders.size());
    for (int mask = relayMask; mask != 0; mask &= mask - 1) {
      int stream = Integer.numberOfTrailingZeros(mask);
      if (peers.getLink(leaders.get(stream).stream.getLeader()).lateAtMicros
          >= link.getEchoedMicros()) {
        relayMask = MemberMasks.removeMember(relayMask, stream);
      }
    }
    return relayMask;
  }

  /** Stops the cursors that the peer no longer needs, and returns whether any has an update. */
  private boolean updateCursors(PeerLink link, Outbox outbox) {
    int pushedMask = selectPushedStreams(link);
    boolean hasUpdate = false;
    for (int mask = pushedMask | outbox.pushedMask; mask != 0; mask &= mask - 1) {
      int stream = Integer.numberOfTrailingZeros(mask);
      PushCursor cursor = outbox.cursors.get(stream);
      if (MemberMasks.containsMember(pushedMask, stream)) {
        StreamLeader leader = leaders.get(stream);
        hasUpdate |= cursor.hasUpdate(leader.stream, !leader.isLeader());
      } else {
        cursor.stopPushing();
      }
    }
    outbox.pushedMask = pushedMask;
    return hasUpdate;
  }

  private void sendLiveFrame(PeerLink link, Outbox outbox, FrameFactory.SharedFields shared) {
    link.payloadSender.sendDueFragment(clock.getNowMicros(), bytes -> sendMessage(link, bytes));
    List<Segment> segments = new ArrayList<>(2);
    int remainingBytes = MAX_LIVE_ENTRY_BYTES;
    int pushBytes = link.backlog.getPushBytes();
    int pushedMask = selectPushedStreams(link);
    outbox.pushedMask |= pushedMask;
    for (int offset = 1; offset <= leaders.size(); offset++) {
      // This member's stream is last, because admission control can shorten only its backlog.
      int stream = (member.memberIndex + offset) % leaders.size();
      if (remainingBytes > 0 && MemberMasks.containsMember(pushedMask, stream)) {
        Segment segment =
            outbox
                .cursors
                .get(stream)
                .createNextSegment(
                    leaders.get(stream).stream,
                    link,
                    Math.min(remainingBytes, pushBytes),
                    clock.getNowMicros());
        segments.add(segment);
        remainingBytes -= segment.getByteCount();
        pushBytes -= segment.getByteCount();
      }
    }
    long gapMicros = clock.getNowMicros() - outbox.sentAtMicros;
    Frame frame =
        frames.createFrame(link, shared, gapMicros, false, segments, outbox.requests, List.of());
    sendMessage(link, link.payloadSender.encodeFrame(frame, codec));
    outbox.requests.clear();
    outbox.voteDeadlineMicros = Long.MAX_VALUE;
    outbox.sentVoteCount = voteCount;
    outbox.sentAtMicros = clock.getNowMicros();
    outbox.sentChangeCount = member.changeCount;
  }

  private void sendMessage(PeerLink link, ByteBuffer message) {
    link.backlog.recordMessage(message.remaining());
    environment.sendFrame(link.peer, message);
  }
}
