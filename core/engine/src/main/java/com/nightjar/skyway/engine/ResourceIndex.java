package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.AreaBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileTable;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.engine.index.WordArena;
import com.nightjar.skyway.model.Airspace;

/** The reservations and constraints by cell or corridor, and by time. */
final class ResourceIndex {
  private static final int MAX_MARKED_CONSTRAINT_COUNT = 32;

  final Airspace airspace;
  final Tiles tiles;
  final TileTable tileTable;
  final AreaBuilder areaBuilder = new AreaBuilder();
  final ReservationIndex reservations;
  private final PlanTable plans;

  ResourceIndex(Airspace airspace, WordArena arena, PlanTable plans) {
    this.airspace = airspace;
    this.plans = plans;
    tiles = new Tiles(airspace.getCellResolution());
    tileTable = new TileTable(airspace.getConfig(), tiles, arena);
    reservations =
        new ReservationIndex(
            arena,
            airspace.getConfig().layerCount(),
            handle -> plans.hasFlag(handle, PlanTable.Flag.REMOVED));
  }

  /** Returns the area of {@code mask} in one bucket, within the layers and [startSlot, endSlot). */
  Area createArea(
      long tile, int band, long period, long mask, long layerMask, long startSlot, long endSlot) {
    return areaBuilder
        .startArea(tile, band, period)
        .addResources(mask, layerMask, startSlot, endSlot)
        .buildArea();
  }

  /** Adds one of the {@code constraintCount} tile constraints of a plan. */
  void addConstraint(TileConstraint constraint, int constraintCount) {
    boolean isMarked =
        constraintCount <= MAX_MARKED_CONSTRAINT_COUNT
            && !tileTable.isRestricted(constraint)
            && reservations.markConstraint(constraint);
    tileTable.addConstraint(constraint, isMarked);
    plans.setFlag(constraint.handle(), PlanTable.Flag.HAS_CONSTRAINT);
  }
}
