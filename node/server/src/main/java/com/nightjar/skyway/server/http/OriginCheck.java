package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;

/** An insecure cluster has no token to keep the pages of other sites from filing plans. */
final class OriginCheck {
  private static final AsciiString FETCH_SITE_HEADER = AsciiString.cached("sec-fetch-site");

  /** A page cannot set any of them without a preflight request, which the API never allows. */
  private static final List<AsciiString> HOST_HEADERS =
      List.of(
          HttpHeaderNames.HOST,
          AsciiString.cached(":authority"),
          AsciiString.cached("x-forwarded-host"));

  private OriginCheck() {}

  /** Raises {@link RequestException} for a browser's request from another origin. */
  static void requireSameOrigin(RequestHead head) {
    String fetchSite = head.getHeader(FETCH_SITE_HEADER);
    if (fetchSite != null && fetchSite.endsWith("-site")) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "Sec-Fetch-Site is \"%.32s\", expected same-origin".formatted(fetchSite));
    }
    // A browser sends Sec-Fetch-Site only to HTTPS and loopback addresses.
    String origin = head.getHeader(HttpHeaderNames.ORIGIN);
    if (fetchSite == null && origin != null) {
      String authority = origin.substring(origin.lastIndexOf('/') + 1);
      if (HOST_HEADERS.stream().map(head::getHeader).noneMatch(authority::equalsIgnoreCase)) {
        throw new RequestException(
            ErrorCode.FORBIDDEN,
            "Origin is \"%.128s\", expected the host of Host or X-Forwarded-Host"
                .formatted(origin));
      }
    }
  }
}
