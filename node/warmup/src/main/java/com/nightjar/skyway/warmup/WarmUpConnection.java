package com.nightjar.skyway.warmup;

import com.nightjar.skyway.model.Topology;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionEncoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.HttpConversionUtil;
import io.netty.handler.codec.http2.HttpToHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.InboundHttp2ToHttpAdapterBuilder;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.handler.ssl.SslContext;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A connection that counts its responses with status 200, and keeps their session. It uses the
 * server's libraries, so little else needs compiling. One thread sends.
 */
final class WarmUpConnection {
  private static final String SESSION_PREFIX = "\"session\":\"";
  private static final int MAX_RESPONSE_BYTES = 1 << 24;
  private static final int MAX_HTTP1_REQUEST_COUNT = 4;
  private static final int MAX_HTTP2_REQUEST_COUNT = 1_024;
  private static final long TIMEOUT_MILLIS = 10_000;

  private final Channel channel;
  private final int maxRequestCount;
  private final Semaphore requestPermits;
  private volatile @Nullable String session;

  WarmUpConnection(
      EventLoopGroup eventLoop,
      Topology.Node node,
      @Nullable SslContext sslContext,
      boolean usesHttp2,
      LongAdder okCount)
      throws InterruptedException {
    maxRequestCount = usesHttp2 ? MAX_HTTP2_REQUEST_COUNT : MAX_HTTP1_REQUEST_COUNT;
    requestPermits = new Semaphore(maxRequestCount);
    ChannelHandler initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel created) {
            if (sslContext != null) {
              created
                  .pipeline()
                  .addLast(sslContext.newHandler(created.alloc(), node.host(), node.apiPort()));
            }
            if (usesHttp2) {
              created.pipeline().addLast(createHttp2Codec());
            } else {
              created
                  .pipeline()
                  .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES));
            }
            created.pipeline().addLast(new ResponseCounter(okCount));
          }
        };
    channel =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .handler(initializer)
            .connect(node.host(), node.apiPort())
            .await()
            .channel();
  }

  /** Waits while too many requests are unanswered. A closed connection drops the request. */
  void writeRequest(HttpMethod method, String target, @Nullable String token, byte[] body)
      throws InterruptedException {
    if (requestPermits.availablePermits() == 0) {
      flushRequests();
    }
    if (!channel.isActive() || !requestPermits.tryAcquire(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
      return;
    }
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, target, Unpooled.wrappedBuffer(body));
    HttpHeaders headers =
        request
            .headers()
            .add(HttpHeaderNames.HOST, "localhost")
            .add(HttpConversionUtil.ExtensionHeaderNames.SCHEME.text(), HttpScheme.HTTPS.name());
    if (body.length > 0) {
      headers
          .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
    if (session != null) {
      headers.add("skyway-session", session);
    }
    if (token != null) {
      headers.add(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    }
    var _ = channel.write(request);
  }

  boolean isFull() {
    return requestPermits.availablePermits() == 0;
  }

  void flushRequests() {
    channel.flush();
  }

  /** Waits for the responses first, so that no request meets a stopping server. */
  void closeConnection() throws InterruptedException {
    if (channel.isActive()) {
      var _ = requestPermits.tryAcquire(maxRequestCount, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    var _ = channel.close();
  }

  /** Like common clients, and unlike Netty's default, it sends headers in Huffman code. */
  private static ChannelHandler createHttp2Codec() {
    Http2Connection connection = new DefaultHttp2Connection(/* server= */ false);
    connection
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                connection, new UniformStreamByteDistributor(connection)));
    Http2HeadersEncoder headersEncoder =
        new DefaultHttp2HeadersEncoder(
            Http2HeadersEncoder.NEVER_SENSITIVE,
            /* ignoreMaxHeaderListSize= */ false,
            /* dynamicTableArraySizeHint= */ 16,
            /* huffCodeThreshold= */ 4);
    Http2ConnectionEncoder encoder =
        new DefaultHttp2ConnectionEncoder(connection, new DefaultHttp2FrameWriter(headersEncoder));
    return new HttpToHttp2ConnectionHandlerBuilder()
        .codec(
            new DefaultHttp2ConnectionDecoder(connection, encoder, new DefaultHttp2FrameReader()),
            encoder)
        .frameListener(
            new InboundHttp2ToHttpAdapterBuilder(connection)
                .maxContentLength(MAX_RESPONSE_BYTES)
                .build())
        .gracefulShutdownTimeoutMillis(0)
        .build();
  }

  private final class ResponseCounter extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final LongAdder okCount;

    ResponseCounter(LongAdder okCount) {
      this.okCount = okCount;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      okCount.add(response.status().code() == 200 ? 1 : 0);
      String text = response.content().toString(StandardCharsets.ISO_8859_1);
      int offset = text.indexOf(SESSION_PREFIX) + SESSION_PREFIX.length();
      if (offset >= SESSION_PREFIX.length()) {
        session = text.substring(offset, text.indexOf('"', offset));
      }
      requestPermits.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LoggerFactory.getLogger(WarmUpConnection.class).debug("a warm-up connection failed", cause);
      var _ = context.close();
    }
  }
}
