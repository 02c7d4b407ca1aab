package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the reader with Jackson's tree, on seeded mutations of one document. */
final class JsonInputTest {
  private static final int CASE_COUNT = Integer.getInteger("skyway.fuzz.cases", 100_000);
  private static final FieldNames FIELDS =
      new FieldNames(
          List.of("s", "i", "d", "b", "c", "t", "set_of_cells", "name_beyond_two_words"));
  private static final String DOCUMENT =
      """
      {"s": ["plain text of three words", "\\u00e9\\n\\"", "\u20ac", ""], "i": [0, -7, 120, 9223372036854775807],
       "d":[-0, 0.25, 1e3, -2.5E-2],"b":[true,false], "c": ["8926cb91287ffff", "F8926CB91287FFFF", "1a", "01234567"],
       "set_of_cells":["8926cb91283ffff","8926CB91287FFFF", "8926cb9128fffff" ,"1a"],"name_beyond_two_words":[],
       "t": [{"a": [1, null]}, 2, "x"]}\
      """;
  private static final byte[] INSERTIONS =
      "{}[]\",:\\ \n\t0019-+.eEutfn/@G`g\u0001\u007f\u00c3".getBytes(StandardCharsets.ISO_8859_1);
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build();

  @Test
  void acceptsAndReadsExactlyWhatJacksonDoes() {
    SplittableRandom random = new SplittableRandom(Long.getLong("skyway.fuzz.seed", 1));
    int acceptedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      byte[] bytes = DOCUMENT.getBytes(StandardCharsets.UTF_8);
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] = INSERTIONS[random.nextInt(INSERTIONS.length)];
      }
      // The bytes beyond the length belong to an earlier request.
      int length = random.nextInt(20) == 0 ? random.nextInt(bytes.length) : bytes.length;
      Optional<List<Object>> expected = readWithJackson(bytes, length);
      assertThat(readValues(bytes, length))
          .as(() -> new String(bytes, 0, length, StandardCharsets.UTF_8))
          .isEqualTo(expected);
      acceptedCount += expected.isPresent() ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(CASE_COUNT / 20, CASE_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsEncodingOfByteOrderMark(String encoding) {
    byte[] plain = DOCUMENT.getBytes(StandardCharsets.UTF_8);
    byte[] marked = ("\ufeff" + DOCUMENT).getBytes(Charset.forName(encoding));

    assertThat(readValues(marked, marked.length))
        .isPresent()
        .isEqualTo(readValues(plain, plain.length));
  }

  private static Optional<List<Object>> readValues(byte[] bytes, int length) {
    try {
      return Optional.of(JsonInput.parseDocument(bytes, length, JsonInputTest::readFields));
    } catch (RequestException _) {
      return Optional.empty();
    }
  }

  private static List<Object> readFields(JsonInput input) throws IOException {
    List<Object> values = new ArrayList<>();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      if (fields.getName().equals("set_of_cells")) {
        input.readCells().stream().forEach(values::add);
        continue;
      }
      input.startArray();
      while (input.advanceElement()) {
        values.add(
            switch (fields.getName()) {
              case "s" -> input.readString();
              case "i" -> input.readLong(Long.MIN_VALUE, Long.MAX_VALUE);
              case "d" -> input.readDouble();
              case "b" -> input.readBoolean();
              case "c" -> input.readCell();
              default -> input.readTree();
            });
      }
    }
    return values;
  }

  private static Optional<List<Object>> readWithJackson(byte[] bytes, int length) {
    List<Object> values = new ArrayList<>();
    try {
      JsonNode root = MAPPER.readTree(bytes, 0, length);
      boolean isValid = root.isObject();
      for (Map.Entry<String, JsonNode> field : root.properties()) {
        isValid &= FIELDS.getNames().contains(field.getKey()) && field.getValue().isArray();
        if (field.getKey().equals("set_of_cells")) {
          field
              .getValue()
              .valueStream()
              .map(element -> (Long) convertNode("c", element))
              .distinct()
              .sorted(Comparator.nullsFirst(Comparator.naturalOrder()))
              .forEach(values::add);
        } else {
          field.getValue().forEach(element -> values.add(convertNode(field.getKey(), element)));
        }
      }
      return isValid && !values.contains(null) ? Optional.of(values) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static @Nullable Object convertNode(String fieldName, JsonNode node) {
    return switch (fieldName) {
      case "s" -> node.textValue();
      case "i" -> node.isIntegralNumber() && node.canConvertToLong() ? node.longValue() : null;
      case "d" -> node.isNumber() && Double.isFinite(node.asDouble()) ? node.asDouble() : null;
      case "b" -> node.isBoolean() ? node.booleanValue() : null;
      case "c" ->
          node.isTextual() && node.asText().matches("\\p{XDigit}{1,16}")
              ? Long.parseUnsignedLong(node.asText(), 16)
              : null;
      default -> node;
    };
  }
}
