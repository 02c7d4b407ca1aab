package com.nightjar.skyway.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request, which may be sent any number of times.
 *
 * @param target the path and the query
 * @param body the body of a POST, or null for a GET
 * @param sessionToken yields the token for each attempt, or an empty string for none
 * @param write null unless an attempt without an answer may have saved a plan
 * @param isSingleRound whether it fails before the timeout once every endpoint was unavailable
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
record ApiRequest(
    String target,
    byte @Nullable [] body,
    Supplier<String> sessionToken,
    @Nullable WriteState write,
    boolean isSingleRound) {
  /** Creates a request without a session that saves no plan. */
  ApiRequest(String target, byte @Nullable [] body) {
    this(target, body, () -> "", null);
  }

  ApiRequest(
      String target,
      byte @Nullable [] body,
      Supplier<String> sessionToken,
      @Nullable WriteState write) {
    this(target, body, sessionToken, write, /* isSingleRound= */ false);
  }

  boolean isWrite() {
    return write != null;
  }

  ApiRequest withSessionToken(String token) {
    return new ApiRequest(target, body, () -> token, write, isSingleRound);
  }

  /** Extends the query of a path by alternating names and values, without the null values. */
  static String createTarget(String path, @Nullable Object... namesAndValues) {
    StringJoiner query =
        new StringJoiner("&", path.contains("?") ? "&" : "?", "").setEmptyValue("");
    for (int index = 0; index < namesAndValues.length; index += 2) {
      Object value = namesAndValues[index + 1];
      if (value != null) {
        query.add(
            namesAndValues[index]
                + "="
                + URLEncoder.encode(value.toString(), StandardCharsets.UTF_8));
      }
    }
    return path + query;
  }
}
