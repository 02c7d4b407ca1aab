package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Message;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.feed.FeedCursor;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.request.DeadlineService;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.RequestDeadline;
import com.nightjar.skyway.server.request.WriteAttempt;
import com.nightjar.skyway.server.request.WriteCall;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.ApiServices;
import io.grpc.Context;
import io.grpc.Deadline;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Authenticates the requests of one call and starts their operations. */
final class CallStarter {
  private final ApiServices services;
  private final EventExecutor executor = AuthorizationInterceptor.getEventLoop();
  private final @Nullable String authorization = AuthorizationInterceptor.getAuthorization();
  private final @Nullable WriteCall writeCall = AuthorizationInterceptor.getWriteCall();
  private final @Nullable String deadlineMetadata = AuthorizationInterceptor.getDeadline();
  private final @Nullable Deadline callDeadline = Context.current().getDeadline();
  private final boolean permitsSuspended = AuthorizationInterceptor.permitsSuspended();
  private final BufferBudget.@Nullable Lease responseLease =
      AuthorizationInterceptor.getResponseLease();

  /** Must be called in the service method. */
  CallStarter(ApiServices services) {
    this.services = services;
  }

  EventExecutor getExecutor() {
    return executor;
  }

  boolean isSubmission() {
    return writeCall != null && writeCall.isSubmission();
  }

  CompletableFuture<Caller> authenticateCaller() {
    return services
        .refusals()
        .authenticateCaller(authorization, Positions.ORIGIN, permitsSuspended);
  }

  /**
   * Runs {@code operation} in its caller's turn, on a worker if the request is large. Every failure
   * is in the future.
   */
  <T> CompletableFuture<T> startOperation(
      Message request, Function<RequestContext, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = admitOperation(request, operation);
    services.openRequests().recordRequest();
    // whenComplete would wrap each refusal in an exception with a stack trace.
    var _ =
        result.handle((_, _) -> {
          services.openRequests().recordResponse();
          return this;
        });
    return result;
  }

  /** gRPC's own deadline is a timeout, so it cannot cover a delay before the node. */
  private RequestDeadline createDeadline(Message request) {
    Long statedMillis = DeadlineService.parseDeadline(deadlineMetadata);
    if (request instanceof SkywayProto.SubmitRequest submit && submit.hasDeadlineMs()) {
      statedMillis = submit.getDeadlineMs();
    }
    RequestDeadline deadline = services.deadlines().createDeadline(statedMillis);
    return callDeadline == null
        ? deadline
        : services
            .deadlines()
            .applyTimeout(deadline, callDeadline.timeRemaining(TimeUnit.MICROSECONDS));
  }

  private <T> CompletableFuture<T> admitOperation(
      Message request, Function<RequestContext, CompletableFuture<T>> operation) {
    long arrivalNanos = System.nanoTime();
    WriteAttempt write;
    try {
      write = writeCall == null ? null : new WriteAttempt(createDeadline(request));
    } catch (RequestException error) {
      return CompletableFuture.failedFuture(error);
    }
    boolean isSubmission = isSubmission();
    int byteCount = request.getSerializedSize();
    boolean isInline = byteCount <= ApiServices.MAX_INLINE_REQUEST_BYTES;
    Function<Caller, CompletableFuture<T>> admitter =
        caller -> {
          BoundedMarshaller.requireWithinLimit(request);
          CommonFields.requireKnownFields("the request", request);
          RequestContext context =
              new RequestContext(
                      caller,
                      CommonFields.parseSession(request),
                      executor,
                      arrivalNanos,
                      responseLease,
                      write)
                  .withConsistency(CommonFields.parseConsistency(request))
                  .withResent(CommonFields.isResent(request));
          Lineage lineage = services.config().lineage();
          lineage.requireRetained("session", context.session());
          FeedCursor.requireRetained(
              lineage,
              CommonFields.findAfter(request),
              request instanceof SkywayProto.FeedRequest
                  || FeedCursor.hasListingSuffix(services.config()));
          MessageContent content = new MessageContent(request, isSubmission);
          RequestContext classified = context.withUrgency(content.isUrgent());
          Supplier<CompletableFuture<T>> start = () -> operation.apply(classified);
          Supplier<CompletableFuture<T>> call =
              () ->
                  isInline
                      ? ApiServices.startSmallRequest(
                          start,
                          () -> services.startLargeRequest(classified, isSubmission, 0, start))
                      : services.startLargeRequest(classified, isSubmission, byteCount, start);
          return services
              .refusals()
              .runOperation(
                  context,
                  () ->
                      services.admission().tryStartRequest(caller, content)
                          ? call.get()
                          : services
                              .admission()
                              .queueRequest(
                                  caller,
                                  content,
                                  executor,
                                  call,
                                  refusal ->
                                      CompletableFuture.failedFuture(refusal.toException())));
        };
    if (isInline) {
      return authenticateCaller().thenCompose(admitter);
    }
    BufferBudget.Lease lease = services.bufferBudget().createLease();
    return authenticateCaller()
        .thenCompose(caller -> {
          lease.reserveRequest(RequestContext.getAccount(caller), byteCount);
          return admitter.apply(caller);
        })
        .whenComplete((_, _) -> lease.close());
  }
}
