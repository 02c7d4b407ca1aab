package com.nightjar.skyway.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Closes a stream if a read of an array gets no byte within {@code idleTimeout}. */
final class IdleTimeoutInputStream extends FilterInputStream {
  private final Duration idleTimeout;

  IdleTimeoutInputStream(InputStream input, Duration idleTimeout) {
    super(input);
    this.idleTimeout = idleTimeout;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    ScheduledFuture<?> timeout =
        ForkJoinPool.commonPool()
            .schedule(
                () -> {
                  close();
                  return null;
                },
                idleTimeout.toMillis(),
                TimeUnit.MILLISECONDS);
    try {
      return super.read(buffer, offset, length);
    } finally {
      timeout.cancel(false);
    }
  }
}
