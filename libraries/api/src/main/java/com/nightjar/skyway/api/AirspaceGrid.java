package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;

/**
 * The settings that give cells, layers and slots their meaning: a plan's field {@code airspace}.
 */
public record AirspaceGrid(
    int cellResolution, int layerCount, double layerHeightMeters, int slotSeconds) {
  private static final List<String> FIELDS =
      List.of("cell_resolution", "layer_count", "layer_height_m", "slot_seconds");

  public static AirspaceGrid of(AirspaceConfig config) {
    return new AirspaceGrid(
        config.cellResolution(),
        config.layerCount(),
        config.layerHeightMeters(),
        config.slotSeconds());
  }

  /** Refuses a plan that was made for the grid {@code stated}, unless that is this grid. */
  public void requireEqualGrid(AirspaceGrid stated) {
    requireEqualValue("cell_resolution", stated.cellResolution, cellResolution);
    requireEqualValue("layer_count", stated.layerCount, layerCount);
    requireEqualValue("layer_height_m", stated.layerHeightMeters, layerHeightMeters);
    requireEqualValue("slot_seconds", stated.slotSeconds, slotSeconds);
  }

  /** Reads a grid, in which an absent field has this grid's value. */
  AirspaceGrid readOverrides(JsonInput input) throws IOException {
    int resolution = cellResolution;
    int count = layerCount;
    double heightMeters = layerHeightMeters;
    int seconds = slotSeconds;
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "cell_resolution" -> resolution = input.readInt();
        case "layer_count" -> count = input.readInt();
        case "layer_height_m" -> heightMeters = input.readDouble();
        case "slot_seconds" -> seconds = input.readInt();
        default -> throw fields.createUnhandled();
      }
    }
    return new AirspaceGrid(resolution, count, heightMeters, seconds);
  }

  void writeFields(JsonGenerator generator) throws IOException {
    generator.writeNumberField("cell_resolution", cellResolution);
    generator.writeNumberField("layer_count", layerCount);
    JsonOutput.writeDecimalField(
        generator, "layer_height_m", BigDecimal.valueOf(layerHeightMeters));
    generator.writeNumberField("slot_seconds", slotSeconds);
  }

  private static void requireEqualValue(String fieldName, Number stated, Number expected) {
    if (stated.doubleValue() != expected.doubleValue()) {
      throw RequestException.createInvalid(
          "airspace.%s is %s, but the cluster's is %s: the plan was made for another airspace",
          fieldName, stated, expected);
    }
  }
}
