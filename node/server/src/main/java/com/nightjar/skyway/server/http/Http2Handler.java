package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes the frames after the client's preface, and the channel's events, to an {@link
 * Http2Session}. Netty parses the frames. Its connection handler is not used, because of the
 * objects that it creates for each stream and each written frame.
 */
final class Http2Handler extends ByteToMessageDecoder {
  private final HpackDecoder decoder;
  private final DefaultHttp2FrameReader reader;
  private final Router router;
  private final IdleTimeout connectionTimeout;
  private @Nullable Http2Session session;
  private boolean isClosing;

  Http2Handler(Router router, HpackTokenCache tokens, IdleTimeout connectionTimeout) {
    decoder = new HpackDecoder(tokens);
    reader = new DefaultHttp2FrameReader(decoder);
    this.router = router;
    this.connectionTimeout = connectionTimeout;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    session = new Http2Session(context, router, decoder, connectionTimeout);
    context.pipeline().addAfter(context.name(), null, new CloseHandler());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (isClosing) {
      input.skipBytes(input.readableBytes());
      return;
    }
    try {
      readFrames(context, input);
    } catch (Http2Exception exception) {
      sendLastGoAway(exception.error(), "%.200s".formatted(exception.getMessage()));
      context.fireExceptionCaught(exception);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    getSession().flowController.sendPendingFrames();
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof DrainEvent(boolean isFinal)) {
      if (isFinal) {
        getSession().refuseNewStreams(Http2Error.NO_ERROR, "");
      } else {
        getSession().announceShutdown();
      }
    }
    super.userEventTriggered(context, event);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    reader.close();
    getSession().closeAllStreams();
  }

  private void readFrames(ChannelHandlerContext context, ByteBuf input) throws Http2Exception {
    try {
      reader.readFrame(context, input, getSession());
    } catch (Http2Exception.StreamException exception) {
      getSession().resetStream(exception);
    }
    getSession().chargeNewestStream();
  }

  private void sendLastGoAway(Http2Error error, String message) {
    if (!isClosing && getSession().context.channel().isActive()) {
      isClosing = true;
      getSession().refuseNewStreams(error, message);
    }
  }

  private Http2Session getSession() {
    return Objects.requireNonNull(session);
  }

  private final class CloseHandler extends ChannelOutboundHandlerAdapter {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      sendLastGoAway(Http2Error.NO_ERROR, "");
      var _ = context.close(promise);
    }
  }
}
