package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Binds the objects of configuration files to records, with field names in snake case. Only a
 * {@link Nullable} component is optional. Jackson writes them. {@link JsonInput} reads them, so
 * that errors name the field and its value; see journal/removals.md.
 */
public final class JsonRecords {
  /** The bounds of a number, or of each number in a list. By default an integer is non-negative. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.RECORD_COMPONENT)
  public @interface Range {
    int minimum();

    int maximum();

    /** Describes a fractional number in an error message. */
    String unit() default "a number";
  }

  private JsonRecords() {}

  public static void writeValue(JsonGenerator generator, Object value) throws IOException {
    ResponseJson.MAPPER.writeValue(generator, value);
  }

  /** Reads a record of {@code type}, whose constructor must accept all values. */
  public static <T> T readRecord(JsonInput input, Class<T> type) throws IOException {
    return readFields(input, type, Map.of());
  }

  /** Reads as {@link #readRecord} does, but an absent list is empty and an absent flag false. */
  static <T> T readSparseRecord(JsonInput input, Class<T> type) throws IOException {
    return readFields(
        input,
        type,
        Map.of(List.class, List.of(), CellSet.class, CellSet.of(), boolean.class, false));
  }

  private static <T> T readFields(
      JsonInput input, Class<T> type, Map<Class<?>, Object> defaultByType) throws IOException {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    List<String> names = components.stream().map(JsonRecords::getFieldName).toList();
    Object[] values =
        components.stream().map(component -> defaultByType.get(component.getType())).toArray();
    JsonInput.Fields fields = input.startObject(names);
    while (fields.advanceField()) {
      int index = names.indexOf(fields.getName());
      RecordComponent component = components.get(index);
      values[index] =
          readValue(input, component.getGenericType(), component.getAnnotation(Range.class));
    }
    fields.requireFields(
        components.stream()
            .filter(component -> !component.getAnnotatedType().isAnnotationPresent(Nullable.class))
            .filter(component -> !defaultByType.containsKey(component.getType()))
            .map(JsonRecords::getFieldName)
            .toList());
    try {
      Constructor<T> constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot construct " + type, exception);
    }
  }

  private static Object readValue(JsonInput input, Type type, @Nullable Range range)
      throws IOException {
    if (type instanceof ParameterizedType listType) {
      return input.readList(
          element -> readValue(element, listType.getActualTypeArguments()[0], range));
    }
    if (type.equals(int.class) || type.equals(Integer.class) || type.equals(long.class)) {
      return range == null ? input.readInt() : input.readInt(range.minimum(), range.maximum());
    }
    if (type.equals(double.class) || type.equals(Double.class)) {
      double value = input.readDouble();
      if (range != null && (value < range.minimum() || value > range.maximum())) {
        throw input.createMismatch(
            "%s from %d to %d".formatted(range.unit(), range.minimum(), range.maximum()));
      }
      return value;
    }
    if (type.equals(Long.class)) {
      return input.readLong(0, Long.MAX_VALUE);
    }
    if (type.equals(boolean.class)) {
      return input.readBoolean();
    }
    if (type.equals(Instant.class)) {
      return Instant.EPOCH.plusNanos(input.readTimeNanos());
    }
    if (type.equals(String.class)) {
      return input.readString();
    }
    if (type.equals(PlanId.class)) {
      return PlanId.parseId(input.readString());
    }
    if (type.equals(UUID.class)) {
      return input.readUuid();
    }
    if (type.equals(TokenIssuers.Issuer.class)) {
      return readSparseRecord(input, TokenIssuers.Issuer.class);
    }
    if (type.equals(Topology.class)) {
      return TopologyJson.readTopology(input);
    }
    if (type.equals(ShardMap.class)) {
      return ShardMapJson.readShardMap(input);
    }
    return type.equals(CellSet.class) ? input.readCells() : readRecord(input, (Class<?>) type);
  }

  private static String getFieldName(RecordComponent component) {
    return PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName());
  }
}
