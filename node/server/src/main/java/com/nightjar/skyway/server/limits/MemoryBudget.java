package com.nightjar.skyway.server.limits;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.concurrent.atomic.AtomicLong;

/** A bound on the bytes that all clients together can make a node hold. It is thread-safe. */
public final class MemoryBudget {
  private final String description;
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(String description, long maxBytes) {
    this.description = description;
    this.maxBytes = maxBytes;
  }

  /** Reserves {@code byteCount}, or raises {@link ErrorCode#OVERLOADED}. */
  public void reserveBytes(long byteCount) {
    if (usedBytes.addAndGet(byteCount) > maxBytes) {
      releaseBytes(byteCount);
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "the node holds its limit of %d MiB of %s".formatted(maxBytes >> 20, description));
    }
  }

  public void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
