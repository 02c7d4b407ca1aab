package com.nightjar.skyway.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The results of a batch of flights, in the order of its request. */
public record FlightBatchAnswer(List<Result> results) {
  public static final int MAX_FLIGHT_COUNT = 256;

  /** It bounds the memory and the answer, since a few coordinates can give many cells. */
  public static final int MAX_CELL_COUNT = 200_000;

  /** Returns what {@code flight} counts toward {@link #MAX_CELL_COUNT}. */
  public static long countCells(Plan flight) {
    long cellCount = flight.reservations().stream().mapToLong(leg -> leg.cells().size()).sum();
    for (Constraint constraint : flight.constraints()) {
      cellCount += constraint instanceof Constraint.CellConstraint area ? area.cells().size() : 0;
    }
    if (flight.options().amendment() instanceof Amendment amendment) {
      cellCount += amendment.passedRoute().stream().mapToLong(leg -> leg.cells().size()).sum();
    }
    return cellCount;
  }

  /** What the flight's own request would have answered. Exactly one component is set. */
  public record Result(@Nullable FlightAnswer flight, ErrorAnswer.@Nullable Detail error) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Result parseResult(JsonNode json) throws JsonProcessingException {
      return json.has("error")
          ? new Result(null, ResponseJson.MAPPER.treeToValue(json, ErrorAnswer.class).error())
          : new Result(ResponseJson.MAPPER.treeToValue(json, FlightAnswer.class), null);
    }

    @JsonValue
    Object getAnswer() {
      return error == null ? Objects.requireNonNull(flight) : new ErrorAnswer(error);
    }
  }
}
