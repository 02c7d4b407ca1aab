package com.nightjar.skyway.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link BinaryWriter} wrote. Invalid input raises {@link MalformedDataException}, and
 * no length is trusted beyond the bytes that remain.
 */
public final class BinaryReader {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int[] NO_INTS = {};

  private final byte[] bytes;
  private final int endOffset;
  private int offset;

  public BinaryReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public BinaryReader(byte[] bytes, int startOffset, int endOffset) {
    Objects.checkFromToIndex(startOffset, endOffset, bytes.length);
    this.bytes = bytes;
    this.offset = startOffset;
    this.endOffset = endOffset;
  }

  public long readVarint() {
    int index = offset;
    if (index + 1 < endOffset) {
      int first = bytes[index];
      if (first >= 0) {
        offset = index + 1;
        return first;
      }
      int second = bytes[index + 1];
      if (second >= 0) {
        offset = index + 2;
        return (first & 0x7f) | second << 7;
      }
    }
    // Static methods keep a local reader from escaping, so that its fields become registers.
    offset = findVarintEnd(bytes, index, endOffset);
    return decodeVarint(bytes, index, offset);
  }

  private static int findVarintEnd(byte[] bytes, int startOffset, int endOffset) {
    int limit = Math.min(endOffset, startOffset + BinaryWriter.MAX_VARINT_BYTES);
    for (int index = startOffset; index < limit; index++) {
      if (bytes[index] >= 0) {
        return index + 1;
      }
    }
    throw new MalformedDataException("unterminated varint before offset " + limit);
  }

  private static long decodeVarint(byte[] bytes, int startOffset, int endOffset) {
    if (endOffset - startOffset <= Long.BYTES && endOffset >= Long.BYTES) {
      long word = Long.reverseBytes((long) LONG_VIEW.get(bytes, endOffset - Long.BYTES));
      return Long.compress(word >>> Byte.SIZE * (startOffset - endOffset), 0x7f7f_7f7f_7f7f_7f7fL);
    }
    long value = 0;
    for (int index = endOffset - 1; index >= startOffset; index--) {
      value = value << 7 | (bytes[index] & 0x7f);
    }
    return value;
  }

  public long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a varint from 0 to {@code maxValue}. */
  public int readInt(int maxValue) {
    long value = readVarint();
    if (value < 0 || value > maxValue) {
      throw new MalformedDataException(
          "value %d before offset %d is not in 0 to %d".formatted(value, offset, maxValue));
    }
    return (int) value;
  }

  public int readInt() {
    return readInt(Integer.MAX_VALUE);
  }

  /** Reads the number of following elements, each of which takes at least one byte. */
  public int readCount() {
    int count = readInt();
    requireBytes(count);
    return count;
  }

  public boolean readBoolean() {
    return readInt(1) == 1;
  }

  public <T> T readElement(List<T> values) {
    return values.get(readInt(values.size() - 1));
  }

  public long readLong() {
    requireBytes(Long.BYTES);
    offset += Long.BYTES;
    return (long) LONG_VIEW.get(bytes, offset - Long.BYTES);
  }

  public byte[] readBytes() {
    int length = readCount();
    offset += length;
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }

  /** Skips what {@link #readBytes} or {@link #readString} would read. */
  public void skipBytes() {
    int length = readCount();
    offset += length;
  }

  /** Continues at {@code newOffset}, which another reader of the same bytes has reached. */
  void setOffset(int newOffset) {
    offset = Objects.checkIndex(newOffset, endOffset + 1);
  }

  public String readString() {
    int length = readCount();
    offset += length;
    return new String(bytes, offset - length, length, StandardCharsets.UTF_8);
  }

  public int[] readInts() {
    int count = readCount();
    int[] values = count == 0 ? NO_INTS : new int[count];
    for (int index = 0; index < values.length; index++) {
      values[index] = readInt();
    }
    return values;
  }

  public <T> List<T> readList(Function<BinaryReader, T> readElement) {
    int count = readCount();
    if (count == 0) {
      return List.of();
    }
    List<T> values = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      values.add(readElement.apply(this));
    }
    return values;
  }

  public <T> @Nullable T readOptional(Function<BinaryReader, T> readValue) {
    return readBoolean() ? readValue.apply(this) : null;
  }

  public Instant readInstant() {
    return Instant.EPOCH.plusNanos(readLong());
  }

  public boolean hasRemaining() {
    return offset < endOffset;
  }

  public int getOffset() {
    return offset;
  }

  private void requireBytes(int byteCount) {
    if (byteCount > endOffset - offset) {
      throw new MalformedDataException(
          "expected %d bytes at offset %d of %d".formatted(byteCount, offset, endOffset));
    }
  }
}
