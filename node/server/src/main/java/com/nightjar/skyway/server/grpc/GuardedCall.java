package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Message;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.filing.SubmissionMetrics;
import com.nightjar.skyway.server.grpc.v1.SkywayGrpc;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.WriteCall;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.ApiServices;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A call that reads no message before its token is verified, charges what it buffers to its caller,
 * and ends if a message takes too long to arrive. It is thread-safe.
 */
final class GuardedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
  /** The library calls a stream ready while it has fewer unsent bytes than this. */
  private static final int READY_THRESHOLD_BYTES = 32 << 10;

  private static final long EXCESS_INPUT_TIMEOUT_MILLIS = 250;

  private final GrpcConnections.Connection connection;
  private final @Nullable WriteCall writeCall;
  private final BufferBudget budget;
  private final SubmissionMetrics submissions;
  private final CompletableFuture<Caller> verifiedCaller = new CompletableFuture<>();
  private final long timeoutNanos;
  private final int overheadBytes;
  private final BufferBudget.Lease windowLease;
  private final BufferBudget.Lease inputLease;
  private final BufferBudget.Lease responseLease;
  private final BufferBudget.Lease outputLease;
  private String account = BufferBudget.UNVERIFIED_ACCOUNT;
  private Runnable accessCheck = () -> {};
  private boolean isAuthenticated;
  private boolean hasReservedWindow;
  private boolean isReleased;
  private boolean isClosed;
  private int withheldRequestCount;
  private boolean hasStartedOperation;
  private long unsentBytes;
  private @Nullable Future<?> inputTimeout;
  private @Nullable Future<?> outputTimeout;

  GuardedCall(
      ServerCall<Q, R> call,
      ApiServices services,
      GrpcConnections.Connection connection,
      int overheadBytes) {
    super(call);
    this.connection = connection;
    writeCall =
        WriteCall.findByGrpcMethod(
            Objects.requireNonNull(call.getMethodDescriptor().getBareMethodName()));
    budget = services.bufferBudget();
    submissions = services.submissions();
    this.overheadBytes = overheadBytes;
    timeoutNanos = services.config().idleTimeout().toNanos();
    windowLease = budget.createLease();
    inputLease = budget.createLease();
    responseLease = budget.createLease();
    outputLease = budget.createLease();
  }

  BufferBudget.Lease getResponseLease() {
    return responseLease;
  }

  /** Must be called on the connection's event loop. */
  void startAuthentication(CompletableFuture<Caller> authentication) {
    connection.startVerification(budget);
    if (authentication.isDone()) {
      var _ = authentication.handle(this::finishAuthentication);
    } else {
      recordInput(0);
      var _ = authentication.handleAsync(this::finishAuthentication, connection.getEventLoop());
    }
  }

  /** Returns a listener that passes nothing on to {@code listener} once the call is refused. */
  Listener<Q> guardListener(Listener<Q> listener) {
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onMessage(Q message) {
        if (acceptMessage((Message) message)) {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (finishInput()) {
          super.onHalfClose();
        }
      }

      @Override
      public void onReady() {
        releaseSentOutput();
        super.onReady();
      }

      @Override
      public void onCancel() {
        releaseCall();
        super.onCancel();
      }

      @Override
      public void onComplete() {
        releaseCall();
        super.onComplete();
      }
    };
  }

  /** States that the call holds {@code byteCount} of a request that has not started. */
  synchronized void recordInput(long byteCount) {
    if (isClosed) {
      chargeInputAfterClose(byteCount);
      return;
    }
    if (byteCount > BoundedMarshaller.MAX_WIRE_BYTES) {
      refuseCall(BoundedMarshaller.createLimitError());
      return;
    }
    if (inputTimeout == null && (byteCount > 0 || hasOneRequest())) {
      inputTimeout =
          connection
              .getEventLoop()
              .schedule(
                  () ->
                      refuseCall(
                          new RequestException(
                              ErrorCode.UNAVAILABLE,
                              "the client did not complete its request within %d s"
                                  .formatted(TimeUnit.NANOSECONDS.toSeconds(timeoutNanos)))),
                  timeoutNanos,
                  TimeUnit.NANOSECONDS);
    }
    try {
      inputLease.reserveRequest(account, overheadBytes + byteCount);
    } catch (RequestException exception) {
      refuseCall(exception);
    }
  }

  @Override
  public synchronized void request(int messageCount) {
    if (isAuthenticated) {
      super.request(messageCount);
    } else {
      withheldRequestCount += messageCount;
    }
  }

  @Override
  public synchronized void sendHeaders(Metadata headers) {
    if (!isClosed) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public synchronized void sendMessage(R message) {
    if (isClosed) {
      return;
    }
    if (!isWrite()) {
      try {
        // A read may have waited for a session that covers its caller's suspension or revocation.
        accessCheck.run();
      } catch (RequestException exception) {
        refuseCall(exception);
        return;
      }
    }
    unsentBytes += ((Message) message).getSerializedSize();
    boolean hasOneResponse = getMethodDescriptor().getType().serverSendsOneMessage();
    if (hasOneResponse) {
      responseLease.close();
    }
    if (hasOneResponse && !isWrite()) {
      try {
        outputLease.reserveResponse(account, overheadBytes + unsentBytes);
      } catch (RequestException exception) {
        unsentBytes = 0;
        refuseCall(exception);
        return;
      }
    }
    super.sendMessage(message);
    if (hasOneResponse) {
      return;
    }
    if (isReady()) {
      unsentBytes = Math.min(unsentBytes, READY_THRESHOLD_BYTES);
    } else if (!getMethodDescriptor()
        .getFullMethodName()
        .equals(SkywayGrpc.getGetOccupancyMethod().getFullMethodName())) {
      // An occupancy answer has a reservation for its whole stream.
      reserveOutput();
    }
  }

  @Override
  public synchronized void close(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      if (isAuthenticated) {
        reserveOutput();
      }
      super.close(status, trailers);
    }
  }

  private synchronized boolean finishAuthentication(
      @Nullable Caller caller, @Nullable Throwable failure) {
    connection.finishVerification(caller != null);
    if (caller == null) {
      inputLease.close();
      refuseCall(Objects.requireNonNull(failure));
      return false;
    }
    account = RequestContext.getAccount(caller);
    accessCheck = caller.accessCheck();
    connection.setAccount(account);
    isAuthenticated = true;
    verifiedCaller.complete(caller);
    if (!hasOneRequest()) {
      reserveWindow();
    }
    if (!hasStartedOperation) {
      recordInput(0);
    }
    if (withheldRequestCount > 0 && !isClosed) {
      super.request(withheldRequestCount);
    }
    return true;
  }

  /**
   * A client may fill the window of each stream, so a stream without memory for that is refused.
   */
  private void reserveWindow() {
    try {
      windowLease.reserveWindow(account, UnreadInputMeter.INITIAL_WINDOW_BYTES);
      hasReservedWindow = true;
      connection.addReservedWindows(1);
    } catch (RequestException exception) {
      refuseCall(exception);
    }
  }

  /**
   * The library goes on buffering a message until the status is sent, which its client can prevent.
   */
  private void chargeInputAfterClose(long byteCount) {
    if (byteCount > 2L * BoundedMarshaller.MAX_WIRE_BYTES) {
      connection.closeSocket();
      return;
    }
    try {
      inputLease.reserveRequest(account, overheadBytes + byteCount);
    } catch (RequestException _) {
      var _ =
          connection
              .getEventLoop()
              .schedule(
                  this::closeUnlessReleased, EXCESS_INPUT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized void closeUnlessReleased() {
    if (!isReleased) {
      connection.closeSocket();
    }
  }

  /** The library holds the only request of a call until the client ends its side. */
  private synchronized boolean acceptMessage(Message message) {
    if (hasOneRequest()) {
      recordInput(message.getSerializedSize());
    } else {
      cancelInputTimeout();
      inputLease.releaseBytes();
      recordInput(0);
      hasStartedOperation = true;
    }
    return !isClosed;
  }

  private synchronized boolean finishInput() {
    cancelInputTimeout();
    inputLease.releaseBytes();
    hasStartedOperation = true;
    return !isClosed;
  }

  /** The earlier plans of a stream may be saved, so its end must not report a refusal. */
  private synchronized void refuseCall(Throwable failure) {
    RequestException refusal = Failures.getRequestException(failure);
    // The service method counts the requests that it has received.
    if (!isClosed
        && !(hasStartedOperation && hasOneRequest())
        && writeCall != null
        && writeCall.isSubmission()) {
      submissions.recordEarlyRefusal(verifiedCaller, refusal);
    }
    StatusException status =
        GrpcErrors.createStatus(
            Failures.getWriteFailure(refusal, hasStartedOperation && isAuthenticated && isWrite()));
    close(status.getStatus(), Objects.requireNonNull(status.getTrailers()));
  }

  /**
   * The library cannot drop one stream's output, so an excess that stays unsent ends the
   * connection.
   */
  private void reserveOutput() {
    try {
      outputLease.reserveResponse(account, overheadBytes + unsentBytes);
    } catch (RequestException _) {
      if (outputTimeout == null) {
        outputTimeout =
            connection
                .getEventLoop()
                .schedule(
                    connection::closeSocket, BufferBudget.EXCESS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    }
  }

  private synchronized void releaseSentOutput() {
    if (!isClosed && isReady()) {
      unsentBytes = Math.min(unsentBytes, READY_THRESHOLD_BYTES);
      outputLease.releaseBytes();
      cancelOutputTimeout();
    }
  }

  private synchronized void releaseCall() {
    isReleased = true;
    isClosed = true;
    inputLease.close();
    windowLease.close();
    if (hasReservedWindow) {
      hasReservedWindow = false;
      connection.addReservedWindows(-1);
    }
    responseLease.close();
    outputLease.close();
    cancelInputTimeout();
    cancelOutputTimeout();
  }

  private void cancelInputTimeout() {
    if (inputTimeout != null) {
      inputTimeout.cancel(false);
      inputTimeout = null;
    }
  }

  private void cancelOutputTimeout() {
    if (outputTimeout != null) {
      outputTimeout.cancel(false);
      outputTimeout = null;
    }
  }

  private boolean hasOneRequest() {
    return getMethodDescriptor().getType().clientSendsOneMessage();
  }

  @Nullable WriteCall getWriteCall() {
    return writeCall;
  }

  private boolean isWrite() {
    return writeCall != null;
  }
}
