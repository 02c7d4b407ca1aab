package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Noise;

/**
 * Iterates over the entries of one bucket in position order, and defines their layout.
 *
 * <p>A bucket is a chain of blocks. A block is a header word (next address, capacity, size) and
 * entries. An entry is one plan's area: a header word (handle, noise, units, slot mask), then one
 * resource mask for each bit of the slot mask.
 */
public final class EntryCursor {
  static final int BLOCK_HEADER_SIZE = 1;

  private static final int SIZE_MASK = 0xffff;
  private static final int CAPACITY_SHIFT = 16;
  private static final int UNITS_SHIFT = 16;
  private static final int UNITS_MASK = 0x3ff;
  private static final int NOISE_SHIFT = 26;
  private static final int NOISE_MASK = 0x7f;
  private static final int HANDLE_SHIFT = 33;

  private final WordArena arena;
  private long[] words = {};
  private int nextBlock;
  private int blockBase;
  private int offset;
  private int nextOffset;
  private int endOffset;
  private long header;

  EntryCursor(WordArena arena) {
    this.arena = arena;
  }

  static long createBlockHeader(int nextBlock, int capacity, int size) {
    return (long) nextBlock << Integer.SIZE | (long) capacity << CAPACITY_SHIFT | size;
  }

  static int getNextBlock(long blockHeader) {
    return (int) (blockHeader >>> Integer.SIZE);
  }

  static int getBlockCapacity(long blockHeader) {
    return (int) (blockHeader >>> CAPACITY_SHIFT) & SIZE_MASK;
  }

  static int getBlockSize(long blockHeader) {
    return (int) blockHeader & SIZE_MASK;
  }

  static long createEntryHeader(int handle, int noiseDb, int units, int slotMask) {
    return (long) handle << HANDLE_SHIFT
        | (long) (noiseDb - Noise.SILENT) << NOISE_SHIFT
        | (long) units << UNITS_SHIFT
        | slotMask;
  }

  static int getEntrySize(int slotMask) {
    return 1 + Integer.bitCount(slotMask);
  }

  /** Positions the cursor before the first entry of {@code block}, which may be null. */
  EntryCursor moveToBlock(int block) {
    nextBlock = block;
    nextOffset = 0;
    endOffset = 0;
    return this;
  }

  /** Moves to the next entry, and returns whether there is one. */
  public boolean advanceEntry() {
    while (nextOffset == endOffset) {
      if (nextBlock == WordArena.NULL) {
        return false;
      }
      words = arena.getChunk(nextBlock);
      int blockOffset = WordArena.getOffset(nextBlock);
      blockBase = nextBlock - blockOffset;
      nextBlock = getNextBlock(words[blockOffset]);
      nextOffset = blockOffset + BLOCK_HEADER_SIZE;
      endOffset = blockOffset + getBlockSize(words[blockOffset]);
    }
    offset = nextOffset;
    header = words[offset];
    nextOffset += getEntrySize(getSlotMask());
    return true;
  }

  public int getHandle() {
    return (int) (header >>> HANDLE_SHIFT);
  }

  public int getUnits() {
    return (int) (header >>> UNITS_SHIFT) & UNITS_MASK;
  }

  public int getNoiseDb() {
    return ((int) (header >>> NOISE_SHIFT) & NOISE_MASK) + Noise.SILENT;
  }

  public int getSlotMask() {
    return (int) header & SIZE_MASK;
  }

  /** Returns the resources that the entry reserves in one slot. */
  public long getMask(int slotOffset) {
    int slotBit = 1 << slotOffset;
    return (header & slotBit) == 0
        ? 0
        : words[offset + 1 + Integer.bitCount(getSlotMask() & (slotBit - 1))];
  }

  /** Returns whether the entry reserves a resource of {@code area}. */
  public boolean overlapsArea(Area area) {
    for (int rest = getSlotMask() & area.getSlotMask(); rest != 0; rest &= rest - 1) {
      int slotOffset = Integer.numberOfTrailingZeros(rest);
      if ((getMask(slotOffset) & area.getMask(slotOffset)) != 0) {
        return true;
      }
    }
    return false;
  }

  int getAddress() {
    return blockBase + offset;
  }
}
