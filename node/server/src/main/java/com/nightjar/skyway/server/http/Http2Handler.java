package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.limits.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.concurrent.Future;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Serves the streams of one HTTP/2 connection. It listens to Netty's frames, because a child
 * channel and a timer for each stream cost more than the request does. It is confined to the
 * channel's event loop.
 */
final class Http2Handler extends Http2ConnectionHandler {
  private static final int STREAM_WINDOW_BYTES = 1 << 20;
  private static final int CONNECTION_WINDOW_BYTES = 2 << 20;
  private static final int MAX_STREAM_COUNT = 4096;
  private static final int MAX_EXEMPT_STREAM_COUNT = 8;

  /** The library refuses larger headers itself, without the documented status. */
  private static final int MAX_DECODED_HEADER_BYTES = 64 << 10;

  /** The default HPACK table holds about 8 tokens. A gateway would resend each of its others. */
  private static final int HEADER_TABLE_BYTES = 64 << 10;

  /** A client may cancel all of its streams several times, as when they time out in a takeover. */
  private static final int MAX_RESETS_PER_WINDOW = 4 * MAX_STREAM_COUNT;

  private static final int RESET_WINDOW_SECONDS = 30;

  /** Streams are checked this many times in each idle timeout, while any is open. */
  private static final int CHECKS_PER_TIMEOUT = 32;

  private final Router router;
  private final IdleTimeout connectionTimeout;
  private final Http2Connection.PropertyKey exchangeKey = connection().newKey();
  private boolean hasLargeHeaderTable;
  private boolean isFlushScheduled;
  private boolean isCheckScheduled;

  private Http2Handler(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      Router router,
      IdleTimeout connectionTimeout) {
    super(decoder, encoder, settings);
    this.router = router;
    hasLargeHeaderTable = !router.requiresTokens();
    this.connectionTimeout = connectionTimeout;
    StreamListener listener = new StreamListener();
    decoder.frameListener(listener);
    connection().addListener(listener);
  }

  static Http2Handler create(Router router, IdleTimeout connectionTimeout) {
    class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2Handler, Builder> {
      Http2Handler createHandler() {
        Http2Settings settings =
            new Http2Settings()
                .maxConcurrentStreams(MAX_STREAM_COUNT)
                .maxHeaderListSize(MAX_DECODED_HEADER_BYTES)
                .headerTableSize(
                    router.requiresTokens()
                        ? Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE
                        : HEADER_TABLE_BYTES)
                .initialWindowSize(STREAM_WINDOW_BYTES);
        // The default distributor keeps a priority tree, which RFC 9113 has deprecated.
        Http2Connection connection = new DefaultHttp2Connection(true);
        connection
            .remote()
            .flowController(
                new DefaultHttp2RemoteFlowController(
                    connection, new UniformStreamByteDistributor(connection)));
        return connection(connection)
            .initialSettings(settings)
            .gracefulShutdownTimeoutMillis(0)
            .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_WINDOW, RESET_WINDOW_SECONDS)
            .build();
      }

      @Override
      protected Http2Handler build(
          Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        return new Http2Handler(decoder, encoder, settings, router, connectionTimeout);
      }
    }
    return new Builder().createHandler();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    super.handlerAdded(context);
    decoder()
        .flowController()
        .incrementWindowSize(
            connection().connectionStream(),
            CONNECTION_WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    flush(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof DrainEvent(boolean isFinal)) {
      // The first GOAWAY refuses no stream (RFC 9113, 6.8): Netty would close the connection, with
      // its requests in progress, when a client resets a refused one. The second precedes the
      // close.
      int lastStreamId = isFinal ? connection().remote().lastStreamCreated() : Integer.MAX_VALUE;
      var _ =
          goAway(
              context,
              lastStreamId,
              Http2Error.NO_ERROR.code(),
              Unpooled.EMPTY_BUFFER,
              context.newPromise());
      flush(context);
    }
    super.userEventTriggered(context, event);
  }

  /** The answers of one batch of verdicts share a system call. */
  private void scheduleFlush(ChannelHandlerContext context) {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context
          .executor()
          .execute(() -> {
            isFlushScheduled = false;
            flush(context);
          });
    }
  }

  /** A full table can take 200 kB, so only a client with a valid token gets the large one. */
  private void enlargeHeaderTable(ChannelHandlerContext context) {
    if (!hasLargeHeaderTable) {
      hasLargeHeaderTable = true;
      var _ =
          encoder()
              .writeSettings(
                  context,
                  new Http2Settings().headerTableSize(HEADER_TABLE_BYTES),
                  context.newPromise());
    }
  }

  private void scheduleCheck(ChannelHandlerContext context) {
    if (!isCheckScheduled && connection().numActiveStreams() > 0) {
      isCheckScheduled = true;
      long delayNanos = connectionTimeout.getTimeoutNanos() / CHECKS_PER_TIMEOUT;
      var _ =
          context
              .executor()
              .schedule(() -> resetIdleStreams(context), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void resetIdleStreams(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    try {
      connection()
          .forEachActiveStream(stream -> {
            Http2Exchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null && exchange.isIdle(nowNanos)) {
              exchange.abortExchange();
            }
            return true;
          });
    } catch (Http2Exception exception) {
      onError(context, true, exception);
    }
    isCheckScheduled = false;
    scheduleCheck(context);
  }

  /** Ends the stream's exchange, if it has one, which then no longer keeps the connection open. */
  private void releaseExchange(Http2Stream stream) {
    Http2Exchange exchange = stream.removeProperty(exchangeKey);
    if (exchange != null) {
      exchange.cancelExchange();
      connectionTimeout.resumeTimer();
    }
  }

  /** Returns the size as RFC 9113, 6.5.2 counts it. */
  private static int measureHeaders(Http2Headers headers) {
    int byteCount = 0;
    for (Map.Entry<CharSequence, CharSequence> field : headers) {
      byteCount += field.getKey().length() + field.getValue().length() + 32;
    }
    return byteCount;
  }

  private final class StreamListener extends Http2EventAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int streamDependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isLast)
        throws Http2Exception {
      Http2Stream stream = connection().stream(streamId);
      Http2Exchange exchange = stream.getProperty(exchangeKey);
      if (exchange == null) {
        exchange = startExchange(context, stream, headers, !isLast);
      }
      if (isLast) {
        exchange.receiveContent(Unpooled.EMPTY_BUFFER, true);
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast) {
      int consumedByteCount = data.readableBytes() + padding;
      Http2Exchange exchange = connection().stream(streamId).getProperty(exchangeKey);
      if (exchange != null) {
        exchange.receiveContent(data, isLast);
      }
      return consumedByteCount;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      releaseExchange(stream);
    }

    private Http2Exchange startExchange(
        ChannelHandlerContext context, Http2Stream stream, Http2Headers headers, boolean hasBody)
        throws Http2Exception {
      CharSequence method = headers.method();
      // CONNECT has no path.
      CharSequence target = headers.path() != null ? headers.path() : headers.authority();
      if (method == null || target == null) {
        throw Http2Exception.streamError(
            stream.id(), Http2Error.PROTOCOL_ERROR, "the request lacks :method or :path");
      }
      Http2Exchange exchange =
          new Http2Exchange(context, stream, HttpMethod.HEAD.asciiName().contentEquals(method));
      stream.setProperty(exchangeKey, exchange);
      connectionTimeout.suspendTimer();
      scheduleCheck(context);
      if (measureHeaders(headers) > ConnectionInitializer.MAX_HEADER_BYTES) {
        exchange.refuseRequest(
            RequestException.createInvalid(
                "the request's headers exceed the limit of %d bytes",
                ConnectionInitializer.MAX_HEADER_BYTES));
        return exchange;
      }
      exchange.receiveHead(
          new RequestHead(
              method.toString(),
              target.toString(),
              headers::get,
              RequestHead.estimateBytes(headers.iterator())),
          headers.getLong(HttpHeaderNames.CONTENT_LENGTH, 0),
          hasBody,
          headers.contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true));
      return exchange;
    }
  }

  private final class Http2Exchange extends Exchange {
    private final ChannelHandlerContext context;
    private final Http2Stream stream;

    private long progressNanos = System.nanoTime();
    private boolean isTimerSuspended;

    Http2Exchange(ChannelHandlerContext context, Http2Stream stream, boolean isHeadMethod) {
      super(router, context.channel(), isHeadMethod);
      this.context = context;
      this.stream = stream;
    }

    boolean isIdle(long nowNanos) {
      return !isTimerSuspended && nowNanos - progressNanos >= connectionTimeout.getTimeoutNanos();
    }

    @Override
    boolean hasManyStreams() {
      return connection().numActiveStreams() > MAX_EXEMPT_STREAM_COUNT;
    }

    @Override
    void writeContinue() {
      var _ = writeHeaders(createHeaders(HttpResponseStatus.CONTINUE), false);
    }

    @Override
    Future<?> writeResponse(Response response) {
      if (!isTokenless()) {
        enlargeHeaderTable(context);
      }
      Http2Headers headers = createHeaders(HttpResponseStatus.valueOf(response.status()));
      headers.add(HttpHeaderNames.CONTENT_TYPE, response.contentType());
      response.extraHeaders().forEach(header -> headers.add(header.name(), header.value()));
      if (response.stream() != null) {
        return writeHeaders(headers, false);
      }
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, response.content().remaining());
      if (isHeadMethod || !response.content().hasRemaining()) {
        return writeHeaders(headers, true);
      }
      var _ = writeHeaders(headers, false);
      return writeChunk(new BodyStream.Chunk(Unpooled.wrappedBuffer(response.content()), true));
    }

    @Override
    Future<?> writeChunk(BodyStream.Chunk chunk) {
      scheduleFlush(context);
      return encoder()
          .writeData(
              context, stream.id(), chunk.content(), 0, chunk.isLast(), context.newPromise());
    }

    /** The last frame has closed the stream. */
    @Override
    void finishExchange() {}

    @Override
    void abortExchange() {
      if (stream.state() != Http2Stream.State.CLOSED) {
        // The stream closes only once the reset is sent, which a client that does not read
        // prevents.
        releaseExchange(stream);
        scheduleFlush(context);
        Future<?> reset =
            resetStream(context, stream.id(), Http2Error.CANCEL.code(), context.newPromise());
        if (isTokenless()) {
          Future<?> timeout =
              context
                  .executor()
                  .schedule(
                      this::closeConnection, BufferBudget.EXCESS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          reset.addListener(_ -> timeout.cancel(false));
        }
      }
    }

    @Override
    void suspendTimer() {
      isTimerSuspended = true;
    }

    @Override
    void resumeTimer() {
      isTimerSuspended = false;
      progressNanos = System.nanoTime();
    }

    private Future<?> writeHeaders(Http2Headers headers, boolean isLast) {
      scheduleFlush(context);
      return encoder().writeHeaders(context, stream.id(), headers, 0, isLast, context.newPromise());
    }

    private static Http2Headers createHeaders(HttpResponseStatus status) {
      return new DefaultHttp2Headers(false, 2).status(status.codeAsText());
    }
  }
}
