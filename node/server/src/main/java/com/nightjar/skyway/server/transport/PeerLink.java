package com.nightjar.skyway.server.transport;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The traffic of one class with one peer.
 *
 * <p>A lost packet stalls a TCP connection for at least a round trip. While a live link sees
 * losses, it therefore sends each frame over {@link #PATH_COUNT} connections, and the receiver
 * delivers the first copy, unless {@link RedundancyBackoff} finds a link congested. See
 * journal/peer-transport.md.
 */
final class PeerLink {
  static final int PATH_COUNT = 3;

  /** Handshakes of earlier starts may be read late, and must not displace the current filter. */
  private static final int MAX_FILTER_COUNT = 8;

  private final TrafficEndpoint endpoint;
  private final int peerNode;
  private final CommonLossDetector commonLoss;
  private final RedundancyBackoff redundancyBackoff;
  private final long sendDelayMicros;
  private final PeerPath[] paths = new PeerPath[PATH_COUNT];
  private final LossDetector lossDetector = new LossDetector();
  private final LinkedHashMap<Long, DuplicateFilter> filtersByStartNonce = new LinkedHashMap<>();
  private long delayedBytes;
  private boolean isLossy;

  PeerLink(
      TrafficEndpoint endpoint,
      int peerNode,
      CommonLossDetector commonLoss,
      RedundancyBackoff redundancyBackoff) {
    this.endpoint = endpoint;
    this.peerNode = peerNode;
    this.commonLoss = commonLoss;
    this.redundancyBackoff = redundancyBackoff;
    this.sendDelayMicros =
        endpoint.getContext().getConfig().peers().get(peerNode).sendDelayMicros();
    for (int pathIndex = 0; pathIndex < PATH_COUNT; pathIndex++) {
      paths[pathIndex] = new PeerPath(endpoint, peerNode, pathIndex);
    }
  }

  PeerPath getPath(int pathIndex) {
    return paths[pathIndex];
  }

  /** Sends and releases {@code frame}. If {@code mayWait}, it waits for a pending connection. */
  void sendFrame(ByteBuf frame, boolean mayWait) {
    if (sendDelayMicros == 0) {
      transmitFrame(frame, mayWait);
    } else if (delayedBytes > endpoint.getTrafficClass().getMaxQueuedBytes()) {
      endpoint.dropFrame(frame);
    } else {
      delayedBytes += frame.readableBytes();
      Runnable transmission =
          () -> {
            delayedBytes -= frame.readableBytes();
            transmitFrame(frame, mayWait);
          };
      var _ =
          endpoint.getEventLoop().schedule(transmission, sendDelayMicros, TimeUnit.MICROSECONDS);
    }
  }

  /** Returns the filter that all connections to one start of the peer share. */
  DuplicateFilter getDuplicateFilter(long startNonce) {
    DuplicateFilter filter =
        filtersByStartNonce.computeIfAbsent(startNonce, _ -> new DuplicateFilter());
    if (filtersByStartNonce.size() > MAX_FILTER_COUNT) {
      filtersByStartNonce.pollFirstEntry();
    }
    return filter;
  }

  private void transmitFrame(ByteBuf frame, boolean mayWait) {
    if (endpoint.getTrafficClass() == TrafficClass.LIVE && isLosingPackets()) {
      for (int pathIndex = 1; pathIndex < PATH_COUNT; pathIndex++) {
        paths[pathIndex].sendFrame(frame.retainedDuplicate(), false);
      }
      endpoint.getContext().getCounter(TransportCounter.REDUNDANT_MESSAGES).add(PATH_COUNT - 1);
    }
    paths[0].sendFrame(frame, mayWait);
  }

  private boolean isLosingPackets() {
    long nowNanos = System.nanoTime();
    if (lossDetector.isSampleDue(nowNanos)) {
      samplePaths(nowNanos);
    }
    return isLossy;
  }

  private void samplePaths(long nowNanos) {
    paths[0].sampleConnection();
    boolean isLossCostly = paths[0].isLossCostly();
    if (lossDetector.addSample(nowNanos, paths[0].getRepairedSegmentCount()) && isLossCostly) {
      commonLoss.recordLoss(peerNode, nowNanos);
      redundancyBackoff.recordLoss(peerNode);
    }
    redundancyBackoff.addSample(
        peerNode, isLossy && endpoint.getContext().isPeerLate(peerNode), nowNanos);
    isLossy =
        isLossCostly
            && !redundancyBackoff.isSuspended(nowNanos)
            && (lossDetector.isLossy(nowNanos) || commonLoss.isLossy(nowNanos));
    paths[0].setPaced(isLossy);
    for (int pathIndex = 1; isLossCostly && pathIndex < PATH_COUNT; pathIndex++) {
      // Opening a connection takes three round trips, and an unused one sends nothing.
      paths[pathIndex].openConnection();
      paths[pathIndex].setPaced(isLossy);
      if (isLossy) {
        paths[pathIndex].sampleConnection();
      }
    }
  }
}
