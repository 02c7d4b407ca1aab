package com.nightjar.skyway.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The results of a batch of flights, in the order of its request. */
public record FlightBatchAnswer(List<Result> results) {
  public static final int MAX_FLIGHT_COUNT = 256;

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
