package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.service.PageRequest;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A complete request for {@code route}. An unknown or repeated query parameter is refused. */
@SuppressWarnings("ArrayRecordComponent") // The body is parsed once and never compared.
record Request(
    Route route,
    String path,
    Map<String, List<String>> parameters,
    HttpHeaders headers,
    byte[] body) {
  Request {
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

  PlanId getPlanId() {
    return PlanId.parseId(route.getIdSegment(path));
  }

  @Nullable String getParameter(String name) {
    List<String> values = parameters.get(name);
    return values == null ? null : values.getFirst();
  }

  /** Returns a non-negative integer parameter. */
  long getLongParameter(String name, long defaultValue) {
    String text = getParameter(name);
    if (text == null) {
      return defaultValue;
    }
    try {
      long value = Long.parseLong(text);
      if (value >= 0) {
        return value;
      }
    } catch (NumberFormatException _) {
      // The same message serves a negative number.
    }
    throw RequestException.createInvalid(
        "%s is \"%.64s\", expected a non-negative integer", name, text);
  }

  /** Returns a parameter that is absent or one of {@code choices}. */
  @Nullable String getChoiceParameter(String name, List<String> choices) {
    String text = getParameter(name);
    if (text != null && !choices.contains(text)) {
      throw RequestException.createInvalid(
          "%s is \"%.64s\", expected one of %s", name, text, choices);
    }
    return text;
  }

  PageRequest getPage() {
    return PageRequest.parsePage(
        getParameter("after"), getLongParameter("limit", PageRequest.DEFAULT_LIMIT));
  }
}
