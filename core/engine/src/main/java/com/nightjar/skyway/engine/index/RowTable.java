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

  private static final int LOWEST_MAX_LOAD_PERCENT = 40;
  private static final int MAX_LOAD_PERCENT_MASK = 31;

  /** It differs between tables, so that those that fill alike do not all double at once. */
  private final int maxLoadPercent;

  private final int slotSize;
  private int slotMask = MIN_SLOT_COUNT - 1;
  private final WordArena arena;
  private WordArena.Block block;

  // Copies of the block's fields, which save a dependent read.
  private long[] words;
  private int baseOffset;

  private int rowCount;

  RowTable(WordArena arena, int rowSize) {
    this.arena = arena;
    slotSize = 1 + rowSize;
    block = arena.allocateBlock(MIN_SLOT_COUNT * slotSize);
    maxLoadPercent = LOWEST_MAX_LOAD_PERCENT + hashKey(block.address(), MAX_LOAD_PERCENT_MASK);
    words = block.words();
    baseOffset = block.offset();
  }

  /** Returns the table's memory to the arena. The table is not used again. */
  void freeTable() {
    arena.freeBlock(block);
  }

  /** Returns the offset of a row, or {@link #MISSING}. */
  int findRow(long key) {
    return findRowInSlot(findSlot(key));
  }

  /** Returns the offset of the row in {@code slot}, or {@link #MISSING}. */
  int findRowInSlot(int slot) {
    int keyOffset = getKeyOffset(slot);
    return words[keyOffset] == 0 ? MISSING : keyOffset + 1;
  }

  /**
   * Like {@link #getOrCreateRow(long)}, but tries {@code slotHint}, which may be any value, first.
   */
  int getOrCreateRow(long key, int slotHint) {
    int keyOffset = getKeyOffset(slotHint & slotMask);
    return words[keyOffset] == (OCCUPIED_FLAG | key) ? keyOffset + 1 : getOrCreateRow(key);
  }

  int getOrCreateRow(long key) {
    int keyOffset = getKeyOffset(findSlot(key));
    if (words[keyOffset] == 0) {
      if (reserveRows(++rowCount)) {
        keyOffset = getKeyOffset(findSlot(key));
      }
      words[keyOffset] = OCCUPIED_FLAG | key;
    }
    return keyOffset + 1;
  }

  /** Grows the table unless {@code totalCount} rows fit, and returns whether it did. */
  boolean reserveRows(int totalCount) {
    int slotCount = getSlotCount();
    while (totalCount > (long) slotCount * maxLoadPercent / 100) {
      slotCount *= 2;
    }
    if (slotCount == getSlotCount()) {
      return false;
    }
    resizeTable(slotCount);
    return true;
  }

  /** Removes a row that is present, and closes the gap in its probe sequence. */
  void removeRow(long key) {
    int gap = findSlot(key);
    for (int slot = (gap + 1) & slotMask;
        words[getKeyOffset(slot)] != 0;
        slot = (slot + 1) & slotMask) {
      int homeSlot = getHomeSlot(words[getKeyOffset(slot)] & ~OCCUPIED_FLAG);
      if (((slot - homeSlot) & slotMask) >= ((slot - gap) & slotMask)) {
        System.arraycopy(words, getKeyOffset(slot), words, getKeyOffset(gap), slotSize);
        gap = slot;
      }
    }
    Arrays.fill(words, getKeyOffset(gap), getKeyOffset(gap + 1), 0);
    rowCount--;
  }

  /** Returns the offset at which a lookup of {@code key} starts. */
  int getHomeOffset(long key) {
    return getKeyOffset(getHomeSlot(key));
  }

  /** Reads the words of the slot at {@code homeOffset}, and the key of the next. */
  long prefetchSlot(int homeOffset) {
    return words[homeOffset] + words[Math.min(homeOffset + slotSize, words.length - 1)];
  }

  long prefetchRow(long key) {
    return prefetchSlot(getHomeOffset(key));
  }

  long getKey(int row) {
    return words[row - 1] & ~OCCUPIED_FLAG;
  }

  /** Returns the array that offsets refer to, until a row is created. */
  long[] getWords() {
    return words;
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

  int getSlotCount() {
    return slotMask + 1;
  }

  /** Visits the rows in the slots [startSlot, endSlot). */
  void visitRows(int startSlot, int endSlot, IntConsumer visitor) {
    for (int keyOffset = getKeyOffset(startSlot);
        keyOffset < getKeyOffset(endSlot);
        keyOffset += slotSize) {
      if (words[keyOffset] != 0) {
        visitor.accept(keyOffset + 1);
      }
    }
  }

  /** Returns a slot from 0 to {@code slotMask}, which is a power of two less 1. */
  static int hashKey(long key, int slotMask) {
    return (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(slotMask));
  }

  private int getHomeSlot(long key) {
    return hashKey(key, slotMask);
  }

  /** Returns the slot of {@code key}, or the empty one where it would be inserted. */
  int findSlot(long key) {
    int slot = getHomeSlot(key);
    while (words[getKeyOffset(slot)] != (OCCUPIED_FLAG | key) && words[getKeyOffset(slot)] != 0) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  private int getKeyOffset(int slot) {
    return baseOffset + slot * slotSize;
  }

  /** Returns most of the memory of a table that is at most an eighth full. */
  void shrinkTable() {
    int slotCount = Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(rowCount));
    if (rowCount <= getSlotCount() / 8 && slotCount < getSlotCount()) {
      resizeTable(slotCount);
    }
  }

  private void resizeTable(int slotCount) {
    WordArena.Block oldBlock = block;
    block = arena.allocateBlock(slotCount * slotSize);
    words = block.words();
    baseOffset = block.offset();
    slotMask = slotCount - 1;
    long[] oldWords = oldBlock.words();
    for (int offset = oldBlock.offset();
        offset < oldBlock.offset() + oldBlock.size();
        offset += slotSize) {
      if (oldWords[offset] != 0) {
        int slot = findSlot(oldWords[offset] & ~OCCUPIED_FLAG);
        System.arraycopy(oldWords, offset, words, getKeyOffset(slot), slotSize);
      }
    }
    arena.freeBlock(oldBlock);
  }
}
