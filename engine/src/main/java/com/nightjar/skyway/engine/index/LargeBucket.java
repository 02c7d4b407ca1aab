package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Noise;
import java.util.function.IntPredicate;

/**
 * A bucket with many entries. It keeps its counters, so that the guard does not scan it, and holds
 * its entries in a {@link BlockChain}. An entry removed from the middle leaves the counters at
 * once, and the chain at the next compaction.
 */
final class LargeBucket {
  /** The work that removing a word adds to the debt. Compaction is due when it exceeds the size. */
  private static final int REMOVAL_DEBT = 4;

  /** With more entries than this, the sum of their energies could overflow. */
  private static final long MAX_SUMMED_COUNT = Long.MAX_VALUE / Noise.getEnergy(Noise.MAX_DECIBELS);

  private final WordArena arena;
  private long[] counterWords = {};
  private int planeCount;
  private int firstBlock;
  private int lastBlock;

  /** Where the last append ended. Only prefetches use it. */
  private int lastAddress;

  private long wordCount;
  private long energy;
  private long debt;

  /** Whether a compaction is skipping the words of a removed entry. */
  private boolean isSkipping;

  LargeBucket(WordArena arena) {
    this.arena = arena;
    firstBlock = BlockChain.createBlock(arena);
    lastBlock = firstBlock;
  }

  int getFirstBlock() {
    return firstBlock;
  }

  long getTotalEnergy() {
    return wordCount / 2 > MAX_SUMMED_COUNT ? Long.MAX_VALUE : energy;
  }

  long getByteCount() {
    return (long) counterWords.length * Long.BYTES;
  }

  /** Reads the words that adding {@code area} reads. */
  long prefetchArea(Area area) {
    long sum = arena.getWord(lastBlock) + arena.getWord(lastAddress);
    for (int index = 0; planeCount > 0 && index < area.getLaneCount(); index++) {
      sum += counterWords[area.getLane(index) * planeCount];
    }
    return sum;
  }

  SlicedCounters wrapCounters(SlicedCounters counters) {
    counters.wrapWords(counterWords, 0, planeCount, planeCount);
    return counters;
  }

  /**
   * Appends an entry whose lane words are [startOffset, endOffset) of {@code words}, and returns
   * the highest counter of its resources.
   */
  long addEntry(
      long header, long[] words, int startOffset, int endOffset, SlicedCounters counters) {
    int units = Entries.getUnits(header);
    long peakUnits = 0;
    wrapCounters(counters);
    lastBlock = BlockChain.appendEntry(arena, lastBlock, header, words, startOffset, endOffset);
    lastAddress = BlockChain.getLastAddress(arena, lastBlock);
    for (int offset = startOffset; offset < endOffset; offset++) {
      int lane = Lanes.getWordLane(words[offset]);
      long mask = Lanes.getWordMask(words[offset]);
      long maximum = counters.findMaximum(lane, mask) + units;
      if (maximum >>> planeCount != 0) {
        growCounters(SlicedCounters.getPlaneCount(maximum));
        wrapCounters(counters);
      }
      peakUnits = Math.max(peakUnits, maximum);
      counters.addValue(lane, mask, units);
    }
    wordCount += 1 + endOffset - startOffset;
    energy += Entries.getEnergy(header);
    return peakUnits;
  }

  void removeEntry(long header, Area area, SlicedCounters counters, IntPredicate isRemoved) {
    wrapCounters(counters).addValue(area, -Entries.getUnits(header));
    int size = 1 + area.getLaneCount();
    wordCount -= size;
    energy -= Entries.getEnergy(header);
    if (!BlockChain.removeSuffix(arena, lastBlock, header, size)) {
      addDebt(REMOVAL_DEBT * size, isRemoved);
    }
  }

  /** Adds the words that removed entries have cost, and compacts the chain if that pays. */
  void addDebt(int wastedWordCount, IntPredicate isRemoved) {
    debt += wastedWordCount;
    if (debt <= wordCount) {
      return;
    }
    debt = 0;
    int oldBlock = firstBlock;
    firstBlock = BlockChain.createBlock(arena);
    lastBlock = firstBlock;
    BlockChain.visitWords(
        arena,
        oldBlock,
        word -> {
          isSkipping =
              Entries.isHeader(word) ? isRemoved.test(Entries.getHandle(word)) : isSkipping;
          if (!isSkipping) {
            lastBlock = BlockChain.appendWord(arena, lastBlock, word);
          }
        });
    BlockChain.freeChain(arena, oldBlock);
  }

  private void growCounters(int newPlaneCount) {
    long[] newWords = new long[Lanes.LANE_COUNT * newPlaneCount];
    for (int lane = 0; lane < Lanes.LANE_COUNT; lane++) {
      System.arraycopy(counterWords, lane * planeCount, newWords, lane * newPlaneCount, planeCount);
    }
    counterWords = newWords;
    planeCount = newPlaneCount;
  }
}
