package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Splits a JSON document into tokens, and leaves printable ASCII strings where they are. Jackson
 * decodes every other string, and describes every syntax error. The caller tracks the nesting.
 */
final class JsonScanner {
  // The kinds of token are numbers, because storing a reference takes a write barrier.
  static final int OBJECT_START = 0;
  static final int ARRAY_START = 1;
  static final int CONTAINER_END = 2;
  static final int STRING = 3;
  static final int INTEGER = 4;
  static final int DECIMAL = 5;
  static final int TRUE = 6;
  static final int FALSE = 7;
  static final int NULL = 8;

  /** The result of {@link #advanceCell} if it has consumed nothing. */
  static final long NO_CELL = -1;

  private static final int CELL_DIGIT_COUNT = 15;
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final JsonDocument document;
  private final byte[] bytes;
  private final int length;
  private int kind;
  private int tokenStart;
  private int tokenEnd;

  /** Whether the current string is {@link #decodedString}, and not its own bytes. */
  private boolean isDecoded;

  private String decodedString = "";

  /** Scans the first token from {@code startOffset} on. */
  JsonScanner(JsonDocument document, int startOffset) throws IOException {
    this.document = document;
    bytes = document.bytes();
    length = document.length();
    scanValue(skipWhitespace(startOffset));
  }

  int getKind() {
    return kind;
  }

  int getTokenStart() {
    return tokenStart;
  }

  /** Advances to the next element of an array, and returns false at its end. */
  boolean advanceElement() throws IOException {
    int offset = skipSeparator(ARRAY_START, ']');
    if (offset >= 0) {
      scanValue(offset);
    }
    return offset >= 0;
  }

  /** Advances to the next name of an object, and returns false at its end. */
  boolean advanceName() throws IOException {
    int offset = skipSeparator(OBJECT_START, '}');
    if (offset >= 0) {
      requireByte(offset, '"');
      scanString(offset);
    }
    return offset >= 0;
  }

  /**
   * Advances to the value of the next field and returns its name's index, if that name is spelled
   * as in {@code names}, precedes its colon and has no bit in {@code excludedMask}. Otherwise it
   * consumes nothing and returns -1.
   */
  int advanceKnownField(FieldNames names, int likelyIndex, int excludedMask) throws IOException {
    int offset = findNextString(OBJECT_START, FieldNames.PATTERN_BYTES);
    if (offset < 0) {
      return -1;
    }
    int index = names.findIndex(getWord(offset), getWord(offset + Long.BYTES), likelyIndex);
    if (index < 0 || (excludedMask & 1 << index) != 0) {
      return -1;
    }
    scanValue(skipWhitespace(offset + names.getPatternLength(index)));
    return index;
  }

  /**
   * Advances to the next element and returns its value, if that is a string of 15 hexadecimal
   * digits. Otherwise it returns {@link #NO_CELL}.
   */
  long advanceCell() {
    int offset = findNextString(ARRAY_START, CELL_DIGIT_COUNT + 1);
    if (offset < 0 || bytes[offset + CELL_DIGIT_COUNT] != '"') {
      return NO_CELL;
    }
    long high = parseEightDigits(offset);
    long low = parseEightDigits(offset + CELL_DIGIT_COUNT - Long.BYTES);
    if ((high | low) < 0) {
      return NO_CELL;
    }
    isDecoded = false;
    setToken(STRING, offset - 1, offset + CELL_DIGIT_COUNT + 1);
    return high << (4 * (CELL_DIGIT_COUNT - Long.BYTES)) | low;
  }

  /**
   * Returns the offset after the quote with which a container's next member starts, if {@code
   * minByteCount} bytes follow, and else -1.
   */
  private int findNextString(int startKind, int minByteCount) {
    boolean isFirst = kind == startKind;
    if (!isFirst && getByte(tokenEnd) != ',') {
      return -1;
    }
    int offset = skipWhitespace(isFirst ? tokenEnd : tokenEnd + 1);
    return offset < length - minByteCount && bytes[offset] == '"' ? offset + 1 : -1;
  }

  /** Advances from a name to its value. */
  void advanceValue() throws IOException {
    int offset = skipWhitespace(tokenEnd);
    requireByte(offset, ':');
    scanValue(skipWhitespace(offset + 1));
  }

  void requireEnd() throws IOException {
    if (skipWhitespace(tokenEnd) < length) {
      throw document.findSyntaxError();
    }
  }

  /** Returns the current string, or the text of another scalar. */
  String getText() {
    if (kind == STRING && isDecoded) {
      return decodedString;
    }
    int quoteLength = kind == STRING ? 1 : 0;
    return new String(
        bytes,
        tokenStart + quoteLength,
        tokenEnd - tokenStart - 2 * quoteLength,
        StandardCharsets.ISO_8859_1);
  }

  /** Returns whether the current string is {@code expected}. */
  boolean matchesString(String expected) {
    if (isDecoded) {
      return decodedString.equals(expected);
    }
    if (expected.length() != tokenEnd - tokenStart - 2) {
      return false;
    }
    int difference = 0;
    for (int index = 0; index < expected.length(); index++) {
      difference |= bytes[tokenStart + 1 + index] ^ expected.charAt(index);
    }
    return difference == 0;
  }

  /** Returns {@link Rfc3339#parseNanos} of the current string. */
  long parseTime() {
    return isDecoded
        ? Rfc3339.parseNanos(decodedString)
        : Rfc3339.parseNanos(bytes, tokenStart + 1, tokenEnd - tokenStart - 2);
  }

  /** Parses a string of 1 to 16 hexadecimal digits, or raises {@link IllegalArgumentException}. */
  long parseHexadecimal() {
    String text = getText();
    if (text.isEmpty()) {
      throw new NumberFormatException("the string is empty");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  /** Parses the current integer, or raises {@link NumberFormatException}. */
  long parseLong() {
    return tokenEnd - tokenStart == 1 ? bytes[tokenStart] - '0' : Long.parseLong(getText());
  }

  /** Consumes the whole value at the current token, and returns its text. */
  byte[] copyValue(ObjectReader reader) throws IOException {
    int startOffset = tokenStart;
    JsonNode _ = readTree(reader);
    return Arrays.copyOfRange(bytes, startOffset, tokenEnd);
  }

  /** Reads the whole value at the current token with Jackson. */
  JsonNode readTree(ObjectReader reader) throws IOException {
    boolean isContainer = kind == OBJECT_START || kind == ARRAY_START;
    try (JsonParser parser = document.createParser(tokenStart, isContainer ? length : tokenEnd)) {
      JsonNode tree = reader.readTree(parser);
      if (isContainer) {
        endContainer(tokenStart + (int) parser.currentLocation().getByteOffset() - 1);
      }
      return tree;
    } catch (JsonProcessingException error) {
      // The same error in the whole document has the right location.
      try (JsonParser parser = document.parseThrough(tokenStart)) {
        JsonNode _ = reader.readTree(parser);
      }
      throw error;
    }
  }

  /** Returns the offset of a container's next member, or consumes its end and returns -1. */
  private int skipSeparator(int startKind, char endByte) throws IOException {
    int offset = skipWhitespace(tokenEnd);
    if (getByte(offset) == endByte) {
      endContainer(offset);
      return -1;
    }
    if (kind == startKind) {
      return offset;
    }
    requireByte(offset, ',');
    return skipWhitespace(offset + 1);
  }

  private void endContainer(int offset) {
    setToken(CONTAINER_END, offset, offset + 1);
  }

  private void scanValue(int offset) throws IOException {
    int first = getByte(offset);
    if (first == '"') {
      scanString(offset);
    } else if (first == '[' || first == '{') {
      setToken(first == '[' ? ARRAY_START : OBJECT_START, offset, offset + 1);
    } else if (first <= '9') {
      scanNumber(offset);
    } else {
      scanLiteral(offset);
    }
  }

  private void scanString(int offset) throws IOException {
    int endOffset = skipPrintableText(offset + 1);
    isDecoded = getByte(endOffset) != '"';
    setToken(STRING, offset, isDecoded ? decodeString(offset) : endOffset + 1);
  }

  /** Returns the offset of the next quote, backslash, control character or non-ASCII byte. */
  private int skipPrintableText(int startOffset) {
    int offset = startOffset;
    for (; offset <= length - Long.BYTES; offset += Long.BYTES) {
      long word = getWord(offset);
      // A subtraction borrows only at a match, so the lowest of these bits is exact.
      long matches =
          (((word ^ (LOW_BITS * '"')) - LOW_BITS)
                  | ((word ^ (LOW_BITS * '\\')) - LOW_BITS)
                  | (word - LOW_BITS * ' ')
                  | word)
              & (LOW_BITS << 7);
      if (matches != 0) {
        return offset + (Long.numberOfTrailingZeros(matches) >> 3);
      }
    }
    while (getByte(offset) >= ' ' && bytes[offset] != '"' && bytes[offset] != '\\') {
      offset++;
    }
    return offset;
  }

  /** Returns the offset after the string. */
  private int decodeString(int offset) throws IOException {
    try (JsonParser parser = document.createParser(offset, length)) {
      decodedString = parser.nextTextValue();
      return offset + (int) parser.currentLocation().getByteOffset();
    } catch (JsonProcessingException _) {
      throw document.findSyntaxError();
    }
  }

  private void scanNumber(int startOffset) throws IOException {
    int offset = getByte(startOffset) == '-' ? startOffset + 1 : startOffset;
    int integerEnd = skipDigits(offset);
    boolean hasLeadingZero = bytes[offset] == '0' && integerEnd > offset + 1;
    offset = getByte(integerEnd) == '.' ? skipDigits(integerEnd + 1) : integerEnd;
    if (getByte(offset) == 'e' || getByte(offset) == 'E') {
      boolean hasSign = getByte(offset + 1) == '+' || getByte(offset + 1) == '-';
      offset = skipDigits(offset + (hasSign ? 2 : 1));
    }
    if (hasLeadingZero || offset - startOffset > StreamReadConstraints.DEFAULT_MAX_NUM_LEN) {
      throw document.findSyntaxError();
    }
    setToken(offset == integerEnd ? INTEGER : DECIMAL, startOffset, offset);
  }

  /** Skips at least one digit. */
  private int skipDigits(int startOffset) throws IOException {
    int offset = startOffset;
    while (getByte(offset) >= '0' && bytes[offset] <= '9') {
      offset++;
    }
    if (offset == startOffset) {
      throw document.findSyntaxError();
    }
    return offset;
  }

  private void scanLiteral(int offset) throws IOException {
    switch (bytes[offset]) {
      case 't' -> scanWord(TRUE, offset, "true");
      case 'f' -> scanWord(FALSE, offset, "false");
      default -> scanWord(NULL, offset, "null");
    }
  }

  private void scanWord(int wordKind, int offset, String word) throws IOException {
    for (int index = 0; index < word.length(); index++) {
      requireByte(offset + index, word.charAt(index));
    }
    setToken(wordKind, offset, offset + word.length());
  }

  /** Converts eight hexadecimal digits at once, or returns -1. */
  private long parseEightDigits(int offset) {
    long word = Long.reverseBytes(getWord(offset));
    long letters = markRange(word | (LOW_BITS * ' '), 'a', 'f');
    if ((markRange(word, '0', '9') | letters | (word & (LOW_BITS << 7))) != LOW_BITS) {
      return -1;
    }
    long digits = (word & (LOW_BITS * 15)) + 9 * letters;
    digits = (digits | (digits >>> 4)) & 0x00ff_00ff_00ff_00ffL;
    digits = (digits | (digits >>> 8)) & 0x0000_ffff_0000_ffffL;
    return (digits | (digits >>> 16)) & 0xffff_ffffL;
  }

  /** Returns 1 in each byte of the ASCII {@code word} that lies in an inclusive range. */
  private static long markRange(long word, char first, char last) {
    return (((word + LOW_BITS * (0x80 - first)) & ~(word + LOW_BITS * (0x7f - last))) >>> 7)
        & LOW_BITS;
  }

  private void setToken(int newKind, int startOffset, int endOffset) {
    kind = newKind;
    tokenStart = startOffset;
    tokenEnd = endOffset;
  }

  private void requireByte(int offset, char expected) throws IOException {
    if (getByte(offset) != expected) {
      throw document.findSyntaxError();
    }
  }

  private int skipWhitespace(int offset) {
    return getByte(offset) > ' ' ? offset : skipWhitespaceRun(offset);
  }

  private int skipWhitespaceRun(int startOffset) {
    int offset = startOffset;
    for (int next = getByte(offset);
        next == ' ' || next == '\n' || next == '\r' || next == '\t';
        next = getByte(offset)) {
      offset++;
    }
    return offset;
  }

  private long getWord(int offset) {
    return (long) WORD_VIEW.get(bytes, offset);
  }

  /** Returns a negative value for a byte that is not ASCII, and beyond the end. */
  private int getByte(int offset) {
    return offset < length ? bytes[offset] : -1;
  }
}
