package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.request.MappedList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The geometry of a disk of cells, for clients without an H3 library. */
public record GridAnswer(Cell center, List<Cell> cells) {
  /** The largest disk that one occupancy read covers: 9,919 cells. */
  private static final int MAX_RING_COUNT = 57;

  /** Coordinates are rounded to about 1 cm. */
  private static final double STEPS_PER_DEGREE = 1e7;

  private static final Pattern CELL = Pattern.compile("\\p{XDigit}{15}");
  private static final Pattern COORDINATES =
      Pattern.compile("(-?\\d{1,3}(?:\\.\\d+)?), *(-?\\d{1,3}(?:\\.\\d+)?)");

  /** A cell, its capacity before caps, and its vertices as longitude and latitude in degrees. */
  public record Cell(String cell, long capacity, List<List<Double>> boundary) {}

  /**
   * Returns the cells within {@code ringCount} steps of {@code center}, converted on access.
   *
   * @param center a cell of the airspace's resolution, or "LATITUDE,LONGITUDE"
   */
  static GridAnswer create(String center, long ringCount, AirspaceRules rules, long slot) {
    PlanValidator.requireRange("rings", ringCount, 0, MAX_RING_COUNT);
    long centerCell = parseCenter(center, rules.getAirspace().getCellResolution());
    return new GridAnswer(
        describeCell(centerCell, rules, slot),
        new MappedList<>(
            Cells.H3.gridDisk(centerCell, (int) ringCount),
            cell -> describeCell(cell, rules, slot)));
  }

  private static long parseCenter(String text, int resolution) {
    Matcher coordinates = COORDINATES.matcher(text);
    if (coordinates.matches()) {
      double latitude = Double.parseDouble(coordinates.group(1));
      double longitude = Double.parseDouble(coordinates.group(2));
      if (Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180) {
        return Cells.H3.latLngToCell(latitude, longitude, resolution);
      }
    } else if (CELL.matcher(text).matches()) {
      long cell = Long.parseLong(text, 16);
      if (Cells.H3.isValidCell(cell) && Cells.getResolution(cell) == resolution) {
        return cell;
      }
    }
    throw RequestException.createInvalid(
        "center is \"%.64s\", expected a cell of resolution %d, or LATITUDE,LONGITUDE from -90,-180 to 90,180",
        text, resolution);
  }

  private static Cell describeCell(long cell, AirspaceRules rules, long slot) {
    return new Cell(
        Cells.formatCell(cell),
        rules.getCapacity(cell, slot, AirspaceRules.LATEST),
        Cells.H3.cellToBoundary(cell).stream()
            .map(vertex -> List.of(roundDegrees(vertex.lng), roundDegrees(vertex.lat)))
            .toList());
  }

  private static double roundDegrees(double degrees) {
    return Math.rint(degrees * STEPS_PER_DEGREE) / STEPS_PER_DEGREE;
  }
}
