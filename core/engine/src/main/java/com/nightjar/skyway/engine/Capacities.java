package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.CapacityTable;
import com.nightjar.skyway.engine.index.TileTable;
import com.nightjar.skyway.engine.index.Tiles;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The capacities just below a position, as far as they are known now. A cell is the lowest bit of a
 * mask. Usually the tile table has them; near a change they are looked up cell by cell.
 */
final class Capacities {
  private final Tiles tiles;
  private final TileTable tileTable;
  private final ChangeLog changes;

  Capacities(Tiles tiles, TileTable tileTable, ChangeLog changes) {
    this.tiles = tiles;
    this.tileTable = tileTable;
    this.changes = changes;
  }

  /** Returns the capacity under the admitted changes. It is final unless there is a blocker. */
  long getCapacity(long tile, long mask, long slot, long endPosition) {
    if (changes.isTableExact(slot, endPosition)) {
      CapacityTable table = tileTable.getCapacities();
      return table.getCapacity(table.findOffset(tile), mask);
    }
    return changes.getRules().getCapacity(tiles.getCell(tile, mask), slot, endPosition);
  }

  /** Returns an undecided change to wait for, if {@link #getCapacity} is not final. */
  @Nullable TrackedAttempt findBlocker(long tile, long mask, long slot, long endPosition) {
    if (changes.listPendingRuleChanges().isEmpty()
        || getBound(tile, mask, slot, endPosition, Math::min)
            == getBound(tile, mask, slot, endPosition, Math::max)) {
      return null;
    }
    return changes.findFirstPendingAttempt();
  }

  /**
   * Returns a lower bound on the capacities of all cells of {@code mask} in the slots of {@code
   * area}, whatever the undecided changes come to.
   */
  long getMinCapacity(Area area, long mask, long endPosition) {
    long minCapacity = Long.MAX_VALUE;
    long endSlot = area.getEndSlot();
    for (long slot = area.getStartSlot(); slot < endSlot; ) {
      // Of the slots with equal admitted rules, the last is reached by the most undecided changes.
      slot = Math.min(endSlot, changes.getRules().findNextStartSlot(slot));
      for (long rest = mask; rest != 0; rest &= rest - 1) {
        minCapacity =
            Math.min(minCapacity, getBound(area.getTile(), rest, slot - 1, endPosition, Math::min));
      }
    }
    return minCapacity;
  }

  private long getBound(
      long tile, long mask, long slot, long endPosition, LongBinaryOperator select) {
    return changes
        .getRules()
        .getCapacityBound(
            tiles.getCell(tile, mask), slot, endPosition, changes.listPendingRuleChanges(), select);
  }
}
