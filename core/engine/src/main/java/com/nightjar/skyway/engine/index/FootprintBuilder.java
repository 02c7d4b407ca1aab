package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.ShardMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Converts encoded plans to the footprints of one shard. It reuses its buffers. */
public final class FootprintBuilder {

  /** Collects the masks of one reservation by tile, and then adds them to the areas. */
  private final class ReservationCollector implements PlanCodec.ReservationVisitor {

    /** Pairs of a tile and its mask. */
    private long[] words = new long[16];

    private int wordCount;

    /** Whether other partitions' cells can lie in corridors of this one. */
    private boolean mayHaveCorridors;

    @Override
    public void visitCells(long prefix, long mask) {
      if (tiles.hasFullTiles()) {
        addTile(prefix, Tiles.getGroupMask(mask));
        return;
      }
      for (long rest = mask; rest != 0; rest &= rest - 1) {
        long path = prefix << GROUP_BITS | Long.numberOfTrailingZeros(rest);
        addTile(tiles.getPathTile(path), tiles.getPathBit(path));
      }
    }

    private void addTile(long tile, long mask) {
      if (!isOwnTile(tile) && !(mayHaveCorridors && corridors.hasCorridor(tile, mask))) {
        return;
      }
      if (wordCount == words.length) {
        words = Arrays.copyOf(words, 2 * wordCount);
      }
      words[wordCount++] = tile;
      words[wordCount++] = mask;
    }

    @Override
    public void finishReservation(long layerMask, long startSeconds, long endSeconds) {
      long endSlot = airspace.getEndSlot(endSeconds);
      long slot = airspace.getStartSlot(startSeconds);
      while (slot < endSlot && wordCount > 0) {
        int startOffset = Tiles.getSlotOffset(slot);
        int slotCount = (int) Math.min(endSlot - slot, Tiles.PERIOD_SLOT_COUNT - startOffset);
        for (long layers = layerMask; layers != 0; ) {
          int band = LayerSlots.getBand(Long.numberOfTrailingZeros(layers));
          long emptyBox =
              Boxes.createBox(
                  0,
                  LayerSlots.getBandLayers(band, layers),
                  startOffset,
                  startOffset + slotCount - 1);
          addTiles(band, Tiles.getPeriod(slot), emptyBox);
          layers &= ~LayerSlots.getLayerMask(band);
        }
        slot += slotCount;
      }
      wordCount = 0;
    }

    private void addTiles(int band, long period, long emptyBox) {
      int index = 0;
      // The compiler would unroll a counted loop, which costs more than one or two iterations do.
      do {
        builder.startArea(words[index], band, period).addBox(emptyBox | words[index + 1]);
        index += 2;
      } while (index != wordCount);
    }
  }

  private final ReservationCollector reservationCollector = new ReservationCollector();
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
    reservationCollector.mayHaveCorridors = hasNetworkZone;
    PlanCodec.Effects plan = PlanCodec.decodeEffects(encodedPlan.content(), reservationCollector);
    List<Area> areas = new ArrayList<>(builder.getAreaCount() + (hasNetworkZone ? 2 : 0));
    builder.buildAreas(areas);
    if (hasNetworkZone) {
      addCorridors(areas);
      areas.removeIf(area -> !isOwnTile(area.getTile()));
    }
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
        plan.options());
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

  /** Adds the corridors that contain cells of {@code areas}, which may be another shard's. */
  private void addCorridors(List<Area> areas) {
    for (int index = 0; index < areas.size(); index++) {
      corridors.visitCorridors(areas.get(index), corridorCollector);
    }
    builder.buildAreas(areas);
  }

  private void addCorridor(Area area, long cellMask, long corridorTile, long corridorBit) {
    long lanes = 0;
    for (int index = 0; index < area.getBoxCount(); index++) {
      long box = area.getBox(index);
      lanes |= Boxes.getLanes(box) & -Long.signum(box & cellMask);
    }
    builder.startArea(corridorTile, 0, area.getPeriod());
    // A corridor has only the first layer, whose lanes are the slot offsets.
    for (int rest = LayerSlots.getSlotMask(lanes); rest != 0; rest &= rest + (rest & -rest)) {
      int firstLane = Integer.numberOfTrailingZeros(rest);
      int laneCount = Integer.numberOfTrailingZeros(~(rest >>> firstLane));
      builder.addBox(Boxes.createLaneBox(corridorBit, firstLane, laneCount));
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
                slotSchedule));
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
