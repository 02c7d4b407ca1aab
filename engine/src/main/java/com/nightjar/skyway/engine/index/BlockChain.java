package com.nightjar.skyway.engine.index;

import static com.nightjar.skyway.engine.index.WordArena.NULL;

import java.util.function.LongConsumer;

/**
 * A bucket's words in linked blocks of an arena, so that an append moves nothing. A block starts
 * with a link word (the next block's address, its own capacity, and the number of words it holds)
 * and a superset of the lanes of its words, which lets a scan skip it.
 */
final class BlockChain {
  static final int LANES = 1;
  static final int HEADER_SIZE = 2;

  private static final int CAPACITY_SHIFT = 16;
  private static final int SIZE_MASK = 0xffff;

  /** A new block is the first of these that small buckets have freed, or else the last. */
  private static final int[] BLOCK_CAPACITIES = {256, 224, 192, 160, 128, 112, 96, 80, 64};

  private BlockChain() {}

  static int getNextBlock(long link) {
    return (int) (link >>> Integer.SIZE);
  }

  static int getSize(long link) {
    return (int) link & SIZE_MASK;
  }

  static int createBlock(WordArena arena) {
    int block = NULL;
    int capacity = 0;
    for (int index = 0; block == NULL && index < BLOCK_CAPACITIES.length; index++) {
      capacity = BLOCK_CAPACITIES[index];
      block = arena.reuseRun(capacity);
    }
    block = block == NULL ? arena.allocateRun(capacity) : block;
    arena.setWord(block, (long) capacity << CAPACITY_SHIFT);
    arena.setWord(block + LANES, 0);
    return block;
  }

  /** Appends an entry, whose lane words are [startOffset, endOffset) of {@code words}. */
  static int appendEntry(
      WordArena arena, int lastBlock, long header, long[] words, int startOffset, int endOffset) {
    long[] chunk = arena.getChunk(lastBlock);
    int blockOffset = WordArena.getOffset(lastBlock);
    long link = chunk[blockOffset];
    int entrySize = 1 + endOffset - startOffset;
    if (HEADER_SIZE + getSize(link) + entrySize > getCapacity(link)) {
      int block = appendWord(arena, lastBlock, header);
      for (int offset = startOffset; offset < endOffset; offset++) {
        block = appendWord(arena, block, words[offset]);
      }
      return block;
    }
    int targetOffset = blockOffset + HEADER_SIZE + getSize(link);
    long lanes = 0;
    chunk[targetOffset] = header;
    for (int offset = startOffset; offset < endOffset; offset++) {
      chunk[++targetOffset] = words[offset];
      lanes |= 1L << Lanes.getWordLane(words[offset]);
    }
    chunk[blockOffset] = link + entrySize;
    chunk[blockOffset + LANES] |= lanes;
    return lastBlock;
  }

  /** Returns the address of the last word that is in use in {@code block}. */
  static int getLastAddress(WordArena arena, int block) {
    return block + HEADER_SIZE + getSize(arena.getWord(block)) - 1;
  }

  /** Appends {@code word} after {@code lastBlock}'s words, and returns the new last block. */
  static int appendWord(WordArena arena, int lastBlock, long word) {
    long link = arena.getWord(lastBlock);
    if (HEADER_SIZE + getSize(link) == getCapacity(link)) {
      int block = createBlock(arena);
      arena.setWord(lastBlock, link | (long) block << Integer.SIZE);
      return appendWord(arena, block, word);
    }
    arena.setWord(lastBlock, link + 1);
    long lane = Entries.isHeader(word) ? 0 : 1L << Lanes.getWordLane(word);
    arena.setWord(lastBlock + LANES, arena.getWord(lastBlock + LANES) | lane);
    arena.setWord(lastBlock + HEADER_SIZE + getSize(link), word);
    return lastBlock;
  }

  /** Removes the last {@code size} words of a block if they start with {@code header}. */
  static boolean removeSuffix(WordArena arena, int lastBlock, long header, int size) {
    long link = arena.getWord(lastBlock);
    if (getSize(link) < size
        || arena.getWord(lastBlock + HEADER_SIZE + getSize(link) - size) != header) {
      return false;
    }
    arena.setWord(lastBlock, link - size);
    return true;
  }

  static void visitWords(WordArena arena, int firstBlock, LongConsumer consumer) {
    for (int block = firstBlock; block != NULL; ) {
      long link = arena.getWord(block);
      for (int index = 0; index < getSize(link); index++) {
        consumer.accept(arena.getWord(block + HEADER_SIZE + index));
      }

      block = getNextBlock(link);
    }
  }

  static void freeChain(WordArena arena, int firstBlock) {
    for (int block = firstBlock; block != NULL; block = getNextBlock(arena.getWord(block))) {
      arena.freeRun(block, getCapacity(arena.getWord(block)));
    }
  }

  private static int getCapacity(long link) {
    return (int) (link >>> CAPACITY_SHIFT) & SIZE_MASK;
  }
}
