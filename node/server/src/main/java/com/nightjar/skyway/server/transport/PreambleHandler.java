package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.membership.VersionRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.ProtocolException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the preamble of an accepted connection and moves it to the thread of its traffic class. */
final class PreambleHandler extends ChannelInboundHandlerAdapter {
  private static final int MAX_EARLY_BYTES = 16 << 10;

  private final PeerListener listener;
  private final ByteBuf received = Unpooled.wrappedBuffer(new byte[MAX_EARLY_BYTES]).clear();
  private @Nullable Future<?> timeout;
  private boolean isMoving;

  PreambleHandler(PeerListener listener) {
    this.listener = listener;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () -> context.close(),
                ConnectionHandler.HANDSHAKE_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws ProtocolException {
    ByteBuf bytes = (ByteBuf) message;
    try {
      received.writeBytes(bytes);
    } finally {
      bytes.release();
    }
    if (isMoving || received.readableBytes() < Preamble.BYTES) {
      return;
    }
    Preamble preamble = Preamble.decode(received);
    if (preamble.isSecure() != listener.isSecure()) {
      throw new ProtocolException(
          "TLS is " + (preamble.isSecure() ? "on" : "off") + " at the peer, unlike at this node");
    }
    VersionRange versions = listener.getVersions();
    if (!LayoutDocument.isVersionIndependent(preamble.transportId())
        && !versions.isCompatibleWith(preamble.versions())) {
      throw new ProtocolException(
          "the peer %s, but this node %s"
              .formatted(preamble.versions().formatRange(), versions.formatRange()));
    }
    isMoving = true;
    if (timeout != null) {
      timeout.cancel(false);
    }
    Channel channel = context.channel();
    for (LayoutDocument kind : LayoutDocument.values()) {
      if (preamble.transportId() == kind.getTransportId()) {
        channel.pipeline().remove(this);
        listener.answerLayoutQuery(channel, kind);
        channel.pipeline().fireChannelRead(received).fireChannelReadComplete();
        return;
      }
    }
    PeerTransport transport = listener.findTransport(preamble.transportId());
    if (transport == null) {
      var _ = channel.close();
    } else {
      moveChannel(channel, transport.getEndpoint(preamble.trafficClass()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    listener.getMonitor().reportConnectionError(context.channel(), error);
    var _ = context.close();
  }

  private void moveChannel(Channel channel, TrafficEndpoint endpoint) {
    channel.config().setAutoRead(false);
    channel.deregister().addListener(_ -> registerChannel(channel, endpoint));
  }

  private void registerChannel(Channel channel, TrafficEndpoint endpoint) {
    // A peer that timed out has closed the connection, and Netty has then emptied its pipeline.
    if (!channel.isOpen()) {
      return;
    }
    channel.pipeline().remove(this);
    EventLoop eventLoop = endpoint.getEventLoop();
    try {
      eventLoop.execute(
          () -> eventLoop.register(channel).addListener(_ -> resumeReading(channel, endpoint)));
    } catch (RejectedExecutionException _) {
      // The node is stopping.
      var _ = channel.close();
    }
  }

  private void resumeReading(Channel channel, TrafficEndpoint endpoint) {
    if (!channel.isRegistered()) {
      var _ = channel.close();
    } else if (channel.isActive()) {
      endpoint.initializeChannel(channel, null);
      channel.pipeline().fireChannelRead(received).fireChannelReadComplete();
      channel.config().setAutoRead(true);
    }
  }
}
