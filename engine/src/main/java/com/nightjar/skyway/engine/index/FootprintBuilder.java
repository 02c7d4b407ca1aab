package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/** Converts encoded plans to the footprints of one shard. It reuses its buffers. */
public final class FootprintBuilder {
  /** Up to this many areas, a linear search is faster than a hash lookup. */
  private static final int MAX_LINEAR_SEARCH_COUNT = 32;

  private record BucketKey(long tile, int layer, long period) {}

  /** Collects the masks of one reservation by tile, and then adds them to the areas. */
  private final class ReservationCollector implements PlanCodec.ReservationVisitor {
    /** Pairs of a tile and its mask. */
    private long[] words = new long[16];

    private int wordCount;

    @Override
    public void visitCell(long cell) {
      long tile = tiles.getTile(cell);
      if (wordCount == 0 || words[wordCount - 2] != tile) {
        if (wordCount == words.length) {
          words = Arrays.copyOf(words, 2 * wordCount);
        }
        words[wordCount++] = tile;
        words[wordCount++] = 0;
      }
      words[wordCount - 1] |= tiles.getCellBit(cell);
    }

    @Override
    public void finishReservation(long layerMask, Window window) {
      long startSlot = airspace.getStartSlot(window);
      long endSlot = airspace.getEndSlot(window);
      for (int index = 0; index < wordCount; index += 2) {
        addResources(words[index], words[index + 1], layerMask, startSlot, endSlot);
      }
      wordCount = 0;
    }
  }

  private final ReservationCollector reservationCollector = new ReservationCollector();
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
    Plan plan = PlanCodec.decodePlan(encodedPlan.content(), reservationCollector);
    addCorridorAreas();
    if (shardMap.shardCount() > 1) {
      areas.removeIf(area -> shardMap.getShard(tiles.getZone(area.getTile())) != shard);
    }
    List<TileConstraint> constraints = plan.constraints().isEmpty() ? List.of() : new ArrayList<>();
    for (Constraint constraint : plan.constraints()) {
      addConstraint(constraint, handle, constraints);
    }

    return new TileFootprint(
        plan.units(),
        plan.noiseDb(),
        plan.isEmergency(),
        new ArrayList<>(areas),
        constraints,
        plan.replaces());
  }

  private void addResources(long tile, long mask, long layerMask, long startSlot, long endSlot) {
    for (long period = Tiles.getPeriod(startSlot); Tiles.getStartSlot(period) < endSlot; period++) {
      int slotMask = Tiles.getSlotMask(period, startSlot, endSlot);
      for (long rest = layerMask; rest != 0; rest &= rest - 1) {
        getOrCreateArea(tile, Long.numberOfTrailingZeros(rest), period)
            .addResources(slotMask, mask);
      }
    }
  }

  /** Adds the corridors that contain reserved cells, which may be another shard's. */
  private void addCorridorAreas() {
    for (int index = 0, cellAreaCount = areas.size(); index < cellAreaCount; index++) {
      Area area = areas.get(index);
      for (Tile.CorridorCells corridor :
          tileTable.getTile(area.getTile()).listCorridors(area.getUnionMask())) {
        int slotMask = 0;
        for (int slotOffset = 0; slotOffset < Tiles.PERIOD_SLOT_COUNT; slotOffset++) {
          slotMask |= (area.getMask(slotOffset) & corridor.mask()) == 0 ? 0 : 1 << slotOffset;
        }
        if (slotMask != 0) {
          getOrCreateArea(corridor.corridorTile(), 0, area.getPeriod())
              .addResources(slotMask, corridor.corridorBit());
        }
      }
    }
  }

  private Area getOrCreateArea(long tile, int layer, long period) {
    for (int index = Math.min(areas.size(), MAX_LINEAR_SEARCH_COUNT) - 1; index >= 0; index--) {
      Area area = areas.get(index);
      if (area.getTile() == tile && area.getPeriod() == period && area.getLayer() == layer) {
        return area;
      }
    }
    Area area = new Area(tile, layer, period, Zones.getCoarseZone(tiles.getZone(tile)));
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
