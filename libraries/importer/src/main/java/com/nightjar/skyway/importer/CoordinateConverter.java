package com.nightjar.skyway.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Converts the coordinates of one flight to the reservations of one plan, within limits that suit a
 * server's request. The result depends only on the arguments, so a retry gives the same plan.
 */
public final class CoordinateConverter {
  private static final int MAX_DOCUMENT_LENGTH = 64 << 10;

  private static final Pattern OPTION_NAME =
      Pattern.compile(
          "--(start|end|altitude-m|speed-mps|ground-elevation-m|time-margin-s|starts-in-air)\\b");

  /**
   * The reservations, and what was assumed to compute them.
   *
   * @param takeOff the start of the first leg, without margins
   */
  public record Result(List<Reservation> reservations, Instant takeOff, List<String> warnings) {}

  private CoordinateConverter() {}

  /**
   * Raises {@link RequestException} for invalid input. Messages spell options as JSON fields, such
   * as {@code speed_mps}.
   *
   * @param document GeoJSON, ASTM F3548 volumes or a QGroundControl plan; each feature is a leg,
   *     and polygons are reserved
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
                    options.ignoredAttributes())
                .withClimb(options.startsInAir(), options.verticalSpeeds()),
            PlanSize.MAX_RESERVED_CELL_COUNT);
    try {
      List<Feature> features = FeatureReader.readJsonFeatures(new JsonField("", document), context);
      if (features.isEmpty()
          || !context.zoneErrors().isEmpty()
          || features.stream().anyMatch(Feature::isClosure)) {
        throw RequestException.createInvalid(
            "the coordinates must describe the legs of one flight and no zone");
      }
      if (features.size() > 1 && options.start() != null && options.end() == null) {
        throw RequestException.createInvalid(
            "--start would make all %d legs start at once; give each its own start_time instead, or also pass --end to reserve all of them until then",
            features.size());
      }
      ReservationSet flight =
          coverFlight(features, context, context.createCellCover(), new LayerConverter(context));
      return new Result(
          flight.listReservations(),
          flight.getTakeOff(),
          context.warnings().stream().map(CoordinateConverter::renameOptions).toList());
    } catch (RequestException error) {
      throw new RequestException(
          error.getCode(), renameOptions(String.valueOf(error.getMessage())));
    }
  }

  static ReservationSet coverFlight(
      List<Feature> legs, ImportContext context, CellCover cellCover, LayerConverter layers) {
    long maxMarginSeconds = Amendments.DIVERSION_OVERLAP.toSeconds() / 2;
    if (context.options().startsInAir()
        && context.options().margins().seconds() > maxMarginSeconds) {
      throw RequestException.createInvalid(
          "--time-margin-s is %s, expected at most %d with --starts-in-air; pass --end to allow a later landing",
          context.options().margins().seconds(), maxMarginSeconds);
    }
    ReservationSet reservations = new ReservationSet(context.airspace());
    for (int index = 0; index < legs.size(); index++) {
      switch (legs.get(index)) {
        case Feature.Route route -> {
          new RouteCover(context, cellCover, layers)
              .coverRoute(route, index == 0 && context.options().startsInAir(), reservations);
          reservations.addLegStart(Objects.requireNonNull(route.start()));
        }
        case Feature.Area area ->
            new AreaCover(context, cellCover, layers).coverFlight(area, reservations);
      }
    }
    return reservations;
  }

  private static String renameOptions(String message) {
    return OPTION_NAME
        .matcher(message.replace(FreeFormAttributes.OPTION_HINT, ""))
        .replaceAll(match -> match.group(1).replace('-', '_'));
  }
}
