package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import java.util.List;
import java.util.Map;

/**
 * The decoded form of the request target {@code text}. An unknown or repeated query parameter is
 * refused. Requests share it, so nobody modifies {@code parameters}.
 */
record Target(String text, Route route, String path, Map<String, List<String>> parameters) {
  Target {
    parameters.forEach((name, values) -> {
      if (!route.getParameterNames().contains(name)) {
        throw RequestException.createInvalid(
            "%.64s is an unknown query parameter, expected one of %s",
            name, route.getParameterNames());
      }
      if (values.size() > 1) {
        throw RequestException.createInvalid("the query parameter %s is repeated", name);
      }
    });
  }

  /**
   * Returns whether a suspended operator needs the call to bring a flight in the air to its end.
   */
  boolean permitsSuspended() {
    return switch (route) {
      case SUBMIT_PLAN,
          CHECK_PLAN,
          AMEND_PLAN,
          SUBMIT_FLIGHT,
          CLOSE_AREA,
          GET_CLOSURE,
          GET_PLAN,
          LIST_PLANS,
          LIST_ACTIVE_PLANS,
          GET_AIRSPACE,
          GET_CLUSTER,
          GET_IDENTITY,
          GET_RECOVERY ->
          true;
      default -> false;
    };
  }
}
