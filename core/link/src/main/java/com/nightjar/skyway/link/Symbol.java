package com.nightjar.skyway.link;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The body of one packet, as a vector over GF(256) whose elements from {@link #length} on are zero.
 * A <i>source symbol</i> has its own length in two bytes, and then a part of the message stream. A
 * <i>repair symbol</i> is a linear combination of source symbols.
 */
final class Symbol {
  static final int MAX_BYTES = Link.MAX_PACKET_BYTES - PacketHeader.BYTES;
  static final int PREFIX_BYTES = Short.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Only the words that {@link #length} reaches are defined. */
  final byte[] bytes = new byte[roundUpToWord(MAX_BYTES)];

  int length;

  /** Consumes the rest of {@code input}. */
  void copyFrom(ByteBuffer input) {
    length = input.remaining();
    input.get(bytes, 0, length);
    clearPadding();
  }

  /** Completes a source symbol. */
  void writePrefix() {
    bytes[0] = (byte) (length >> Byte.SIZE);
    bytes[1] = (byte) length;
    clearPadding();
  }

  int readPrefix() {
    return Byte.toUnsignedInt(bytes[0]) << Byte.SIZE | Byte.toUnsignedInt(bytes[1]);
  }

  void addSymbol(Symbol other) {
    int end = roundUpToWord(other.length);
    if (other.length > length) {
      Arrays.fill(bytes, length, end, (byte) 0);
      length = other.length;
    }
    byte[] target = bytes;
    byte[] source = other.bytes;
    for (int offset = 0; offset < end; offset += Long.BYTES) {
      WORDS.set(
          target, offset, (long) WORDS.get(target, offset) ^ (long) WORDS.get(source, offset));
    }
  }

  /** Multiplies each element by 2, modulo {@link GaloisField#POLYNOMIAL}. */
  void doubleElements() {
    byte[] target = bytes;
    int end = roundUpToWord(length);
    for (int offset = 0; offset < end; offset += Long.BYTES) {
      long word = (long) WORDS.get(target, offset);
      long highBits = word & 0x8080808080808080L;
      long reduction = (highBits - (highBits >>> 7)) & 0x1d1d1d1d1d1d1d1dL;
      WORDS.set(target, offset, ((word ^ highBits) << 1) ^ reduction);
    }
  }

  private void clearPadding() {
    Arrays.fill(bytes, length, roundUpToWord(length), (byte) 0);
  }

  private static int roundUpToWord(int byteCount) {
    return (byteCount + Long.BYTES - 1) & -Long.BYTES;
  }
}
