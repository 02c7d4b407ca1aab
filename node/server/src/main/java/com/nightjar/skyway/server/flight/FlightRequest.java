package com.nightjar.skyway.server.flight;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.importer.ImportOptions;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A flight that is given by coordinates or by reservations.
 *
 * @param coordinates null exactly if {@code plan} has reservations
 */
public record FlightRequest(
    Plan plan, @Nullable JsonNode coordinates, ImportOptions options, int coverVersion) {
  private static final List<String> REQUIRED_FIELDS = List.of("plan");

  private static final List<String> FIELDS =
      Stream.concat(Stream.of("plan", "coordinates"), CoordinateFields.OPTION_NAMES.stream())
          .toList();

  public static FlightRequest of(Plan plan, CoordinateFields route) {
    if (plan.reservations().isEmpty() == (route.getCoordinates() == null)) {
      throw RequestException.createInvalid("expected either plan.reservations or coordinates");
    }
    return new FlightRequest(
        plan, route.getCoordinates(), route.toOptions(), route.getCoverVersion());
  }

  public static FlightRequest readRequest(JsonInput input, PlanReader planReader)
      throws IOException {
    Plan plan = null;
    CoordinateFields route = new CoordinateFields();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      if (fields.getName().equals("plan")) {
        plan = planReader.readPlan(input);
      } else {
        route.readField(fields.getName(), input);
      }
    }
    fields.requireFields(REQUIRED_FIELDS);
    return of(Objects.requireNonNull(plan), route);
  }
}
