package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.limits.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One stream of an {@link Http2Session}. */
final class Http2Exchange extends Exchange {
  private static final long UNKNOWN_LENGTH = -1;

  final int streamId;
  final Http2FlowController.StreamWindow window;
  private final Http2Session session;
  private long contentLength = UNKNOWN_LENGTH;
  private long bodyBytes;
  private int unacknowledgedBytes;
  private long progressNanos = System.nanoTime();
  private boolean isTimerSuspended;
  private boolean hasRequestEnded;
  private boolean hasResponseEnded;

  Http2Exchange(Http2Session session, int streamId, Http2Fields fields) {
    super(
        session.router,
        session.context.channel(),
        "HEAD".equals(fields.findValue(RequestHeader.METHOD)));
    this.session = session;
    this.streamId = streamId;
    window = session.flowController.createWindow(streamId);
  }

  void receiveHeaders(Http2Fields fields, boolean hasBody) throws Http2Exception {
    String method = fields.findValue(RequestHeader.METHOD);
    // CONNECT has no path.
    String target =
        fields.findValue(RequestHeader.PATH) instanceof String path
            ? path
            : fields.findValue(RequestHeader.AUTHORITY);
    if (method == null || target == null) {
      throw createProtocolError("the request lacks :method or :path");
    }
    if (fields.findValue(RequestHeader.CONTENT_LENGTH) instanceof String length) {
      try {
        contentLength = HttpUtil.normalizeAndGetContentLength(List.of(length), false, true);
      } catch (IllegalArgumentException _) {
        throw createProtocolError("content-length is not one non-negative integer");
      }
    }
    if (fields.getByteCount() > ConnectionInitializer.MAX_HEADER_BYTES) {
      refuseRequest(
          RequestException.createInvalid(
              "the request's headers exceed the limit of %d bytes",
              ConnectionInitializer.MAX_HEADER_BYTES));
      return;
    }
    receiveHead(
        new RequestHead(method, target, fields, fields.estimateMemoryBytes()),
        Math.max(contentLength, 0),
        hasBody,
        HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(fields.findValue(RequestHeader.EXPECT)));
  }

  void receiveData(ByteBuf data, int padding, boolean isLast) throws Http2Exception {
    if (hasRequestEnded) {
      throw Http2Exception.streamError(streamId, Http2Error.STREAM_CLOSED, "the request has ended");
    }
    bodyBytes += data.readableBytes();
    if (contentLength != UNKNOWN_LENGTH
        && (isLast ? bodyBytes != contentLength : bodyBytes > contentLength)) {
      throw createProtocolError("the body's length differs from content-length");
    }
    hasRequestEnded = isLast;
    unacknowledgedBytes += data.readableBytes() + padding;
    if (!isLast && unacknowledgedBytes >= Http2Session.STREAM_WINDOW_BYTES / 2) {
      session.output.writeWindowUpdate(streamId, unacknowledgedBytes);
      unacknowledgedBytes = 0;
    }
    receiveContent(data, isLast);
    closeIfEnded();
  }

  boolean isIdle(long nowNanos, long timeoutNanos) {
    return !isTimerSuspended && nowNanos - progressNanos >= timeoutNanos;
  }

  @Override
  boolean hasManyStreams() {
    return session.hasManyStreams();
  }

  @Override
  void writeContinue() {
    session.output.writeHeaders(streamId, HttpResponseStatus.CONTINUE.code(), null, false);
  }

  @Override
  Future<?> writeResponse(Response response) {
    if (!isTokenless()) {
      session.enlargeHeaderTable();
    }
    boolean hasContent = !isHeadMethod && response.content().hasRemaining();
    session.output.writeHeaders(
        streamId, response.status(), response, response.stream() == null && !hasContent);
    Future<?> write =
        hasContent
            ? window.writeData(Unpooled.wrappedBuffer(response.content()), true)
            : session.output.getWriteFuture();
    if (isDiscarding()) {
      write.addListener(_ -> finishExchange());
    }
    return write;
  }

  @Override
  Future<?> writeChunk(BodyStream.Chunk chunk) {
    return window.writeData(chunk.content(), chunk.isLast());
  }

  @Override
  void runAfterFlush(Runnable action) {
    session.output.runAfterBatch(action);
  }

  @Override
  void finishExchange() {
    hasResponseEnded = true;
    closeIfEnded();
  }

  @Override
  void abortExchange() {
    if (!session.closeStream(streamId)) {
      return;
    }
    session.output.writeReset(streamId, Http2Error.CANCEL);
    if (isTokenless()) {
      Future<?> timeout =
          session
              .context
              .executor()
              .schedule(
                  this::closeConnection, BufferBudget.EXCESS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      session.output.getWriteFuture().addListener(_ -> timeout.cancel(false));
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

  private void closeIfEnded() {
    if (hasRequestEnded && hasResponseEnded) {
      session.closeStream(streamId);
    }
  }

  private Http2Exception createProtocolError(String message) {
    return Http2Exception.streamError(streamId, Http2Error.PROTOCOL_ERROR, "%s", message);
  }
}
