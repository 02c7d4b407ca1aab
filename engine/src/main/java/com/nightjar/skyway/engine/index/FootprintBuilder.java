package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/** Converts encoded plans to the footprints of one shard. It reuses its buffers. */
public final class FootprintBuilder {
  /** Up to this many areas, a linear search is faster than a hash lookup. */
  private static final int MAX_LINEAR_SEARCH_COUNT = 32;

  private record BucketKey(long tile, int layer, long period) {}

  private final Airspace airspace;
  private final ShardMap shardMap;
  private final int shard;
  private final Tiles tiles;
  private final TileTable tileTable;
  private final List<Area> areas = new ArrayList<>();
  private Map<BucketKey, Area> laterAreas = new HashMap<>();

  public FootprintBuilder(
      Airspace airspace, ShardMap shardMap, int shard, Tiles tiles, TileTable tileTable) {
    this.airspace = airspace;
    this.shardMap = shardMap;
    this.shard = shard;
    this.tiles = tiles;
    this.tileTable = tileTable;
  }

  /** Returns the footprint of {@code encodedPlan}, whose constraints name {@code handle}. */
  public TileFootprint buildFootprint(EncodedPlan encodedPlan, int handle) {
    areas.clear();
    if (!laterAreas.isEmpty()) {
      laterAreas = new HashMap<>();
    }
    Plan plan = encodedPlan.decodePlan();
    plan.reservations().forEach(this::addReservation);
    List<TileConstraint> constraints = plan.constraints().isEmpty() ? List.of() : new ArrayList<>();
    for (Constraint constraint : plan.constraints()) {
      addConstraint(constraint, handle, constraints);
    }
    Window window = plan.findEnclosingWindow();
    return new TileFootprint(
        plan.units(),
        plan.noiseDb(),
        plan.isEmergency(),
        new ArrayList<>(areas),
        constraints,
        plan.replaces(),
        window == null ? 0 : window.getEndSeconds());
  }

  private void addReservation(Reservation reservation) {
    long startSlot = airspace.getStartSlot(reservation.window());
    long endSlot = airspace.getEndSlot(reservation.window());
    CellSet cells = reservation.cells();
    for (int index = 0; index < cells.size(); ) {
      long tile = tiles.getTile(cells.getCell(index));
      long mask = 0;
      for (; index < cells.size() && tiles.getTile(cells.getCell(index)) == tile; index++) {
        mask |= tiles.getCellBit(cells.getCell(index));
      }
      addResources(tile, mask, reservation.layerMask(), startSlot, endSlot);
      for (long rest = mask & tileTable.getTile(tile).getCorridorCellMask();
          rest != 0;
          rest &= rest - 1) {
        for (Airspace.CorridorIndex corridor : airspace.listCorridors(tiles.getCell(tile, rest))) {
          int corridorIndex = corridor.corridorIndex();
          long corridorTile =
              Tiles.getCorridorTile(corridor.networkIndex(), corridorIndex / Long.SIZE);
          addResources(corridorTile, 1L << (corridorIndex % Long.SIZE), 1, startSlot, endSlot);
        }
      }
    }
  }

  private void addResources(long tile, long mask, long layerMask, long startSlot, long endSlot) {
    int zone = tiles.getZone(tile);
    if (shardMap.getShard(zone) != shard) {
      return;
    }
    for (long period = Tiles.getPeriod(startSlot); Tiles.getStartSlot(period) < endSlot; period++) {
      int slotMask = Tiles.getSlotMask(period, startSlot, endSlot);
      for (long rest = layerMask; rest != 0; rest &= rest - 1) {
        getOrCreateArea(tile, Long.numberOfTrailingZeros(rest), period, zone)
            .addResources(slotMask, mask);
      }
    }
  }

  private Area getOrCreateArea(long tile, int layer, long period, int zone) {
    for (int index = Math.min(areas.size(), MAX_LINEAR_SEARCH_COUNT) - 1; index >= 0; index--) {
      Area area = areas.get(index);
      if (area.getTile() == tile && area.getPeriod() == period && area.getLayer() == layer) {
        return area;
      }
    }
    Area area = new Area(tile, layer, period, Zones.getCoarseZone(zone));
    if (areas.size() >= MAX_LINEAR_SEARCH_COUNT) {
      Area existing = laterAreas.putIfAbsent(new BucketKey(tile, layer, period), area);
      if (existing != null) {
        return existing;
      }
    }
    areas.add(area);
    return area;
  }

  private void addConstraint(Constraint constraint, int handle, List<TileConstraint> output) {
    CorridorClause clause = null;
    Long2LongHashMap maskByTile;
    switch (constraint) {
      case Constraint.CellConstraint cellConstraint ->
          maskByTile = tiles.groupCells(cellConstraint.cells());
      case Constraint.CorridorConstraint corridor -> {
        clause = CorridorClause.of(corridor, airspace);
        maskByTile = groupCorridors(clause);
      }
    }
    for (Map.Entry<Long, Long> entry : maskByTile.entrySet()) {
      int zone = tiles.getZone(entry.getKey());
      if (shardMap.getShard(zone) == shard) {
        output.add(
            new TileConstraint(
                handle,
                getRule(constraint),
                entry.getKey(),
                Zones.getCoarseZone(zone),
                entry.getValue(),
                constraint instanceof Constraint.CapacityCap cap ? cap.layerMask() : -1L,
                airspace.getStartSlot(constraint.window()),
                airspace.getEndSlot(constraint.window()),
                getLimit(constraint),
                clause));
        clause = null;
      }
    }
  }

  private static Long2LongHashMap groupCorridors(CorridorClause clause) {
    Long2LongHashMap maskByTile = new Long2LongHashMap(0);
    long[] words = clause.corridors().toLongArray();
    for (int index = 0; index < words.length; index++) {
      if (words[index] != 0) {
        maskByTile.put(Tiles.getCorridorTile(clause.networkIndex(), index), words[index]);
      }
    }
    return maskByTile;
  }

  private static Rule getRule(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CapacityCap _ -> Rule.CAPACITY;
      case Constraint.NoiseCap _ -> Rule.NOISE;
      case Constraint.Freeze _ -> Rule.FREEZE;
      case Constraint.CorridorConstraint _ -> Rule.CORRIDOR;
    };
  }

  private static long getLimit(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CapacityCap cap -> cap.limit();
      case Constraint.NoiseCap cap -> Noise.getEnergy(cap.limitDb());
      case Constraint.Freeze _, Constraint.CorridorConstraint _ -> 0;
    };
  }
}
