package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.service.MemoryBudget;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects a request's body, within the size limit and the node's budget. */
final class RequestBody {
  /** A buffer up to this size is not charged, so that large bodies cannot crowd out usual plans. */
  private static final int UNCHARGED_BYTES = 16 << 10;

  private static final byte[] EMPTY = new byte[0];

  private final MemoryBudget budget;
  private byte[] bytes = EMPTY;
  private int length;
  private long chargedBytes;

  RequestBody(MemoryBudget budget) {
    this.budget = budget;
  }

  static void requireLengthWithinLimit(long byteCount) {
    if (byteCount > PlanValidator.MAX_REQUEST_BYTES) {
      throw RequestException.createLimitExceeded(
          "the request has at least %d bytes, more than the limit of 1 MiB (%d bytes)",
          byteCount, PlanValidator.MAX_REQUEST_BYTES);
    }
  }

  void appendContent(ByteBuf content) {
    int newLength = length + content.readableBytes();
    requireLengthWithinLimit(newLength);
    if (newLength > bytes.length) {
      int capacity = Math.clamp(2L * bytes.length, newLength, PlanValidator.MAX_REQUEST_BYTES);
      if (capacity > UNCHARGED_BYTES) {
        budget.reserveBytes(capacity - chargedBytes);
        chargedBytes = capacity;
      }
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, length, newLength - length);
    length = newLength;
  }

  /** Returns the body and empties the buffer. It stays charged until {@link #releaseBody}. */
  byte[] takeBytes() {
    byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    bytes = EMPTY;
    length = 0;
    return body;
  }

  void releaseBody() {
    if (chargedBytes > 0) {
      budget.releaseBytes(chargedBytes);
    }
    chargedBytes = 0;
    bytes = EMPTY;
    length = 0;
  }
}
