package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.server.transport.Frames.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Performs the handshake of one connection, then delivers its frames. */
final class ConnectionHandler extends ByteToMessageDecoder {
  static final long HANDSHAKE_TIMEOUT_MILLIS = 5_000;

  private final TrafficEndpoint endpoint;
  private final @Nullable Handshake request;
  private @Nullable PeerConnection peer;
  private boolean hasFailed;

  /** {@code request} is the handshake to send first, or null for an accepted connection. */
  ConnectionHandler(TrafficEndpoint endpoint, @Nullable Handshake request) {
    this.endpoint = endpoint;
    this.request = request;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (request != null) {
      sendHandshake(context.channel(), request);
    }
    var _ =
        context
            .executor()
            .schedule(
                () -> {
                  if (peer == null) {
                    exceptionCaught(
                        context,
                        new SocketTimeoutException(
                            "no handshake within " + HANDSHAKE_TIMEOUT_MILLIS + " ms"));
                  }
                },
                HANDSHAKE_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws IOException {
    if (hasFailed) {
      input.skipBytes(input.readableBytes());
    } else if (peer == null) {
      if (Frames.hasFrame(input, Handshake.BYTES)) {
        completeHandshake(context, Frames.decodeFrame(input));
      }
    } else if (Frames.hasFrame(input, Frames.MAX_PAYLOAD_BYTES)) {
      deliverFrame(peer, Frames.decodeFrame(input));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (!hasFailed) {
      hasFailed = true;
      endpoint.getContext().reportConnectionError(context.channel(), error);
    }
    var _ = context.close();
  }

  private void completeHandshake(ChannelHandlerContext context, Frame frame) throws IOException {
    Channel channel = context.channel();
    TransportConfig config = endpoint.getContext().getConfig();
    Handshake received = Handshake.decode(frame.payload());
    received.validate(config);
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    if (tlsHandler != null) {
      PeerTls.verifyPeerName(tlsHandler, config.peers().get(received.sourceNode()).name());
    }
    ChannelGroup peerChannels = endpoint.getContext().getPeerChannels(received.sourceNode());
    // A move that follows this check finds the channel in the group, and closes it.
    peerChannels.add(channel);
    if (received.moveCount() < endpoint.getContext().getMinMoveCount(received.sourceNode())) {
      throw new ProtocolException(
          "node %s has moved, and this is its earlier process"
              .formatted(config.peers().get(received.sourceNode()).name()));
    }
    Handshake sent = request == null ? Handshake.create(config, received.sourceNode()) : request;
    if (request == null) {
      sendHandshake(channel, sent);
    } else if (received.sourceNode() != request.targetNode()) {
      throw new ProtocolException(
          "node " + received.sourceNode() + " answered, expected " + request.targetNode());
    }
    endpoint.getContext().reportConnection(received.sourceNode());
    context.pipeline().addBefore(context.name(), null, new SilenceDetector(peerChannels));
    CongestionControl.addHandler(channel, endpoint.getTrafficClass());
    peer = new PeerConnection(endpoint, channel, request != null, sent.connectionId(), received);
    endpoint.getLink(received.sourceNode()).attachConnection(peer);
  }

  private void deliverFrame(PeerConnection sender, Frame frame) {
    endpoint
        .getContext()
        .getCounter(TransportCounter.RECEIVED_BYTES)
        .add(Frames.HEADER_BYTES + frame.payload().remaining());
    sender.receiveFrame(frame);
  }

  private static void sendHandshake(Channel channel, Handshake handshake) {
    var _ = channel.writeAndFlush(Frames.encodeFrame(Frames.CONTROL_TYPE, handshake.encode()));
  }
}
