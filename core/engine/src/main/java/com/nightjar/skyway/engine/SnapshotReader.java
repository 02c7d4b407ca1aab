package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.ClauseIndex;
import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Answers reads at a position from the same index that decides plans. It changes nothing. */
final class SnapshotReader {
  /** A plan that was stored within this time is assumed to be in the page cache. */
  private static final long CACHED_MICROS = 600_000_000;

  private final ResourceIndex resources;
  private final PlanDirectory directory;
  private final Capacities capacities;
  private final FootprintBuilder footprints;
  private final EnginePositions positions;
  private final Retention retention;
  private final Evaluator evaluator;

  /**
   * The units of one bucket by cell and bit of {@link #occupiedLanes}. All are 0 between buckets.
   */
  private final long[] units = new long[LayerSlots.LANE_COUNT * Long.SIZE];

  /** By cell, its lanes with units. The bits are in the order of an answer: by slot, then layer. */
  private final long[] occupiedLanes = new long[Long.SIZE];

  SnapshotReader(
      ResourceIndex resources,
      PlanDirectory directory,
      Capacities capacities,
      FootprintBuilder footprints,
      EnginePositions positions,
      Retention retention,
      Evaluator evaluator) {
    this.resources = resources;
    this.directory = directory;
    this.capacities = capacities;
    this.footprints = footprints;
    this.positions = positions;
    this.retention = retention;
    this.evaluator = evaluator;
  }

  @Nullable DecidedPlan findDecidedPlan(EncodedPlan plan) {
    return PlanIdentity.findSavedPlan(plan, resources.airspace, id -> findVariant(plan, id));
  }

  PlanId selectNewId(EncodedPlan plan) {
    return PlanIdentity.selectNewId(plan, resources.airspace, id -> findVariant(plan, id));
  }

  /** Finds a plan that differs from {@code plan} at most in its noise level. */
  private @Nullable DecidedPlan findVariant(EncodedPlan plan, PlanId id) {
    return findDecidedPlan(id, !retention.isRowRetained(plan));
  }

  private @Nullable DecidedPlan findDecidedPlan(PlanId id, boolean mayBeEvicted) {
    int handle = directory.plans.findDecidedHandle(id);
    if (handle != PlanTable.NO_HANDLE) {
      return directory.findDecidedPlan(handle);
    }
    return mayBeEvicted ? directory.history.findPlanById(id) : null;
  }

  boolean isCold(PlanId id, boolean mayBeEvicted) {
    int[] handles = directory.plans.listHandles(id);
    return handles.length == 0
        ? mayBeEvicted
        : Positions.getMicros(directory.plans.getPosition(handles[0]))
            < Positions.getMicros(positions.appendPosition) - CACHED_MICROS;
  }

  @Nullable PlanState readPlan(PlanId id, long position) {
    if (position > positions.indexedPosition
        || directory.replacements.findUndecided(id, position + 1) != null) {
      return null;
    }
    DecidedPlan plan = findDecidedPlan(id, true);
    if (plan != null) {
      return new PlanState(plan, findReplacement(id, position));
    }
    List<TrackedAttempt> attempts = directory.listUndecidedAttempts(id);
    return attempts.stream().anyMatch(attempt -> attempt.position <= position)
        ? null
        : new PlanState(
            null,
            attempts.stream()
                .filter(TrackedAttempt::isSaved)
                .mapToLong(attempt -> attempt.position)
                .min()
                .orElse(Positions.ORIGIN),
            null);
  }

  @Nullable List<OccupancyEntry> readOccupancy(CellSet cells, Window window, long position) {
    if (position > positions.indexedPosition) {
      return null;
    }
    PlanView view = createView(position);
    List<OccupancyEntry> entries = new ArrayList<>();
    for (Area area : listOccupiedAreas(cells, window)) {
      if (!addEntries(area, view, entries)) {
        return null;
      }
      if (entries.size() > PlanValidator.MAX_QUERY_ENTRY_COUNT) {
        throw RequestException.createLimitExceeded(
            "the answer has more than the limit of %d entries",
            PlanValidator.MAX_QUERY_ENTRY_COUNT);
      }
    }
    entries.sort(SnapshotReader::compareEntries);
    return entries;
  }

  @Nullable List<Long> listActivePositions(
      CellSet cells, Window window, long position, AreaSelection selection) {
    PlanView view = createView(position);
    IntHashSet handles = new IntHashSet();
    for (Area area :
        selection.includesReservations() ? listOccupiedAreas(cells, window) : List.<Area>of()) {
      EntryCursor entry = resources.reservations.openCursor(area);
      while (entry.advanceEntry()) {
        handles.add(entry.getHandle());
      }
    }
    long startSlot = resources.airspace.getStartSlot(window);
    long endSlot = resources.airspace.getEndSlot(window);
    Long2LongHashMap maskByTile = resources.tiles.groupCells(cells);
    if (selection.includesCorridors()) {
      addCorridorTiles(cells, maskByTile);
    }
    ClauseIndex clauses = resources.tileTable.getClauses();
    maskByTile.forEachLong((tile, mask) -> {
      if (Tiles.isCorridorTile(tile)) {
        clauses.visitAddresses(
            tile, mask, startSlot, endSlot, address -> handles.add(clauses.getHandle(address)));
      } else {
        resources
            .tileTable
            .listConstraints(tile, mask, startSlot, endSlot)
            .forEach(constraint -> handles.add(constraint.handle()));
      }
    });
    return handles.stream().anyMatch(handle -> delaysListing(view, handle))
        ? null
        : handles.stream()
            .filter(handle -> view.getPresence(handle) == PlanView.Presence.CERTAIN)
            .map(directory.plans::getPosition)
            .sorted()
            .toList();
  }

  boolean mayBeClosed(CellSet cells, Window window) {
    long startSlot = resources.airspace.getStartSlot(window);
    long endSlot = resources.airspace.getEndSlot(window);
    Long2LongHashMap maskByTile = resources.tiles.groupCells(cells);
    return maskByTile.keySet().stream()
        .flatMap(tile ->
            resources
                .tileTable
                .listConstraints(tile, maskByTile.get((long) tile), startSlot, endSlot)
                .stream())
        .anyMatch(constraint -> constraint.limit() == 0);
  }

  long findReservedEndSlot(long startSlot, long endSlot) {
    long[] periods = resources.reservations.listPeriods(startSlot, endSlot);
    return periods.length == 0
        ? startSlot
        : Math.min(endSlot, Tiles.getStartSlot(periods[periods.length - 1] + 1));
  }

  DryRun startDryRun(EncodedPlan plan, long position) {
    TileFootprint footprint = footprints.buildFootprint(plan, PlanTable.NO_HANDLE);
    return new DryRun(evaluator, footprint.copyFootprint(), () -> createView(position));
  }

  DeferralForecast forecastDeferral(EncodedPlan plan, DeferredTiles deferredTiles) {
    TileFootprint footprint = footprints.buildFootprint(plan, PlanTable.NO_HANDLE);
    TileFootprint overlap = deferredTiles.selectOverlap(footprint);
    Evaluation evaluation = evaluateOneSlice(footprint);
    // The rules of cells are local, so the rest of a large plan cannot make it wait for long.
    if (evaluation.getSuspension() instanceof Evaluation.Progress progress
        && progress.rule() != Rule.CORRIDOR) {
      evaluation = evaluateOneSlice(overlap);
    }
    if (evaluation.findVote() == null) {
      return DeferralForecast.WAITING;
    }
    return overlap.areas().isEmpty() && overlap.constraints().isEmpty()
        ? DeferralForecast.DISJOINT
        : DeferralForecast.OVERLAPPING;
  }

  private Evaluation evaluateOneSlice(TileFootprint footprint) {
    Evaluation evaluation =
        new Evaluation(
            createView(positions.appendPosition),
            footprint,
            Evaluation.Progress.START,
            Evaluation.SLICE_COST);
    evaluator.evaluateRules(evaluation, Evaluator.ALL_RULES);
    return evaluation;
  }

  /** An admitted plan that is not applied is missing from the history, also if it is deferred. */
  private boolean delaysListing(PlanView view, int handle) {
    return switch (view.getPresence(handle)) {
      case ABSENT -> false;
      case POSSIBLE -> true;
      case CERTAIN -> directory.attempts.findAttempt(handle) != null;
    };
  }

  /** Adds the corridors that contain one of {@code cells}. */
  private void addCorridorTiles(CellSet cells, Long2LongHashMap maskByTile) {
    for (int index = 0; index < cells.size(); index++) {
      for (Airspace.CorridorIndex corridor :
          resources.airspace.listCorridors(cells.getCell(index))) {
        long tile = Tiles.getCorridorTile(corridor.networkIndex(), corridor.corridorIndex());
        maskByTile.put(tile, maskByTile.get(tile) | Tiles.getCorridorBit(corridor.corridorIndex()));
      }
    }
  }

  private PlanView createView(long position) {
    if (position < retention.getMinReadPosition()) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the read's position %s is below the oldest retained position %s"
              .formatted(
                  Positions.formatPosition(position),
                  Positions.formatPosition(retention.getMinReadPosition())));
    }
    return new PlanView(directory, position + 1);
  }

  @Nullable PlanId findReplacement(PlanId id, long position) {
    TrackedAttempt replacer = directory.replacements.findAdmitted(id, position + 1);
    if (replacer != null) {
      return replacer.plan.id();
    }
    int handle = directory.plans.findDecidedHandle(id);
    if (handle != PlanTable.NO_HANDLE
        && directory.plans.getReplacementPosition(handle) > position) {
      return null;
    }
    Replacement replacement = directory.history.findReplacement(id);
    return replacement == null || replacement.position() > position ? null : replacement.id();
  }

  /** Returns the query's part of each bucket that exists. */
  private List<Area> listOccupiedAreas(CellSet cells, Window window) {
    long startSlot = resources.airspace.getStartSlot(window);
    long endSlot = resources.airspace.getEndSlot(window);
    Long2LongHashMap maskByTile = resources.tiles.groupCells(cells);
    long[] sortedTiles = new long[maskByTile.size()];
    Long2LongHashMap.KeyIterator tiles = maskByTile.keySet().iterator();
    Arrays.setAll(sortedTiles, _ -> tiles.nextValue());
    Arrays.sort(sortedTiles);
    List<Area> areas = new ArrayList<>();
    for (long period : resources.reservations.listPeriods(startSlot, endSlot)) {
      resources.reservations.visitBuckets(
          period,
          sortedTiles,
          (tile, band) ->
              areas.add(
                  resources.createArea(
                      tile, band, period, maskByTile.get(tile), -1L, startSlot, endSlot)));
    }
    return areas;
  }

  /** Adds the occupied resources of {@code area}. Returns false if one is not yet decided. */
  private boolean addEntries(Area area, PlanView view, List<OccupancyEntry> entries) {
    boolean isDecided = sumUnits(area, view);
    long position = view.getEndPosition();
    List<TileConstraint> caps =
        resources.tileTable.listConstraints(
            area.getTile(), area.getUnionMask(), area.getStartSlot(), area.getEndSlot());
    caps.removeIf(cap -> cap.rule() != Rule.CAPACITY);
    // Entries in the order of the answer leave little to sort.
    for (long rest = area.getUnionMask(); rest != 0; rest &= rest - 1) {
      int cellIndex = Long.numberOfTrailingZeros(rest);
      long cell = resources.tiles.getCell(area.getTile(), rest);
      for (long bits = occupiedLanes[cellIndex]; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        long slot = Tiles.getStartSlot(area.getPeriod()) + bit / LayerSlots.BAND_LAYER_COUNT;
        int layer = LayerSlots.getLayer(area.getBand(), 0) + bit % LayerSlots.BAND_LAYER_COUNT;
        long capacity = capacities.getCapacity(area.getTile(), rest, slot, position);
        isDecided &= capacities.findBlocker(area.getTile(), rest, slot, position) == null;
        for (TileConstraint cap : caps) {
          if ((cap.getMask(slot, layer) & Long.lowestOneBit(rest)) != 0) {
            PlanView.Presence presence = view.getPresence(cap.handle());
            isDecided &= presence != PlanView.Presence.POSSIBLE;
            capacity =
                presence == PlanView.Presence.CERTAIN ? Math.min(capacity, cap.limit()) : capacity;
          }
        }
        int unitsIndex = cellIndex * Long.SIZE + bit;
        entries.add(new OccupancyEntry(cell, layer, slot, units[unitsIndex], capacity));
        units[unitsIndex] = 0;
      }
      occupiedLanes[cellIndex] = 0;
    }
    return isDecided;
  }

  private boolean sumUnits(Area area, PlanView view) {
    EntryCursor entry = resources.reservations.openCursor(area);
    while (entry.advanceEntry()) {
      PlanView.Presence presence = view.getPresence(entry.getHandle());
      if (presence == PlanView.Presence.POSSIBLE) {
        return false;
      }
      if (presence == PlanView.Presence.CERTAIN) {
        int lane = entry.getLane();
        int bit =
            LayerSlots.getSlotOffset(lane) * LayerSlots.BAND_LAYER_COUNT
                + LayerSlots.getLayer(0, lane);
        for (long rest = entry.getMask(); rest != 0; rest &= rest - 1) {
          int cellIndex = Long.numberOfTrailingZeros(rest);
          occupiedLanes[cellIndex] |= 1L << bit;
          units[cellIndex * Long.SIZE + bit] += entry.getUnits();
        }
      }
    }
    return true;
  }

  private static int compareEntries(OccupancyEntry first, OccupancyEntry second) {
    int order = Long.compare(first.cell(), second.cell());
    order = order != 0 ? order : Long.compare(first.slot(), second.slot());
    return order != 0 ? order : Integer.compare(first.layer(), second.layer());
  }
}
