package com.nightjar.skyway.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Converts the coordinates of one flight to the reservations of one plan, within limits that suit a
 * server's request. The result depends only on the arguments, so a retry gives the same plan.
 */
public final class CoordinateConverter {
  private static final int MAX_DOCUMENT_LENGTH = 64 << 10;
  private static final int MAX_CELL_COUNT = 5000;
  private static final Pattern OPTION_NAME =
      Pattern.compile("--(start|end|altitude-m|speed-mps|ground-elevation-m)\\b");

  /** The reservations, and what was assumed to compute them. */
  public record Result(List<Reservation> reservations, List<String> warnings) {}

  private CoordinateConverter() {}

  /**
   * Raises {@link RequestException} for invalid input. Messages spell options as JSON fields, such
   * as {@code speed_mps}.
   *
   * @param document GeoJSON, ASTM F3548 volumes or a QGroundControl plan; polygons are reserved
   */
  public static Result convertToReservations(
      JsonNode document, Airspace airspace, ImportOptions options) {
    if (document.toString().length() > MAX_DOCUMENT_LENGTH) {
      throw RequestException.createLimitExceeded(
          "the coordinates are longer than the limit of %d characters", MAX_DOCUMENT_LENGTH);
    }
    ImportContext context =
        new ImportContext(
            airspace,
            new ImportOptions(
                options.start(),
                options.end(),
                options.altitudeMeters(),
                options.speedMetersPerSecond(),
                options.groundElevationMeters(),
                AreaRole.RESERVATION,
                options.margins(),
                options.ignoredAttributes()),
            MAX_CELL_COUNT);
    try {
      List<Feature> features = FeatureReader.readJsonFeatures(new JsonField("", document), context);
      if (features.size() != 1
          || !context.zoneErrors().isEmpty()
          || (features.getFirst() instanceof Feature.Area area
              && area.role() == AreaRole.CLOSURE)) {
        throw RequestException.createInvalid(
            "the coordinates must describe exactly one flight and no zone");
      }
      ReservationSet reservations =
          coverFlight(
              features.getFirst(),
              context,
              context.createCellCover(),
              new LayerConverter(context),
              PlanValidator.MAX_TRIPLE_COUNT);
      return new Result(
          reservations.splitReservations().getFirst(),
          context.warnings().stream().map(CoordinateConverter::renameOptions).toList());
    } catch (RequestException error) {
      throw new RequestException(
          error.getCode(), renameOptions(String.valueOf(error.getMessage())));
    }
  }

  static ReservationSet coverFlight(
      Feature flight,
      ImportContext context,
      CellCover cellCover,
      LayerConverter layers,
      int maxTripleCount) {
    ReservationSet reservations = new ReservationSet(context.getSlotSeconds(), maxTripleCount);
    switch (flight) {
      case Feature.Route route ->
          new RouteCover(context, cellCover, layers).coverRoute(route, reservations);
      case Feature.Area area ->
          new AreaCover(context, cellCover, layers).coverFlight(area, reservations);
    }
    return reservations;
  }

  private static String renameOptions(String message) {
    return OPTION_NAME
        .matcher(message.replace(FreeFormAttributes.OPTION_HINT, ""))
        .replaceAll(match -> match.group(1).replace('-', '_'));
  }
}
