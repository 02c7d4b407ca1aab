package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.util.List;

/** The body of an occupancy read or of a query for active plans. */
public record AreaRequest(CellSet cells, Window window) {
  private static final List<String> FIELDS = List.of("cells", "start", "end");

  public static AreaRequest parseArea(byte[] json) {
    return JsonInput.parseDocument(
        json, input -> readArea(input, TimeFormat.RFC_3339, CellExpander.INFERRED_RESOLUTION));
  }

  /** Expands H3 parents to {@code resolution}. */
  public static AreaRequest readArea(JsonInput input, TimeFormat timeFormat, int resolution)
      throws IOException {
    CellSet cells = CellSet.of();
    long startNanos = 0;
    long endNanos = 0;
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "cells" -> cells = input.getExpander().expandArea(input.readCells(), resolution);
        case "start" -> startNanos = timeFormat.readNanos(input);
        case "end" -> endNanos = timeFormat.readNanos(input);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(FIELDS);
    return new AreaRequest(cells, new Window(startNanos, endNanos));
  }

  public byte[] formatArea() {
    return JsonOutput.formatDocument(generator -> writeArea(generator, TimeFormat.RFC_3339));
  }

  public void writeArea(JsonGenerator generator, TimeFormat timeFormat) throws IOException {
    generator.writeStartObject();
    JsonOutput.writeCellsField(generator, cells, /* needsParents= */ false);
    timeFormat.writeWindowFields(generator, window);
    generator.writeEndObject();
  }
}
