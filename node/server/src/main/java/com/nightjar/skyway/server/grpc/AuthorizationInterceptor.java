package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.request.WriteCall;
import com.nightjar.skyway.server.service.ApiServices;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.netty.util.concurrent.EventExecutor;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks a call's {@code authorization} metadata before any message is read, and passes it to the
 * service method, which checks it for each request.
 */
final class AuthorizationInterceptor implements ServerInterceptor {
  private static final Metadata.Key<String> METADATA_KEY =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> DEADLINE_METADATA_KEY =
      Metadata.Key.of("skyway-deadline", Metadata.ASCII_STRING_MARSHALLER);
  private static final Context.Key<String> DEADLINE_KEY = Context.key("deadline");
  private static final Context.Key<WriteCall> WRITE_CALL_KEY = Context.key("write-call");
  private static final Context.Key<EventExecutor> EVENT_LOOP_KEY = Context.key("event-loop");
  private static final Context.Key<String> CONTEXT_KEY = Context.key("authorization");

  private static final Context.Key<BufferBudget.Lease> LEASE_KEY = Context.key("answer-lease");

  private static final Context.Key<Boolean> PERMITS_SUSPENDED_KEY =
      Context.key("permits-suspended");

  /** The calls that a suspended operator needs to bring a flight in the air to its end. */
  private static final Set<String> AIRBORNE_METHODS =
      Set.of(
          "SubmitPlan",
          "SubmitPlans",
          "AmendPlan",
          "CheckPlan",
          "SubmitFlight",
          "CloseArea",
          "GetClosure",
          "GetPlan",
          "FindPlans",
          "ListPlans",
          "ListActivePlans");

  /** The estimated size of the library's objects for one call. */
  private static final int CALL_BYTES = 3 << 10;

  private final ApiServices services;
  private final GrpcConnections connections;

  AuthorizationInterceptor(ApiServices services, GrpcConnections connections) {
    this.services = services;
    this.connections = connections;
  }

  /** Returns the lease for the answer of the call whose service method is running. */
  static BufferBudget.@Nullable Lease getResponseLease() {
    return LEASE_KEY.get();
  }

  /** Returns the event loop of the current call's connection, which writes the answer. */
  static EventExecutor getEventLoop() {
    return Objects.requireNonNull(EVENT_LOOP_KEY.get());
  }

  /** Returns the value for the call whose service method is running. */
  static @Nullable String getAuthorization() {
    return CONTEXT_KEY.get();
  }

  /** Returns the metadata {@code skyway-deadline} of the call whose service method is running. */
  static @Nullable String getDeadline() {
    return DEADLINE_KEY.get();
  }

  /** Returns null unless the call whose service method is running may save plans. */
  static @Nullable WriteCall getWriteCall() {
    return WRITE_CALL_KEY.get();
  }

  /** Returns whether a suspended operator may make the call whose service method is running. */
  static boolean permitsSuspended() {
    return Objects.requireNonNull(PERMITS_SUSPENDED_KEY.get());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    GrpcConnections.Connection connection = connections.findConnection(call.getAttributes());
    if (connection == null) {
      call.close(Status.UNAVAILABLE, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    String authorization = headers.get(METADATA_KEY);
    GuardedCall<Q, R> guarded =
        new GuardedCall<>(call, services, connection, estimateBytes(headers));
    InboundTracer.setListener(guarded::recordInput);
    boolean permitsSuspended =
        AIRBORNE_METHODS.contains(call.getMethodDescriptor().getBareMethodName());
    guarded.startAuthentication(
        services.refusals().authenticateCaller(authorization, Positions.ORIGIN, permitsSuspended));
    return guarded.guardListener(
        Contexts.interceptCall(
            Context.current()
                .withValues(
                    CONTEXT_KEY,
                    authorization,
                    LEASE_KEY,
                    guarded.getResponseLease(),
                    EVENT_LOOP_KEY,
                    connection.getEventLoop())
                .withValues(
                    PERMITS_SUSPENDED_KEY,
                    permitsSuspended,
                    WRITE_CALL_KEY,
                    guarded.getWriteCall(),
                    DEADLINE_KEY,
                    headers.get(DEADLINE_METADATA_KEY)),
            guarded,
            headers,
            next));
  }

  /** The library drops the other headers once the call has started. */
  private static int estimateBytes(Metadata headers) {
    return CALL_BYTES
        + Objects.requireNonNullElse(headers.get(METADATA_KEY), "").length()
        + Objects.requireNonNullElse(headers.get(DEADLINE_METADATA_KEY), "").length();
  }
}
