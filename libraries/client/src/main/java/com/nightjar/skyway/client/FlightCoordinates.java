package com.nightjar.skyway.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.model.Plan;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A route or volumes, for {@link SkywayClient#convertFlight}. The default margins apply.
 *
 * @param plan the flight's fields apart from its reservations
 * @param coordinates a JSON document that {@code skyway import} reads, such as GeoJSON
 * @param altitudeM the height above ground of a route that has no heights
 */
public record FlightCoordinates(
    Plan plan,
    JsonNode coordinates,
    @Nullable Instant start,
    @Nullable Instant end,
    @Nullable Double altitudeM,
    @Nullable Double speedMps,
    @Nullable Double groundElevationM,
    @Nullable Double climbMps,
    @Nullable Double descentMps) {
  /** Creates a flight with the default rates of climb and descent. */
  public FlightCoordinates(
      Plan plan,
      JsonNode coordinates,
      @Nullable Instant start,
      @Nullable Instant end,
      @Nullable Double altitudeM,
      @Nullable Double speedMps,
      @Nullable Double groundElevationM) {
    this(plan, coordinates, start, end, altitudeM, speedMps, groundElevationM, null, null);
  }
}
