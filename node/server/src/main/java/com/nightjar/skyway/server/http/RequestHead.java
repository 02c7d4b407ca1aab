package com.nightjar.skyway.server.http;

import io.netty.util.AsciiString;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What precedes a request's body, in either HTTP version. {@code byteCount} is its estimated size
 * in memory.
 */
record RequestHead(String method, String target, HeaderLookup headers, int byteCount) {
  private static final int HEADER_OVERHEAD_BYTES = 96;

  /** Finds the first value of a header, by its lower-case name. */
  @FunctionalInterface
  interface HeaderLookup {
    @Nullable CharSequence findValue(AsciiString name);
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

  @Nullable String getHeader(AsciiString name) {
    CharSequence value = headers.findValue(name);
    return value == null ? null : value.toString();
  }
}
