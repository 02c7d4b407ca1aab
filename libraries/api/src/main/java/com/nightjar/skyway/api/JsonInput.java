package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * A strict reader over a JSON token stream. Each read method consumes the value at the current
 * token. A failure is a {@link RequestException} that names the field's path and its value.
 */
public final class JsonInput {
  private static final int MAX_QUOTED_LENGTH = 64;
  private static final int MAX_CELL_DIGITS = 16;

  /** The value of each ASCII character as a hexadecimal digit, or -1. */
  private static final byte[] HEX_VALUES = createHexValues();

  /** Reads the value at the current token. */
  @FunctionalInterface
  public interface ValueReader<T> {
    T readValue(JsonInput input) throws IOException;
  }

  private final JsonParser parser;
  private final boolean skipsUnknownFields;
  private final CellExpander expander = new CellExpander();
  private long[] cellBuffer = new long[16];

  /** Reads from the current token of {@code parser}. */
  public JsonInput(JsonParser parser) {
    this(parser, /* skipsUnknownFields= */ false);
  }

  /** A response is read with {@code skipsUnknownFields}, because a later release may add fields. */
  JsonInput(JsonParser parser, boolean skipsUnknownFields) {
    this.parser = parser;
    this.skipsUnknownFields = skipsUnknownFields;
  }

  /** Reads a document that consists of exactly one value. A byte order mark is skipped. */
  public static <T> T parseDocument(byte[] bytes, ValueReader<T> reader) {
    return parseDocument(bytes, bytes.length, reader);
  }

  /**
   * Reads the document in the first {@code length} of {@code bytes}, and keeps no reference to
   * them.
   */
  public static <T> T parseDocument(byte[] bytes, int length, ValueReader<T> reader) {
    try {
      return readDocument(bytes, length, reader);
    } catch (RequestException exception) {
      throw exception.toStateIndependent();
    }
  }

  private static <T> T readDocument(byte[] bytes, int length, ValueReader<T> reader) {
    try (JsonParser parser = JsonOutput.FACTORY.createParser(bytes, 0, length)) {
      if (parser.nextToken() == null) {
        throw RequestException.createInvalid("the document is empty, expected JSON");
      }
      T value = reader.readValue(new JsonInput(parser));
      if (parser.nextToken() != null) {
        throw RequestException.createInvalid(
            "the document has a second value at line %d, expected only one",
            parser.currentTokenLocation().getLineNr());
      }
      return value;
    } catch (JsonProcessingException exception) {
      String location =
          exception.getLocation() == null
              ? ""
              : " at " + exception.getLocation().offsetDescription();
      throw RequestException.createInvalid(
          "invalid JSON%s: %.200s", location, exception.getOriginalMessage());
    } catch (IOException exception) {
      throw RequestException.createInvalid("invalid JSON encoding: %.200s", exception);
    }
  }

  /** Reads a file as {@link #parseDocument} does, and names the file in a failure. */
  public static <T> T parseFile(Path path, ValueReader<T> reader) throws IOException {
    try {
      return parseDocument(Files.readAllBytes(path), reader);
    } catch (RequestException exception) {
      throw new RequestException(exception.getCode(), path + ": " + exception.getMessage());
    }
  }

  /**
   * Starts an object whose fields must be among {@code fieldNames}, of which there are at most 32.
   */
  public Fields startObject(List<String> fieldNames) throws IOException {
    requireToken(JsonToken.START_OBJECT, "an object");
    return new Fields(fieldNames);
  }

  /** Starts an array, whose elements {@link #advanceElement} visits. */
  public void startArray() throws IOException {
    requireToken(JsonToken.START_ARRAY, "an array");
  }

  /** Advances to the next element of an array, and returns false at its end. */
  public boolean advanceElement() throws IOException {
    return parser.nextToken() != JsonToken.END_ARRAY;
  }

  public <T> List<T> readList(ValueReader<T> elementReader) throws IOException {
    return readList(elementReader, Integer.MAX_VALUE);
  }

  /** Reads an array, and stops at the first element beyond {@code maxCount}. */
  public <T> List<T> readList(ValueReader<T> elementReader, int maxCount) throws IOException {
    startArray();
    JsonStreamContext owner = parser.getParsingContext().getParent();
    List<T> values = new ArrayList<>();
    while (advanceElement()) {
      if (values.size() == maxCount) {
        throw RequestException.createLimitExceeded(
            "%s has more than the limit of %d elements", formatPath(owner), maxCount);
      }
      values.add(elementReader.readValue(this));
    }
    return values;
  }

  public String readString() throws IOException {
    requireToken(JsonToken.VALUE_STRING, "a string");
    return parser.getText();
  }

  /** Reads any value. */
  public JsonNode readTree() throws IOException {
    return AnswerJson.MAPPER
        .reader()
        .with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
        .readTree(parser);
  }

  public UUID readUuid() throws IOException {
    try {
      return UUID.fromString(readString());
    } catch (IllegalArgumentException _) {
      throw createMismatch("a UUID");
    }
  }

  public boolean readBoolean() throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw createMismatch("true or false");
    }
    return parser.getBooleanValue();
  }

  public double readDouble() throws IOException {
    if (!parser.currentToken().isNumeric() || !Double.isFinite(parser.getDoubleValue())) {
      throw createMismatch("a number");
    }
    return parser.getDoubleValue();
  }

  public long readLong(long minimum, long maximum) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      long value = parser.getLongValue();
      if (value >= minimum && value <= maximum) {
        return value;
      }
    }
    throw createMismatch("an integer from %d to %d".formatted(minimum, maximum));
  }

  public int readInt(int minimum, int maximum) throws IOException {
    return (int) readLong(minimum, maximum);
  }

  /** Reads a non-negative int. */
  public int readInt() throws IOException {
    return readInt(0, Integer.MAX_VALUE);
  }

  /** Reads an RFC 3339 time as Unix nanoseconds. */
  public long readTimeNanos() throws IOException {
    requireToken(JsonToken.VALUE_STRING, Rfc3339.DESCRIPTION);
    long unixNanos =
        Rfc3339.parseNanos(
            parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
    if (unixNanos == Rfc3339.INVALID) {
      throw createMismatch(Rfc3339.DESCRIPTION);
    }
    if (unixNanos == Rfc3339.OUT_OF_RANGE) {
      throw createMismatch(
          "a time from 1 hour ago to 30 days ahead; a constraint may end by the year 2254, or omit its end");
    }
    return unixNanos;
  }

  /** Reads an array of hexadecimal cell indexes, without a string for each. */
  public CellSet readCells() throws IOException {
    startArray();
    int cellCount = 0;
    while (advanceElement()) {
      if (cellCount == cellBuffer.length) {
        cellBuffer = Arrays.copyOf(cellBuffer, 2 * cellCount);
      }
      cellBuffer[cellCount++] = readCell();
    }
    return CellSet.copyOf(cellBuffer, cellCount);
  }

  /** Returns the expander that all sets of the document share. */
  CellExpander getExpander() {
    return expander;
  }

  /** Returns the failure for a current value that is not what {@code expectation} describes. */
  public RequestException createMismatch(String expectation) throws IOException {
    JsonToken token = parser.currentToken();
    JsonStreamContext context = parser.getParsingContext();
    String value =
        switch (token) {
          case START_OBJECT -> "an object";
          case START_ARRAY -> "an array";
          case VALUE_STRING -> '"' + truncateText(parser.getText()) + '"';
          default -> truncateText(parser.getText());
        };
    return RequestException.createInvalid(
        "%s is %s, expected %s",
        formatPath(token.isStructStart() ? context.getParent() : context), value, expectation);
  }

  /**
   * Returns the path of the scalar at the current token, or of the object or array that it ends.
   */
  public String getPath() {
    return formatPath(parser.getParsingContext());
  }

  long readCell() throws IOException {
    String expectation = "an H3 cell in hexadecimal, such as \"8926cb91287ffff\"";
    requireToken(JsonToken.VALUE_STRING, expectation);
    char[] characters = parser.getTextCharacters();
    int offset = parser.getTextOffset();
    int length = parser.getTextLength();
    if (length == 0 || length > MAX_CELL_DIGITS) {
      throw createMismatch(expectation);
    }
    long cell = 0;
    int errorBits = 0;
    for (int index = offset; index < offset + length; index++) {
      char character = characters[index];
      int digit = HEX_VALUES[character & 0x7f];
      errorBits |= digit | (0x7f - character);
      cell = cell << 4 | digit;
    }
    if (errorBits < 0) {
      throw createMismatch(expectation);
    }
    return cell;
  }

  private static byte[] createHexValues() {
    byte[] values = new byte[128];
    for (int character = 0; character < values.length; character++) {
      values[character] = (byte) Character.digit(character, 16);
    }
    return values;
  }

  private void requireToken(JsonToken token, String expectation) throws IOException {
    if (!parser.hasToken(token)) {
      throw createMismatch(expectation);
    }
  }

  private static String formatPath(JsonStreamContext context) {
    if (context.inRoot()) {
      return "the document";
    }
    JsonStreamContext parent = context.getParent();
    if (context.inArray()) {
      return formatPath(parent) + "[" + context.getCurrentIndex() + "]";
    }
    String name = truncateText(context.getCurrentName());
    return parent.inRoot() ? name : formatPath(parent) + "." + name;
  }

  private static String truncateText(String text) {
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }

  /** The fields of one object. Unknown and repeated fields fail; a null value counts as absent. */
  public final class Fields {
    private final List<String> names;
    private int seenMask;
    private int presentMask;
    private int index = -1;

    private Fields(List<String> names) {
      this.names = names;
    }

    /** Advances to the value of the next field, and returns false at the end of the object. */
    public boolean advanceField() throws IOException {
      for (String next = parser.nextFieldName(); next != null; next = parser.nextFieldName()) {
        // Writers usually keep the declared order.
        index =
            index + 1 < names.size() && names.get(index + 1).equals(next)
                ? index + 1
                : names.indexOf(next);
        if (index < 0 && skipsUnknownFields) {
          parser.nextToken();
          parser.skipChildren();
          continue;
        }
        if (index < 0) {
          throw RequestException.createInvalid(
              "%s is an unknown field, expected one of %s", getPath(), String.join(", ", names));
        }
        if ((seenMask & 1 << index) != 0) {
          throw RequestException.createInvalid("%s is repeated", getPath());
        }
        seenMask |= 1 << index;
        if (parser.nextToken() != JsonToken.VALUE_NULL) {
          presentMask |= 1 << index;
          return true;
        }
      }
      return false;
    }

    public String getName() {
      return names.get(index);
    }

    public boolean hasField(String fieldName) {
      return (presentMask & 1 << names.indexOf(fieldName)) != 0;
    }

    /** Checks, at the end of the object, that it had all of {@code requiredNames}. */
    public void requireFields(List<String> requiredNames) {
      if (Integer.bitCount(presentMask) == names.size()) {
        return;
      }
      for (String requiredName : requiredNames) {
        if (!hasField(requiredName)) {
          throw RequestException.createInvalid(
              "%s lacks the required field %s", getPath(), requiredName);
        }
      }
    }

    /** Checks, at the end of the object, that it had only fields among {@code allowedNames}. */
    public void restrictFields(List<String> allowedNames, String objectDescription) {
      for (String fieldName : names) {
        if (!skipsUnknownFields && hasField(fieldName) && !allowedNames.contains(fieldName)) {
          throw RequestException.createInvalid(
              "%s.%s does not apply to %s", getPath(), fieldName, objectDescription);
        }
      }
    }

    /** Returns the failure for the default branch of a switch over {@link #getName}. */
    public IllegalStateException createUnhandled() {
      return new IllegalStateException("field " + getName() + " is declared but has no reader");
    }
  }
}
