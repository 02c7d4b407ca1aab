package com.nightjar.skyway.server.http;

import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.nio.charset.StandardCharsets;

/** Decodes the Huffman code of RFC 7541, appendix B, which is canonical: its lengths define it. */
final class HpackHuffman {
  private static final int END_SYMBOL = 256;
  private static final int MIN_CODE_BITS = 5;
  private static final int MAX_CODE_BITS = 30;

  /** The length of each symbol's code, as a digit in base 32. */
  private static final String CODE_LENGTHS =
      "dnsssssssoussussssssssusssssssss6aacd68baa8b8666555666666678f6cad"
          + "67777777777777777777777878djde6f56565666577666567655677777fbedskm"
          + "kkmmmnmnnnnnonoomnonnnnlmnmnnomlkmmnnlnmmolmnnllmlnmnnkmmmnmmnqqk"
          + "jmnmpqqqrrqopjlqrrqrollqqsrrrkoklmllnmmppooqnqrqqrrrrrsrrrrrqu";

  /** The symbols in the order of their codes. */
  private static final int[] SYMBOLS = new int[END_SYMBOL + 1];

  /** By length, the code after the last one, padded with zeros to {@link #MAX_CODE_BITS}. */
  private static final int[] END_CODES = new int[MAX_CODE_BITS + 1];

  /** By length, what converts a code to its index in {@link #SYMBOLS}. */
  private static final int[] INDEX_OFFSETS = new int[MAX_CODE_BITS + 1];

  /** By first byte, the length of the shortest code that starts with it. */
  private static final byte[] MIN_LENGTHS = new byte[1 << Byte.SIZE];

  static {
    int code = 0;
    int symbolCount = 0;
    for (int length = MIN_CODE_BITS; length <= MAX_CODE_BITS; length++, code <<= 1) {
      INDEX_OFFSETS[length] = symbolCount - code;
      for (int symbol = 0; symbol <= END_SYMBOL; symbol++) {
        if (Character.digit(CODE_LENGTHS.charAt(symbol), 32) == length) {
          SYMBOLS[symbolCount++] = symbol;
          code++;
        }
      }
      END_CODES[length] = code << (MAX_CODE_BITS - length);
    }
    for (int first = 0; first < MIN_LENGTHS.length; first++) {
      MIN_LENGTHS[first] = (byte) findLength(first << (MAX_CODE_BITS - Byte.SIZE), MIN_CODE_BITS);
    }
  }

  private HpackHuffman() {}

  /** Decodes {@code input} from {@code startOffset} to before {@code endOffset}. */
  static String decodeString(byte[] input, int startOffset, int endOffset) throws Http2Exception {
    byte[] output = new byte[(endOffset - startOffset) * Byte.SIZE / MIN_CODE_BITS];
    int outputLength = 0;
    // The highest bitCount bits are unread input.
    long bits = 0;
    int bitCount = 0;
    int offset = startOffset;
    while (true) {
      if (bitCount < MAX_CODE_BITS) {
        for (; bitCount <= Long.SIZE - Byte.SIZE && offset < endOffset; bitCount += Byte.SIZE) {
          bits |= (input[offset++] & 0xffL) << (Long.SIZE - Byte.SIZE - bitCount);
        }
      }
      int window = (int) (bits >>> (Long.SIZE - MAX_CODE_BITS));
      int length = findLength(window, MIN_LENGTHS[window >>> (MAX_CODE_BITS - Byte.SIZE)]);
      int symbol = SYMBOLS[INDEX_OFFSETS[length] + (window >>> (MAX_CODE_BITS - length))];
      if (length > bitCount || symbol == END_SYMBOL) {
        break;
      }
      output[outputLength++] = (byte) symbol;
      bits <<= length;
      bitCount -= length;
    }
    if (bitCount >= Byte.SIZE || Long.bitCount(bits) != bitCount) {
      throw Http2Exception.connectionError(
          Http2Error.COMPRESSION_ERROR, "a Huffman string does not end in up to 7 set bits");
    }
    return new String(output, 0, outputLength, StandardCharsets.ISO_8859_1);
  }

  private static int findLength(int window, int minLength) {
    int length = minLength;
    while (window >= END_CODES[length]) {
      length++;
    }
    return length;
  }
}
