package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.AreaBuilder;
import com.nightjar.skyway.engine.index.CorridorTable;
import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileTable;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.engine.index.WordArena;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanHistory;
import java.util.List;

/** The indexes that evaluation and reads consult. */
final class EngineState {
  private static final int MAX_MARKED_CONSTRAINT_COUNT = 32;

  final EngineConfig config;
  final Airspace airspace;
  final PlanDirectory directory;
  final Tiles tiles;
  final TileTable tileTable;
  private final CorridorTable corridors;
  final FootprintBuilder footprints;
  final AreaBuilder areaBuilder;
  final WordArena arena = new WordArena();
  final PlanTable plans = new PlanTable(arena);
  final ReservationIndex reservations;
  final OperatorQuotas quotas;
  final ChangeLog changes;
  final Capacities capacities;

  EngineState(EngineConfig config, PlanHistory history) {
    this.config = config;
    directory = new PlanDirectory(plans, history);
    airspace = config.airspace();
    tiles = new Tiles(airspace.getCellResolution());
    areaBuilder = new AreaBuilder();
    tileTable = new TileTable(airspace.getConfig(), tiles);
    changes = new ChangeLog(airspace, tileTable, history.listChanges());
    capacities = new Capacities(tiles, tileTable, changes);
    corridors = new CorridorTable(airspace.getConfig(), tiles);
    footprints = createFootprintBuilder();
    quotas = new OperatorQuotas(airspace.getConfig(), plans, tiles);
    reservations =
        new ReservationIndex(
            arena,
            airspace.getConfig().layerCount(),
            handle -> plans.hasFlag(handle, PlanTable.Flag.REMOVED));
  }

  /** Returns a builder that shares only immutable state, so that another thread can use it. */
  FootprintBuilder createFootprintBuilder() {
    return new FootprintBuilder(airspace, config.shardMap(), config.shard(), tiles, corridors);
  }

  long getByteCount() {
    return plans.getByteCount() + arena.getByteCount() + tileTable.getByteCount();
  }

  long getFreeByteCount() {
    return plans.getFreeByteCount() + arena.getFreeByteCount();
  }

  boolean isOwnZone(int zone) {
    return config.shardMap().getPartition(zone) == config.shard();
  }

  /** Returns the area of {@code mask} in one bucket, within the layers and [startSlot, endSlot). */
  Area createArea(
      long tile, int band, long period, long mask, long layerMask, long startSlot, long endSlot) {
    return areaBuilder
        .startArea(tile, band, period)
        .addResources(mask, layerMask, startSlot, endSlot)
        .buildArea();
  }

  /** Adds all constraints of a stored plan. */
  void addConstraints(int handle, List<TileConstraint> constraints) {
    for (TileConstraint constraint : constraints) {
      addConstraint(constraint.withHandle(handle), constraints.size());
    }
  }

  /** Adds one of the {@code constraintCount} tile constraints of a plan. */
  void addConstraint(TileConstraint constraint, int constraintCount) {
    boolean isMarked =
        constraintCount <= MAX_MARKED_CONSTRAINT_COUNT && reservations.markConstraint(constraint);
    tileTable.addConstraint(constraint, isMarked);
  }

  /** Removes a plan's constraints, and lets the next scans drop its entries. */
  void removePlan(int handle) {
    plans.setFlag(handle, PlanTable.Flag.REMOVED);
    quotas.removeFootprint(handle);
    tileTable.removeConstraints(handle);
  }
}
