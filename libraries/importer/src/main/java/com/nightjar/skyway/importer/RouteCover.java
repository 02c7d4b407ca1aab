package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.LineSegment;

/**
 * Converts a route to reservations. Each piece of the route is reserved from the earliest time at
 * which the aircraft can enter it to the latest at which it can leave.
 */
final class RouteCover {

  /** Makes the window of the landing include the instant at which it ends. */
  private static final double END_TOLERANCE_SECONDS = 0.001;

  /**
   * The ratio of ground speed to airspeed in the strongest wind in which an aircraft can return.
   */
  private static final double MAX_TAILWIND_FACTOR = 2;

  /** Times are seconds after take-off. */
  private record Piece(
      CellSet cells, long layerMask, double earliestSeconds, double latestSeconds) {}

  private final ImportContext context;
  private final CellCover cellCover;
  private final LayerConverter layers;
  private final List<Piece> pieces = new ArrayList<>();

  /** The indexes of the pieces that end on the ground, where the flight may end. */
  private final BitSet landingIndexes = new BitSet();

  private double tailwindFactor = 1;
  private double earliestSeconds;
  private double latestSeconds;
  private boolean hasUnknownSpeed;

  RouteCover(ImportContext context, CellCover cellCover, LayerConverter layers) {
    this.context = context;
    this.cellCover = cellCover;
    this.layers = layers;
  }

  /** Call this once for each instance. */
  void coverRoute(Feature.Route route, boolean startsInAir, ReservationSet reservations) {
    if (route.waypoints().size() < 2) {
      throw RequestException.createInvalid(
          "the route has %d points, expected at least 2", route.waypoints().size());
    }
    if (route.start() == null) {
      throw RequestException.createInvalid("the route has no take-off time; pass --start");
    }
    double lengthMeters = Tracks.measureMeters(route.waypoints(), 0, route.waypoints().size() - 1);
    cellCover.requireSummedBudget((long) (lengthMeters / cellCover.getEdgeMeters()));
    if (route.timing().hasAirspeeds() && route.end() != null) {
      tailwindFactor = MAX_TAILWIND_FACTOR;
    }
    Waypoint previous = new Waypoint(route.waypoints().getFirst().location(), null);
    double heightMeters = 0;
    double minimumSeconds = 0;
    for (int index = 0; index < route.waypoints().size(); index++) {
      Waypoint waypoint = route.waypoints().get(index);
      double nextMeters =
          waypoint.leg().type() == Waypoint.LegType.RETURN
              ? layers.getCeilingMeters()
              : layers.convertWaypointHeight(waypoint.height());
      double legSeconds =
          addLeg(
              previous,
              index == 0 && startsInAir ? nextMeters : heightMeters,
              waypoint,
              nextMeters);
      if (index < route.timing().flownWaypointCount()) {
        minimumSeconds += legSeconds;
      }
      if (index == 0 && route.timing().startsAirborne()) {
        Piece climb = pieces.getFirst();
        pieces.set(
            0,
            new Piece(
                climb.cells(), climb.layerMask(), -climb.latestSeconds(), climb.latestSeconds()));
      }
      previous = waypoint;
      heightMeters = nextMeters;
    }
    addLeg(
        previous,
        heightMeters,
        new Waypoint(previous.location(), null, new Waypoint.Leg(previous.leg().speed())),
        0);
    reservePieces(route.start(), route.end(), minimumSeconds, reservations);
  }

  /**
   * Returns the options' rates, which a mission's limit at {@code origin} lowers to the default.
   */
  private VerticalSpeeds getStatedSpeeds(Waypoint origin) {
    VerticalSpeeds stated = context.options().verticalSpeeds();
    return origin.leg().verticalSpeeds() instanceof VerticalSpeeds limit
        ? new VerticalSpeeds(
            stated.climb(),
            Math.min(stated.descent(), Math.max(limit.descent(), VerticalSpeeds.DEFAULT.descent())))
        : stated;
  }

  /**
   * Autopilots differ in where along a leg they change height, so all of it takes all heights.
   * Returns the least seconds that the leg and its hold take in still air.
   */
  private double addLeg(
      Waypoint origin, double originMeters, Waypoint target, double targetMeters) {
    Waypoint.Leg leg = target.leg();
    long layerMask =
        layers.getFlightLayerMask(
            Math.min(originMeters, targetMeters) - leg.heightTolerance().belowMeters(),
            Math.max(originMeters, targetMeters) + leg.heightTolerance().aboveMeters());
    SpeedRange speed = leg.speed() != null ? leg.speed() : SpeedRange.findOption(context.options());
    boolean isGap = leg.type() == Waypoint.LegType.GAP;
    // A track's timestamps include its climbs.
    if (leg.durationSeconds() == null || speed != null) {
      double lowestMeters = isGap ? 0 : Math.min(originMeters, targetMeters);
      VerticalSpeeds rates =
          Objects.requireNonNullElse(leg.verticalSpeeds(), getStatedSpeeds(origin));
      latestSeconds +=
          rates.computeSeconds(lowestMeters - originMeters)
              + rates.computeSeconds(targetMeters - lowestMeters);
    }
    latestSeconds += leg.delay().maximumSeconds();
    double lengthMeters = Shape.measureMeters(origin.location(), target.location());
    hasUnknownSpeed |=
        speed == null
            && leg.durationSeconds() == null
            && lengthMeters + target.hold().circlingMeters() > 0;
    TimeRange time =
        computeLegTime(
            lengthMeters,
            origin.radiusMeters() + target.radiusMeters(),
            speed,
            leg.durationSeconds());

    LineSegment line =
        new LineSegment(
            origin.location().lng,
            origin.location().lat,
            Shape.unwrapLongitude(target.location().lng, origin.location().lng),
            target.location().lat);
    double marginMeters = context.options().margins().horizontalMeters();
    double originWidthMeters =
        marginMeters + Shape.getCurvatureMeters(line.p0, line.p1) + origin.radiusMeters();
    double wideningMeters = target.radiusMeters() - origin.radiusMeters();
    long pieceCount = 1 + (long) (lengthMeters / cellCover.getEdgeMeters());
    cellCover.requireBudget(pieceCount);
    int firstPieceIndex = pieces.size();
    for (long index = 0; index < pieceCount; index++) {
      double startFraction = (double) index / pieceCount;
      double endFraction = (index + 1.0) / pieceCount;
      Shape shape =
          Shape.createSegment(
              line.pointAlong(startFraction),
              line.pointAlong(endFraction),
              originWidthMeters
                  + Math.max(startFraction * wideningMeters, endFraction * wideningMeters));
      addPiece(
          shape, layerMask, time.minimumSeconds() / pieceCount, time.maximumSeconds() / pieceCount);
    }
    if (isGap) {
      double gapStartSeconds = pieces.get(firstPieceIndex).earliestSeconds();
      pieces
          .subList(firstPieceIndex, pieces.size())
          .replaceAll(piece -> new Piece(piece.cells(), layerMask, gapStartSeconds, latestSeconds));
      landingIndexes.set(firstPieceIndex, pieces.size());
    }
    if (!target.hold().equals(Waypoint.Hold.NONE)) {
      addPiece(
          Shape.createCircle(target.location(), target.radiusMeters() + marginMeters),
          layerMask,
          0,
          target.hold().seconds()
              + (speed == null ? 0 : target.hold().circlingMeters() / speed.minimum()));
    }
    if (originMeters > 0 && targetMeters == 0) {
      landingIndexes.set(pieces.size() - 1);
    }
    return time.minimumSeconds() + leg.delay().minimumSeconds() + target.hold().minimumSeconds();
  }

  /** A leg that has both a speed and a recorded duration may follow either. */
  private static TimeRange computeLegTime(
      double lengthMeters,
      double toleranceMeters,
      @Nullable SpeedRange speed,
      @Nullable Double durationSeconds) {
    if (speed == null) {
      double seconds = Objects.requireNonNullElse(durationSeconds, 0.0);
      return new TimeRange(seconds, seconds);
    }
    double minimumSeconds = Math.max(0, lengthMeters - toleranceMeters) / speed.maximum();
    double maximumSeconds = (lengthMeters + toleranceMeters) / speed.minimum();
    return durationSeconds == null
        ? new TimeRange(minimumSeconds, maximumSeconds)
        : new TimeRange(
            Math.min(minimumSeconds, durationSeconds), Math.max(maximumSeconds, durationSeconds));
  }

  /** The time allowances cover the 0.6% by which distances on a sphere and on WGS84 differ. */
  private void addPiece(Shape shape, long layerMask, double minimumSeconds, double maximumSeconds) {
    latestSeconds += maximumSeconds * 1.01;
    pieces.add(new Piece(cellCover.coverShape(shape), layerMask, earliestSeconds, latestSeconds));
    earliestSeconds += minimumSeconds * 0.99 / tailwindFactor;
  }

  private void reservePieces(
      Instant start, @Nullable Instant end, double minimumSeconds, ReservationSet reservations) {
    double startSeconds = Windows.convertToSeconds(start);
    double marginSeconds = context.options().margins().seconds();
    if (end == null) {
      if (hasUnknownSpeed) {
        throw RequestException.createInvalid(
            "the route has no speed; pass --speed-mps, or --end to reserve all of it until that time");
      }
      for (Piece piece : pieces) {
        reservations.addVolume(
            piece.cells(),
            piece.layerMask(),
            startSeconds + piece.earliestSeconds() - marginSeconds,
            startSeconds + piece.latestSeconds() + marginSeconds + END_TOLERANCE_SECONDS);
      }
      return;
    }
    double endSeconds = Windows.convertToSeconds(end);
    if (endSeconds <= startSeconds
        || endSeconds - startSeconds < minimumSeconds - END_TOLERANCE_SECONDS) {
      throw RequestException.createInvalid(
          "the route takes at least %.0f s, but there are %.0f s from its start to its end; check --start, --end and --speed-mps",
          minimumSeconds, endSeconds - startSeconds);
    }
    // The aircraft may be delayed anywhere, provided that it can still land by the end time.
    double remainingSeconds = 0;
    double nextEarliestSeconds = earliestSeconds;
    for (int index = pieces.size() - 1; index >= 0; index--) {
      Piece piece = pieces.get(index);
      if (landingIndexes.get(index)) {
        remainingSeconds = 0;
      }
      reservations.addVolume(
          piece.cells(),
          piece.layerMask(),
          startSeconds + piece.earliestSeconds() - marginSeconds,
          endSeconds - remainingSeconds + marginSeconds);
      remainingSeconds += nextEarliestSeconds - piece.earliestSeconds();
      nextEarliestSeconds = piece.earliestSeconds();
    }
  }
}
