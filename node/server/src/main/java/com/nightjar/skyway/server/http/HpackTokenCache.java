package com.nightjar.skyway.server.http;

import io.netty.handler.codec.http2.Http2Exception;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Keeps decoded {@code authorization} headers by their encoding. A gateway has more tokens than its
 * HPACK table holds, so it sends most of them again and again. It takes at most 22 MB, and is
 * thread-safe.
 */
final class HpackTokenCache {
  private static final int INDEX_BITS = 12;
  private static final int MAX_ENCODED_BYTES = 2 << 10;

  @SuppressWarnings("ArrayRecordComponent") // Entries are not compared.
  private record Entry(byte[] encoding, HpackField field) {}

  /** Decodes the header. */
  @FunctionalInterface
  interface FieldDecoder {
    HpackField decodeField() throws Http2Exception;
  }

  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(1 << INDEX_BITS);

  /** Returns the header whose value, with its length prefix, is in a range of {@code block}. */
  HpackField getField(byte[] block, int startOffset, int endOffset, FieldDecoder decoder)
      throws Http2Exception {
    if (endOffset - startOffset < Long.BYTES || endOffset - startOffset > MAX_ENCODED_BYTES) {
      return decoder.decodeField();
    }
    // A token ends with its signature.
    long hash = ByteBuffer.wrap(block).getLong(endOffset - Long.BYTES) * 0x9e3779b97f4a7c15L;
    int index = (int) (hash >>> (Long.SIZE - INDEX_BITS));
    Entry entry = entries.get(index);
    if (entry == null
        || !Arrays.equals(
            entry.encoding, 0, entry.encoding.length, block, startOffset, endOffset)) {
      entry = new Entry(Arrays.copyOfRange(block, startOffset, endOffset), decoder.decodeField());
      entries.set(index, entry);
    }
    return entry.field;
  }
}
