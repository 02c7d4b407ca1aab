package com.nightjar.skyway.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.model.RequestException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads a Mission Planner file (QGC WPL 110). Its first item is the home position. */
final class WaypointFileReader {
  private static final List<String> COLUMNS =
      List.of(
          "index",
          "current",
          "frame",
          "command",
          "param1",
          "param2",
          "param3",
          "param4",
          "latitude",
          "longitude",
          "altitude",
          "autocontinue");

  private WaypointFileReader() {}

  static Feature readMission(List<TableRow> table, ImportContext context) {
    List<TableRow> rows =
        table.stream()
            .map(row ->
                new TableRow(
                    row.number(), List.of(String.join(" ", row.values()).strip().split("\\s+"))))
            .filter(row -> !row.values().getFirst().startsWith("#"))
            .toList();
    String header = String.join(" ", rows.getFirst().values());
    if (!header.equals("QGC WPL 110") || rows.size() < 2) {
      throw new TextField("the header", header)
          .createError("QGC WPL 110, followed by the home position");
    }
    List<JsonField> items =
        IntStream.range(1, rows.size())
            .mapToObj(index -> convertRow(rows.get(index), index - 1))
            .toList();
    JsonField home = items.getFirst().getField("params");
    Airframe airframe = MavlinkInterpreter.inferAirframe(items, context);
    MissionPath path =
        new MissionPath(
            context,
            airframe,
            Shape.createLocation(
                "the home position",
                home.getElement(4).readNumber(),
                home.getElement(5).readNumber()),
            home.getElement(6).readNumber(0),
            null);
    MavlinkInterpreter interpreter =
        new MavlinkInterpreter(path, MavlinkInterpreter.Firmware.UNKNOWN, airframe);
    items.stream().skip(1).forEach(item -> interpreter.executeItem(item, null));
    return path.createRoute();
  }

  /** Returns the row in the form of a QGroundControl item. */
  private static JsonField convertRow(TableRow row, int expectedIndex) {
    if (row.values().size() != COLUMNS.size()) {
      throw RequestException.createInvalid(
          "row %d has %d values, expected %d that tabs separate",
          row.number(), row.values().size(), COLUMNS.size());
    }
    if (getField(row, "index").readNumber() != expectedIndex) {
      throw getField(row, "index").createError(String.valueOf(expectedIndex));
    }
    if (expectedIndex == 0 && !Set.of(0.0, 16.0).contains(getField(row, "command").readNumber())) {
      throw getField(row, "command").createError("16, for the home position");
    }
    if (expectedIndex > 1 && getField(row, "current").readNumber() != 0) {
      throw getField(row, "current")
          .createError("0, because the mission must start at its first item");
    }
    ObjectNode item =
        JsonNodeFactory.instance
            .objectNode()
            .put("autoContinue", getField(row, "autocontinue").readNumber() != 0);
    item.set("frame", convertNumber(getField(row, "frame")));
    item.set("command", convertNumber(getField(row, "command")));
    item.putArray("params")
        .addAll(
            COLUMNS.subList(COLUMNS.indexOf("param1"), COLUMNS.indexOf("autocontinue")).stream()
                .map(column -> convertNumber(getField(row, column)))
                .toList());
    return new JsonField("row " + row.number(), item);
  }

  private static JsonNode convertNumber(TextField field) {
    if (field.text().equalsIgnoreCase("NaN")) {
      return JsonNodeFactory.instance.nullNode();
    }
    double value = field.readNumber();
    return value == (int) value
        ? JsonNodeFactory.instance.numberNode((int) value)
        : JsonNodeFactory.instance.numberNode(value);
  }

  private static TextField getField(TableRow row, String column) {
    return row.getField(COLUMNS.indexOf(column), column);
  }
}
