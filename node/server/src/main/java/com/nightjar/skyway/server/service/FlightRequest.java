package com.nightjar.skyway.server.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.importer.Margins;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A flight that is given by coordinates or by reservations.
 *
 * @param coordinates null exactly if {@code plan} has reservations
 */
public record FlightRequest(Plan plan, @Nullable JsonNode coordinates, ImportOptions options) {
  private static final List<String> REQUIRED_FIELDS = List.of("plan");
  private static final List<String> FIELDS =
      List.of(
          "plan",
          "coordinates",
          "start",
          "end",
          "altitude_m",
          "speed_mps",
          "ground_elevation_m",
          "horizontal_margin_m",
          "vertical_margin_m",
          "time_margin_s");

  /** {@code numbers} holds the numeric options that the request states, by field name. */
  public static FlightRequest of(
      Plan plan,
      @Nullable JsonNode coordinates,
      @Nullable Instant start,
      @Nullable Instant end,
      Map<String, Double> numbers) {
    if (plan.reservations().isEmpty() == (coordinates == null)) {
      throw RequestException.createInvalid("expected either plan.reservations or coordinates");
    }
    if (coordinates == null && (start != null || end != null || !numbers.isEmpty())) {
      throw RequestException.createInvalid(
          "plan.reservations is set, expected no field beside plan");
    }
    try {
      Margins margins =
          new Margins(
              numbers.getOrDefault("horizontal_margin_m", Margins.DEFAULT.horizontalMeters()),
              numbers.getOrDefault("vertical_margin_m", Margins.DEFAULT.verticalMeters()),
              numbers.getOrDefault("time_margin_s", Margins.DEFAULT.seconds()));
      return new FlightRequest(
          plan,
          coordinates,
          new ImportOptions(
              start,
              end,
              numbers.get("altitude_m"),
              numbers.get("speed_mps"),
              numbers.get("ground_elevation_m"),
              null,
              margins));
    } catch (RequestException error) {
      String message = error.getMessage();
      for (String field : FIELDS) {
        message = message.replace("--" + field.replace('_', '-'), field);
      }
      throw new RequestException(error.getCode(), message);
    }
  }

  public static FlightRequest readRequest(JsonInput input, PlanReader planReader)
      throws IOException {
    Plan plan = null;
    JsonNode coordinates = null;
    Map<String, Instant> times = new HashMap<>();
    Map<String, Double> numbers = new HashMap<>();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "plan" -> plan = planReader.readPlan(input);
        case "coordinates" -> coordinates = input.readTree();
        case "start", "end" ->
            times.put(fields.getName(), Instant.EPOCH.plusNanos(input.readTimeNanos()));
        default -> numbers.put(fields.getName(), input.readDouble());
      }
    }
    fields.requireFields(REQUIRED_FIELDS);
    return of(
        Objects.requireNonNull(plan), coordinates, times.get("start"), times.get("end"), numbers);
  }
}
