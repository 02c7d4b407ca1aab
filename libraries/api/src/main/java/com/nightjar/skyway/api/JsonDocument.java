package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.nightjar.skyway.model.RequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code length} of {@code bytes}, in UTF-8. Jackson parses them again to describe an
 * error, so that {@link JsonScanner} needs neither paths nor line numbers.
 */
@SuppressWarnings("ArrayRecordComponent") // A document is read once and never compared.
public record JsonDocument(byte[] bytes, int length) {
  private static final byte[] BYTE_ORDER_MARK = "\ufeff".getBytes(StandardCharsets.UTF_8);
  private static final int MAX_QUOTED_LENGTH = 64;
  private static final JsonFactory UTF_8_FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

  /** Converts UTF-16 and UTF-32, which have a zero among their first four bytes. */
  public static JsonDocument decodeBytes(byte[] bytes, int length) throws IOException {
    for (int offset = 0; offset < Math.min(length, Integer.BYTES); offset++) {
      if (bytes[offset] == 0) {
        try (JsonParser parser = JsonOutput.FACTORY.createParser(bytes, 0, length)) {
          if (parser.getInputSource() instanceof Reader reader) {
            byte[] converted = reader.readAllAsString().getBytes(StandardCharsets.UTF_8);
            return new JsonDocument(converted, converted.length);
          }
        }
      }
    }
    return new JsonDocument(bytes, length);
  }

  /** Consumes the value at the current token of {@code parser}. */
  static JsonDocument copyValue(JsonParser parser) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = JsonOutput.FACTORY.createGenerator(output)) {
      generator.copyCurrentStructure(parser);
    }
    return new JsonDocument(output.toByteArray(), output.size());
  }

  int getStartOffset() {
    int markLength = BYTE_ORDER_MARK.length;
    return length > markLength
            && Arrays.equals(bytes, 0, markLength, BYTE_ORDER_MARK, 0, markLength)
        ? markLength
        : 0;
  }

  JsonParser createParser(int startOffset, int endOffset) throws IOException {
    return UTF_8_FACTORY.createParser(bytes, startOffset, endOffset - startOffset);
  }

  /** Returns a parser whose current token is the one at {@code offset}. */
  JsonParser parseThrough(int offset) throws IOException {
    JsonParser parser = JsonOutput.FACTORY.createParser(bytes, 0, length);
    JsonToken token;
    do {
      token = advanceToken(parser);
    } while (token != null && parser.currentTokenLocation().getByteOffset() < offset);
    return parser;
  }

  /** Raises the document's first syntax error. Jackson's limit on a number counts only digits. */
  RequestException findSyntaxError() throws IOException {
    try (JsonParser parser = JsonOutput.FACTORY.createParser(bytes, 0, length)) {
      requireValue(parser);
      parser.finishToken();
      while (!parser.getParsingContext().inRoot() && advanceToken(parser) != null) {
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
          parser.finishToken();
        }
      }
      requireEnd(parser);
    }
    return RequestException.createInvalid(
        "a number has more than the limit of %d characters",
        StreamReadConstraints.DEFAULT_MAX_NUM_LEN);
  }

  /** Returns the path of the value that starts or ends with the token at {@code offset}. */
  String findPath(int offset) throws IOException {
    try (JsonParser parser = parseThrough(offset)) {
      JsonStreamContext context = parser.getParsingContext();
      return formatPath(parser.currentToken().isStructStart() ? context.getParent() : context);
    }
  }

  static String truncateText(String text) {
    return text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
  }

  private static @Nullable JsonToken advanceToken(JsonParser parser) throws IOException {
    parser.nextFieldName();
    return parser.currentToken();
  }

  private static void requireValue(JsonParser parser) throws IOException {
    if (parser.nextToken() == null) {
      throw RequestException.createInvalid("the document is empty, expected JSON");
    }
  }

  private static void requireEnd(JsonParser parser) throws IOException {
    if (parser.nextToken() != null) {
      throw RequestException.createInvalid(
          "the document has a second value at line %d, expected only one",
          parser.currentTokenLocation().getLineNr());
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
}
