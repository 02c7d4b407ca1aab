package com.nightjar.skyway.server.http;

import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.service.ApiServices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the pipeline of a connection. Both HTTP versions create an {@link Exchange} for each
 * request.
 */
final class ConnectionInitializer extends ChannelInitializer<Channel> {

  static final int MAX_HEADER_BYTES = 16 << 10;

  /** DATA frames wait above it, so a batch of verdicts must fit below it. */
  private static final WriteBufferWaterMark HTTP2_WATER_MARK =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  private static final String ERROR_HANDLER_NAME = "errors";
  private static final ByteBuf HTTP2_PREFACE = Http2CodecUtil.connectionPrefaceBuf();

  private final ApiServices services;
  private final Router router;
  private final @Nullable SslContext sslContext;
  private final ChannelGroup openChannels;
  private final HpackTokenCache tokens = new HpackTokenCache();

  ConnectionInitializer(ApiServices services, Router router, ChannelGroup openChannels)
      throws SSLException {
    this.openChannels = openChannels;
    this.services = services;
    this.router = router;
    ApiSecurity security = services.config().security();
    sslContext =
        security == null
            ? null
            : security.createSslContext(
                ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1);
  }

  @Override
  protected void initChannel(Channel channel) {
    openChannels.add(channel);
    if (sslContext != null) {
      channel
          .pipeline()
          .addLast(sslContext.newHandler(channel.alloc(), services.securityWorkers()));
    }
    channel
        .pipeline()
        .addLast(new VersionDetector(IdleTimeout.start(channel, services.config().idleTimeout())))
        .addLast(ERROR_HANDLER_NAME, new ErrorHandler());
  }

  private List<ChannelHandler> createHttp1Handlers(IdleTimeout timeout) {
    HttpDecoderConfig config =
        new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES).setMaxChunkSize(64 << 10);
    return List.of(
        new ChargedRequestDecoder(config, router.createLease()),
        new Http1Handler(router, timeout),
        new HttpResponseEncoder());
  }

  /** Chooses HTTP/2 if the client starts with its preface, after ALPN or by prior knowledge. */
  private final class VersionDetector extends ByteToMessageDecoder {
    private final IdleTimeout timeout;

    VersionDetector(IdleTimeout timeout) {
      this.timeout = timeout;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      int length = Math.min(input.readableBytes(), HTTP2_PREFACE.readableBytes());
      boolean matchesPreface =
          ByteBufUtil.equals(HTTP2_PREFACE, 0, input, input.readerIndex(), length);
      if (matchesPreface && length < HTTP2_PREFACE.readableBytes()) {
        return;
      }
      context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, !matchesPreface);
      if (matchesPreface) {
        input.skipBytes(length);

        context.channel().config().setWriteBufferWaterMark(HTTP2_WATER_MARK);
      }
      List<ChannelHandler> handlers =
          matchesPreface
              ? List.of(new Http2Handler(router, tokens, timeout))
              : createHttp1Handlers(timeout);
      handlers.forEach(handler -> context.pipeline().addBefore(ERROR_HANDLER_NAME, null, handler));
      context.pipeline().remove(this);
    }
  }

  /** Closes a connection after a reset, a failed handshake or a protocol violation. */
  private static final class ErrorHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErrorHandler.class);

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
      var _ = context.close();
    }
  }
}
