package com.nightjar.skyway.server.flight;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.importer.Margins;
import com.nightjar.skyway.importer.VerticalSpeeds;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the fields of a request that gives a route by coordinates. */
public final class CoordinateFields {
  /** The fields that accompany {@code coordinates}. */
  public static final List<String> OPTION_NAMES =
      List.of(
          "start",
          "end",
          "altitude_m",
          "speed_mps",
          "climb_mps",
          "descent_mps",
          "ground_elevation_m",
          "horizontal_margin_m",
          "vertical_margin_m",
          "time_margin_s",
          "cover_version");

  /** Permanent, so that a request gives the same id on nodes of different releases. */
  private static final int DEFAULT_COVER_VERSION = 1;

  private int coverVersion = DEFAULT_COVER_VERSION;
  private @Nullable JsonNode coordinates;
  private final Map<String, Instant> times = new HashMap<>();
  private final Map<String, Double> numbers = new HashMap<>();

  /** Reads {@code coordinates}, or one of {@link #OPTION_NAMES}. */
  public void readField(String name, JsonInput input) throws IOException {
    switch (name) {
      case "coordinates" -> setCoordinates(input.readTree());
      case "start", "end" -> setTime(name, Instant.EPOCH.plusNanos(input.readTimeNanos()));
      case "cover_version" -> setCoverVersion(input.readInt());
      default -> setNumber(name, input.readDouble());
    }
  }

  public void setCoordinates(JsonNode document) {
    coordinates = document;
  }

  public void setCoverVersion(int version) {
    coverVersion = version;
  }

  public int getCoverVersion() {
    return coverVersion;
  }

  public void setTime(String name, Instant time) {
    times.put(name, time);
  }

  public void setNumber(String name, double number) {
    numbers.put(name, number);
  }

  public @Nullable JsonNode getCoordinates() {
    return coordinates;
  }

  public ImportOptions toOptions() {
    if (coordinates == null && !(times.isEmpty() && numbers.isEmpty())) {
      throw RequestException.createInvalid(
          "the request has no coordinates, expected none of %s", String.join(", ", OPTION_NAMES));
    }
    try {
      Margins margins =
          new Margins(
              numbers.getOrDefault("horizontal_margin_m", Margins.DEFAULT.horizontalMeters()),
              numbers.getOrDefault("vertical_margin_m", Margins.DEFAULT.verticalMeters()),
              numbers.getOrDefault("time_margin_s", Margins.DEFAULT.seconds()));
      return new ImportOptions(
              times.get("start"),
              times.get("end"),
              numbers.get("altitude_m"),
              numbers.get("speed_mps"),
              numbers.get("ground_elevation_m"),
              null,
              margins)
          .withClimb(
              /* newStartsInAir= */ false,
              new VerticalSpeeds(
                  numbers.getOrDefault("climb_mps", VerticalSpeeds.DEFAULT.climb()),
                  numbers.getOrDefault("descent_mps", VerticalSpeeds.DEFAULT.descent())));
    } catch (RequestException error) {
      String message = error.getMessage();
      for (String field : OPTION_NAMES) {
        message = message.replace("--" + field.replace('_', '-'), field);
      }
      throw new RequestException(error.getCode(), message);
    }
  }
}
