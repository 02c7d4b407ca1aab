package com.nightjar.skyway.importer;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A GeoJSON feature or bare geometry, at any depth of a file that may be merged from others.
 *
 * @param collections the enclosing feature collections, innermost first
 */
record GeoJsonFeature(JsonField object, List<JsonField> collections) {
  static List<GeoJsonFeature> listFeatures(JsonField root) {
    List<GeoJsonFeature> features = new ArrayList<>();
    collectFeatures(root, List.of(), features);
    return features;
  }

  private static void collectFeatures(
      JsonField value, List<JsonField> collections, List<GeoJsonFeature> features) {
    if (value.node().isArray()) {
      value.listElements().forEach(element -> collectFeatures(element, collections, features));
      return;
    }
    boolean isCollection = value.getField("features").node().isContainerNode();
    if (!isCollection || value.getFirstField("geometry", "geometries", "coordinates").isPresent()) {
      features.add(new GeoJsonFeature(value, collections));
    }
    if (isCollection) {
      collectFeatures(
          value.getField("features"),
          Stream.concat(Stream.of(value), collections.stream()).toList(),
          features);
    }
  }

  boolean isBareGeometry() {
    return !object.hasField("geometry")
        && object.hasField("type")
        && !object.getField("type").readName("").equals("Feature");
  }

  JsonField getGeometry() {
    return isBareGeometry() ? object : object.getField("geometry");
  }

  JsonField getProperties() {
    return object.getField("properties");
  }

  String readName(String defaultName) {
    return getProperties().getField("name").readName(defaultName);
  }

  /** Returns the publisher's id, or an empty string. */
  String readId() {
    return object.getField("id").readName(getProperties().getField("id").readName(""));
  }

  /** Returns the label that the feature gets as a plain polygon. */
  String readLabel() {
    return PlanLabels.createLabel(readName("area"), readId());
  }

  /** Returns the objects in which the enclosing collections can have attributes. */
  List<JsonField> listInheritedAttributes() {
    return collections.stream()
        .flatMap(collection ->
            Stream.of(
                collection, collection.getField("properties"), collection.getField("metadata")))
        .toList();
  }
}
