package com.nightjar.skyway.server.http;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A header of an HTTP/2 request, which is checked once however often an index repeats it.
 *
 * @param isValid whether a request may have it, by RFC 9113, 8.2 and 8.3
 * @param byteCount its size, by RFC 7541, 4.1
 */
record HpackField(Name name, String value, boolean isValid, int byteCount) {
  static final int OVERHEAD_BYTES = 32;

  /** RFC 7541, appendix A. The first has the index 1. */
  static final List<HpackField> STATIC_TABLE =
      Stream.of(
              """
              :authority;:method=GET;:method=POST;:path=/;:path=/index.html;:scheme=http;\
              :scheme=https;:status=200;:status=204;:status=206;:status=304;:status=400;\
              :status=404;:status=500;accept-charset;accept-encoding=gzip, deflate;\
              accept-language;accept-ranges;accept;access-control-allow-origin;age;allow;\
              authorization;cache-control;content-disposition;content-encoding;content-language;\
              content-length;content-location;content-range;content-type;cookie;date;etag;expect;\
              expires;from;host;if-match;if-modified-since;if-none-match;if-range;\
              if-unmodified-since;last-modified;link;location;max-forwards;proxy-authenticate;\
              proxy-authorization;range;referer;refresh;retry-after;server;set-cookie;\
              strict-transport-security;transfer-encoding;user-agent;vary;via;www-authenticate\
              """
                  .split(";"))
          .map(entry -> entry.split("="))
          .map(parts -> create(Name.create(parts[0]), parts.length > 1 ? parts[1] : ""))
          .toList();

  /** {@code header} is null if the API does not read this name. */
  record Name(String text, @Nullable RequestHeader header, boolean isPseudo, boolean isValid) {
    static Name create(String text) {
      RequestHeader header = RequestHeader.findHeader(text);
      boolean isValid =
          header != null
              || (!text.isEmpty()
                  && HttpHeaderValidationUtil.validateToken(text) < 0
                  && text.equals(text.toLowerCase(Locale.ROOT))
                  && !HttpHeaderValidationUtil.isConnectionHeader(text, true));
      return new Name(text, header, text.startsWith(":"), isValid);
    }
  }

  static HpackField create(Name name, String value) {
    return new HpackField(
        name,
        value,
        name.isValid()
            && !(name.isPseudo() && value.isEmpty())
            && HttpHeaderValidationUtil.validateValidHeaderValue(value) < 0
            && !HttpHeaderValidationUtil.isTeNotTrailers(name.text(), value),
        name.text().length() + value.length() + OVERHEAD_BYTES);
  }
}
