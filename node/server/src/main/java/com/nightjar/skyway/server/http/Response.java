package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.admission.Refusal;
import com.nightjar.skyway.server.request.UnknownPlanException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A response with either a complete {@code content} or a {@code stream}. No header holds a user's
 * text.
 */
record Response(
    int status,
    CharSequence contentType,
    List<Header> extraHeaders,
    ByteBuffer content,
    @Nullable BodyStream stream) {
  private static final Map<Refusal, Response> RESPONSE_BY_REFUSAL =
      Stream.of(Refusal.values())
          .collect(
              Collectors.toMap(refusal -> refusal, refusal -> createError(refusal.toException())));

  /** A header whose name is in lower case. */
  record Header(CharSequence name, CharSequence value) {}

  private record UnknownPlanAnswer(ErrorAnswer.Detail error, AppliedSet appliedSet) {}

  static Response createComplete(int status, CharSequence contentType, byte[] content) {
    return new Response(status, contentType, List.of(), ByteBuffer.wrap(content), null);
  }

  static Response createJson(int status, Object answer) {
    return createFormattedJson(status, ByteBuffer.wrap(ResponseJson.formatResponse(answer)));
  }

  static Response createFormattedJson(int status, ByteBuffer json) {
    return new Response(status, HttpHeaderValues.APPLICATION_JSON, List.of(), json, null);
  }

  static Response createStreamed(CharSequence contentType, BodyStream stream) {
    return new Response(200, contentType, List.of(), ByteBuffer.allocate(0), stream);
  }

  static Response createError(RequestException exception) {
    Response response =
        createJson(
            exception.getCode().getHttpStatus(),
            exception instanceof UnknownPlanException unknown
                ? new UnknownPlanAnswer(ErrorAnswer.of(exception).error(), unknown.getAppliedSet())
                : ErrorAnswer.of(exception));
    return switch (exception.getCode()) {
      case OVERLOADED, UNAVAILABLE, HISTORY_LOST ->
          response.addHeader(HttpHeaderNames.RETRY_AFTER, "1");
      case UNAUTHENTICATED -> response.addHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      default -> response;
    };
  }

  /** Shares the formatted error, because an overloaded node refuses most of its requests. */
  static Response createRefusal(Refusal refusal) {
    Response shared = Objects.requireNonNull(RESPONSE_BY_REFUSAL.get(refusal));
    return new Response(
        shared.status, shared.contentType, shared.extraHeaders, shared.content.duplicate(), null);
  }

  /** Returns a copy with one more header. */
  Response addHeader(CharSequence name, CharSequence value) {
    List<Header> headers = new ArrayList<>(extraHeaders);
    headers.add(new Header(name, value));
    return new Response(status, contentType, headers, content, stream);
  }
}
