package com.nightjar.skyway.server.http;

import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.slf4j.Logger;

/**
 * Logs at most one slow request a second, and names responses. A response has the client's request
 * id, or a generated one if it is slow or an error. It is thread-safe.
 */
final class RequestLog {
  private static final Pattern VALID_REQUEST_ID = Pattern.compile("[\\w.:=+/-]{1,128}");
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong slowCount = new AtomicLong();
  private final Logger logger;

  RequestLog(Logger logger) {
    this.logger = logger;
  }

  /** Returns {@code response} with its request id, if it needs one. */
  Response recordResponse(RequestTrace trace, Response response) {
    boolean isSlow = trace.getElapsedNanos() >= SLOW_NANOS;
    String requestId = trace.getClientRequestId();
    if (requestId == null && !isSlow && response.status() < 400) {
      return response;
    }
    if (requestId == null || !VALID_REQUEST_ID.matcher(requestId).matches()) {
      requestId = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }
    if (isSlow) {
      logSlowRequest(trace, requestId, response.status());
    }
    return response.addHeader(RequestHeader.REQUEST_ID.getName(), requestId);
  }

  private void logSlowRequest(RequestTrace trace, String requestId, int status) {
    slowCount.incrementAndGet();
    long nowNanos = System.nanoTime();
    long dueNanos = nextLogNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextLogNanos.compareAndSet(dueNanos, nowNanos + LOG_INTERVAL_NANOS)) {
      trace
          .addFields(logger.atInfo().addKeyValue("request_id", requestId))
          .addKeyValue("status", status)
          .addKeyValue("slow_requests", slowCount.getAndSet(0))
          .log("slow request");
    }
  }
}
