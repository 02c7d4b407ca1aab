package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.service.Failures;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. A subclass frames them for its HTTP version. It is confined to the
 * connection's event loop, and holds nothing of the request while it waits for the response.
 */
abstract class Exchange {
  /**
   * After a refusal the rest of the request is discarded for this long: a reset could lose the
   * answer.
   */
  private static final long LINGER_SECONDS = 5;

  private enum State {
    RECEIVING,
    RESPONDING,
    /** The request was refused before its end, or its connection or stream has closed. */
    DISCARDING
  }

  final boolean isHeadMethod;
  private final Router router;
  private final Channel channel;
  private final EventExecutor eventLoop;
  private final RequestBody body;
  private State state = State.RECEIVING;
  private @Nullable RequestHead head;
  private @Nullable BodyStream openStream;

  Exchange(Router router, Channel channel, boolean isHeadMethod) {
    this.isHeadMethod = isHeadMethod;
    this.router = router;
    this.channel = channel;
    eventLoop = channel.eventLoop();
    body = new RequestBody(router.getRequestBudget());
  }

  /** Sends the interim response 100. */
  abstract void writeContinue();

  /** Sends the whole response, or its head if the body is streamed. */
  abstract Future<?> writeResponse(Response response);

  abstract Future<?> writeChunk(BodyStream.Chunk chunk);

  /** Is called when the response to a complete request has been written. */
  abstract void finishExchange();

  /** Closes the connection or resets the stream, if it is still open. */
  abstract void abortExchange();

  /** Stops the idle timer while the client waits for the server. */
  abstract void suspendTimer();

  abstract void resumeTimer();

  final boolean isResponding() {
    return state == State.RESPONDING;
  }

  final boolean isDiscarding() {
    return state == State.DISCARDING;
  }

  /** {@code contentLength} is 0 if the request declares none. */
  final void receiveHead(RequestHead requestHead, long contentLength, boolean expectsContinue) {
    try {
      RequestBody.requireLengthWithinLimit(contentLength);
    } catch (RequestException exception) {
      refuseRequest(exception);
      return;
    }
    head = requestHead;
    if (expectsContinue) {
      writeContinue();
    }
  }

  /** Copies {@code content}, and starts the request after its last part. */
  final void receiveContent(ByteBuf content, boolean isLast) {
    if (state != State.RECEIVING) {
      return;
    }
    try {
      body.appendContent(content, isLast);
    } catch (RequestException exception) {
      refuseRequest(exception);
      return;
    }
    if (isLast) {
      RequestHead requestHead = Objects.requireNonNull(head);
      head = null;
      state = State.RESPONDING;
      suspendTimer();
      router.getOpenRequests().recordRequest();
      RequestTrace trace = new RequestTrace(requestHead.getHeader(RequestLog.REQUEST_ID_HEADER));
      var _ =
          router
              .handleRequest(requestHead, body.takeBytes(), channel, trace)
              // whenComplete would wrap each refusal in an exception with a stack trace.
              .handle((result, failure) -> {
                sendResponse(trace, result, failure);
                return this;
              });
    }
  }

  /** Answers before the request has ended. */
  final void refuseRequest(RequestException exception) {
    cancelExchange();
    var _ = writeResponse(router.completeResponse(new RequestTrace(null), null, exception));
    var _ = eventLoop.schedule(this::abortExchange, LINGER_SECONDS, TimeUnit.SECONDS);
  }

  /** Releases the request and the response, of which nothing more is read or written. */
  final void cancelExchange() {
    state = State.DISCARDING;
    head = null;
    body.releaseBody();
    closeStream();
  }

  private void sendResponse(
      RequestTrace trace, @Nullable Response result, @Nullable Throwable failure) {
    if (!eventLoop.inEventLoop()) {
      eventLoop.execute(() -> sendResponse(trace, result, failure));
      return;
    }
    router.getOpenRequests().recordResponse();
    resumeTimer();
    Response response = router.completeResponse(trace, result, failure);
    if (isHeadMethod && response.stream() != null) {
      response.stream().close();
      response =
          new Response(
              response.status(),
              response.contentType(),
              response.extraHeaders(),
              response.content(),
              null);
    }
    body.releaseBody();
    openStream = response.stream();
    if (state == State.DISCARDING) {
      closeStream();
    } else {
      awaitWrite(writeResponse(response));
    }
  }

  private void sendChunk(BodyStream.@Nullable Chunk chunk, @Nullable Throwable failure) {
    resumeTimer();
    if (chunk == null) {
      // The status is sent, so only an incomplete body can report the failure. A defect is logged.
      var _ = Failures.getRequestException(Objects.requireNonNull(failure));
      abortExchange();
    } else if (state != State.DISCARDING) {
      if (chunk.isLast()) {
        closeStream();
      }
      awaitWrite(writeChunk(chunk));
    }
  }

  private void awaitWrite(Future<?> write) {
    if (write.isDone()) {
      continueResponse(write);
    } else {
      write.addListener(this::continueResponse);
    }
  }

  /** Requests the next chunk only when the previous one is written, which bounds memory. */
  private void continueResponse(Future<?> write) {
    if (state == State.DISCARDING) {
      return;
    }
    if (!write.isSuccess()) {
      abortExchange();
    } else if (openStream == null) {
      finishExchange();
    } else {
      suspendTimer();
      var _ = openStream.readChunk().whenCompleteAsync(this::sendChunk, eventLoop);
    }
  }

  private void closeStream() {
    if (openStream != null) {
      openStream.close();
      openStream = null;
    }
  }
}
