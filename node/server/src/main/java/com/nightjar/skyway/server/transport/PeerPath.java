package com.nightjar.skyway.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One logical connection to a peer, opened on demand by either side.
 *
 * <p>If both sides connect at once, both sockets stay open and both sides send on the one that the
 * lower node opened, so that TCP acknowledgements share packets with data.
 */
final class PeerPath {
  /**
   * Below this round trip a retransmission is cheaper than redundancy, and most are tail-loss
   * probes that a busy peer answered late. See journal/scaling.md.
   */
  private static final long MIN_COSTLY_ROUND_TRIP_MICROS = 15_000;

  /** Slightly more packets than the congestion window allows, because only a full one grows. */
  private static final double PACKETS_PER_WINDOW_SLOT = 1.15;

  private static final long MAX_PACKET_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private final TrafficEndpoint endpoint;
  private final PeerConnector connector;
  private final boolean prefersOutbound;
  private final Queue<ByteBuf> waitingFrames = new ArrayDeque<>();

  private long waitingBytes;
  private long minRoundTripMicros = Long.MAX_VALUE;
  private long repairedSegmentCount;
  private long packetIntervalNanos;
  private long nextPacketNanos = System.nanoTime();
  private boolean isPaced;
  private @Nullable Channel outboundChannel;
  private @Nullable Channel inboundChannel;
  private long outboundNonce;
  private long inboundNonce;

  PeerPath(TrafficEndpoint endpoint, int peerNode, int pathIndex) {
    TransportConfig config = endpoint.getContext().getConfig();
    this.endpoint = endpoint;
    this.connector =
        new PeerConnector(
            endpoint, Handshake.create(config, peerNode, pathIndex), this::writeWaitingFrames);
    this.prefersOutbound = config.nodeIndex() < peerNode;
  }

  void openConnection() {
    if (selectChannel() == null) {
      connector.requestConnection();
    }
  }

  /**
   * Sets whether packets are spread over the round trip. After losses the congestion window holds
   * fewer packets than there are frames, and TCP would send them in one burst and then wait.
   */
  void setPaced(boolean isPacingNeeded) {
    isPaced = isPacingNeeded;
  }

  /** Sends and releases {@code frame}. If {@code mayWait}, it waits for a pending connection. */
  void sendFrame(ByteBuf frame, boolean mayWait) {
    Channel channel = selectChannel();
    if (channel != null) {
      if (!mayWait) {
        copyToOtherProcess(frame);
      }
      sendOnChannel(channel, frame);
      return;
    }
    if (mayWait && waitingBytes < endpoint.getTrafficClass().getMaxQueuedBytes() / 4) {
      waitingBytes += frame.readableBytes();
      waitingFrames.add(frame);
    } else {
      endpoint.dropFrame(frame);
    }
    connector.requestConnection();
  }

  /** Adopts a connection after its handshake, closing the one that it supersedes. */
  void attachChannel(Channel channel, boolean isOutbound, long startNonce) {
    Channel superseded = isOutbound ? outboundChannel : inboundChannel;
    if (superseded != null) {
      var _ = superseded.close();
    }
    minRoundTripMicros = Long.MAX_VALUE;
    if (isOutbound) {
      outboundChannel = channel;
      outboundNonce = startNonce;
    } else {
      inboundChannel = channel;
      inboundNonce = startNonce;
    }
    writeWaitingFrames();
  }

  /** Reads the kernel's statistics of the connection, if there is one. */
  void sampleConnection() {
    if (selectChannel() instanceof EpollSocketChannel socket) {
      EpollTcpInfo info = socket.tcpInfo();
      minRoundTripMicros = Math.min(minRoundTripMicros, info.rtt());
      packetIntervalNanos =
          (long)
              (TimeUnit.MICROSECONDS.toNanos(info.rtt())
                  / (PACKETS_PER_WINDOW_SLOT * Math.max(1, info.sndCwnd())));
      // A partition also causes retransmissions, but no acknowledgements.
      if (TimeUnit.MILLISECONDS.toMicros(info.lastAckRecv()) < info.rtt() / 2) {
        repairedSegmentCount = info.totalRetrans();
      }
    }
  }

  /** Returns whether the path is connected, and too long for TCP to repair a loss quickly. */
  boolean isLossCostly() {
    return selectChannel() != null && minRoundTripMicros >= MIN_COSTLY_ROUND_TRIP_MICROS;
  }

  long getRepairedSegmentCount() {
    return repairedSegmentCount;
  }

  /** Two processes under the peer's name learn of each other only from replication frames. */
  private void copyToOtherProcess(ByteBuf frame) {
    Channel other = prefersOutbound ? inboundChannel : outboundChannel;
    if (outboundNonce != inboundNonce
        && other != null
        && other.isActive()
        && !other.equals(selectChannel())) {
      endpoint.writeFrame(other, frame.retainedDuplicate());
    }
  }

  private void sendOnChannel(Channel channel, ByteBuf frame) {
    if (!waitingFrames.isEmpty()) {
      waitingFrames.add(frame);
      return;
    }
    long delayNanos = isPaced ? reservePacketDelayNanos() : 0;
    if (delayNanos <= 0) {
      endpoint.writeFrame(channel, frame);
    } else {
      waitingFrames.add(frame);
      var _ =
          endpoint
              .getEventLoop()
              .schedule(this::writeWaitingFrames, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private long reservePacketDelayNanos() {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(0, nextPacketNanos - nowNanos);
    nextPacketNanos =
        nowNanos + delayNanos + Math.min(packetIntervalNanos, MAX_PACKET_INTERVAL_NANOS);
    return delayNanos;
  }

  /** Writes the waiting frames, or drops them if there is no connection. */
  private void writeWaitingFrames() {
    Channel channel = selectChannel();
    releaseWaitingFrames(
        channel == null ? endpoint::dropFrame : frame -> endpoint.writeFrame(channel, frame));
  }

  private @Nullable Channel selectChannel() {
    Channel preferred = prefersOutbound ? outboundChannel : inboundChannel;
    if (preferred != null && preferred.isActive()) {
      return preferred;
    }
    Channel other = prefersOutbound ? inboundChannel : outboundChannel;
    return other != null && other.isActive() ? other : null;
  }

  private void releaseWaitingFrames(Consumer<ByteBuf> consumer) {
    waitingFrames.forEach(consumer);
    waitingFrames.clear();
    waitingBytes = 0;
  }
}
