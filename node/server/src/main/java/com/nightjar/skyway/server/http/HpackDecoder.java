package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the header blocks of one connection (RFC 7541). Netty's decoder checks, copies and hashes
 * each token of each request, and builds a map of all headers. It is confined to the event loop.
 * See journal/request-path.md.
 */
final class HpackDecoder implements Http2HeadersDecoder {
  /** A larger block is refused without the documented status. */
  static final int MAX_DECODED_BYTES = 64 << 10;

  /** The frame reader takes only its limit on a block's size from it. */
  private static final Configuration CONFIGURATION =
      new DefaultHttp2HeadersDecoder(true, MAX_DECODED_BYTES).configuration();

  private static final FastThreadLocal<byte[]> BLOCK_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[(int) CONFIGURATION.maxHeaderListSizeGoAway()];
        }
      };

  private final HpackTokenCache tokens;

  /** A ring buffer whose length is a power of 2. The newest entry precedes {@link #endIndex}. */
  private @Nullable HpackField[] table = new HpackField[8];

  private int endIndex;
  private int entryCount;
  private int tableBytes;
  private int capacityBytes = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
  private int maxCapacityBytes = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
  private @Nullable Http2Fields fields;

  // The unread part of the current block.
  private int offset;
  private int endOffset;

  HpackDecoder(HpackTokenCache tokens) {
    this.tokens = tokens;
  }

  /** Raises the table size that the client may choose. */
  void permitTableBytes(int byteCount) {
    maxCapacityBytes = Math.max(maxCapacityBytes, byteCount);
  }

  /** Returns the result of the last {@link #decodeHeaders}, once. */
  Http2Fields takeFields() {
    Http2Fields result = Objects.requireNonNull(fields);
    fields = null;
    return result;
  }

  @Override
  public Configuration configuration() {
    return CONFIGURATION;
  }

  /** Returns no headers; see {@link #takeFields}. A stream error leaves the table valid. */
  @Override
  public Http2Headers decodeHeaders(int streamId, ByteBuf input) throws Http2Exception {
    byte[] block = BLOCK_BUFFER.get();
    offset = 0;
    endOffset = input.readableBytes();
    input.readBytes(block, 0, endOffset);
    while (offset < endOffset && (block[offset] & 0xe0) == 0x20) {
      setCapacity(readInteger(block, 5));
    }
    Http2Fields result = new Http2Fields();
    while (offset < endOffset) {
      result.addField(readField(block));
    }
    result.requireValidFields(streamId, MAX_DECODED_BYTES);
    fields = result;
    return EmptyHttp2Headers.INSTANCE;
  }

  private HpackField readField(byte[] block) throws Http2Exception {
    int first = block[offset];
    if ((first & 0x80) != 0) {
      return getEntry(readInteger(block, 7));
    }
    boolean isIndexed = (first & 0x40) != 0;
    if (!isIndexed && (first & 0x20) != 0) {
      throw createError("a table size update follows a header");
    }
    int nameIndex = readInteger(block, isIndexed ? 6 : 4);
    HpackField.Name name =
        nameIndex == 0 ? HpackField.Name.create(readString(block)) : getEntry(nameIndex).name();
    HpackField field =
        name.header() == RequestHeader.AUTHORIZATION
            ? readToken(block, name)
            : HpackField.create(name, readString(block));
    if (isIndexed) {
      addEntry(field);
    }
    return field;
  }

  private HpackField readToken(byte[] block, HpackField.Name name) throws Http2Exception {
    int startOffset = offset;
    int _ = skipString(block);
    return tokens.getField(
        block,
        startOffset,
        offset,
        () -> {
          offset = startOffset;
          return HpackField.create(name, readString(block));
        });
  }

  private String readString(byte[] block) throws Http2Exception {
    int prefixOffset = offset;
    int textOffset = skipString(block);
    return (block[prefixOffset] & 0x80) != 0
        ? HpackHuffman.decodeString(block, textOffset, offset)
        : new String(block, textOffset, offset - textOffset, StandardCharsets.ISO_8859_1);
  }

  /** Returns the offset after the string's length. */
  private int skipString(byte[] block) throws Http2Exception {
    int length = readInteger(block, 7);
    if (length > endOffset - offset) {
      throw createError("the header block ends within a string");
    }
    offset += length;
    return offset - length;
  }

  private int readInteger(byte[] block, int prefixBits) throws Http2Exception {
    int prefixMask = (1 << prefixBits) - 1;
    int value = readByte(block) & prefixMask;
    boolean hasMore = value == prefixMask;
    for (int shift = 0; hasMore; shift += 7) {
      if (shift == 28) {
        throw createError("an integer has over 28 bits");
      }
      int next = readByte(block);
      value += (next & 0x7f) << shift;
      hasMore = (next & 0x80) != 0;
    }
    return value;
  }

  private int readByte(byte[] block) throws Http2Exception {
    if (offset == endOffset) {
      throw createError("the header block ends within a header");
    }
    return block[offset++];
  }

  private HpackField getEntry(int index) throws Http2Exception {
    int age = index - HpackField.STATIC_TABLE.size();
    if (index == 0 || age > entryCount) {
      throw createError("the tables have no entry with index " + index);
    }
    return age <= 0
        ? HpackField.STATIC_TABLE.get(index - 1)
        : Objects.requireNonNull(table[getTableIndex(age)]);
  }

  private void addEntry(HpackField field) {
    evictEntries(capacityBytes - field.byteCount());
    if (field.byteCount() > capacityBytes) {
      return;
    }
    if (entryCount == table.length) {
      @Nullable HpackField[] larger = new HpackField[2 * entryCount];
      for (int age = 1; age <= entryCount; age++) {
        larger[entryCount - age] = table[getTableIndex(age)];
      }
      table = larger;
      endIndex = entryCount;
    }
    table[endIndex] = field;
    endIndex = getTableIndex(-1);
    entryCount++;
    tableBytes += field.byteCount();
  }

  private void setCapacity(int byteCount) throws Http2Exception {
    if (byteCount > maxCapacityBytes) {
      throw createError(
          "the table size is %d, expected at most %d".formatted(byteCount, maxCapacityBytes));
    }
    capacityBytes = byteCount;
    evictEntries(byteCount);
  }

  private void evictEntries(int maxBytes) {
    while (entryCount > 0 && tableBytes > maxBytes) {
      int index = getTableIndex(entryCount--);
      tableBytes -= Objects.requireNonNull(table[index]).byteCount();
      table[index] = null;
    }
  }

  /** The newest entry has the age 1. */
  private int getTableIndex(int age) {
    return (endIndex - age) & (table.length - 1);
  }

  private static Http2Exception createError(String message) {
    return Http2Exception.connectionError(Http2Error.COMPRESSION_ERROR, "%s", message);
  }
}
