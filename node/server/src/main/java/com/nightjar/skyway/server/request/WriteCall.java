package com.nightjar.skyway.server.request;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that may save plans, with their names in HTTP and gRPC. Only these get a {@link
 * WriteAttempt}, without which no plan can be submitted, and their answers never become refusals.
 */
public enum WriteCall {
  SUBMIT_PLAN("/v1/plans", "SubmitPlan", "SubmitPlans"),
  AMEND_PLAN("/v1/plans/{id}/amend", "AmendPlan"),
  SUBMIT_FLIGHT("/v1/flights", "SubmitFlight"),
  SUBMIT_FLIGHTS("/v1/flights/batch", "SubmitFlights"),
  CLOSE_AREA("/v1/closures", "CloseArea"),
  SYNC_ZONES("/v1/zones/sync", "SyncZones"),
  REVIEW_PLAN("/v1/plans/{id}/review", "ReviewPlan");

  private final String pathTemplate;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> grpcMethods;

  WriteCall(String pathTemplate, String... grpcMethods) {
    this.pathTemplate = pathTemplate;
    this.grpcMethods = List.of(grpcMethods);
  }

  /** Returns null for an endpoint that saves no plan. */
  public static @Nullable WriteCall findByRoute(String method, String pathTemplate) {
    return Stream.of(values())
        .filter(call -> method.equals("POST") && call.pathTemplate.equals(pathTemplate))
        .findAny()
        .orElse(null);
  }

  /** Returns null for a method that saves no plan. */
  public static @Nullable WriteCall findByGrpcMethod(String bareMethodName) {
    for (WriteCall call : values()) {
      if (call.grpcMethods.contains(bareMethodName)) {
        return call;
      }
    }
    return null;
  }

  /** Returns whether admission control and the metrics count the call as a submission. */
  public boolean isSubmission() {
    return switch (this) {
      case SUBMIT_PLAN, AMEND_PLAN, SUBMIT_FLIGHT, SUBMIT_FLIGHTS -> true;
      case CLOSE_AREA, SYNC_ZONES, REVIEW_PLAN -> false;
    };
  }
}
