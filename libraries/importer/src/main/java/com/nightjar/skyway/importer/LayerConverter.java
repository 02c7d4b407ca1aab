package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;

/** Converts heights to layers. Layer n spans n to n + 1 layer heights above the ground. */
final class LayerConverter {
  /** The allowance for terrain and survey error before a height counts as underground. */
  private static final double MAX_DEPTH_METERS = 10;

  /** No terrain is higher, above sea level or above the ellipsoid. */
  private static final double MAX_TERRAIN_METERS = 9000;

  /** One ground elevation is taken to hold for zones that lie within this distance. */
  private static final double MAX_SITE_METERS = 2000;

  /** Mean sea level lies within this distance of the WGS84 ellipsoid. */
  private static final double MAX_GEOID_HEIGHT_METERS = 110;

  private final ImportContext context;
  private final AirspaceConfig config;

  /** The references of the heights that the stated ground elevation converts. */
  private final Set<Height.Reference> groundReferences = EnumSet.noneOf(Height.Reference.class);

  /** How far the ground under a closure may lie from the stated elevation. */
  private double groundVariationMeters;

  LayerConverter(ImportContext context) {
    this.context = context;
    config = context.airspace().getConfig();
  }

  /** Takes the ground under the closures of {@code features} as unknown if they exceed one site. */
  void limitGroundToOneSite(List<Feature> features) {
    List<Volume> volumes =
        features.stream()
            .flatMap(feature ->
                feature instanceof Feature.Area area && area.isClosure()
                    ? area.volumes().stream()
                    : Stream.empty())
            .toList();
    if (context.options().groundVariationMeters() instanceof Double statedMeters) {
      if (!features.isEmpty() && features.stream().noneMatch(Feature::isClosure)) {
        throw RequestException.createInvalid(
            "--ground-variation-m applies only to closures; add a flight's relief to --vertical-margin-m");
      }
      groundVariationMeters = statedMeters;
    }
    if (context.options().groundElevationMeters() == null) {
      return;
    }
    List<Height> absoluteHeights =
        volumes.stream()
            .flatMap(volume -> Stream.of(volume.lower(), volume.upper()))
            .filter(LayerConverter::isAbsolute)
            .toList();
    absoluteHeights.stream()
        .filter(height -> !isUnbounded(height))
        .forEach(height -> groundReferences.add(height.reference()));
    if (context.options().groundVariationMeters() == null
        && !absoluteHeights.isEmpty()
        && exceedsOneSite(volumes)) {
      groundVariationMeters = MAX_TERRAIN_METERS;
      context.addWarning(
          "the zones extend too far for one ground elevation, so those with heights above sea level or the ellipsoid close all layers; --ground-variation-m closes less");
    } else if (groundReferences.size() > 1) {
      groundVariationMeters += MAX_GEOID_HEIGHT_METERS;
      context.addWarning(
          "the zones have heights above both sea level and the ellipsoid, so those limits are extended by %.0f m"
              .formatted(MAX_GEOID_HEIGHT_METERS));
    }
  }

  /** The stated elevation may be that of any location in any volume. */
  private static boolean exceedsOneSite(List<Volume> volumes) {
    Envelope extent = new Envelope();
    double radiusMeters = 0;
    for (Volume volume : volumes) {
      extent.expandToInclude(volume.shape().geometry().getEnvelopeInternal());
      radiusMeters = Math.max(radiusMeters, volume.shape().marginMeters());
    }
    return Shape.measureMeters(
            new LatLng(extent.getMinY(), extent.getMinX()),
            new LatLng(extent.getMaxY(), extent.getMaxX()))
        > MAX_SITE_METERS - 2 * radiusMeters;
  }

  double getCeilingMeters() {
    return config.layerCount() * config.layerHeightMeters();
  }

  /** Returns a waypoint's height above ground, and refuses one outside the airspace. */
  double convertWaypointHeight(@Nullable Height height) {
    Double altitudeMeters = context.options().altitudeMeters();
    double meters;
    if (height != null) {
      meters = convertToGround(height);
      requireOneReference();
      requireAboveGround(meters);
      if (altitudeMeters != null && height.meters() != 0) {
        context.addWarning("--altitude-m does not apply to routes that have their own heights");
      }
    } else if (altitudeMeters != null) {
      meters = altitudeMeters;
    } else {
      throw RequestException.createInvalid(
          "the route has no heights; pass --altitude-m, its height above the ground");
    }
    requireBelowCeiling(meters);
    return Math.max(0, meters);
  }

  /**
   * Returns the layers that a flight in {@code volume} reserves. --altitude-m is its upper limit.
   */
  long convertFlightVolume(Volume volume) {
    double lowerMeters = convertLowerLimit(volume.lower());
    double upperMeters = convertUpperLimit(volume.upper());
    requireOneReference();
    requireOrderedLimits(volume);
    if (context.options().altitudeMeters() instanceof Double altitudeMeters) {
      if (volume.upper() != null) {
        throw RequestException.createInvalid(
            "--altitude-m is %s, but a volume has its own upper limit; omit one of them",
            altitudeMeters);
      }
      requireBelowCeiling(altitudeMeters);
      upperMeters = altitudeMeters;
    }
    if (upperMeters < lowerMeters) {
      throw createEmptyError(lowerMeters, upperMeters);
    }
    requireAboveGround(upperMeters);
    requireBelowCeiling(lowerMeters);
    if (volume.upper() != null && upperMeters > getCeilingMeters()) {
      context.addWarning(
          "a volume extends above the airspace's ceiling of %.0f m; only the part below it is reserved"
              .formatted(getCeilingMeters()));
    }
    return getFlightLayerMask(lowerMeters, upperMeters);
  }

  /** Returns the layers that a volume of zone {@code name} closes, or 0 above the ceiling. */
  long convertClosureVolume(String name, Volume volume) {
    requireOrderedLimits(volume);
    double lowerMeters = convertLowerLimit(volume.lower());
    double upperMeters = convertUpperLimit(volume.upper());
    lowerMeters -= isAbsolute(volume.lower()) ? groundVariationMeters : 0;
    upperMeters += isAbsolute(volume.upper()) ? groundVariationMeters : 0;
    if (upperMeters < Math.max(lowerMeters, -MAX_DEPTH_METERS)) {
      throw createEmptyError(Math.max(0, lowerMeters), upperMeters);
    }
    if (lowerMeters >= getCeilingMeters()) {
      context.addWarning(
          "a volume of \"%s\" is skipped: it is above the airspace's ceiling".formatted(name));
      return 0;
    }
    // A closure up to 60 m leaves open the layer that starts at 60 m.
    return getLayerMask(lowerMeters, Math.max(lowerMeters, Math.nextDown(upperMeters)));
  }

  /** Returns the layers between two heights above ground, with the vertical margin. */
  long getFlightLayerMask(double lowerMeters, double upperMeters) {
    double marginMeters = context.options().margins().verticalMeters();
    return getLayerMask(lowerMeters - marginMeters, upperMeters + marginMeters);
  }

  /** Publishers write 0 m above sea level for a volume that starts at the surface. */
  private double convertLowerLimit(@Nullable Height lower) {
    return lower == null
            || (lower.meters() == 0 && context.options().groundElevationMeters() == null)
        ? Double.NEGATIVE_INFINITY
        : convertToGround(lower);
  }

  private double convertUpperLimit(@Nullable Height upper) {
    return upper == null || isUnbounded(upper) ? Double.POSITIVE_INFINITY : convertToGround(upper);
  }

  private boolean isUnbounded(Height height) {
    return height.meters() >= MAX_TERRAIN_METERS + getCeilingMeters();
  }

  /** No ground elevation puts these limits in order. A negative one may mean "unlimited". */
  private static void requireOrderedLimits(Volume volume) {
    if (volume.upper() instanceof Height upper) {
      double lowerMeters =
          volume.lower() instanceof Height lower && lower.reference() == upper.reference()
              ? lower.meters()
              : isAbsolute(upper) ? Double.NEGATIVE_INFINITY : 0;
      if (upper.meters() < lowerMeters) {
        throw RequestException.createInvalid(
            "a volume's upper limit is %.1f m above %s, expected at least its lower limit of %.1f m",
            upper.meters(), upper.reference().getDescription(), lowerMeters);
      }
    }
  }

  private void requireOneReference() {
    if (groundReferences.size() > 1) {
      throw RequestException.createInvalid(
          "the file has heights above both %s and %s, which one --ground-elevation-m cannot convert; split the file",
          Height.Reference.SEA_LEVEL.getDescription(), Height.Reference.ELLIPSOID.getDescription());
    }
  }

  private static RequestException createEmptyError(double lowerMeters, double upperMeters) {
    return RequestException.createInvalid(
        "a volume's upper limit is %.1f m above the ground, expected at least its lower limit of %.1f m; check them and --ground-elevation-m",
        upperMeters, lowerMeters);
  }

  /** Returns the layers from one height above ground to another, both included. */
  private long getLayerMask(double lowerMeters, double upperMeters) {
    return (-1L << getLayer(lowerMeters)) & (-1L >>> (Long.SIZE - 1 - getLayer(upperMeters)));
  }

  private int getLayer(double meters) {
    return Math.clamp(
        (long) Math.floor(meters / config.layerHeightMeters()), 0, config.layerCount() - 1);
  }

  private double convertToGround(Height height) {
    Height.Reference reference = height.reference();
    if (reference == Height.Reference.GROUND) {
      return height.meters();
    }
    Double groundMeters = context.options().groundElevationMeters();
    if (groundMeters == null) {
      throw RequestException.createInvalid(
          "a height is %.1f m above %s; pass --ground-elevation-m, the height of the ground above %s",
          height.meters(), reference.getDescription(), reference.getDescription());
    }
    groundReferences.add(reference);
    context.addWarning(
        "the ground is taken as level, %s m above %s"
            .formatted(groundMeters, reference.getDescription()));
    return height.meters() - groundMeters;
  }

  private void requireBelowCeiling(double meters) {
    if (meters > getCeilingMeters()) {
      throw RequestException.createInvalid(
          "a height is %.1f m above the ground, expected at most the airspace's ceiling of %.0f m; check --altitude-m and --ground-elevation-m",
          meters, getCeilingMeters());
    }
  }

  private static void requireAboveGround(double meters) {
    if (meters < -MAX_DEPTH_METERS) {
      throw RequestException.createInvalid(
          "a height is %.1f m below the ground; check --ground-elevation-m", -meters);
    }
  }

  private static boolean isAbsolute(@Nullable Height height) {
    return height != null && height.reference() != Height.Reference.GROUND;
  }
}
