package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.Steering;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's HTTP/2 connection to one node. The requests of one tick share a packet, and so
 * do the answers of one batch of verdicts.
 */
final class MultiplexedConnection implements NodeTransport {
  private static final int CONNECTION_WINDOW_BYTES = 16 << 20;

  private static final class Exchange {
    final HttpAttempt attempt;
    final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    int status;

    Exchange(HttpAttempt attempt) {
      this.attempt = attempt;
    }
  }

  private final NodeConnector connector;
  private final Deque<HttpAttempt> waitingAttempts = new ArrayDeque<>();
  private @Nullable Session session;
  private boolean isConnecting;

  MultiplexedConnection(NodeConnector connector) {
    this.connector = connector;
  }

  @Override
  public void openConnection() {
    if (!isConnecting && session == null) {
      isConnecting = true;
      connector.connectChannel(this::finishConnecting);
    }
  }

  @Override
  public void sendAttempt(HttpAttempt attempt) {
    waitingAttempts.addLast(attempt);
    dispatchAttempts();
  }

  private void dispatchAttempts() {
    while (!waitingAttempts.isEmpty()) {
      if (waitingAttempts.getFirst().isComplete()) {
        waitingAttempts.removeFirst();
      } else if (session != null && session.canOpenStream()) {
        session.startAttempt(waitingAttempts.removeFirst());
      } else {
        openConnection();
        return;
      }
    }
  }

  private void finishConnecting(Channel channel, Future<?> result) {
    isConnecting = false;
    if (result.isSuccess()) {
      session = new Session(channel);
      var _ = channel.closeFuture().addListener(_ -> handleClose());
    } else {
      HttpAttempt.failAttempts(waitingAttempts, result.cause().toString());
    }
  }

  private void handleClose() {
    List<Exchange> exchanges =
        session == null ? List.of() : List.copyOf(session.exchangeByStream.values());
    session = null;
    HttpAttempt.failAttempts(waitingAttempts, "the node closed the connection");
    exchanges.forEach(exchange -> exchange.attempt.failAttempt("the node closed the connection"));
  }

  private final class Session extends Http2FrameAdapter {
    private final IntObjectMap<Exchange> exchangeByStream = new IntObjectHashMap<>();
    private final Http2ConnectionHandler handler;
    private final ChannelHandlerContext context;
    private final HttpScheme scheme;
    private boolean hasSettings;

    Session(Channel channel) {
      scheme =
          channel.pipeline().get(SslHandler.class) == null ? HttpScheme.HTTP : HttpScheme.HTTPS;
      handler =
          new Http2ConnectionHandlerBuilder()
              .server(false)
              .frameListener(this)
              .initialSettings(Http2Settings.defaultSettings().initialWindowSize(1 << 20))
              .gracefulShutdownTimeoutMillis(0)
              .build();
      channel
          .pipeline()
          .addLast(
              new FlushConsolidationHandler(
                  FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
              handler);
      context = channel.pipeline().context(handler);
      channel.flush();
    }

    /** The stream limit is unknown until the node's settings arrive. */
    boolean canOpenStream() {
      return hasSettings
          && context.channel().isActive()
          && handler.connection().local().canOpenStream();
    }

    void startAttempt(HttpAttempt attempt) {
      int streamId = handler.connection().local().incrementAndGetNextStreamId();
      exchangeByStream.put(streamId, new Exchange(attempt));
      attempt.markSent(() -> cancelStream(streamId));
      Http2Headers headers =
          new DefaultHttp2Headers(false)
              .method(HttpMethod.POST.asciiName())
              .scheme(scheme.name())
              .authority(connector.getAuthority())
              .path(attempt.request.target())
              .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
      attempt.request.headers().forEach(header -> headers.add(header.getKey(), header.getValue()));
      ByteBuf body = Unpooled.wrappedBuffer(attempt.request.body());
      var _ =
          handler
              .encoder()
              .writeHeaders(context, streamId, headers, 0, false, context.newPromise());
      var _ = handler.encoder().writeData(context, streamId, body, 0, true, context.newPromise());
      context.channel().flush();
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext unused, Http2Settings settings)
        throws Http2Exception {
      if (!hasSettings) {
        hasSettings = true;
        handler
            .decoder()
            .flowController()
            .incrementWindowSize(handler.connection().connectionStream(), CONNECTION_WINDOW_BYTES);
      }
      dispatchAttempts();
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext unused,
        int streamId,
        Http2Headers headers,
        int parentStreamId,
        short weight,
        boolean isExclusive,
        int paddingBytes,
        boolean isEndOfStream) {
      Exchange exchange = exchangeByStream.get(streamId);
      if (exchange != null) {
        exchange.status = Integer.parseInt(headers.status().toString());
        exchange.attempt.setSteeringHeader(headers.get(Steering.HEADER_NAME));
        if (isEndOfStream) {
          completeExchange(streamId);
        }
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext unused,
        int streamId,
        ByteBuf data,
        int paddingBytes,
        boolean isEndOfStream) {
      Exchange exchange = exchangeByStream.get(streamId);
      if (exchange != null) {
        exchange.body.writeBytes(ByteBufUtil.getBytes(data));
        if (isEndOfStream) {
          completeExchange(streamId);
        }
      }
      return data.readableBytes() + paddingBytes;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext unused, int streamId, long errorCode) {
      Exchange exchange = exchangeByStream.remove(streamId);
      if (exchange != null) {
        exchange.attempt.failAttempt("the node reset the stream with error code " + errorCode);
      }
    }

    private void completeExchange(int streamId) {
      Exchange exchange = exchangeByStream.remove(streamId);
      exchange.attempt.completeAttempt(exchange.status, exchange.body.toByteArray());
      if (!waitingAttempts.isEmpty()) {
        // The stream counts against the limit until this frame's listener returns.
        context.executor().execute(MultiplexedConnection.this::dispatchAttempts);
      }
    }

    private void cancelStream(int streamId) {
      if (context.channel().isActive() && exchangeByStream.remove(streamId) != null) {
        var _ =
            handler.resetStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
        context.channel().flush();
      }
    }
  }
}
