package com.nightjar.skyway.server.http;

import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import org.jspecify.annotations.Nullable;

/** What one header block has of the {@link RequestHeader}s. */
@SuppressWarnings("EnumOrdinal") // The array has an element for each constant.
final class Http2Fields implements RequestHead.HeaderLookup {
  private final @Nullable String[] values = new String[RequestHeader.ALL.size()];
  private long byteCount;
  private int fieldCount;
  private boolean hasRegularField;
  private @Nullable String invalidName;

  @Override
  public @Nullable String findValue(RequestHeader header) {
    return values[header.ordinal()];
  }

  /** Returns the size as RFC 9113, 6.5.2 counts it. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns {@link RequestHead#byteCount}. */
  int estimateMemoryBytes() {
    return (int) byteCount
        + fieldCount * (RequestHead.HEADER_OVERHEAD_BYTES - HpackField.OVERHEAD_BYTES);
  }

  void addField(HpackField field) {
    byteCount += field.byteCount();
    fieldCount++;
    HpackField.Name name = field.name();
    boolean isValid = field.isValid() && !(name.isPseudo() && hasRegularField);
    hasRegularField |= !name.isPseudo();
    if (name.header() instanceof RequestHeader header) {
      String earlier = values[header.ordinal()];
      if (earlier == null) {
        values[header.ordinal()] = field.value();
      } else if (name.isPseudo()
          || (header == RequestHeader.CONTENT_LENGTH && !earlier.equals(field.value()))) {
        isValid = false;
      }
    }
    if (!isValid) {
      invalidName = name.text();
    }
  }

  /** Raises a stream error if the block is malformed or has over {@code maxBytes}. */
  void requireValidFields(int streamId, long maxBytes) throws Http2Exception {
    if (byteCount > maxBytes) {
      Http2CodecUtil.headerListSizeExceeded(streamId, maxBytes, /* onDecode= */ true);
    }
    if (invalidName != null) {
      throw Http2Exception.streamError(
          streamId,
          Http2Error.PROTOCOL_ERROR,
          "the header \"%.64s\" is malformed, repeated or out of order",
          invalidName);
    }
  }
}
