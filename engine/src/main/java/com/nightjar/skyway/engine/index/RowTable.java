package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * An open-addressing map from a non-negative key to a row of words, which are 0 in a new row. The
 * words follow their key, so that a lookup costs one cache miss. A row's offset is valid until a
 * row is created or removed.
 */
final class RowTable {
  static final int MISSING = -1;

  private static final long OCCUPIED_FLAG = Long.MIN_VALUE;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int MIN_SLOT_COUNT = 8;

  private final int slotSize;
  private int slotMask = MIN_SLOT_COUNT - 1;
  private long[] words;
  private int rowCount;

  RowTable(int rowSize) {
    slotSize = 1 + rowSize;
    words = new long[MIN_SLOT_COUNT * slotSize];
  }

  /** Returns the offset of a row, or {@link #MISSING}. */
  int findRow(long key) {
    int keyOffset = findSlot(key) * slotSize;
    return words[keyOffset] == 0 ? MISSING : keyOffset + 1;
  }

  int getOrCreateRow(long key) {
    int keyOffset = findSlot(key) * slotSize;
    if (words[keyOffset] == 0) {
      if (++rowCount > (slotMask + 1) / 8 * 5) {
        growTable();
        keyOffset = findSlot(key) * slotSize;
      }
      words[keyOffset] = OCCUPIED_FLAG | key;
    }
    return keyOffset + 1;
  }

  /** Removes a row that is present, and closes the gap in its probe sequence. */
  void removeRow(long key) {
    int gap = findSlot(key);
    for (int slot = (gap + 1) & slotMask;
        words[slot * slotSize] != 0;
        slot = (slot + 1) & slotMask) {
      int homeSlot = getHomeSlot(words[slot * slotSize] & ~OCCUPIED_FLAG);
      if (((slot - homeSlot) & slotMask) >= ((slot - gap) & slotMask)) {
        System.arraycopy(words, slot * slotSize, words, gap * slotSize, slotSize);
        gap = slot;
      }
    }
    Arrays.fill(words, gap * slotSize, (gap + 1) * slotSize, 0);
    rowCount--;
  }

  /** Reads the first words that a lookup of {@code key} reads. */
  long prefetchRow(long key) {
    int keyOffset = getHomeSlot(key) * slotSize;
    return words[keyOffset] + words[Math.min(keyOffset + 2 * slotSize, words.length) - 1];
  }

  long getKey(int row) {
    return words[row - 1] & ~OCCUPIED_FLAG;
  }

  long getWord(int offset) {
    return words[offset];
  }

  void setWord(int offset, long value) {
    words[offset] = value;
  }

  int getRowCount() {
    return rowCount;
  }

  long getByteCount() {
    return (long) words.length * Long.BYTES;
  }

  int getSlotCount() {
    return slotMask + 1;
  }

  /** Visits the rows in the slots [startSlot, endSlot). */
  void visitRows(int startSlot, int endSlot, IntConsumer visitor) {
    for (int keyOffset = startSlot * slotSize;
        keyOffset < endSlot * slotSize;
        keyOffset += slotSize) {
      if (words[keyOffset] != 0) {
        visitor.accept(keyOffset + 1);
      }
    }
  }

  private int getHomeSlot(long key) {
    return (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(slotMask));
  }

  private int findSlot(long key) {
    int slot = getHomeSlot(key);
    while (words[slot * slotSize] != (OCCUPIED_FLAG | key) && words[slot * slotSize] != 0) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  private void growTable() {
    long[] oldWords = words;
    words = new long[2 * oldWords.length];
    slotMask = 2 * slotMask + 1;
    for (int offset = 0; offset < oldWords.length; offset += slotSize) {
      if (oldWords[offset] != 0) {
        int slot = findSlot(oldWords[offset] & ~OCCUPIED_FLAG);
        System.arraycopy(oldWords, offset, words, slot * slotSize, slotSize);
      }
    }
  }
}
