package com.nightjar.skyway.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer of varints, big-endian longs and length-prefixed values. */
public final class BinaryWriter {
  static final int MAX_VARINT_BYTES = 10;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private byte[] bytes;
  private int byteCount;

  public BinaryWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  /** Writes {@code value} as unsigned, 7 bits in each byte. */
  public BinaryWriter writeVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remainder = value;
    while ((remainder & ~0x7fL) != 0) {
      bytes[byteCount++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    bytes[byteCount++] = (byte) remainder;
    return this;
  }

  /** Writes {@code value} in zigzag encoding. */
  public BinaryWriter writeSignedVarint(long value) {
    return writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes a time between the years 1678 and 2261. */
  public BinaryWriter writeInstant(Instant time) {
    return writeLong(Duration.between(Instant.EPOCH, time).toNanos());
  }

  public BinaryWriter writeBoolean(boolean value) {
    return writeVarint(value ? 1 : 0);
  }

  public BinaryWriter writeLong(long value) {
    reserveBytes(Long.BYTES);
    LONG_VIEW.set(bytes, byteCount, value);
    byteCount += Long.BYTES;
    return this;
  }

  /** Writes a value after its length, which is a big-endian int. */
  public <T> BinaryWriter writeSized(T value, BiConsumer<T, BinaryWriter> writeValue) {
    reserveBytes(Integer.BYTES);
    byteCount += Integer.BYTES;
    int startOffset = byteCount;
    writeValue.accept(value, this);
    INT_VIEW.set(bytes, startOffset - Integer.BYTES, byteCount - startOffset);
    return this;
  }

  public BinaryWriter writeBytes(byte[] value) {
    writeVarint(value.length);
    reserveBytes(value.length);
    System.arraycopy(value, 0, bytes, byteCount, value.length);
    byteCount += value.length;
    return this;
  }

  public BinaryWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes non-negative values. */
  public BinaryWriter writeInts(int[] values) {
    writeVarint(values.length);
    for (int value : values) {
      writeVarint(value);
    }
    return this;
  }

  public <T> BinaryWriter writeList(List<T> values, BiConsumer<T, BinaryWriter> writeElement) {
    writeVarint(values.size());
    for (T value : values) {
      writeElement.accept(value, this);
    }
    return this;
  }

  public <T> BinaryWriter writeOptional(@Nullable T value, BiConsumer<T, BinaryWriter> writeValue) {
    writeBoolean(value != null);
    if (value != null) {
      writeValue.accept(value, this);
    }
    return this;
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Returns the array that starts with the written bytes, until the next write. */
  public byte[] getBuffer() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, byteCount);
  }

  public void clear() {
    byteCount = 0;
  }

  private void reserveBytes(int extraByteCount) {
    if (bytes.length - byteCount < extraByteCount) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length + extraByteCount);
    }
  }
}
