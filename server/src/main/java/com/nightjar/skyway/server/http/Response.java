package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.model.RequestException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A response with either a complete {@code content} or a {@code stream}. No header holds a user's
 * text.
 */
record Response(int status, HttpHeaders headers, ByteBuf content, @Nullable BodyStream stream) {
  private static final DefaultHttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  static Response createComplete(int status, CharSequence contentType, byte[] content) {
    return new Response(status, createHeaders(contentType), Unpooled.wrappedBuffer(content), null);
  }

  static Response createJson(int status, Object answer) {
    return createComplete(
        status, HttpHeaderValues.APPLICATION_JSON, AnswerJson.formatAnswer(answer));
  }

  static Response createFormattedJson(int status, ByteBuffer json) {
    return new Response(
        status,
        createHeaders(HttpHeaderValues.APPLICATION_JSON),
        Unpooled.wrappedBuffer(json),
        null);
  }

  static Response createStreamed(CharSequence contentType, BodyStream stream) {
    return new Response(200, createHeaders(contentType), Unpooled.EMPTY_BUFFER, stream);
  }

  static Response createError(RequestException exception) {
    Response response = createJson(exception.getCode().getHttpStatus(), ErrorAnswer.of(exception));
    return switch (exception.getCode()) {
      case OVERLOADED, UNAVAILABLE -> response.addHeader(HttpHeaderNames.RETRY_AFTER, "1");
      case UNAUTHENTICATED -> response.addHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      default -> response;
    };
  }

  Response addHeader(CharSequence name, CharSequence value) {
    headers.add(name, value);
    return this;
  }

  /** Returns the whole response, or its head if the body is streamed. */
  HttpResponse createMessage(boolean isKeepAlive) {
    HttpResponseStatus statusLine = HttpResponseStatus.valueOf(status);
    if (!isKeepAlive) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    if (stream == null) {
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
      return new DefaultFullHttpResponse(
          HttpVersion.HTTP_1_1, statusLine, content, headers, EmptyHttpHeaders.INSTANCE);
    }
    headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    return new DefaultHttpResponse(HttpVersion.HTTP_1_1, statusLine, headers);
  }

  private static HttpHeaders createHeaders(CharSequence contentType) {
    return HEADERS.newHeaders().add(HttpHeaderNames.CONTENT_TYPE, contentType);
  }
}
