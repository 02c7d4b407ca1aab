package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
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

  private static final long SMALL_EXCESS_TIMEOUT_MILLIS = 250;

  /** A body that follows its head within this time needs no second authentication. */
  private static final long AUTHENTICATION_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_UNCHARGED_HEAD_BYTES = 8 << 10;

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
  private final RequestBody body = new RequestBody();
  private final ExchangeBudget budget;
  private final BufferBudget.Lease responseLease;
  private State state = State.RECEIVING;
  private @Nullable RequestHead head;
  private @Nullable BodyStream openStream;
  private int bodyCapacity;
  private long receivedBytes;
  private boolean hasResponse;
  private boolean isLastWrite;

  private @Nullable CompletableFuture<Caller> headAuthentication;
  private long headNanos;

  /** The body of a request without a valid token is discarded. */
  private boolean isTokenRejected;

  Exchange(Router router, Channel channel, boolean isHeadMethod) {
    this.isHeadMethod = isHeadMethod;
    this.router = router;
    this.channel = channel;
    eventLoop = channel.eventLoop();
    budget = new ExchangeBudget(router.createLease(), this::hasManyStreams);
    responseLease = router.createLease();
  }

  /** Sends the interim response 100. */
  abstract void writeContinue();

  /** Sends the whole response, or its head if the body is streamed. */
  abstract Future<?> writeResponse(Response response);

  abstract Future<?> writeChunk(BodyStream.Chunk chunk);

  /** Runs {@code action} once the socket has been offered all that is written so far. */
  abstract void runAfterFlush(Runnable action);

  /** Is called when the response to a complete request has been written. */
  abstract void finishExchange();

  /** Closes the connection or resets the stream, if it is still open. */
  abstract void abortExchange();

  /** Stops the idle timer while the client waits for the server. */
  abstract void suspendTimer();

  abstract void resumeTimer();

  /** Returns whether the connection has more open streams than a browser or a probe needs. */
  abstract boolean hasManyStreams();

  final boolean isTokenless() {
    return budget.isTokenless();
  }

  final void closeConnection() {
    Sockets.closeSocket(channel);
  }

  final boolean isResponding() {
    return state == State.RESPONDING;
  }

  final boolean isDiscarding() {
    return state == State.DISCARDING;
  }

  /**
   * {@code contentLength} is 0 if the request declares none. {@link #chargeIncompleteRequest} must
   * follow, unless the request ends first.
   */
  final void receiveHead(
      RequestHead requestHead, long contentLength, boolean hasBody, boolean expectsContinue) {
    head = requestHead;
    try {
      RequestBody.requireLengthWithinLimit(contentLength);
    } catch (RequestException exception) {
      refuseRequest(exception);
      return;
    }
    if (hasBody) {
      authenticateHead(requestHead);
    }
    if (expectsContinue || requestHead.byteCount() > MAX_UNCHARGED_HEAD_BYTES) {
      chargeIncompleteRequest();
    }
    if (expectsContinue && state == State.RECEIVING) {
      writeContinue();
    }
  }

  /** Reserves the memory of a request whose body did not arrive with its head. */
  final void chargeIncompleteRequest() {
    if (state == State.RECEIVING && headAuthentication != null) {
      try {
        reserveBody(bodyCapacity);
      } catch (RequestException exception) {
        refuseRequest(exception);
      }
    }
  }

  /** Finds the account that pays for the body, before any of it is buffered. */
  private void authenticateHead(RequestHead requestHead) {
    headNanos = System.nanoTime();
    CompletableFuture<Caller> authentication = router.authenticateCaller(requestHead);
    headAuthentication = authentication;
    if (authentication.state() == java.util.concurrent.Future.State.SUCCESS) {
      budget.setAccount(RequestContext.getAccount(authentication.resultNow()));
    } else if (authentication.isDone()) {
      var _ = authentication.handle((caller, _) -> finishAuthentication(caller));
    } else {
      chargeAccount(BufferBudget.UNVERIFIED_ACCOUNT);
      var _ = authentication.handleAsync((caller, _) -> finishAuthentication(caller), eventLoop);
    }
  }

  private Exchange finishAuthentication(@Nullable Caller caller) {
    if (caller == null && state == State.RECEIVING) {
      isTokenRejected = true;
      body.releaseBody();
      bodyCapacity = 0;
    }
    if (!hasResponse) {
      chargeAccount(
          caller == null ? BufferBudget.TOKENLESS_ACCOUNT : RequestContext.getAccount(caller));
    }
    return this;
  }

  private void chargeAccount(String account) {
    budget.setAccount(account);
    if (state == State.RESPONDING) {
      budget.chargeCompleteRequest();
    } else {
      chargeIncompleteRequest();
    }
  }

  private void reserveBody(int capacity) {
    budget.reserveRequest((long) Objects.requireNonNull(head).byteCount() + capacity);
    bodyCapacity = capacity;
  }

  /** Copies {@code content}, and starts the request after its last part. */
  final void receiveContent(ByteBuf content, boolean isLast) {
    if (state != State.RECEIVING) {
      return;
    }
    try {
      receivedBytes += content.readableBytes();
      RequestBody.requireLengthWithinLimit(receivedBytes);
      if (!isTokenRejected) {
        body.appendContent(content, isLast, this::reserveBody);
      }
    } catch (RequestException exception) {
      refuseRequest(exception);
      return;
    }
    if (isLast) {
      RequestHead requestHead = Objects.requireNonNull(head);
      head = null;
      state = State.RESPONDING;
      budget.chargeCompleteRequest();
      suspendTimer();
      router.getOpenRequests().recordRequest();
      RequestTrace trace = new RequestTrace(requestHead.getHeader(RequestHeader.REQUEST_ID));
      boolean isAuthenticationValid =
          isTokenRejected || trace.getStartNanos() - headNanos < AUTHENTICATION_LIFETIME_NANOS;
      var _ =
          router
              .handleRequest(
                  requestHead,
                  body.takeBytes(),
                  new Router.Origin(
                      channel,
                      trace,
                      responseLease,
                      isAuthenticationValid ? headAuthentication : null))
              // whenComplete would wrap each refusal in an exception with a stack trace.
              .handle((result, failure) -> {
                sendResponse(trace, result, failure);
                return this;
              });
    }
  }

  /** Answers before the request has ended. */
  final void refuseRequest(RequestException exception) {
    RequestTrace trace =
        new RequestTrace(head == null ? null : head.getHeader(RequestHeader.REQUEST_ID));
    if (head != null && !isTokenRejected) {
      router.recordEarlyRefusal(head, exception);
    }
    cancelExchange();
    Response response = router.completeResponse(trace, null, exception);
    chargeOutput(response.content().remaining(), writeResponse(response));
    if (budget.isTokenless() && exception.getCode() == ErrorCode.OVERLOADED) {
      // Its refused streams would hold memory too.
      eventLoop.execute(this::closeConnection);
    } else {
      var _ = eventLoop.schedule(this::abortExchange, LINGER_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Releases the request and the response, of which nothing more is read or written. */
  final void cancelExchange() {
    state = State.DISCARDING;
    head = null;
    body.releaseBody();
    budget.releaseBytes();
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
    hasResponse = true;
    if (result == null || result.stream() == null) {
      responseLease.close();
    }
    budget.setAccount(
        Objects.requireNonNullElse(trace.getOperator(), BufferBudget.TOKENLESS_ACCOUNT));
    RequestException refusal =
        result != null
                && trace.isRefusable()
                && !ExchangeBudget.isSmallOutput(result.content().remaining())
            ? budget.tryReserveOutput(result.content().remaining())
            : null;
    Response response =
        refusal == null
            ? router.completeResponse(trace, result, failure)
            : router.completeResponse(trace, null, refusal);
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
    openStream = response.stream();
    isLastWrite = openStream == null;
    if (state == State.DISCARDING) {
      cancelExchange();
    } else {
      startResponse(response);
    }
  }

  private void startResponse(Response response) {
    int byteCount = response.content().remaining();
    Future<?> write = writeResponse(response);
    if (ExchangeBudget.isSmallOutput(byteCount)) {
      // The socket usually takes the whole response, which then needs no reservation.
      runAfterFlush(() -> awaitWrite(byteCount, write));
    } else {
      awaitWrite(byteCount, write);
    }
  }

  /** Output beyond the budget is still written, but is dropped unless the client takes it soon. */
  private void chargeOutput(long byteCount, Future<?> write) {
    if (!write.isDone() && budget.tryReserveOutput(byteCount) != null) {
      boolean isSmall = ExchangeBudget.isSmallOutput(byteCount);
      // Small writes can follow each other quickly, and a stream's reset would be one more.
      Future<?> timeout =
          eventLoop.schedule(
              isSmall ? this::closeConnection : this::abortExchange,
              isSmall
                  ? SMALL_EXCESS_TIMEOUT_MILLIS
                  : TimeUnit.SECONDS.toMillis(BufferBudget.EXCESS_TIMEOUT_SECONDS),
              TimeUnit.MILLISECONDS);
      write.addListener(_ -> timeout.cancel(false));
    }
  }

  private void sendChunk(BodyStream.@Nullable Chunk chunk, @Nullable Throwable failure) {
    resumeTimer();
    if (chunk == null) {
      // The status is sent, so only an incomplete body can report the failure. A defect is logged.
      var _ = Failures.getRequestException(Objects.requireNonNull(failure));
      abortExchange();
    } else if (state != State.DISCARDING) {
      isLastWrite = chunk.isLast();
      int byteCount =
          Objects.requireNonNull(openStream).needsChunkReservation()
              ? chunk.content().readableBytes()
              : 0;
      awaitWrite(byteCount, writeChunk(chunk));
    }
  }

  private void awaitWrite(long byteCount, Future<?> write) {
    if (write.isDone()) {
      continueResponse(write);
    } else if (state != State.DISCARDING) {
      chargeOutput(byteCount, write);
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
    } else if (isLastWrite) {
      budget.releaseBytes();
      closeStream();
      finishExchange();
    } else {
      budget.releaseBytes();
      suspendTimer();
      var _ =
          Objects.requireNonNull(openStream)
              .readChunk()
              .whenCompleteAsync(this::sendChunk, eventLoop);
    }
  }

  private void closeStream() {
    responseLease.close();
    if (openStream != null) {
      openStream.close();
      openStream = null;
    }
  }
}
