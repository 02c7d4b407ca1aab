package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.LoadCounters;
import com.nightjar.skyway.engine.index.ReservationIndex;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.RuleChange;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Long2LongHashMap;

/** Finds where the indexed plans, active or not, would break the rules of a change. */
final class OverloadFinder {
  /** One tile and band of a period. */
  record Bucket(long tile, int band, long period) {}

  /** The lanes of one cell and band in which all indexed plans together exceed the new capacity. */
  record Overload(long tile, long bit, int band, long lanes) {}

  private final ResourceIndex resources;
  private final ChangeLog changes;
  private final RuleChange change;

  private final Long2LongHashMap maskByTile;
  private final long[] sortedTiles;

  /** Every lower change must be decided before the first search. */
  OverloadFinder(ResourceIndex resources, ChangeLog changes, RuleChange change) {
    this.resources = resources;
    this.changes = changes;
    this.change = change;

    maskByTile = resources.tiles.groupCells(change.getCells());
    sortedTiles = maskByTile.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** Returns the buckets of {@code period} in which a capacity may fall. */
  List<Bucket> listBuckets(long period) {
    List<Bucket> buckets = new ArrayList<>();
    ReservationIndex.BucketVisitor visitor =
        (tile, band) -> buckets.add(new Bucket(tile, band, period));
    if (change.lowersDefault(changes.getRules())) {
      resources.reservations.visitCellBuckets(period, visitor);
    } else {
      resources.reservations.visitBuckets(period, sortedTiles, visitor);
    }
    return buckets;
  }

  void addOverloads(Bucket bucket, List<Overload> overloads) {
    long tile = bucket.tile();
    Long defaultCapacity = change.getEdit().defaultCapacity();
    long mask =
        defaultCapacity != null
                && resources.reservations.getMaxUnits(tile, bucket.band(), bucket.period())
                    > defaultCapacity
            ? resources.tiles.getAllCellsMask()
            : maskByTile.get(tile);
    if (mask == 0) {
      return;
    }
    long startSlot = Math.max(change.getStartSlot(), Tiles.getStartSlot(bucket.period()));
    long endSlot = Tiles.getStartSlot(bucket.period() + 1);
    Area area =
        resources.createArea(tile, bucket.band(), bucket.period(), mask, -1L, startSlot, endSlot);
    LoadCounters counters = resources.reservations.readCounters(area);
    for (long rest = counters.findUsedResources(mask, area.getLanes());
        rest != 0;
        rest &= rest - 1) {
      long capacity = Long.MAX_VALUE;
      for (long slot = startSlot;
          slot < endSlot;
          slot = changes.getRules().findNextStartSlot(slot)) {
        capacity = Math.min(capacity, getLoweredCapacity(tile, rest, slot));
      }
      long lanes = counters.findLanesAbove(rest, capacity) & area.getLanes();
      if (lanes != 0) {
        overloads.add(new Overload(tile, Long.lowestOneBit(rest), bucket.band(), lanes));
      }
    }
  }

  /** The active plans fit the old capacity, so only a lower one is a limit. */
  long getLoweredCapacity(long tile, long mask, long slot) {
    AirspaceRules rules = changes.getRules();
    long cell = resources.tiles.getCell(tile, mask);
    long capacity = change.getNewCapacity(rules, cell, slot);
    return capacity < rules.getCapacity(cell, slot, change.getPosition())
        ? capacity
        : Long.MAX_VALUE;
  }

  /** Visits the addresses of the clauses that name {@code corridor} after the change retires it. */
  void visitRetiredClauses(Airspace.CorridorIndex corridor, IntConsumer visitor) {
    resources
        .tileTable
        .getClauses()
        .visitAddresses(
            Tiles.getCorridorTile(corridor.networkIndex(), corridor.corridorIndex()),
            Tiles.getCorridorBit(corridor.corridorIndex()),
            change.getStartSlot(),
            resources.airspace.getEndSlot(Window.OPEN_END_SECONDS),
            visitor);
  }
}
