package com.nightjar.skyway.server.http;

import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The headers of a request that the API reads, with the pseudo-headers of HTTP/2. */
enum RequestHeader {
  METHOD(":method"),
  SCHEME(":scheme"),
  AUTHORITY(":authority"),
  PATH(":path"),
  PROTOCOL(":protocol"),
  AUTHORIZATION("authorization"),
  CONTENT_LENGTH("content-length"),
  EXPECT("expect"),
  FETCH_SITE("sec-fetch-site"),
  FORWARDED_HOST("x-forwarded-host"),
  HOST("host"),
  LAST_EVENT_ID("last-event-id"),
  ORIGIN("origin"),
  REQUEST_ID("x-request-id"),
  SKYWAY_DEADLINE("skyway-deadline"),
  SKYWAY_SESSION("skyway-session"),
  VIA("via");

  static final List<RequestHeader> ALL = List.of(values());

  private static final Map<String, RequestHeader> HEADER_BY_NAME =
      ALL.stream().collect(Collectors.toMap(header -> header.name.toString(), header -> header));

  @SuppressWarnings("ImmutableEnumChecker") // Nobody modifies its array.
  private final AsciiString name;

  RequestHeader(String name) {
    this.name = AsciiString.cached(name);
  }

  static @Nullable RequestHeader findHeader(String lowerCaseName) {
    return HEADER_BY_NAME.get(lowerCaseName);
  }

  /** Returns the name in lower case. */
  AsciiString getName() {
    return name;
  }
}
