package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.uber.h3core.util.LatLng;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts one file to plans or cells. Invalid input raises {@link RequestException} with a message
 * that names the field or the missing option. An instance is for one thread and one file.
 */
public final class Importer {
  private static final int MAX_PLAN_COUNT = 10_000;

  private final ImportContext context;
  private final CellCover cellCover;
  private final LayerConverter layers;
  private final Instant now;

  /** {@code now} is the time from which the 30-day horizon is measured. */
  public Importer(Airspace airspace, ImportOptions options, Instant now) {
    this(new ImportContext(airspace, options, CellCover.MAX_CELL_COUNT), now);
  }

  Importer(ImportContext context, Instant now) {
    this.now = now;
    this.context = context;
    cellCover = context.createCellCover();
    layers = new LayerConverter(context);
  }

  /**
   * Returns the valid plans for the flights and zones of a file.
   *
   * @param reference the plans' label, or null for the names in the file
   */
  public List<Plan> importPlans(InputStream input, String operator, @Nullable String reference)
      throws IOException {
    List<Feature> features = FeatureReader.readFeatures(input, context);
    List<Plan> plans = convertFeatures(features, features, operator, reference, (_, _) -> {});
    if (plans.isEmpty()) {
      requireValidZones();
      throw RequestException.createInvalid(
          "the file has no flight and no zone in force, so there is no plan");
    }
    return plans;
  }

  /**
   * {@code siteFeatures} are all those, of any file, that share the ground elevation. {@code
   * onFeature} gets each valid feature with its plans.
   */
  List<Plan> convertFeatures(
      List<Feature> features,
      List<Feature> siteFeatures,
      String operator,
      @Nullable String reference,
      BiConsumer<Feature, List<Plan>> onFeature) {
    layers.limitGroundToOneSite(siteFeatures);
    List<Plan> plans = new ArrayList<>();
    PlanLabels labels = new PlanLabels(context, reference);
    // A line that is no valid flight may be meant as a zone, and must not keep the others open.
    boolean mayLinesBeZones =
        !ClosureGeometry.hasRouteOptions(context.options())
            && features.stream().anyMatch(Feature::isClosure);
    for (Feature feature : features) {
      try {
        List<Plan> featurePlans = labels.labelPlans(feature, convertFeature(feature, operator));
        featurePlans.forEach(this::validatePlan);
        plans.addAll(featurePlans);
        onFeature.accept(feature, featurePlans);
      } catch (RequestException error) {
        // The limits on cells are those of the whole file.
        if (feature.isClosure()
            ? error.getCode() == ErrorCode.LIMIT_EXCEEDED
            : !(mayLinesBeZones && feature instanceof Feature.Route)) {
          throw ImportContext.prefixError(feature.name(), error);
        }
        context.rejectZone(feature.name(), PlanLabels.createLabel(feature), error);
      }
      if (plans.size() > MAX_PLAN_COUNT) {
        throw RequestException.createLimitExceeded(
            "the file needs more than the limit of %d plans; split it", MAX_PLAN_COUNT);
      }
    }
    if (context.options().altitudeMeters() != null
        && !plans.isEmpty()
        && features.stream().allMatch(Feature::isClosure)) {
      context.addWarning(
          "--altitude-m does not limit closures; pass --polygons reservation to fly in the polygons");
    }
    if (!context.markers().isEmpty()) {
      rejectUncoveredMarkers(features);
    }
    if (!context.zoneErrors().isEmpty()) {
      context.addWarning(
          "%d zone(s) or volume(s) are NOT CLOSED; correct them and import them again"
              .formatted(context.zoneErrors().size()));
    }
    return plans;
  }

  /**
   * Returns the count of zones, volumes and pages that the import left out, and which stay open.
   */
  public int countZoneErrors() {
    return context.zoneErrors().size();
  }

  /**
   * Returns the cells of all geometries of a file, whatever their heights, times and restrictions.
   * A geometry whose area is undetermined fails the file.
   */
  public CellSet coverAreas(InputStream input) throws IOException {
    List<Shape> shapes = new ArrayList<>();
    for (Feature feature : FeatureReader.readFeatures(input, context.createFootprintContext())) {
      if (!(feature instanceof Feature.Area area)) {
        throw RequestException.createInvalid(
            "\"%.128s\" is a route, expected a polygon or circle", feature.name());
      }
      area.volumes().forEach(volume -> shapes.add(volume.shape()));
    }
    requireValidZones();
    if (shapes.isEmpty()) {
      throw RequestException.createInvalid("the file has no polygon or circle");
    }
    for (ClosureGeometry.Marker marker : context.markers()) {
      context.addWarning("a point has no radius, so it adds only its own cell");
      shapes.add(Shape.createCircle(marker.location(), 0));
    }
    return CellSet.of(
        shapes.stream().flatMapToLong(shape -> cellCover.coverShape(shape).stream()).toArray());
  }

  /** Returns the cells that a circle touches. */
  public static CellSet coverCircle(
      double latitude, double longitude, double radiusMeters, Airspace airspace) {
    return new CellCover(airspace.getCellResolution(), CellCover.MAX_CELL_COUNT)
        .coverShape(
            Shape.createCircle(
                Shape.createLocation("the centre", latitude, longitude), radiusMeters));
  }

  /**
   * Returns what was assumed, skipped or cut, for the user to read. It is valid after a failure
   * too.
   */
  public List<String> listWarnings() {
    return List.copyOf(context.warnings());
  }

  /** A zone that is not in force has no cells, but can have a label too. */
  private void rejectUncoveredMarkers(List<Feature> features) {
    List<Shape> shapes =
        features.stream()
            .flatMap(feature ->
                feature instanceof Feature.Area area ? area.volumes().stream() : Stream.empty())
            .map(Volume::shape)
            .toList();
    for (ClosureGeometry.Marker marker : context.markers()) {
      LatLng location = marker.location();
      if (!cellCover.hasCoveredLocation(location)
          && shapes.stream().noneMatch(shape -> shape.containsLocation(location))) {
        context.rejectZone(
            marker.name(),
            PlanLabels.createLabel(marker.name(), ""),
            RequestException.createInvalid(
                "the point %s, %s is outside every area; draw a polygon around it, or remove it",
                location.lat, location.lng));
      } else {
        context.addWarning("points inside an area or on a route are skipped as labels");
      }
    }
  }

  private void requireValidZones() {
    if (!context.zoneErrors().isEmpty()) {
      throw context.zoneErrors().getFirst();
    }
  }

  /** Returns the function that creates the plans of {@code feature} from their reference. */
  private Function<String, List<Plan>> convertFeature(Feature feature, String operator) {
    if (feature instanceof Feature.Area area && area.isClosure()) {
      var constraints = new AreaCover(context, cellCover, layers).coverClosure(area, now);
      return name -> ConstraintPlans.createConstraintPlans(operator, name, constraints);
    }
    List<Reservation> reservations =
        CoordinateConverter.coverFlight(List.of(feature), context, cellCover, layers)
            .listReservations();
    return name ->
        List.of(
            new Plan(
                operator,
                References.appendSuffix(name, ""),
                1,
                Noise.UNSTATED,
                false,
                reservations,
                List.of(),
                List.of()));
  }

  /** A window out of range is only a warning, because the plan may be submitted at another time. */
  private void validatePlan(Plan plan) {
    PlanValidator.validatePlan(plan, context.airspace());
    Window window = Objects.requireNonNull(plan.findEnclosingWindow());
    long nowMicros = TimeUnit.MILLISECONDS.toMicros(now.toEpochMilli());
    try {
      PlanValidator.validateWindowStart(window, nowMicros);
      if (!plan.reservations().isEmpty()) {
        PlanValidator.validateWindowEnd(window, nowMicros);
      }
    } catch (RequestException error) {
      context.addWarning(
          "a cluster would refuse \"%s\" now: %s; check --start and --end"
              .formatted(plan.reference(), error.getMessage()));
    }
  }
}
