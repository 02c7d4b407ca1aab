package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The values that a file may lack. Null means that the user gave none.
 *
 * @param altitudeMeters the height above ground of routes that have no heights
 * @param groundElevationMeters the height of the ground, in the reference of the file's heights
 * @param polygonRole the meaning of GeoJSON and KML polygons, and of F3548 volumes
 * @param ignoredAttributes free-form attributes that the user declares to have no effect
 * @param groundVariationMeters how far the ground under closures may lie from its stated elevation
 * @param startsInAir whether the first leg of a flight begins at the height of its first point,
 *     without a climb
 */
public record ImportOptions(
    @Nullable Instant start,
    @Nullable Instant end,
    @Nullable Double altitudeMeters,
    @Nullable Double speedMetersPerSecond,
    @Nullable Double groundElevationMeters,
    @Nullable AreaRole polygonRole,
    Margins margins,
    Set<String> ignoredAttributes,
    @Nullable Double groundVariationMeters,
    MissionOptions mission,
    boolean startsInAir,
    VerticalSpeeds verticalSpeeds) {
  /** Raises {@link RequestException} for a value out of range. */
  public ImportOptions {
    if (start != null && end != null && !end.isAfter(start)) {
      throw RequestException.createInvalid(
          "--end is %s, expected a time after --start %s", end, start);
    }
    requireRange("--altitude-m", altitudeMeters, 0, 100_000);
    requireRange("--speed-mps", speedMetersPerSecond, SpeedRange.MIN_SPEED, SpeedRange.MAX_SPEED);
    requireRange("--climb-mps", verticalSpeeds.climb(), SpeedRange.MIN_SPEED, 100);
    requireRange("--descent-mps", verticalSpeeds.descent(), SpeedRange.MIN_SPEED, 100);
    requireRange("--ground-elevation-m", groundElevationMeters, -1000, 10_000);
    requireRange("--ground-variation-m", groundVariationMeters, 0, 10_000);
  }

  /** Creates options for a flight that is no mission. */
  public ImportOptions(
      @Nullable Instant start,
      @Nullable Instant end,
      @Nullable Double altitudeMeters,
      @Nullable Double speedMetersPerSecond,
      @Nullable Double groundElevationMeters,
      @Nullable AreaRole polygonRole,
      Margins margins,
      Set<String> ignoredAttributes) {
    this(
        start,
        end,
        altitudeMeters,
        speedMetersPerSecond,
        groundElevationMeters,
        polygonRole,
        margins,
        ignoredAttributes,
        null,
        MissionOptions.NONE,
        /* startsInAir= */ false,
        VerticalSpeeds.DEFAULT);
  }

  /** Creates options that ignore no attribute. */
  public ImportOptions(
      @Nullable Instant start,
      @Nullable Instant end,
      @Nullable Double altitudeMeters,
      @Nullable Double speedMetersPerSecond,
      @Nullable Double groundElevationMeters,
      @Nullable AreaRole polygonRole,
      Margins margins) {
    this(
        start,
        end,
        altitudeMeters,
        speedMetersPerSecond,
        groundElevationMeters,
        polygonRole,
        margins,
        Set.of());
  }

  /** Creates options with the default margins. */
  public ImportOptions(
      @Nullable Instant start,
      @Nullable Instant end,
      @Nullable Double altitudeMeters,
      @Nullable Double speedMetersPerSecond,
      @Nullable Double groundElevationMeters,
      @Nullable AreaRole polygonRole) {
    this(
        start,
        end,
        altitudeMeters,
        speedMetersPerSecond,
        groundElevationMeters,
        polygonRole,
        Margins.DEFAULT);
  }

  /** Returns the options of a file in which every geometry is a closure. */
  public static ImportOptions createForZones(
      @Nullable Double groundElevationMeters,
      @Nullable Double groundVariationMeters,
      Set<String> ignoredAttributes) {
    return new ImportOptions(
        null,
        null,
        null,
        null,
        groundElevationMeters,
        AreaRole.CLOSURE,
        Margins.DEFAULT,
        ignoredAttributes,
        groundVariationMeters,
        MissionOptions.NONE,
        /* startsInAir= */ false,
        VerticalSpeeds.DEFAULT);
  }

  public ImportOptions withStartInAir(boolean newStartsInAir) {
    return withClimb(newStartsInAir, verticalSpeeds);
  }

  public ImportOptions withClimb(boolean newStartsInAir, VerticalSpeeds newVerticalSpeeds) {
    return new ImportOptions(
        start,
        end,
        altitudeMeters,
        speedMetersPerSecond,
        groundElevationMeters,
        polygonRole,
        margins,
        ignoredAttributes,
        groundVariationMeters,
        mission,
        newStartsInAir,
        newVerticalSpeeds);
  }

  static void requireRange(String name, @Nullable Double value, double minimum, double maximum) {
    if (value != null && !(value >= minimum && value <= maximum)) {
      throw RequestException.createInvalid(
          "%s is %s, expected %s to %s", name, value, minimum, maximum);
    }
  }
}
