package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * The lists of the large buckets' sealed runs, each run with a superset of its lanes. A list is in
 * the arena, so that the garbage collector copies no object for a bucket, unless it is too long.
 *
 * <p>A <em>directory</em> is a word with the number of runs in its upper half. The lower half is
 * the list's address or, if the word is negative, its index among the arrays. A list is its
 * capacity in words, and then two words for each run.
 */
final class RunDirectories {
  private static final long ARRAY_FLAG = Long.MIN_VALUE;
  private static final long ONE_RUN = 1L << Integer.SIZE;
  private static final long[] FREE_ARRAY = {};

  private final WordArena arena;
  private final List<long[]> arrays = new ArrayList<>();
  private final IntArrayList freeArrayIndexes = new IntArrayList();

  RunDirectories(WordArena arena) {
    this.arena = arena;
  }

  static int getRunCount(long directory) {
    return (int) ((directory & ~ARRAY_FLAG) >>> Integer.SIZE);
  }

  long createDirectory() {
    return allocateList(WordArena.SIZE_STEP);
  }

  long getRun(long directory, int runIndex) {
    return getWords(directory)[getRunOffset(directory, runIndex)];
  }

  void setRun(long directory, int runIndex, long run) {
    getWords(directory)[getRunOffset(directory, runIndex)] = run;
  }

  /**
   * Returns the first index from {@code startIndex} on of a run with one of {@code lanes}, or the
   * count.
   */
  int findRunIndex(long directory, int startIndex, long lanes) {
    long[] words = getWords(directory);
    int index = startIndex;
    while (index < getRunCount(directory)
        && (words[getRunOffset(directory, index) + 1] & lanes) == 0) {
      index++;
    }
    return index;
  }

  /** Appends a run, and returns the directory that replaces {@code oldDirectory}. */
  long addRun(long oldDirectory, long run, long lanes) {
    int runCount = getRunCount(oldDirectory);
    long directory = oldDirectory;
    if (1 + 2 * (runCount + 1) > getCapacity(oldDirectory)) {
      directory = allocateList(2 * getCapacity(oldDirectory)) + runCount * ONE_RUN;
      System.arraycopy(
          getWords(oldDirectory),
          getRunOffset(oldDirectory, 0),
          getWords(directory),
          getRunOffset(directory, 0),
          2 * runCount);
      freeDirectory(oldDirectory);
    }
    setRun(directory, runCount, run);
    getWords(directory)[getRunOffset(directory, runCount) + 1] = lanes;
    return directory + ONE_RUN;
  }

  /** Removes a run, and returns the directory that replaces {@code directory}. */
  long removeRun(long directory, int runIndex) {
    long[] words = getWords(directory);
    int offset = getRunOffset(directory, runIndex);
    System.arraycopy(words, offset + 2, words, offset, 2 * (getRunCount(directory) - runIndex - 1));
    return directory - ONE_RUN;
  }

  /** Frees the list, but not its runs. */
  void freeDirectory(long directory) {
    if (directory < 0) {
      arrays.set((int) directory, FREE_ARRAY);
      freeArrayIndexes.addInt((int) directory);
    } else {
      arena.freeRun(Runs.createRun((int) directory, 0, getCapacity(directory)));
    }
  }

  private long allocateList(int capacity) {
    long directory =
        capacity > WordArena.MAX_RUN_SIZE
            ? addArray(new long[capacity])
            : Integer.toUnsignedLong(arena.allocateRun(capacity));
    getWords(directory)[getOffset(directory)] = capacity;
    return directory;
  }

  private long addArray(long[] words) {
    if (freeArrayIndexes.isEmpty()) {
      freeArrayIndexes.addInt(arrays.size());
      arrays.add(FREE_ARRAY);
    }
    int index = freeArrayIndexes.popInt();
    arrays.set(index, words);
    return ARRAY_FLAG | index;
  }

  private int getCapacity(long directory) {
    return (int) getWords(directory)[getOffset(directory)];
  }

  private long[] getWords(long directory) {
    return directory < 0 ? arrays.get((int) directory) : arena.getChunk((int) directory);
  }

  private static int getOffset(long directory) {
    return directory < 0 ? 0 : WordArena.getOffset((int) directory);
  }

  private static int getRunOffset(long directory, int runIndex) {
    return getOffset(directory) + 1 + 2 * runIndex;
  }
}
