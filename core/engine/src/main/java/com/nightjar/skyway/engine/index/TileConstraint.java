package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Rule;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of one constraint that lies in one tile, over the slots [startSlot, endSlot).
 *
 * @param handle the plan's row in the {@link PlanTable}
 * @param index the constraint's index in its plan
 * @param rule the rule that reads the constraint
 * @param limit the highest allowed units or noise energy; 0 for a freeze
 * @param clause for a corridor constraint, the whole clause; the tile then only names its network
 * @param schedule which of the slots the constraint covers, or null for all
 * @param permits those of a freeze, and otherwise {@link Permits#NONE}
 */
public record TileConstraint(
    int handle,
    int index,
    Rule rule,
    long tile,
    long mask,
    long layerMask,
    long startSlot,
    long endSlot,
    long limit,
    @Nullable Clause clause,
    @Nullable SlotSchedule schedule,
    Permits permits) {

  public boolean containsSlot(long slot) {
    return overlapsSlots(slot, slot + 1);
  }

  /** Returns whether the constraint covers one of the slots [firstSlot, limitSlot). */
  boolean overlapsSlots(long firstSlot, long limitSlot) {
    long start = Math.max(startSlot, firstSlot);
    long end = Math.min(endSlot, limitSlot);
    return start < end && (schedule == null || schedule.overlapsSlots(start, end));
  }

  /** Visits the tiles of the cells or corridors, with their masks. A tile may recur. */
  void visitTiles(LongLongConsumer visitor) {
    if (clause == null) {
      visitor.accept(tile, mask);
      return;
    }
    int[] corridors = clause.corridors();
    long corridorMask = 0;
    for (int index = 0; index < corridors.length; index++) {
      corridorMask |= Tiles.getCorridorBit(corridors[index]);
      if (isLastOfTile(corridors, index)) {
        visitor.accept(
            Tiles.getCorridorTile(Tiles.getNetworkIndex(tile), corridors[index]), corridorMask);
        corridorMask = 0;
      }
    }
  }

  /** Returns the number of visits in {@link #visitTiles}. */
  int countTiles() {
    int tileCount = clause == null ? 1 : 0;
    for (int index = 0; clause != null && index < clause.corridors().length; index++) {
      tileCount += isLastOfTile(clause.corridors(), index) ? 1 : 0;
    }
    return tileCount;
  }

  private static boolean isLastOfTile(int[] corridors, int index) {
    return index + 1 == corridors.length
        || Tiles.getCorridorTile(0, corridors[index])
            != Tiles.getCorridorTile(0, corridors[index + 1]);
  }

  /** Returns the lanes of a bucket to which the constraint applies. */
  public long getLanes(int band, long period) {
    int slotMask = Tiles.getSlotMask(period, startSlot, endSlot);
    for (int rest = schedule == null ? 0 : slotMask; rest != 0; rest &= rest - 1) {
      if (!containsSlot(Tiles.getStartSlot(period) + Integer.numberOfTrailingZeros(rest))) {
        slotMask &= ~Integer.lowestOneBit(rest);
      }
    }
    return LayerSlots.createLaneSet(LayerSlots.getBandLayers(band, layerMask), slotMask);
  }

  /** Returns the resources to which the constraint applies in one slot and layer. */
  public long getMask(long slot, int layer) {
    return containsSlot(slot) && (layerMask >>> layer & 1) != 0 ? mask : 0;
  }
}
