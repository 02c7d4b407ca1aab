package com.nightjar.skyway.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.function.Function;

/**
 * Converts answers, and any other records, to and from JSON: names in snake case, enums in lower
 * case, null components left out. Unknown fields are skipped, so that old clients read new servers.
 */
public final class ResponseJson {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .addModule(createModule())
          .build();

  @FunctionalInterface
  private interface TypeWriter<T> {
    void writeValue(JsonGenerator generator, T value) throws IOException;
  }

  @FunctionalInterface
  private interface TypeReader<T> {
    T readValue(JsonParser parser, DeserializationContext context) throws IOException;
  }

  private ResponseJson() {}

  /** Returns {@code answer} as one line of UTF-8. */
  public static byte[] formatResponse(Object answer) {
    try {
      return MAPPER.writeValueAsBytes(answer);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static <T> T parseResponse(byte[] json, Class<T> type) throws IOException {
    JsonDocument document = JsonDocument.decodeBytes(json, json.length);
    try (JsonParser parser = MAPPER.createParser(document.bytes())) {
      return MAPPER.readerFor(type).withAttribute(parser, document).readValue(parser);
    }
  }

  private static SimpleModule createModule() {
    SimpleModule module = new SimpleModule();
    // A plan in an answer states its layers, so its reader needs only the highest possible count.
    AirspaceGrid widestGrid =
        new AirspaceGrid(CellExpander.INFERRED_RESOLUTION, Airspace.MAX_LAYER_COUNT, 0, 0);
    addType(
        module,
        Plan.class,
        PlanWriter.DEFAULT::writePlan,
        new PlanReader(widestGrid, TimeFormat.RFC_3339)::readPlan);
    addStringType(module, PlanId.class, PlanId::toString, PlanId::parseResponseId);
    addStringType(
        module,
        Instant.class,
        Rfc3339::formatTime,
        text -> Instant.EPOCH.plusNanos(Rfc3339.parseTime("the time", text)));
    addStringType(
        module, Evidence.Path.class, Evidence.Path::getApiName, Evidence.Path::parseApiName);
    addType(module, CellSet.class, JsonOutput::writeCells, JsonInput::readCells);
    addType(module, Topology.class, TopologyJson::writeTopology, TopologyJson::readTopology);
    addType(module, ShardMap.class, ShardMapJson::writeShardMap, ShardMapJson::readShardMap);
    addType(module, Airspace.class, AirspaceJson::writeAirspace, AirspaceJson::readAirspace);
    return module;
  }

  private static <T> void addType(
      SimpleModule module, Class<T> type, TypeWriter<T> writer, JsonInput.ValueReader<T> reader) {
    addCodec(
        module,
        type,
        writer,
        (parser, context) ->
            reader.readValue(
                context.getAttribute(parser) instanceof JsonDocument document
                    ? JsonInput.openValue(document, parser, /* skipsUnknownFields= */ true)
                    : JsonInput.copyValue(parser)));
  }

  private static <T> void addStringType(
      SimpleModule module, Class<T> type, Function<T, String> format, Function<String, T> parse) {
    addCodec(
        module,
        type,
        (generator, value) -> generator.writeString(format.apply(value)),
        (parser, _) -> parse.apply(parser.getText()));
  }

  private static <T> void addCodec(
      SimpleModule module, Class<T> type, TypeWriter<T> writer, TypeReader<T> reader) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
              throws IOException {
            writer.writeValue(generator, value);
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            return reader.readValue(parser, context);
          }
        });
  }
}
