package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.charset.StandardCharsets;

/**
 * Encodes the response headers of one connection (RFC 7541). Its table holds only the content type
 * of JSON, because the other values rarely repeat. It is confined to the event loop.
 */
final class HpackEncoder {
  // The first bits of each representation.
  private static final int INDEXED = 0x80;
  private static final int LITERAL_WITH_INDEXING = 0x40;
  private static final int SIZE_UPDATE = 0x20;
  private static final int LITERAL = 0;

  private static final int STATUS_200_INDEX = 8;
  private static final int CONTENT_LENGTH_INDEX = 28;
  private static final int CONTENT_TYPE_INDEX = 31;
  private static final int JSON_TYPE_INDEX = HpackField.STATIC_TABLE.size() + 1;
  private static final int TABLE_BYTES = 64;

  private boolean mayUseTable = true;
  private boolean hasJsonType;
  private boolean needsSizeUpdate;

  /** Applies the client's SETTINGS_HEADER_TABLE_SIZE. */
  void setMaxTableBytes(long byteCount) {
    mayUseTable = byteCount >= TABLE_BYTES;
    hasJsonType = false;
    needsSizeUpdate = true;
  }

  /** Starts a block. */
  void writeStatus(int status, ByteBuf output) {
    if (needsSizeUpdate) {
      needsSizeUpdate = false;
      writeInteger(SIZE_UPDATE, 5, 0, output);
      if (mayUseTable) {
        writeInteger(SIZE_UPDATE, 5, TABLE_BYTES, output);
      }
    }
    if (status == 200) {
      writeInteger(INDEXED, 7, STATUS_200_INDEX, output);
    } else {
      writeLiteral(STATUS_200_INDEX, Integer.toString(status), output);
    }
  }

  /** Writes the headers that follow the status. */
  void writeHeaders(Response response, ByteBuf output) {
    if (!mayUseTable || !HttpHeaderValues.APPLICATION_JSON.contentEquals(response.contentType())) {
      writeLiteral(CONTENT_TYPE_INDEX, response.contentType(), output);
    } else if (hasJsonType) {
      writeInteger(INDEXED, 7, JSON_TYPE_INDEX, output);
    } else {
      hasJsonType = true;
      writeInteger(LITERAL_WITH_INDEXING, 6, CONTENT_TYPE_INDEX, output);
      writeString(response.contentType(), output);
    }
    for (Response.Header header : response.extraHeaders()) {
      output.writeByte(LITERAL);
      writeString(header.name(), output);
      writeString(header.value(), output);
    }
    if (response.stream() == null) {
      writeLiteral(CONTENT_LENGTH_INDEX, Integer.toString(response.content().remaining()), output);
    }
  }

  private static void writeLiteral(int nameIndex, CharSequence value, ByteBuf output) {
    writeInteger(LITERAL, 4, nameIndex, output);
    writeString(value, output);
  }

  private static void writeString(CharSequence text, ByteBuf output) {
    writeInteger(0, 7, text.length(), output);
    output.writeCharSequence(text, StandardCharsets.ISO_8859_1);
  }

  private static void writeInteger(int firstBits, int prefixBits, int value, ByteBuf output) {
    int prefixMask = (1 << prefixBits) - 1;
    output.writeByte(firstBits | Math.min(value, prefixMask));
    if (value >= prefixMask) {
      int rest = value - prefixMask;
      for (; rest >= 0x80; rest >>>= 7) {
        output.writeByte(rest | 0x80);
      }
      output.writeByte(rest);
    }
  }
}
