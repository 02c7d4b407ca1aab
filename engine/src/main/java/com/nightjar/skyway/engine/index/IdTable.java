package com.nightjar.skyway.engine.index;

import org.agrona.collections.IntArrayList;

/**
 * An open-addressing multimap from the hash of a plan id to handles. It is split into partitions
 * that grow separately, so that no insertion rehashes more than a small part of it.
 */
final class IdTable {
  private static final int PARTITION_BITS = 8;
  private static final int MIN_PARTITION_SIZE = 4;

  /** A word is 0, or 32 bits of the hash followed by the handle plus 1. */
  private final long[][] partitions = new long[1 << PARTITION_BITS][MIN_PARTITION_SIZE];

  private final int[] entryCounts = new int[1 << PARTITION_BITS];
  private long wordCount = MIN_PARTITION_SIZE << PARTITION_BITS;

  /** Adds to {@code output} the handles that may have {@code hash}. */
  void collectHandles(long hash, IntArrayList output) {
    long[] words = partitions[getPartitionIndex(hash)];
    int indexMask = words.length - 1;
    for (int index = (int) hash & indexMask; words[index] != 0; index = (index + 1) & indexMask) {
      if (getHashBits(words[index]) == (int) hash) {
        output.addInt((int) words[index] - 1);
      }
    }
  }

  /** Reads the first words that a lookup of {@code hash} reads. */
  long prefetchHash(long hash) {
    long[] words = partitions[getPartitionIndex(hash)];
    return words[(int) hash & (words.length - 1)] + words[((int) hash + 2) & (words.length - 1)];
  }

  void addHandle(long hash, int handle) {
    int partitionIndex = getPartitionIndex(hash);
    long[] words = partitions[partitionIndex];
    // Partitions fill at the same rate. Limits from 3/8 to 3/4 keep them from growing together.
    long maxEntryCount =
        3L * words.length * (partitions.length + partitionIndex) >>> (PARTITION_BITS + 3);
    if (++entryCounts[partitionIndex] > maxEntryCount) {
      wordCount += words.length;
      long[] oldWords = words;
      words = new long[2 * oldWords.length];
      partitions[partitionIndex] = words;
      for (long word : oldWords) {
        if (word != 0) {
          insertWord(words, word);
        }
      }
    }
    insertWord(words, createWord(hash, handle));
  }

  /** Removes a handle that is present, and closes the gap in its probe sequence. */
  void removeHandle(long hash, int handle) {
    long[] words = partitions[getPartitionIndex(hash)];
    int indexMask = words.length - 1;
    int gap = (int) hash & indexMask;
    while (words[gap] != createWord(hash, handle)) {
      gap = (gap + 1) & indexMask;
    }
    for (int index = (gap + 1) & indexMask; words[index] != 0; index = (index + 1) & indexMask) {
      if (((index - getHashBits(words[index])) & indexMask) >= ((index - gap) & indexMask)) {
        words[gap] = words[index];
        gap = index;
      }
    }
    words[gap] = 0;
    entryCounts[getPartitionIndex(hash)]--;
  }

  long getByteCount() {
    return wordCount * Long.BYTES;
  }

  private static void insertWord(long[] words, long word) {
    int indexMask = words.length - 1;
    int index = getHashBits(word) & indexMask;
    while (words[index] != 0) {
      index = (index + 1) & indexMask;
    }
    words[index] = word;
  }

  private static int getPartitionIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - PARTITION_BITS));
  }

  private static long createWord(long hash, int handle) {
    return hash << Integer.SIZE | (handle + 1L);
  }

  private static int getHashBits(long word) {
    return (int) (word >>> Integer.SIZE);
  }
}
