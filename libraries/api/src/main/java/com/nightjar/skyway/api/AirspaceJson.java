package com.nightjar.skyway.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of {@code airspace.json}. */
public final class AirspaceJson {
  private record Document(
      @Nullable Integer cellResolution,
      @Nullable Integer layerCount,
      @Nullable Double layerHeightM,
      @Nullable Integer slotSeconds,
      @Nullable Integer defaultCapacity,
      @Nullable Integer defaultNoiseDb,
      @Nullable Integer maxLinkedCorridors,
      @Nullable List<AirspaceConfig.Capacity> capacities,
      @Nullable List<AirspaceConfig.CorridorNetwork> corridorNetworks,
      @Nullable List<AirspaceConfig.NoiseDefault> earlierNoiseDefaults) {}

  private AirspaceJson() {}

  public static Airspace readFile(Path path) throws IOException {
    return JsonInput.parseFile(path, AirspaceJson::readAirspace);
  }

  public static Airspace parseAirspace(byte[] json) {
    return JsonInput.parseDocument(json, AirspaceJson::readAirspace);
  }

  public static void writeFile(Path path, AirspaceConfig config) throws IOException {
    JsonOutput.writeFile(path, generator -> writeAirspace(generator, config, true));
  }

  public static byte[] formatAirspace(AirspaceConfig config) {
    return JsonOutput.formatDocument(generator -> writeAirspace(generator, config, true));
  }

  public static Airspace readAirspace(JsonInput input) throws IOException {
    AirspaceConfig defaults = AirspaceConfig.DEFAULT;
    Document document = JsonRecords.readRecord(input, Document.class);
    return new Airspace(
        new AirspaceConfig(
            requireNonNullElse(document.cellResolution(), defaults.cellResolution()),
            requireNonNullElse(document.layerCount(), defaults.layerCount()),
            requireNonNullElse(document.layerHeightM(), defaults.layerHeightMeters()),
            requireNonNullElse(document.slotSeconds(), defaults.slotSeconds()),
            requireNonNullElse(document.defaultCapacity(), (int) defaults.defaultCapacity()),
            requireNonNullElse(document.defaultNoiseDb(), defaults.defaultNoiseDb()),
            requireNonNullElse(document.maxLinkedCorridors(), defaults.maxLinkedCorridors()),
            requireNonNullElse(document.capacities(), defaults.capacities()),
            requireNonNullElse(document.corridorNetworks(), defaults.corridorNetworks()),
            requireNonNullElse(document.earlierNoiseDefaults(), List.of())));
  }

  static void writeAirspace(JsonGenerator generator, Airspace airspace) throws IOException {
    writeAirspace(generator, airspace.getConfig(), true);
  }

  /**
   * Writes what a configuration hash covers. Stored hashes lack a default {@code default_noise_db}.
   */
  public static void writeHashedAirspace(JsonGenerator generator, AirspaceConfig config)
      throws IOException {
    writeAirspace(generator, config, config.defaultNoiseDb() != AirspaceConfig.DEFAULT_NOISE_DB);
  }

  private static void writeAirspace(
      JsonGenerator generator, AirspaceConfig config, boolean includesNoise) throws IOException {
    generator.writeStartObject();
    AirspaceGrid.of(config).writeFields(generator);
    generator.writeNumberField("default_capacity", config.defaultCapacity());
    if (includesNoise) {
      generator.writeNumberField("default_noise_db", config.defaultNoiseDb());
    }
    generator.writeNumberField("max_linked_corridors", config.maxLinkedCorridors());
    generator.writeFieldName("capacities");
    JsonRecords.writeValue(generator, config.capacities());
    generator.writeFieldName("corridor_networks");
    JsonRecords.writeValue(generator, config.corridorNetworks());
    if (!config.earlierNoiseDefaults().isEmpty()) {
      generator.writeFieldName("earlier_noise_defaults");
      JsonRecords.writeValue(generator, config.earlierNoiseDefaults());
    }
    generator.writeEndObject();
  }
}
