package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.AreaBuilder;
import com.nightjar.skyway.engine.index.LayerSlots;
import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/** The capacity caps or the noise caps of the evaluated plan, by tile. */
final class OwnCaps {
  private static final OwnCaps NONE = new OwnCaps(Rule.CAPACITY, List.of());

  private final Rule rule;
  private final long[] sortedTiles;
  private final List<List<TileConstraint>> capsByTileIndex = new ArrayList<>();
  private long startSlot = Long.MAX_VALUE;
  private long endSlot = Long.MIN_VALUE;

  private OwnCaps(Rule rule, List<TileConstraint> sortedCaps) {
    this.rule = rule;
    long[] tiles = new long[sortedCaps.size()];
    for (TileConstraint cap : sortedCaps) {
      if (capsByTileIndex.isEmpty() || tiles[capsByTileIndex.size() - 1] != cap.tile()) {
        tiles[capsByTileIndex.size()] = cap.tile();
        capsByTileIndex.add(new ArrayList<>(1));
      }
      capsByTileIndex.getLast().add(cap);
      startSlot = Math.min(startSlot, cap.startSlot());
      endSlot = Math.max(endSlot, cap.endSlot());
    }
    sortedTiles = Arrays.copyOf(tiles, capsByTileIndex.size());
  }

  /** A freeze limits only later plans, so that rule has no caps. */
  static OwnCaps collectCaps(TileFootprint footprint, Rule rule) {
    if (footprint.constraints().isEmpty() || rule == Rule.FREEZE) {
      return NONE;
    }
    List<TileConstraint> caps = new ArrayList<>(footprint.constraints());
    caps.removeIf(cap -> cap.rule() != rule);
    caps.sort(Comparator.comparingLong(TileConstraint::tile));
    return new OwnCaps(rule, caps);
  }

  /** Returns the occupied periods under the caps from {@code firstSlot} on, rising. */
  long[] listPeriods(ReservationIndex reservations, long firstSlot) {
    long slot = Math.max(firstSlot, startSlot);
    return slot < endSlot ? reservations.listPeriods(slot, endSlot) : new long[0];
  }

  int getTileCount() {
    return sortedTiles.length;
  }

  void addCaps(long tile, List<TileConstraint> output) {
    int tileIndex = Arrays.binarySearch(sortedTiles, tile);
    if (tileIndex >= 0) {
      output.addAll(capsByTileIndex.get(tileIndex));
    }
  }

  /** Visits the capped part of each bucket in {@code period} whose bounds do not meet the caps. */
  void visitAreas(
      ResourceIndex resources, long period, BiConsumer<Area, List<TileConstraint>> visitor) {
    resources.reservations.visitBuckets(
        period,
        sortedTiles,
        (tile, band) -> {
          List<TileConstraint> caps = capsByTileIndex.get(Arrays.binarySearch(sortedTiles, tile));
          long maxLoad =
              rule == Rule.CAPACITY
                  ? resources.reservations.getMaxUnits(tile, band, period)
                  : resources.reservations.getMaxEnergy(tile, period);
          AreaBuilder builder = resources.areaBuilder.startArea(tile, band, period);
          for (TileConstraint cap : caps) {
            if (cap.limit() < maxLoad) {
              // One layer names a cell for the noise guard, which reads all of them.
              long layerMask =
                  rule == Rule.CAPACITY ? cap.layerMask() : 1L << LayerSlots.getLayer(band, 0);
              builder.addResources(cap.mask(), layerMask, cap.startSlot(), cap.endSlot());
            }
          }
          Area area = builder.buildArea();
          if (area.getLaneCount() > 0) {
            visitor.accept(area, caps);
          }
        });
  }
}
