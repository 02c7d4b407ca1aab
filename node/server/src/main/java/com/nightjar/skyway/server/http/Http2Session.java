package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The streams and settings of one HTTP/2 connection. Request bodies are consumed on arrival, so the
 * receive windows never hold a client back. It is confined to the event loop.
 */
final class Http2Session extends Http2FrameAdapter {
  static final int STREAM_WINDOW_BYTES = 1 << 20;
  private static final int CONNECTION_WINDOW_BYTES = 2 << 20;
  private static final int MAX_STREAM_COUNT = 4096;

  /** The limit of an authenticated connection while the node delays refusals. */
  private static final int MAX_OVERLOAD_STREAM_COUNT = 1 << 17;

  private static final int MAX_EXEMPT_STREAM_COUNT = 8;

  /** The default HPACK table holds about 8 tokens. A gateway would resend each of its others. */
  private static final int HEADER_TABLE_BYTES = 64 << 10;

  /** A client may cancel all of its streams several times, as when they time out in a takeover. */
  private static final int RESETS_PER_STREAM = 4;

  private static final long RESET_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Streams are checked this many times in each idle timeout, while any is open. */
  private static final int CHECKS_PER_TIMEOUT = 32;

  final ChannelHandlerContext context;
  final Router router;
  final Http2Output output;
  final Http2FlowController flowController;
  private final HpackDecoder decoder;
  private final IdleTimeout connectionTimeout;
  private final Map<Integer, Http2Exchange> exchangeByStreamId = new HashMap<>();

  /** The newest stream, until its head is charged. Its body is usually the next frame. */
  private @Nullable Http2Exchange unchargedExchange;

  private int lastStreamId;
  private int maxStreamCount = MAX_STREAM_COUNT;

  /** The highest stream id that the latest GOAWAY permits. */
  private int maxStreamId = Integer.MAX_VALUE;

  private int unacknowledgedBytes;
  private int resetCount;
  private long resetWindowStartNanos = System.nanoTime();
  private boolean hasLargeHeaderTable;
  private boolean isCheckScheduled;

  Http2Session(
      ChannelHandlerContext context,
      Router router,
      HpackDecoder decoder,
      IdleTimeout connectionTimeout) {
    this.context = context;
    this.router = router;
    this.decoder = decoder;
    this.connectionTimeout = connectionTimeout;
    output = new Http2Output(context, this::sendPendingFrames);
    flowController = new Http2FlowController(context, output);
    output.writeSettings(
        new Http2Settings()
            .maxConcurrentStreams(MAX_STREAM_COUNT)
            .maxHeaderListSize(HpackDecoder.MAX_DECODED_BYTES)
            .initialWindowSize(STREAM_WINDOW_BYTES));
    output.writeWindowUpdate(
        Http2CodecUtil.CONNECTION_STREAM_ID,
        CONNECTION_WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    if (!router.requiresTokens()) {
      enlargeHeaderTable();
    }
  }

  boolean hasManyStreams() {
    return exchangeByStreamId.size() > MAX_EXEMPT_STREAM_COUNT;
  }

  /** A full table can take 300 kB, so only a client with a valid token gets the large one. */
  void enlargeHeaderTable() {
    if (hasLargeHeaderTable) {
      return;
    }
    hasLargeHeaderTable = true;
    decoder.permitTableBytes(HEADER_TABLE_BYTES);
    output.writeSettings(new Http2Settings().headerTableSize(HEADER_TABLE_BYTES));
  }

  /** Asks the client to open no more streams, but still serves them (RFC 9113, 6.8). */
  void announceShutdown() {
    output.writeGoAway(maxStreamId, Http2Error.NO_ERROR, "");
  }

  /** Tells the client that no later stream will be started. */
  void refuseNewStreams(Http2Error error, String message) {
    maxStreamId = Math.min(maxStreamId, lastStreamId);
    output.writeGoAway(maxStreamId, error, message);
  }

  /** Releases a stream, and returns whether it was open. */
  boolean closeStream(int streamId) {
    Http2Exchange exchange = exchangeByStreamId.remove(streamId);
    if (exchange == null) {
      return false;
    }
    exchange.window.discardData();
    exchange.cancelExchange();
    connectionTimeout.resumeTimer();
    return true;
  }

  /** Must follow the last frame of each read. */
  void chargeNewestStream() {
    if (unchargedExchange != null) {
      unchargedExchange.chargeIncompleteRequest();
      unchargedExchange = null;
    }
  }

  void closeAllStreams() {
    List.copyOf(exchangeByStreamId.keySet()).forEach(this::closeStream);
  }

  void resetStream(Http2Exception.StreamException exception) throws Http2Exception {
    countReset();
    int streamId = exception.streamId();
    if (streamId % 2 == 1 && streamId > lastStreamId) {
      lastStreamId = streamId;
      if (exception instanceof Http2Exception.HeaderListSizeException) {
        output.writeHeaders(
            streamId, HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE.code(), null, true);
      }
    }
    closeStream(streamId);
    output.writeReset(streamId, exception.error());
  }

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
    onHeadersRead(context, streamId, headers, padding, isLast);
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int padding,
      boolean isLast)
      throws Http2Exception {
    Http2Fields fields = decoder.takeFields();
    if (streamId % 2 == 1 && streamId > lastStreamId) {
      lastStreamId = streamId;
      openStream(streamId, fields, !isLast);
    } else if (findExchange(streamId) == null || !isLast) {
      throw Http2Exception.streamError(
          streamId, Http2Error.PROTOCOL_ERROR, "HEADERS neither opens nor ends a stream");
    }
    if (isLast) {
      onDataRead(context, streamId, Unpooled.EMPTY_BUFFER, 0, true);
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast)
      throws Http2Exception {
    int byteCount = data.readableBytes() + padding;
    unacknowledgedBytes += byteCount;
    if (unacknowledgedBytes >= CONNECTION_WINDOW_BYTES / 2) {
      output.writeWindowUpdate(Http2CodecUtil.CONNECTION_STREAM_ID, unacknowledgedBytes);
      unacknowledgedBytes = 0;
    }
    if (findExchange(streamId) instanceof Http2Exchange exchange) {
      exchange.receiveData(data, padding, isLast);
    }
    return byteCount;
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode)
      throws Http2Exception {
    countReset();
    if (findExchange(streamId) != null) {
      closeStream(streamId);
    }
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int byteCount)
      throws Http2Exception {
    if (streamId == Http2CodecUtil.CONNECTION_STREAM_ID) {
      flowController.addConnectionBytes(byteCount);
    } else if (findExchange(streamId) instanceof Http2Exchange exchange) {
      exchange.window.addBytes(byteCount);
    }
    flowController.sendPendingFrames();
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
      throws Http2Exception {
    if (settings.headerTableSize() instanceof Long byteCount) {
      output.setHeaderTableBytes(byteCount);
    }
    if (settings.initialWindowSize() instanceof Integer byteCount) {
      int change = flowController.setInitialWindow(byteCount);
      try {
        for (Http2Exchange exchange : exchangeByStreamId.values()) {
          exchange.window.addBytes(change);
        }
      } catch (Http2Exception.StreamException exception) {
        throw Http2Exception.connectionError(exception.error(), "%s", exception.getMessage());
      }
    }
    output.acknowledgeSettings();
    flowController.sendPendingFrames();
  }

  @Override
  public void onPingRead(ChannelHandlerContext context, long data) {
    output.acknowledgePing(data);
  }

  @Override
  public void onPushPromiseRead(
      ChannelHandlerContext context,
      int streamId,
      int promisedId,
      Http2Headers headers,
      int padding)
      throws Http2Exception {
    throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "a client sent PUSH_PROMISE");
  }

  private void sendPendingFrames() {
    flowController.sendPendingFrames();
  }

  private void openStream(int streamId, Http2Fields fields, boolean hasBody) throws Http2Exception {
    chargeNewestStream();
    // The client may have read the end of a stream whose batch is only partly written.
    if (streamId > maxStreamId
        || exchangeByStreamId.size() - Math.min(output.getUnsentEndCount(), maxStreamCount)
            >= maxStreamCount) {
      throw Http2Exception.streamError(
          streamId, Http2Error.REFUSED_STREAM, "the connection takes no more streams");
    }
    Http2Exchange exchange = new Http2Exchange(this, streamId, fields);
    exchangeByStreamId.put(streamId, exchange);
    raiseStreamLimitIfNeeded();
    connectionTimeout.suspendTimer();
    scheduleCheck();
    exchange.receiveHeaders(fields, hasBody);
    unchargedExchange = exchange;
  }

  /** The client's urgent requests must not wait for the streams of delayed refusals. */
  private void raiseStreamLimitIfNeeded() {
    if (exchangeByStreamId.size() >= maxStreamCount / 2
        && maxStreamCount < MAX_OVERLOAD_STREAM_COUNT
        && hasLargeHeaderTable
        && router.hasDelayedRefusals()) {
      maxStreamCount *= 2;
      output.writeSettings(new Http2Settings().maxConcurrentStreams(maxStreamCount));
    }
  }

  /** Returns null for a closed stream, whose frames may have crossed its reset. */
  private @Nullable Http2Exchange findExchange(int streamId) throws Http2Exception {
    if (streamId % 2 == 0 || streamId > lastStreamId) {
      throw Http2Exception.connectionError(
          Http2Error.PROTOCOL_ERROR, "the client has not opened stream %d", streamId);
    }
    return exchangeByStreamId.get(streamId);
  }

  private void countReset() throws Http2Exception {
    long nowNanos = System.nanoTime();
    if (nowNanos - resetWindowStartNanos >= RESET_WINDOW_NANOS) {
      resetWindowStartNanos = nowNanos;
      resetCount = 0;
    }
    if (++resetCount > RESETS_PER_STREAM * maxStreamCount) {
      throw Http2Exception.connectionError(
          Http2Error.ENHANCE_YOUR_CALM,
          "over %d streams were reset",
          RESETS_PER_STREAM * maxStreamCount);
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !exchangeByStreamId.isEmpty()) {
      isCheckScheduled = true;
      long delayNanos = connectionTimeout.getTimeoutNanos() / CHECKS_PER_TIMEOUT;
      var _ = context.executor().schedule(this::resetIdleStreams, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void resetIdleStreams() {
    long nowNanos = System.nanoTime();
    for (Http2Exchange exchange : List.copyOf(exchangeByStreamId.values())) {
      if (exchange.isIdle(nowNanos, connectionTimeout.getTimeoutNanos())) {
        exchange.abortExchange();
      }
    }
    isCheckScheduled = false;
    scheduleCheck();
  }
}
