package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.UnknownPlanException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;

/** Converts failures to gRPC statuses and messages. */
final class GrpcErrors {
  /** Distinguishes the node's refusal from a transport failure with the same status. */
  static final Metadata.Key<String> ERROR_CODE_KEY =
      Metadata.Key.of("skyway-error-code", Metadata.ASCII_STRING_MARSHALLER);

  /** The {@code through} of the applied set that lacks a plan. */
  static final Metadata.Key<String> APPLIED_THROUGH_KEY =
      Metadata.Key.of("skyway-applied-through", Metadata.ASCII_STRING_MARSHALLER);

  private GrpcErrors() {}

  static StatusException createStatus(Throwable failure) {
    RequestException exception = Failures.getRequestException(failure);
    Status status =
        switch (exception.getCode()) {
          case INVALID_REQUEST -> Status.INVALID_ARGUMENT;
          case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
          case FORBIDDEN -> Status.PERMISSION_DENIED;
          case NOT_FOUND -> Status.NOT_FOUND;
          case LIMIT_EXCEEDED -> Status.OUT_OF_RANGE;
          case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
          case UNAVAILABLE -> Status.UNAVAILABLE;
          case HISTORY_LOST -> Status.DATA_LOSS;
          case ARCHIVED -> Status.FAILED_PRECONDITION;
          case OUTCOME_UNKNOWN -> Status.DEADLINE_EXCEEDED;
        };
    Metadata trailers = new Metadata();
    trailers.put(ERROR_CODE_KEY, exception.getCode().getApiName());
    if (exception instanceof UnknownPlanException unknown) {
      trailers.put(APPLIED_THROUGH_KEY, unknown.getAppliedSet().through());
    }
    // HTTP/2 forbids whitespace at the end of a header, and a strict client closes the connection.
    return status.withDescription(exception.getMessage().strip()).asException(trailers);
  }

  static SkywayProto.Error createMessage(Throwable failure) {
    RequestException exception = Failures.getRequestException(failure);
    return SkywayProto.Error.newBuilder()
        .setCode(exception.getCode().getApiName())
        .setMessage(exception.getMessage())
        .build();
  }
}
