package com.nightjar.skyway.server.limits;

import java.util.concurrent.atomic.LongAdder;

/** Counts the requests that have been received and not answered. It is thread-safe. */
public final class OpenRequests {
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder responseCount = new LongAdder();

  public void recordRequest() {
    requestCount.increment();
  }

  public void recordResponse() {
    responseCount.increment();
  }

  /** Reads the responses first, so a concurrent update can only raise the result. */
  public long countRequests() {
    long answeredCount = responseCount.sum();
    return requestCount.sum() - answeredCount;
  }
}
