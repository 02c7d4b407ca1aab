package com.nightjar.skyway.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A JSON value and its path, whose accessors name the path and the value when they fail. */
record JsonField(String path, JsonNode node) {

  /** Null and the empty string are absent values, as GIS exports write them. */
  boolean isPresent() {
    return !node.isMissingNode()
        && !node.isNull()
        && !(node.isTextual() && node.textValue().isBlank());
  }

  boolean hasField(String name) {
    return getField(name).isPresent();
  }

  /** Returns the names of the fields that have a value. */
  List<String> listFieldNames() {
    return node.propertyStream().map(Map.Entry::getKey).filter(this::hasField).toList();
  }

  List<String> listAttributeNames(AllowList knownFields) {
    return listFieldNames().stream().filter(name -> !knownFields.containsName(name)).toList();
  }

  /** Requires an absent value, or an object whose fields are all in {@code knownFields}. */
  void requireKnownFields(AllowList knownFields) {
    if (isPresent() && !node.isObject()) {
      throw createError("an object");
    }
    listFieldNames().forEach(name -> knownFields.requireName(name, getField(name).path()));
  }

  JsonField getField(String name) {
    return new JsonField(path.isEmpty() ? name : path + "." + name, node.path(name));
  }

  /** Returns the first of the fields that is present, or else the first. */
  JsonField getFirstField(String... names) {
    return getField(Arrays.stream(names).filter(this::hasField).findFirst().orElse(names[0]));
  }

  JsonField getElement(int index) {
    return new JsonField(path + "[" + index + "]", node.path(index));
  }

  List<JsonField> listElements() {
    if (!node.isArray()) {
      throw createError("an array");
    }
    return IntStream.range(0, node.size()).mapToObj(this::getElement).toList();
  }

  /** Accepts an absent value as no elements, and a single value as one. */
  List<JsonField> listOptionalElements() {
    if (node.isArray()) {
      return listElements();
    }
    return isPresent() ? List.of(this) : List.of();
  }

  /** Returns the outermost objects at any depth that have a field in {@code names}. */
  List<JsonField> findObjectsWithField(List<String> names) {
    if (names.stream().anyMatch(this::hasField)) {
      return List.of(this);
    }
    Stream<JsonField> children =
        node.isArray()
            ? listElements().stream()
            : node.propertyStream().map(property -> getField(property.getKey()));
    return children.flatMap(child -> child.findObjectsWithField(names).stream()).toList();
  }

  /** Accepts a number in a string, as GIS exports write it. */
  double readNumber() {
    if (node.isTextual()) {
      return new TextField(path, readText()).readNumber();
    }
    if (!node.isNumber() || !Double.isFinite(node.doubleValue())) {
      throw createError("a number");
    }
    return node.doubleValue();
  }

  double readNumber(double defaultValue) {
    return isPresent() ? readNumber() : defaultValue;
  }

  String readText() {
    if (!node.isTextual()) {
      throw createError("a string");
    }
    return node.textValue().strip();
  }

  /** Returns the text in upper case, for comparison with the values of an enumeration. */
  String readKeyword() {
    return readText().toUpperCase(Locale.ROOT);
  }

  String readName(String defaultName) {
    return isPresent() && !node.asText().isBlank() ? node.asText().strip() : defaultName;
  }

  /** Returns null for an absent or empty value. */
  @Nullable Instant readOptionalTime() {
    return isPresent() ? new TextField(path, readText()).readTime() : null;
  }

  /** Reads a number from 0 to {@code maximum}. An absent value is 0. */
  double readNonNegative(double maximum) {
    ImportOptions.requireRange(path, readNumber(0), 0, maximum);
    return readNumber(0);
  }

  int readInteger() {
    double value = readNumber();
    if (value != (int) value) {
      throw createError("an integer");
    }
    return (int) value;
  }

  boolean readBoolean(boolean defaultValue) {
    if (isPresent() && !node.isBoolean()) {
      throw createError("true or false");
    }
    return isPresent() ? node.booleanValue() : defaultValue;
  }

  SpeedRange readSpeed() {
    return SpeedRange.createExact(path, readNumber());
  }

  /** Reads [latitude, longitude]. */
  LatLng readLatitudeLongitude() {
    return Shape.createLocation(path, getElement(0).readNumber(), getElement(1).readNumber());
  }

  /** Reads [longitude, latitude]. */
  LatLng readPosition() {
    return Shape.createLocation(path, getElement(1).readNumber(), getElement(0).readNumber());
  }

  List<LatLng> readPositions() {
    return listElements().stream().map(JsonField::readPosition).toList();
  }

  /** Reads the coordinates of a GeoJSON polygon. */
  Shape readPolygon(ImportContext context) {
    return Polygons.createPolygon(
        path, listElements().stream().map(JsonField::readPositions).toList(), context);
  }

  RequestException createError(String expected) {
    return RequestException.createInvalid(
        "%s is %.80s, expected %s", path, node.isMissingNode() ? "missing" : node, expected);
  }
}
