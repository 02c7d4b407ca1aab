package com.nightjar.skyway.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One logical connection to a peer, opened on demand by either side.
 *
 * <p>If both sides connect at once, both sockets stay open and both sides send on the one that the
 * lower node opened, so that TCP acknowledgements share packets with data.
 */
final class PeerPath {
  private final TrafficEndpoint endpoint;
  private final PeerConnector connector;
  private final boolean prefersOutbound;
  private final Queue<ByteBuf> waitingFrames = new ArrayDeque<>();
  private long waitingBytes;
  private @Nullable Channel outboundChannel;
  private @Nullable Channel inboundChannel;

  PeerPath(TrafficEndpoint endpoint, int peerNode, int pathIndex) {
    TransportConfig config = endpoint.getContext().getConfig();
    this.endpoint = endpoint;
    this.connector =
        new PeerConnector(
            endpoint, Handshake.create(config, peerNode, pathIndex), this::dropWaitingFrames);
    this.prefersOutbound = config.nodeIndex() < peerNode;
  }

  boolean isConnected() {
    return selectChannel() != null;
  }

  /** Sends and releases {@code frame}. If {@code mayWait}, it waits for a pending connection. */
  void sendFrame(ByteBuf frame, boolean mayWait) {
    Channel channel = selectChannel();
    if (channel != null) {
      endpoint.writeFrame(channel, frame);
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
  void attachChannel(Channel channel, boolean isOutbound) {
    Channel superseded = isOutbound ? outboundChannel : inboundChannel;
    if (superseded != null) {
      var _ = superseded.close();
    }
    if (isOutbound) {
      outboundChannel = channel;
    } else {
      inboundChannel = channel;
    }
    endpoint.getContext().getCounter(TransportCounter.OPENED_CONNECTIONS).increment();
    waitingFrames.forEach(frame -> endpoint.writeFrame(channel, frame));
    waitingFrames.clear();
    waitingBytes = 0;
  }

  /** Returns the kernel's count of retransmitted segments, or 0 while disconnected. */
  long readRetransmissionCount() {
    return selectChannel() instanceof EpollSocketChannel socket
        ? socket.tcpInfo().totalRetrans()
        : 0;
  }

  private @Nullable Channel selectChannel() {
    Channel preferred = prefersOutbound ? outboundChannel : inboundChannel;
    if (preferred != null && preferred.isActive()) {
      return preferred;
    }
    Channel other = prefersOutbound ? inboundChannel : outboundChannel;
    return other != null && other.isActive() ? other : null;
  }

  private void dropWaitingFrames() {
    waitingFrames.forEach(endpoint::dropFrame);
    waitingFrames.clear();
    waitingBytes = 0;
  }
}
