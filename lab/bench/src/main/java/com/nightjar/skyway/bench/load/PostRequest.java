package com.nightjar.skyway.bench.load;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;

/**
 * A POST with a JSON body, or a GET if that is empty. The names in {@code headers} are lowercase,
 * as HTTP/2 requires.
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
record PostRequest(
    String target, List<Map.Entry<CharSequence, CharSequence>> headers, byte[] body) {
  HttpMethod getMethod() {
    return body.length == 0 ? HttpMethod.GET : HttpMethod.POST;
  }
}
