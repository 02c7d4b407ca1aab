package com.nightjar.skyway.bench.load;

import java.util.List;
import java.util.Map;

/** A POST with a JSON body. The names in {@code headers} are lowercase, as HTTP/2 requires. */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
record PostRequest(
    String target, List<Map.Entry<CharSequence, CharSequence>> headers, byte[] body) {}
