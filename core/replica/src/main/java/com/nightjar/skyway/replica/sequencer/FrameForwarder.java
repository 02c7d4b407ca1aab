package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.ProposalMessage;
import com.nightjar.skyway.replica.message.ProposalMessage.ForwardedFrame;
import com.nightjar.skyway.replication.Replicator;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Passes some frames of a recovering member, and the replies, through a third member, so that a
 * broken link withholds no answer. To the protocol they are ordinary frames that arrive late.
 */
final class FrameForwarder {
  /** Gives the direct connections time to open. */
  private static final long START_DELAY_MICROS = 3_000_000;

  private static final long REQUEST_INTERVAL_MICROS = 100_000;

  /** Larger frames hold entries, which the recipient can fetch from the third member. */
  private static final int MAX_FRAME_BYTES = 256 << 10;

  private static final int NO_MEMBER = -1;

  private final ReplicaConfig config;
  private final Replicator replicator;
  private final MessageBatcher<ProposalMessage> batcher;

  /** For each peer, the member through which the next frame is to pass. */
  private final int[] intermediaries;

  /** For each peer, the member through which its last forwarded frame came, until it is used. */
  private final int[] workingIntermediaries;

  private final boolean[] isRequestDue;
  private long nextRequestMicros = Long.MIN_VALUE;
  private int lastIntermediary;

  FrameForwarder(
      ReplicaConfig config, Replicator replicator, MessageBatcher<ProposalMessage> batcher) {
    this.config = config;
    this.replicator = replicator;
    this.batcher = batcher;
    intermediaries = new int[config.getRegionCount()];
    Arrays.fill(intermediaries, NO_MEMBER);
    workingIntermediaries = intermediaries.clone();
    isRequestDue = new boolean[intermediaries.length];
  }

  /** Selects an intermediary for each peer that a lasting recovery cannot reach directly. */
  void scheduleRequests(long nowMicros) {
    if (replicator.isVoting() || nextRequestMicros == Long.MIN_VALUE) {
      nextRequestMicros = nowMicros + START_DELAY_MICROS;
    }
    if (nowMicros < nextRequestMicros) {
      return;
    }
    nextRequestMicros = nowMicros + REQUEST_INTERVAL_MICROS;
    int candidate = selectNextIntermediary();
    for (int peer = 0; peer < intermediaries.length; peer++) {
      if (!replicator.isPeerReachable(peer)) {
        int working = workingIntermediaries[peer];
        intermediaries[peer] = working == NO_MEMBER ? candidate : working;
        workingIntermediaries[peer] = NO_MEMBER;
        isRequestDue[peer] = true;
      }
    }
  }

  /** Sends a copy of a frame to {@code peer} through an intermediary, if one is due. */
  void forwardDueFrame(int peer, ByteBuffer frame) {
    if (intermediaries[peer] == NO_MEMBER || frame.remaining() > MAX_FRAME_BYTES) {
      return;
    }
    byte[] bytes = new byte[frame.remaining()];
    frame.get(frame.position(), bytes);
    batcher.addMessage(
        config.getPeerNode(intermediaries[peer]),
        new ForwardedFrame(config.getRegion(), peer, isRequestDue[peer], bytes));
    intermediaries[peer] = NO_MEMBER;
    isRequestDue[peer] = false;
  }

  void receiveFrame(int senderNode, ForwardedFrame message) {
    int source = message.sourceRegion();
    if (Math.max(source, message.targetRegion()) >= intermediaries.length
        || source == config.getRegion()
        || config.topology().getShard(senderNode) != config.getShard()) {
      throw new MalformedDataException(
          "node %d forwarded a frame from region %d to region %d"
              .formatted(senderNode, source, message.targetRegion()));
    }
    if (message.targetRegion() != config.getRegion()) {
      batcher.addMessage(config.getPeerNode(message.targetRegion()), message);
      return;
    }
    workingIntermediaries[source] = config.topology().getRegion(senderNode);
    if (message.isRequest()) {
      intermediaries[source] = workingIntermediaries[source];
    }
    replicator.receiveFrame(source, ByteBuffer.wrap(message.frame()));
  }

  /** Returns the reachable peers in turn, or {@link #NO_MEMBER}. */
  private int selectNextIntermediary() {
    for (int count = 0; count < intermediaries.length; count++) {
      lastIntermediary = (lastIntermediary + 1) % intermediaries.length;
      if (replicator.isPeerReachable(lastIntermediary)) {
        return lastIntermediary;
      }
    }
    return NO_MEMBER;
  }
}
