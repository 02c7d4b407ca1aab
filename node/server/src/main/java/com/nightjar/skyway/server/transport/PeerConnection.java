package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.server.transport.Frames.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection after its handshake. The first replication frame starts its {@link
 * DatagramSession}, so the connections between shards have none.
 */
final class PeerConnection {
  private static final MessageCategory[] CATEGORIES = MessageCategory.values();

  private final TrafficEndpoint endpoint;
  private final Channel channel;
  private final boolean isOutbound;
  private final long connectionId;
  private final Handshake peerHandshake;
  private final SilenceDetector silenceDetector;
  private @Nullable DatagramSession session;

  PeerConnection(
      TrafficEndpoint endpoint,
      Channel channel,
      boolean isOutbound,
      long connectionId,
      Handshake peerHandshake) {
    this.endpoint = endpoint;
    this.channel = channel;
    this.isOutbound = isOutbound;
    this.connectionId = connectionId;
    this.peerHandshake = peerHandshake;
    this.silenceDetector = channel.pipeline().get(SilenceDetector.class);
  }

  boolean isOutbound() {
    return isOutbound;
  }

  boolean isActive() {
    return channel.isActive();
  }

  /** Returns whether this node sends on this connection. The peer may have a second one. */
  boolean isSelected() {
    return endpoint.getLink(peerHandshake.sourceNode()).isSelected(this);
  }

  /** Returns the id that the peer's datagrams carry. */
  long getConnectionId() {
    return connectionId;
  }

  long getPeerStartNonce() {
    return peerHandshake.startNonce();
  }

  String getPeerName() {
    return endpoint.getContext().getConfig().peers().get(peerHandshake.sourceNode()).name();
  }

  InetSocketAddress getRemoteAddress() {
    return (InetSocketAddress) channel.remoteAddress();
  }

  InetAddress getLocalAddress() {
    return ((InetSocketAddress) channel.localAddress()).getAddress();
  }

  LinkState getLinkState() {
    return session == null ? LinkState.UNCONGESTED : session.getLinkState();
  }

  /** Sends the message over the link, or returns false if it needs {@link #writeFrame}. */
  boolean offerMessage(MessageCategory category, ByteBuffer payload) {
    if (category == MessageCategory.LIVE) {
      startSession();
    }
    return session != null && session.offerMessage(category, payload);
  }

  /** Sends and releases {@code frame}. */
  void writeFrame(ByteBuf frame) {
    endpoint.writeFrame(channel, frame);
  }

  void receiveFrame(Frame frame) {
    if (frame.type() == Frames.PACKET_TYPE && endpoint.getTrafficClass() == TrafficClass.LIVE) {
      startSession();
    }
    if (frame.type() == Frames.PACKET_TYPE && session != null) {
      session.receiveFromConnection(frame.payload());
    } else if (frame.type() != Frames.CONTROL_TYPE) {
      deliverMessage(frame.type(), frame.payload());
    }
  }

  void deliverMessage(int categoryCode, ByteBuffer payload) {
    if (categoryCode < CATEGORIES.length) {
      endpoint
          .getHandler()
          .handleMessage(peerHandshake.sourceNode(), CATEGORIES[categoryCode], payload);
    } else {
      failConnection(new CorruptedFrameException("unknown category " + categoryCode));
    }
  }

  /** Records that datagrams show the peer to be alive, although the connection is idle. */
  void recordValidPath() {
    silenceDetector.recordActivity();
  }

  void failConnection(Exception error) {
    if (channel.isActive()) {
      channel.pipeline().fireExceptionCaught(error);
    }
  }

  void closeConnection() {
    var _ = channel.close();
  }

  private void startSession() {
    if (session != null || !channel.isActive()) {
      return;
    }
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    RecordProtection protection =
        endpoint.getContext().isSecure()
            ? AeadProtection.exportKeys(tlsHandler.engine())
            : new ChecksumProtection();
    DatagramEndpoint datagrams = endpoint.getDatagramEndpoint();
    DatagramSession started =
        new DatagramSession(
            this,
            datagrams,
            endpoint.getContext(),
            new DatagramCodec(peerHandshake.connectionId(), protection));
    session = started;
    datagrams.addSession(started);
    channel.closeFuture().addListener(_ -> datagrams.removeSession(started));
  }
}
