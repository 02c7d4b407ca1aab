package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.CapacityTable;
import com.nightjar.skyway.engine.index.TileTable;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.RuleChange;
import java.util.Objects;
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

  /** Returns an undecided change on which {@link #getCapacity} depends. */
  @Nullable TrackedAttempt findBlocker(long tile, long mask, long slot, long endPosition) {
    ChangeLog.PendingChange pending = findPendingChange(endPosition);
    if (pending == null) {
      return null;
    }
    boolean isUnchanged =
        isNextChange(pending, endPosition)
            && getNewCapacity(pending, tiles.getCell(tile, mask), slot)
                == getCapacity(tile, mask, slot, endPosition);
    return isUnchanged ? null : pending.attempt();
  }

  /**
   * Returns a lower bound on the capacities of all cells of {@code mask} in the slots of {@code
   * area}, whatever the undecided changes come to.
   */
  long getMinCapacity(Area area, long mask, long endPosition) {
    ChangeLog.PendingChange pending = findPendingChange(endPosition);
    if (pending != null && !isNextChange(pending, endPosition)) {
      return 0;
    }
    AirspaceRules rules = changes.getRules();
    long minCapacity = Long.MAX_VALUE;
    long endSlot = area.getEndSlot();
    for (long slot = area.getStartSlot(); slot < endSlot; slot = findNextStartSlot(pending, slot)) {
      for (long rest = mask; rest != 0; rest &= rest - 1) {
        long cell = tiles.getCell(area.getTile(), rest);
        minCapacity = Math.min(minCapacity, rules.getCapacity(cell, slot, endPosition));
        if (pending != null) {
          minCapacity = Math.min(minCapacity, getNewCapacity(pending, cell, slot));
        }
      }
    }
    return minCapacity;
  }

  private long findNextStartSlot(ChangeLog.@Nullable PendingChange pending, long slot) {
    long nextSlot = changes.getRules().findNextStartSlot(slot);
    RuleChange change = pending == null ? null : pending.ruleChange();
    return change != null && change.getStartSlot() > slot
        ? Math.min(nextSlot, change.getStartSlot())
        : nextSlot;
  }

  private long getNewCapacity(ChangeLog.PendingChange pending, long cell, long slot) {
    RuleChange change = Objects.requireNonNull(pending.ruleChange());
    return change.getNewCapacity(changes.getRules(), cell, slot);
  }

  private ChangeLog.@Nullable PendingChange findPendingChange(long endPosition) {
    for (int index = 0; index < changes.listPendingChanges().size(); index++) {
      ChangeLog.PendingChange pending = changes.listPendingChanges().get(index);
      if (isRuleChangeBelow(pending, endPosition)) {
        return pending;
      }
    }
    return null;
  }

  /** Returns whether {@code pending} is the only undecided rule change, and follows all others. */
  private boolean isNextChange(ChangeLog.PendingChange pending, long endPosition) {
    int count = 0;
    for (ChangeLog.PendingChange other : changes.listPendingChanges()) {
      count += isRuleChangeBelow(other, endPosition) ? 1 : 0;
    }
    return count == 1 && pending.attempt().position > changes.getRules().getLastPosition();
  }

  private static boolean isRuleChangeBelow(ChangeLog.PendingChange pending, long endPosition) {
    return pending.ruleChange() != null && pending.attempt().position < endPosition;
  }
}
