package com.nightjar.skyway.api;

import com.nightjar.skyway.model.PlanValidator;
import java.io.IOException;
import java.util.List;

/** The body of a routing request. A cell may repeat. */
public record RoutingRequest(List<Long> cells) {
  private static final List<String> FIELDS = List.of("cells");

  public static RoutingRequest readRequest(JsonInput input) throws IOException {
    List<Long> cells = List.of();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      cells = input.readList(JsonInput::readCell, PlanValidator.MAX_QUERY_CELL_COUNT);
    }
    fields.requireFields(FIELDS);
    return new RoutingRequest(cells);
  }
}
