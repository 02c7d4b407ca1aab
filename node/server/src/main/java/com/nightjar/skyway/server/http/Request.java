package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.read.PageRequest;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A complete request. An endpoint reads {@code body} before it returns. */
record Request(RequestHead head, Target target, RequestBody.Bytes body) {
  /** Returns a request whose body stays valid after the current event. */
  Request detachBody() {
    return new Request(head, target, body.detachBytes());
  }

  private static final Pattern BASIC_OFFSET = Pattern.compile("([+-]\\d\\d)(\\d\\d)$");

  PlanId getPlanId() {
    return PlanId.parseId(target.route().getIdSegment(target.path()));
  }

  @Nullable String getParameter(String name) {
    List<String> values = target.parameters().get(name);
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

  /**
   * Returns an RFC 3339 time in Unix nanoseconds, or null if the parameter is absent. The offset
   * may lack its colon, as in the Python clients of openapi-generator.
   */
  @Nullable Long getTimeParameter(String name) {
    String text = getParameter(name);
    try {
      return text == null
          ? null
          : JsonInput.parseDocument(
              ResponseJson.formatResponse(BASIC_OFFSET.matcher(text).replaceFirst("$1:$2")),
              JsonInput::readTimeNanos);
    } catch (RequestException _) {
      throw RequestException.createInvalid(
          "%s is \"%.64s\", expected an RFC 3339 time, with + escaped as %%2B", name, text);
    }
  }

  PageRequest getPage() {
    return PageRequest.parsePage(
            getParameter("after"), getLongParameter("limit", PageRequest.DEFAULT_LIMIT))
        .omitArchived(getChoiceParameter("retained", List.of("true")) != null);
  }
}
