package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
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
import org.jspecify.annotations.Nullable;

/**
 * A strict reader over a JSON token stream. Each read method consumes the value at the current
 * token. A failure is a {@link RequestException} that names the field's path and its value.
 */
public final class JsonInput {
  private static final String CELL_DESCRIPTION =
      "an H3 cell in hexadecimal, such as \"8926cb91287ffff\"";

  /** Reads the value at the current token. */
  @FunctionalInterface
  public interface ValueReader<T> {
    T readValue(JsonInput input) throws IOException;
  }

  private final JsonDocument document;
  private final JsonScanner scanner;
  private final boolean skipsUnknownFields;
  private final CellExpander expander = new CellExpander();
  private long[] cellBuffer = new long[16];

  private JsonInput(JsonDocument document, int startOffset, boolean skipsUnknownFields)
      throws IOException {
    this.document = document;
    scanner = new JsonScanner(document, startOffset);
    this.skipsUnknownFields = skipsUnknownFields;
  }

  /**
   * Consumes the value at the current token of {@code parser}, which reads {@code document}, and
   * returns an input at that value. A response is read with {@code skipsUnknownFields}, because a
   * later release may add fields.
   */
  public static JsonInput openValue(
      JsonDocument document, JsonParser parser, boolean skipsUnknownFields) throws IOException {
    int startOffset = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren();
    return new JsonInput(document, startOffset, skipsUnknownFields);
  }

  /** Consumes a value of a response that is a tree, and returns an input at its copy. */
  static JsonInput copyValue(JsonParser parser) throws IOException {
    return new JsonInput(JsonDocument.copyValue(parser), 0, /* skipsUnknownFields= */ true);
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
    try {
      JsonDocument document = JsonDocument.decodeBytes(bytes, length);
      JsonInput input =
          new JsonInput(document, document.getStartOffset(), /* skipsUnknownFields= */ false);
      T value = reader.readValue(input);
      input.scanner.requireEnd();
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
    requireToken(JsonScanner.OBJECT_START, "an object");
    return new Fields(fieldNames, null);
  }

  Fields startObject(FieldNames fieldNames) throws IOException {
    requireToken(JsonScanner.OBJECT_START, "an object");
    return new Fields(fieldNames.getNames(), fieldNames);
  }

  /** Starts an array, whose elements {@link #advanceElement} visits. */
  public void startArray() throws IOException {
    requireToken(JsonScanner.ARRAY_START, "an array");
  }

  /** Advances to the next element of an array, and returns false at its end. */
  public boolean advanceElement() throws IOException {
    return scanner.advanceElement();
  }

  public <T> List<T> readList(ValueReader<T> elementReader) throws IOException {
    return readList(elementReader, Integer.MAX_VALUE);
  }

  /** Reads an array, and stops at the first element beyond {@code maxCount}. */
  public <T> List<T> readList(ValueReader<T> elementReader, int maxCount) throws IOException {
    startArray();
    int startOffset = scanner.getTokenStart();
    List<T> values = new ArrayList<>();
    while (advanceElement()) {
      if (values.size() == maxCount) {
        throw RequestException.createLimitExceeded(
            "%s has more than the limit of %d elements", document.findPath(startOffset), maxCount);
      }
      values.add(elementReader.readValue(this));
    }
    return values;
  }

  public String readString() throws IOException {
    requireToken(JsonScanner.STRING, "a string");
    return scanner.getText();
  }

  /** Reads any value. */
  public JsonNode readTree() throws IOException {
    return scanner.readTree(
        ResponseJson.MAPPER.reader(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY));
  }

  /** Reads any value as a document of its own. Only its syntax is checked. */
  public byte[] readDocumentBytes() throws IOException {
    return scanner.copyValue(ResponseJson.MAPPER.reader());
  }

  public UUID readUuid() throws IOException {
    try {
      return UUID.fromString(readString());
    } catch (IllegalArgumentException _) {
      throw createMismatch("a UUID");
    }
  }

  public boolean readBoolean() throws IOException {
    if (scanner.getKind() != JsonScanner.TRUE) {
      requireToken(JsonScanner.FALSE, "true or false");
    }
    return scanner.getKind() == JsonScanner.TRUE;
  }

  public double readDouble() throws IOException {
    double value =
        switch (scanner.getKind()) {
          // An integer has no negative zero.
          case JsonScanner.INTEGER -> Double.parseDouble(scanner.getText()) + 0.0;
          case JsonScanner.DECIMAL -> Double.parseDouble(scanner.getText());
          default -> Double.NaN;
        };
    if (!Double.isFinite(value)) {
      throw createMismatch("a number");
    }
    return value;
  }

  public long readLong(long minimum, long maximum) throws IOException {
    if (scanner.getKind() == JsonScanner.INTEGER) {
      try {
        long value = scanner.parseLong();
        if (value >= minimum && value <= maximum) {
          return value;
        }
      } catch (NumberFormatException _) {
        // The integer has more than 64 bits.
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
    requireToken(JsonScanner.STRING, Rfc3339.DESCRIPTION);
    long unixNanos = scanner.parseTime();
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
    long cell;
    while ((cell = scanner.advanceCell()) != JsonScanner.NO_CELL || advanceElement()) {
      if (cellCount == cellBuffer.length) {
        cellBuffer = Arrays.copyOf(cellBuffer, 2 * cellCount);
      }
      cellBuffer[cellCount++] = cell == JsonScanner.NO_CELL ? readCell() : cell;
    }
    return CellSet.copyOf(cellBuffer, cellCount);
  }

  /** Returns the expander that all sets of the document share. */
  CellExpander getExpander() {
    return expander;
  }

  /** Returns the failure for a current value that is not what {@code expectation} describes. */
  public RequestException createMismatch(String expectation) throws IOException {
    String value =
        switch (scanner.getKind()) {
          case JsonScanner.OBJECT_START -> "an object";
          case JsonScanner.ARRAY_START -> "an array";
          case JsonScanner.STRING -> '"' + JsonDocument.truncateText(scanner.getText()) + '"';
          default -> JsonDocument.truncateText(scanner.getText());
        };
    return RequestException.createInvalid("%s is %s, expected %s", getPath(), value, expectation);
  }

  /**
   * Returns the path of the scalar at the current token, or of the object or array that it starts
   * or ends. It parses the document again.
   */
  public String getPath() throws IOException {
    return document.findPath(scanner.getTokenStart());
  }

  long readCell() throws IOException {
    requireToken(JsonScanner.STRING, CELL_DESCRIPTION);
    try {
      return scanner.parseHexadecimal();
    } catch (IllegalArgumentException _) {
      throw createMismatch(CELL_DESCRIPTION);
    }
  }

  private void requireToken(int kind, String expectation) throws IOException {
    if (scanner.getKind() != kind) {
      throw createMismatch(expectation);
    }
  }

  /** The fields of one object. Unknown and repeated fields fail; a null value counts as absent. */
  public final class Fields {
    private final List<String> names;
    private final @Nullable FieldNames patterns;
    private int seenMask;
    private int presentMask;
    private int index = -1;

    private Fields(List<String> names, @Nullable FieldNames patterns) {
      this.names = names;
      this.patterns = patterns;
    }

    /** Advances to the value of the next field, and returns false at the end of the object. */
    public boolean advanceField() throws IOException {
      do {
        int knownIndex =
            patterns == null ? -1 : scanner.advanceKnownField(patterns, index + 1, seenMask);
        if (knownIndex >= 0) {
          index = knownIndex;
        } else if (!scanner.advanceName() || !advanceFromName()) {
          return false;
        }
        seenMask |= 1 << index;
      } while (scanner.getKind() == JsonScanner.NULL);
      presentMask |= 1 << index;
      return true;
    }

    /** Advances to the value of the first known field, and returns false at the object's end. */
    private boolean advanceFromName() throws IOException {
      for (index = findNameIndex(); index < 0; index = findNameIndex()) {
        if (!skipsUnknownFields) {
          throw RequestException.createInvalid(
              "%s is an unknown field, expected one of %s", getPath(), String.join(", ", names));
        }
        scanner.advanceValue();
        JsonNode _ = scanner.readTree(ResponseJson.MAPPER.reader());
        if (!scanner.advanceName()) {
          return false;
        }
      }
      if ((seenMask & 1 << index) != 0) {
        throw RequestException.createInvalid("%s is repeated", getPath());
      }
      scanner.advanceValue();
      return true;
    }

    private int findNameIndex() {
      // Writers usually keep the declared order.
      if (index + 1 < names.size() && scanner.matchesString(names.get(index + 1))) {
        return index + 1;
      }
      for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
        if (scanner.matchesString(names.get(nameIndex))) {
          return nameIndex;
        }
      }
      return -1;
    }

    public String getName() {
      return names.get(index);
    }

    public boolean hasField(String fieldName) {
      return (presentMask & 1 << names.indexOf(fieldName)) != 0;
    }

    /** Checks, at the end of the object, that it had all of {@code requiredNames}. */
    public void requireFields(List<String> requiredNames) throws IOException {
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
    public void restrictFields(List<String> allowedNames, String objectDescription)
        throws IOException {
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
