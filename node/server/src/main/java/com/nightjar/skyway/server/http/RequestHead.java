package com.nightjar.skyway.server.http;

import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What precedes a request's body, in either HTTP version. {@code byteCount} is its estimated size
 * in memory.
 */
record RequestHead(String method, String target, HeaderLookup headers, int byteCount) {
  static final int HEADER_OVERHEAD_BYTES = 96;

  /** Finds the first value of a header. */
  @FunctionalInterface
  interface HeaderLookup {
    @Nullable String findValue(RequestHeader header);
  }

  static int estimateBytes(Iterator<Map.Entry<CharSequence, CharSequence>> fields) {
    int byteCount = 0;
    while (fields.hasNext()) {
      Map.Entry<CharSequence, CharSequence> field = fields.next();
      byteCount += HEADER_OVERHEAD_BYTES + field.getKey().length() + field.getValue().length();
    }
    return byteCount;
  }

  /** Returns the method that selects the endpoint, which for HEAD is GET. */
  String getRouteMethod() {
    return method.equals("HEAD") ? "GET" : method;
  }

  @Nullable String getHeader(RequestHeader header) {
    return headers.findValue(header);
  }
}
