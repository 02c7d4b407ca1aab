package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.ZoneDays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Converts encoded plans to the footprints of one shard. It reuses its buffers. */
public final class FootprintBuilder {

  /** Bounds the memory of a waiting attempt. A store decodes a plan that has more. */
  private static final int MAX_ZONE_DAY_COUNT = 32;

  /** Bounds the search for the zone days of a large plan. */
  private static final int MAX_SEARCHED_GROUP_COUNT = 256;

  private final CellGroups groups = new CellGroups();
  private final long[] zoneDays = new long[MAX_ZONE_DAY_COUNT];
  private final LongConsumer zoneDayCollector = this::addZoneDay;
  private final Airspace airspace;
  private final ShardMap shardMap;
  private final int shard;
  private final Tiles tiles;
  private final CorridorTable corridors;
  private final CorridorTable.CorridorVisitor corridorCollector = this::addCorridor;
  private final AreaBuilder builder;
  private int lastZone = -1;
  private boolean isLastZoneOwn;
  private boolean mayHaveForeignZone;
  private boolean mayHaveNetworkZone;
  private boolean hasRules;
  private int zoneDayCount;

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  public FootprintBuilder(
      Airspace airspace, ShardMap shardMap, int shard, Tiles tiles, CorridorTable corridors) {
    this.airspace = airspace;
    this.shardMap = shardMap;
    this.shard = shard;
    this.tiles = tiles;
    this.corridors = corridors;
    builder = new AreaBuilder();
  }

  /** Returns a builder that shares only immutable state, so that another thread can use it. */
  public FootprintBuilder copyBuilder() {
    return new FootprintBuilder(airspace, shardMap, shard, tiles, corridors);
  }

  /** Lets the next footprints overwrite the areas of all earlier ones. */
  public void recycleBuffer() {
    builder.recycleBuffer();
  }

  /** Returns the footprint of {@code encodedPlan}, whose constraints name {@code handle}. */
  public TileFootprint buildFootprint(EncodedPlan encodedPlan, int handle) {
    return buildFootprint(encodedPlan, handle, true, true);
  }

  /**
   * Saves the corridor lookups unless the plan may have a network zone in this partition, and the
   * zone lookups unless it may have a zone in another.
   */
  public TileFootprint buildFootprint(
      EncodedPlan encodedPlan, int handle, boolean hasNetworkZone, boolean hasForeignZone) {
    mayHaveForeignZone = hasForeignZone;
    mayHaveNetworkZone = hasNetworkZone;
    PlanCodec.Effects plan = PlanCodec.decodeEffects(encodedPlan.content(), groups);
    hasRules = !plan.constraints().isEmpty() || encodedPlan.id().isChange();
    for (int index = 0, group = 0; index < groups.getReservationCount(); index++) {
      addReservation(index, group);
      group = groups.getEndGroup(index);
    }
    if (hasNetworkZone) {
      addCorridors();
    }
    List<Area> areas = new ArrayList<>(builder.getAreaCount());
    for (int index = 0; index < builder.getAreaCount(); index++) {
      Area area = builder.finishArea(index);
      if (!hasNetworkZone || isOwnTile(area.getTile())) {
        areas.add(area);
      }
    }
    builder.clearAreas();
    List<TileConstraint> constraints = plan.constraints().isEmpty() ? List.of() : new ArrayList<>();
    for (int index = 0; index < plan.constraints().size(); index++) {
      addConstraint(plan.constraints().get(index), handle, index, constraints);
    }

    int noiseDb = plan.options().getCountedNoiseDb(plan.noiseDb(), plan.isEmergency(), airspace);
    return new TileFootprint(
        plan.units(),
        noiseDb,
        plan.isEmergency(),
        areas,
        constraints,
        plan.replaces(),
        plan.options(),
        encodedPlan.content());
  }

  /**
   * Returns the {@link ZoneDays} of the last footprint's plan, in all partitions. Returns null if
   * that plan has a constraint, changes the configuration or is large.
   */
  public long @Nullable [] listZoneDays() {
    if (hasRules || groups.getGroupCount() > MAX_SEARCHED_GROUP_COUNT) {
      return null;
    }
    zoneDayCount = 0;
    ZoneDays.visitZoneDays(groups, zoneDayCollector);
    return zoneDayCount > MAX_ZONE_DAY_COUNT ? null : Arrays.copyOf(zoneDays, zoneDayCount);
  }

  private void addZoneDay(long zoneDay) {
    zoneDays[zoneDayCount++ % MAX_ZONE_DAY_COUNT] = zoneDay;
  }

  private boolean isOwnTile(long tile) {
    if (!mayHaveForeignZone) {
      return true;
    }
    int zone = tiles.getZone(tile);
    if (zone != lastZone) {
      lastZone = zone;
      isLastZoneOwn = shardMap.getPartition(zone) == shard;
    }
    return isLastZoneOwn;
  }

  /** Another partition's cells can lie in corridors of this one. */
  private boolean isNeededTile(long tile) {
    return isOwnTile(tile) || (mayHaveNetworkZone && corridors.mayHaveRow(tile));
  }

  /** Adds a reservation of {@link #groups}. */
  private void addReservation(int index, int firstGroup) {
    long slot = airspace.getStartSlot(groups.getStartSeconds(index));
    long endSlot = airspace.getEndSlot(groups.getEndSeconds(index));
    long layerMask = groups.getLayerMask(index);
    int endGroup = groups.getEndGroup(index);
    int band = LayerSlots.getBand(Long.numberOfTrailingZeros(layerMask));
    long period = Tiles.getPeriod(slot);
    // Most reservations have one shape of box, and entering the loops costs more than their boxes.
    if (period != Tiles.getPeriod(endSlot - 1)
        || slot >= endSlot
        || layerMask == 0
        || (layerMask & ~LayerSlots.getLayerMask(band)) != 0
        || !tiles.hasFullTiles()) {
      for (int group = firstGroup; group < endGroup; group++) {
        addGroup(group, layerMask, slot, endSlot);
      }
      return;
    }
    long shape =
        Boxes.createBox(
            0,
            LayerSlots.getBandLayers(band, layerMask),
            Tiles.getSlotOffset(slot),
            Tiles.getSlotOffset(endSlot - 1));
    int group = firstGroup;
    do {
      long tile = groups.getPrefix(group);
      if (isNeededTile(tile)) {
        builder.addBox(tile, band, period, shape | Tiles.getGroupMask(groups.getMask(group)));
      }
    } while (++group != endGroup);
  }

  private void addGroup(int group, long layerMask, long startSlot, long endSlot) {
    long prefix = groups.getPrefix(group);
    if (tiles.hasFullTiles()) {
      if (isNeededTile(prefix)) {
        addCells(prefix, Tiles.getGroupMask(groups.getMask(group)), layerMask, startSlot, endSlot);
      }
      return;
    }
    for (long rest = groups.getMask(group); rest != 0; rest &= rest - 1) {
      long path = prefix << CellGroups.GROUP_BITS | Long.numberOfTrailingZeros(rest);
      if (isNeededTile(tiles.getPathTile(path))) {
        addCells(tiles.getPathTile(path), tiles.getPathBit(path), layerMask, startSlot, endSlot);
      }
    }
  }

  private void addCells(long tile, long mask, long layerMask, long startSlot, long endSlot) {
    for (long slot = startSlot; slot < endSlot; ) {
      int startOffset = Tiles.getSlotOffset(slot);
      int slotCount = (int) Math.min(endSlot - slot, Tiles.PERIOD_SLOT_COUNT - startOffset);
      for (long layers = layerMask; layers != 0; ) {
        int band = LayerSlots.getBand(Long.numberOfTrailingZeros(layers));
        builder.addBox(
            tile,
            band,
            Tiles.getPeriod(slot),
            Boxes.createBox(
                mask,
                LayerSlots.getBandLayers(band, layers),
                startOffset,
                startOffset + slotCount - 1));
        layers &= ~LayerSlots.getLayerMask(band);
      }
      slot += slotCount;
    }
  }

  /** Adds the corridors that contain the builder's cells, which may be another partition's. */
  private void addCorridors() {
    int areaCount = builder.getAreaCount();
    long sum = 0;
    for (int index = 0; index < areaCount; index++) {
      sum += corridors.prefetchTile(builder.finishArea(index).getTile());
    }
    prefetchSum = sum;
    for (int index = 0; index < areaCount; index++) {
      corridors.visitCorridors(builder.finishArea(index), corridorCollector);
    }
  }

  private void addCorridor(Area area, long cellMask, long corridorTile, long corridorBit) {
    long lanes = 0;
    for (int index = 0; index < area.getBoxCount(); index++) {
      long box = area.getBox(index);
      lanes |= Boxes.getLanes(box) & -Long.signum(box & cellMask);
    }
    // A corridor has only the first layer, whose lanes are the slot offsets.
    for (int rest = LayerSlots.getSlotMask(lanes); rest != 0; rest &= rest + (rest & -rest)) {
      int firstLane = Integer.numberOfTrailingZeros(rest);
      int laneCount = Integer.numberOfTrailingZeros(~(rest >>> firstLane));
      builder.addBox(
          corridorTile,
          0,
          area.getPeriod(),
          Boxes.createLaneBox(corridorBit, firstLane, laneCount));
    }
  }

  private void addConstraint(
      Constraint constraint, int handle, int constraintIndex, List<TileConstraint> output) {
    Clause clause = null;
    Map<Long, Long> maskByTile;
    switch (constraint) {
      case Constraint.CellConstraint cellConstraint ->
          maskByTile = tiles.groupCells(cellConstraint.cells());
      case Constraint.CorridorConstraint corridor -> {
        int[] indexes = new int[corridor.corridors().size()];
        int networkIndex = 0;
        for (int index = 0; index < indexes.length; index++) {
          Airspace.CorridorIndex member =
              corridors.getCorridor(corridor.corridors().get(index), airspace);
          indexes[index] = member.corridorIndex();
          networkIndex = member.networkIndex();
        }
        clause = new Clause(indexes, corridor.isClosure(), corridor.atLeast());
        maskByTile = Map.of(Tiles.getCorridorTile(networkIndex, 0), -1L);
      }
    }
    SlotSchedule slotSchedule = SlotSchedule.findSchedule(constraint, airspace);
    for (Map.Entry<Long, Long> entry : maskByTile.entrySet()) {
      if (isOwnTile(entry.getKey())) {
        output.add(
            new TileConstraint(
                handle,
                constraintIndex,
                getRule(constraint),
                entry.getKey(),
                entry.getValue(),
                getLayerMask(constraint),
                airspace.getStartSlot(constraint.window()),
                airspace.getEndSlot(constraint.window()),
                getLimit(constraint),
                clause,
                slotSchedule,
                Closures.getPermits(constraint)));
      }
    }
  }

  private static Rule getRule(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CapacityCap _ -> Rule.CAPACITY;
      case Constraint.NoiseCap _ -> Rule.NOISE;
      case Constraint.Freeze _ -> Rule.FREEZE;
      case Constraint.CorridorConstraint _ -> Rule.CORRIDOR;
    };
  }

  private static long getLayerMask(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CapacityCap cap -> cap.layerMask();
      case Constraint.Freeze freeze -> freeze.layerMask();
      case Constraint.NoiseCap _, Constraint.CorridorConstraint _ -> -1L;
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
