package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.PlanId;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * An open-addressing table from plan ids to list indexes. A slot holds 32 bits of hash and the
 * index, so an insertion touches one cache line and allocates nothing. Ids are inserted in groups,
 * so that their cache misses overlap.
 */
final class IdTable {
  static final int NO_INDEX = -1;

  private static final int GROUP_SIZE = 64;
  private static final int MIN_SLOT_COUNT = 16;

  private final long[] pendingSlots = new long[GROUP_SIZE];
  private int pendingCount;
  private long[] slots = new long[MIN_SLOT_COUNT];
  private int idCount;

  int getIdCount() {
    return idCount;
  }

  /** Removes all ids. It keeps the slots, unless most of them were unused. */
  void clearTable() {
    if (slots.length > MIN_SLOT_COUNT && slots.length / 16 > idCount) {
      slots = new long[slots.length / 2];
    } else if (idCount > 0) {
      Arrays.fill(slots, 0);
    }
    idCount = 0;
    pendingCount = 0;
  }

  /** {@code idHash} is the result of {@link IdEntries#hashId}. */
  void addId(long idHash, int index) {
    idCount++;
    pendingSlots[pendingCount++] = (idHash & -1L << Integer.SIZE) | (index + 1L);
    if (pendingCount == GROUP_SIZE) {
      insertPendingSlots();
    }
  }

  /**
   * Returns the index with the hash of {@code id} that {@code isMatch} confirms, or {@link
   * #NO_INDEX}.
   */
  int findIndex(PlanId id, IntPredicate isMatch) {
    int hash = (int) (IdEntries.hashId(id) >>> Integer.SIZE);
    for (int pendingIndex = 0; pendingIndex < pendingCount; pendingIndex++) {
      if (isMatchingSlot(pendingSlots[pendingIndex], hash, isMatch)) {
        return (int) pendingSlots[pendingIndex] - 1;
      }
    }
    int mask = slots.length - 1;
    for (int slotIndex = hash & mask; slots[slotIndex] != 0; slotIndex = (slotIndex + 1) & mask) {
      if (isMatchingSlot(slots[slotIndex], hash, isMatch)) {
        return (int) slots[slotIndex] - 1;
      }
    }
    return NO_INDEX;
  }

  private static boolean isMatchingSlot(long slot, int hash, IntPredicate isMatch) {
    return (int) (slot >> Integer.SIZE) == hash && isMatch.test((int) slot - 1);
  }

  private void insertPendingSlots() {
    while (2 * idCount > slots.length) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      for (long slot : oldSlots) {
        if (slot != 0) {
          insertSlot(slot);
        }
      }
    }
    for (long slot : pendingSlots) {
      insertSlot(slot);
    }
    pendingCount = 0;
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int slotIndex = (int) (slot >> Integer.SIZE) & mask;
    while (slots[slotIndex] != 0) {
      slotIndex = (slotIndex + 1) & mask;
    }
    slots[slotIndex] = slot;
  }
}
