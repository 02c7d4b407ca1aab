package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** Collects a request's body, whose length the caller has checked. */
final class RequestBody {

  private static final int SHARED_BUFFER_BYTES = 16 << 10;

  private static final byte[] EMPTY = new byte[0];

  /** Holds a body that arrives in one part, until the event loop reads the next. */
  private static final FastThreadLocal<byte[]> SHARED_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SHARED_BUFFER_BYTES];
        }
      };

  /**
   * The first {@code length} of {@code array}, which the event loop may reuse after the current
   * event.
   */
  @SuppressWarnings("ArrayRecordComponent") // The body is parsed once and never compared.
  record Bytes(byte[] array, int length) {
    /** Returns bytes that stay valid. Only a small body can be in the shared buffer. */
    Bytes detachBytes() {
      return length > SHARED_BUFFER_BYTES ? this : new Bytes(Arrays.copyOf(array, length), length);
    }

    <T> T parseJson(JsonInput.ValueReader<T> reader) {
      return JsonInput.parseDocument(array, length, reader);
    }
  }

  private byte[] bytes = EMPTY;
  private int length;

  static void requireLengthWithinLimit(long byteCount) {
    if (byteCount > PlanValidator.MAX_REQUEST_BYTES) {
      throw RequestException.createLimitExceeded(
          "the request has at least %d bytes, more than the limit of 1 MiB (%d bytes)",
          byteCount, PlanValidator.MAX_REQUEST_BYTES);
    }
  }

  /** {@code reserveCapacity} gets the size of a new buffer first, and may raise an exception. */
  void appendContent(ByteBuf content, boolean isLast, IntConsumer reserveCapacity) {
    int newLength = length + content.readableBytes();

    if (isLast && length == 0 && newLength <= SHARED_BUFFER_BYTES) {
      bytes = SHARED_BUFFER.get();
    } else if (newLength > bytes.length) {
      int capacity = Math.clamp(2L * bytes.length, newLength, PlanValidator.MAX_REQUEST_BYTES);
      reserveCapacity.accept(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, length, newLength - length);
    length = newLength;
  }

  /** Returns the body and empties the buffer. */
  Bytes takeBytes() {
    Bytes body = new Bytes(bytes, length);
    bytes = EMPTY;
    length = 0;
    return body;
  }

  void releaseBody() {

    bytes = EMPTY;
    length = 0;
  }
}
