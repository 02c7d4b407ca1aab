package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Converts volumes to reservations or to closures. */
final class AreaCover {

  private final ImportContext context;
  private final CellCover cellCover;
  private final LayerConverter layers;

  AreaCover(ImportContext context, CellCover cellCover, LayerConverter layers) {
    this.context = context;
    this.cellCover = cellCover;
    this.layers = layers;
  }

  /** With both --start and --end, each volume takes that window. --start alone shifts them all. */
  void coverFlight(Feature.Area area, ReservationSet reservations) {
    ImportOptions options = context.options();
    Duration shift = Duration.ZERO;
    if (options.start() != null && options.end() == null) {
      Instant firstStart =
          area.volumes().stream()
              .flatMap(volume -> volume.periods().stream())
              .map(Period::start)
              .filter(Objects::nonNull)
              .min(Comparator.naturalOrder())
              .orElse(options.start());
      shift = Duration.between(firstStart, options.start());
    }
    Margins margins = options.margins();
    for (Volume volume : area.volumes()) {
      long layerMask = layers.convertFlightVolume(volume);
      CellSet cells =
          cellCover.coverShape(
              new Shape(
                  volume.shape().geometry(),
                  volume.shape().marginMeters() + margins.horizontalMeters()));
      for (Period period : volume.periods()) {
        boolean isReplaced = options.start() != null && options.end() != null;
        Instant start =
            period.start() == null || isReplaced ? options.start() : period.start().plus(shift);
        Instant end =
            period.end() == null || options.end() != null
                ? options.end()
                : period.end().plus(shift);
        if (start == null || end == null) {
          throw RequestException.createInvalid(
              "a volume has no %1$s time; pass --%1$s", start == null ? "start" : "end");
        }
        if (!end.isAfter(start)) {
          throw RequestException.createInvalid(
              "--end is %s, expected a time after the volume's start %s", end, start);
        }
        reservations.addLegStart(start);
        reservations.addVolume(
            cells,
            layerMask,
            Windows.convertToSeconds(start) - margins.seconds(),
            Windows.convertToSeconds(end) + margins.seconds());
      }
    }
  }

  /** Returns the freezes that close the area from --start, or now, for as long as it applies. */
  List<Constraint.CellConstraint> coverClosure(Feature.Area area, Instant now) {
    Instant start = Objects.requireNonNullElse(context.options().start(), roundDownToSlot(now));
    Windows.convertToSeconds(start);
    Instant end = context.options().end();
    List<Constraint.CellConstraint> constraints = new ArrayList<>();
    for (Volume volume : area.volumes()) {
      List<Constraint.Terms> volumeTerms =
          volume.periods().stream()
              .flatMap(period -> period.listTerms(start, end, area.reason()).stream())
              .distinct()
              .toList();
      if (volumeTerms.isEmpty()) {
        context.addWarning(
            "\"%s\" is skipped: it is not in force from %s%s"
                .formatted(area.name(), start, end == null ? " on" : " to " + end));
        continue;
      }
      long layerMask;
      try {
        layerMask = layers.convertClosureVolume(area.name(), volume);
      } catch (RequestException error) {
        context.rejectZone(area.name(), PlanLabels.createLabel(area), error);
        continue;
      }
      if (layerMask == 0) {
        continue;
      }
      if (cellCover.estimateCellCount(volume.shape()) > CellCover.MAX_CELL_COUNT) {
        context.rejectZone(area.name(), PlanLabels.createLabel(area), cellCover.createLimitError());
        continue;
      }
      long frozenLayers =
          layerMask == context.airspace().getAllLayersMask()
              ? Constraint.Freeze.ALL_LAYERS
              : layerMask;
      for (CellSet cells : ConstraintPlans.splitArea(cellCover.coverShape(volume.shape()))) {
        volumeTerms.forEach(
            terms -> constraints.add(new Constraint.Freeze(terms, cells, frozenLayers)));
      }
    }
    return constraints;
  }

  private Instant roundDownToSlot(Instant time) {
    return Instant.ofEpochSecond(
        time.getEpochSecond() - Math.floorMod(time.getEpochSecond(), context.getSlotSeconds()));
  }
}
