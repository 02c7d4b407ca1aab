package com.nightjar.skyway.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer of varints, big-endian longs and length-prefixed values. */
public final class BinaryWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private ByteBuffer buffer;

  public BinaryWriter(int initialCapacity) {
    buffer = ByteBuffer.allocate(initialCapacity);
  }

  /** Writes {@code value} as unsigned, 7 bits in each byte. */
  public BinaryWriter writeVarint(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remainder = value;
    while ((remainder & ~0x7fL) != 0) {
      buffer.put((byte) (remainder | 0x80));
      remainder >>>= 7;
    }
    buffer.put((byte) remainder);
    return this;
  }

  /** Writes {@code value} in zigzag encoding. */
  public BinaryWriter writeSignedVarint(long value) {
    return writeVarint((value << 1) ^ (value >> 63));
  }

  public BinaryWriter writeBoolean(boolean value) {
    return writeVarint(value ? 1 : 0);
  }

  public BinaryWriter writeLong(long value) {
    reserveBytes(Long.BYTES);
    buffer.putLong(value);
    return this;
  }

  /** Writes a value after its length, which is a big-endian int. */
  public <T> BinaryWriter writeSized(T value, BiConsumer<T, BinaryWriter> writeValue) {
    reserveBytes(Integer.BYTES);
    int startOffset = buffer.putInt(0).position();
    writeValue.accept(value, this);
    buffer.putInt(startOffset - Integer.BYTES, buffer.position() - startOffset);
    return this;
  }

  public BinaryWriter writeBytes(byte[] value) {
    writeVarint(value.length);
    reserveBytes(value.length);
    buffer.put(value);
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
    return buffer.position();
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  public void clear() {
    buffer.clear();
  }

  private void reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + byteCount).put(buffer.flip());
    }
  }
}
