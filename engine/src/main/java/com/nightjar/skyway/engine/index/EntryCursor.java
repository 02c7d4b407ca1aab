package com.nightjar.skyway.engine.index;

/** Iterates, in position order, over the lane words of one bucket that overlap a filter. */
public final class EntryCursor {
  /** The filter's mask by lane. The upper half stays 0, so that no header word matches. */
  private final long[] filterMasks = new long[2 * Lanes.LANE_COUNT];

  private final WordArena arena;
  private long[] filterWords = {};

  private long filterLanes;
  private long[] words = {};

  /** Whether the current block has none of the filter's lanes. */
  private boolean isSkipped;

  private int offset;
  private int endOffset;
  private int nextBlock;
  private long header;
  private long word;

  EntryCursor(WordArena arena) {
    this.arena = arena;
  }

  /** Starts at {@code size} words from {@code address}, followed by the chain of {@code block}. */
  EntryCursor openWords(Area filter, int address, int size, int block) {
    for (long filterWord : filterWords) {
      filterMasks[Lanes.getWordLane(filterWord)] = 0;
    }
    filterWords = filter.getWords();
    filterLanes = 0;
    isSkipped = false;
    for (long filterWord : filterWords) {
      filterLanes |= 1L << Lanes.getWordLane(filterWord);
      filterMasks[Lanes.getWordLane(filterWord)] = Lanes.getWordMask(filterWord);
    }

    moveToWords(address, size, block);
    return this;
  }

  /** Moves to the next lane word that overlaps the filter, and returns whether there is one. */
  public boolean advanceEntry() {
    while (!advanceInBlock()) {
      if (nextBlock == WordArena.NULL) {
        return false;
      }
      long link = arena.getWord(nextBlock);
      isSkipped = (arena.getWord(nextBlock + BlockChain.LANES) & filterLanes) == 0;
      moveToWords(
          nextBlock + BlockChain.HEADER_SIZE,
          BlockChain.getSize(link),
          BlockChain.getNextBlock(link));
    }
    return true;
  }

  public int getHandle() {
    return Entries.getHandle(header);
  }

  public int getUnits() {
    return Entries.getUnits(header);
  }

  public long getEnergy() {
    return Entries.getEnergy(header);
  }

  public int getLane() {
    return Lanes.getWordLane(word);
  }

  /** Returns the resources that the plan reserves in the lane and that the filter has. */
  public long getMask() {
    return word & filterMasks[getLane()];
  }

  private void moveToWords(int address, int size, int block) {
    words = arena.getChunk(address);
    offset = WordArena.getOffset(address);
    endOffset = offset + size;
    nextBlock = block;
  }

  /** The hot loop of the engine. It looks for a header only behind a match or a block's end. */
  private boolean advanceInBlock() {
    long[] blockWords = words;
    int index = isSkipped ? endOffset : offset;
    for (int end = endOffset; index < end; index++) {
      long next = blockWords[index];
      if ((next & filterMasks[Lanes.getWordLane(next)]) != 0) {
        break;
      }
    }
    boolean isMatch = index < endOffset;
    if (isMatch || nextBlock != WordArena.NULL) {
      int headerIndex = index - 1;
      while (headerIndex >= offset && !Entries.isHeader(blockWords[headerIndex])) {
        headerIndex--;
      }
      header = headerIndex >= offset ? blockWords[headerIndex] : header;
    }
    word = isMatch ? blockWords[index] : 0;
    offset = isMatch ? index + 1 : index;
    return isMatch;
  }
}
