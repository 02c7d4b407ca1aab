package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * An open-addressing multimap from the hash of a plan id to handles. It is split into partitions
 * that grow separately, so that no insertion rehashes more than a small part of it.
 */
final class PlanHandleTable {
  private static final int PARTITION_BITS = 8;
  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int MIN_PARTITION_SIZE = WordArena.SIZE_STEP;

  private final WordArena arena;

  /** A word is 0, or 32 bits of the hash followed by the handle plus 1. */
  private final WordArena.Block[] partitions = new WordArena.Block[PARTITION_COUNT];

  private final int[] entryCounts = new int[PARTITION_COUNT];

  PlanHandleTable(WordArena arena) {
    this.arena = arena;
    Arrays.setAll(partitions, _ -> arena.allocateBlock(MIN_PARTITION_SIZE));
  }

  /** Adds to {@code output} the handles that may have {@code hash}. */
  void collectHandles(long hash, IntArrayList output) {
    WordArena.Block partition = partitions[getPartitionIndex(hash)];
    for (int index = (int) hash; getWord(partition, index) != 0; index++) {
      if (getHashBits(getWord(partition, index)) == (int) hash) {
        output.addInt((int) getWord(partition, index) - 1);
      }
    }
  }

  /** Queues the first words that a lookup of {@code hash} reads. */
  void prefetchHash(long hash) {
    WordArena.Block partition = partitions[getPartitionIndex(hash)];
    arena.prefetchWord(partition, (int) hash & (partition.size() - 1));
    arena.prefetchWord(partition, ((int) hash + 3) & (partition.size() - 1));
  }

  void addHandle(long hash, int handle) {
    int partitionIndex = getPartitionIndex(hash);
    reserveEntries(partitionIndex, ++entryCounts[partitionIndex]);
    insertWord(partitions[partitionIndex], createWord(hash, handle));
  }

  /** Grows the table at once to the size that about {@code entryCount} entries need. */
  void reserveEntries(int entryCount) {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      reserveEntries(index, entryCount / PARTITION_COUNT);
    }
  }

  private void reserveEntries(int partitionIndex, int entryCount) {
    WordArena.Block oldPartition = partitions[partitionIndex];
    int size = oldPartition.size();
    // Partitions fill at the same rate. Limits from 3/8 to 3/4 keep them from growing together.
    while (entryCount > 3L * size * (PARTITION_COUNT + partitionIndex) >>> (PARTITION_BITS + 3)) {
      size *= 2;
    }
    if (size > oldPartition.size()) {
      partitions[partitionIndex] = arena.allocateBlock(size);
      for (int index = 0; index < oldPartition.size(); index++) {
        if (getWord(oldPartition, index) != 0) {
          insertWord(partitions[partitionIndex], getWord(oldPartition, index));
        }
      }
      arena.freeBlock(oldPartition);
    }
  }

  /** Removes a handle that is present, and closes the gap in its probe sequence. */
  void removeHandle(long hash, int handle) {
    WordArena.Block partition = partitions[getPartitionIndex(hash)];
    int indexMask = partition.size() - 1;
    int gap = (int) hash;
    while (getWord(partition, gap) != createWord(hash, handle)) {
      gap++;
    }
    for (int index = gap + 1; getWord(partition, index) != 0; index++) {
      long word = getWord(partition, index);
      if (((index - getHashBits(word)) & indexMask) >= ((index - gap) & indexMask)) {
        setWord(partition, gap, word);
        gap = index;
      }
    }
    setWord(partition, gap, 0);
    entryCounts[getPartitionIndex(hash)]--;
  }

  private static void insertWord(WordArena.Block partition, long word) {
    int index = getHashBits(word);
    while (getWord(partition, index) != 0) {
      index++;
    }
    setWord(partition, index, word);
  }

  /** Takes {@code index} modulo the size. */
  private static long getWord(WordArena.Block partition, int index) {
    return partition.words()[partition.offset() + (index & (partition.size() - 1))];
  }

  private static void setWord(WordArena.Block partition, int index, long word) {
    partition.words()[partition.offset() + (index & (partition.size() - 1))] = word;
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
