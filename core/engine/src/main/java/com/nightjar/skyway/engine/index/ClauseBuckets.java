package com.nightjar.skyway.engine.index;

import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A hierarchical grid of {@link ClauseBucket}s by network and time. A clause belongs to the lowest
 * level whose buckets are at least as long as its window, so it is in one bucket or two.
 */
final class ClauseBuckets {
  private static final int MIN_SLOT_BITS = 6;

  /** The buckets of each level are 8 times as long as those of the previous one. */
  private static final int LEVEL_SLOT_BITS = 3;

  // A key is the network, the level, and the bucket's number in that level.
  private static final int LEVEL_SHIFT = 36;
  private static final int NETWORK_SHIFT = 40;

  /** A longer range of keys is searched in {@link #sortedKeys}. */
  private static final int MAX_PROBED_KEY_COUNT = 8;

  private final Long2ObjectHashMap<ClauseBucket> bucketByKey = new Long2ObjectHashMap<>();
  private final TreeSet<Long> sortedKeys = new TreeSet<>();

  /** One bit for each level that has ever had a clause. */
  private int levelMask;

  void addClause(int networkIndex, int[] corridors, long startSlot, long endSlot, int address) {
    int level = getLevel(endSlot - startSlot);
    levelMask |= 1 << level;
    long lastKey = createKey(networkIndex, level, endSlot - 1);
    for (long key = createKey(networkIndex, level, startSlot); key <= lastKey; key++) {
      ClauseBucket bucket = bucketByKey.get(key);
      if (bucket == null) {
        bucket = new ClauseBucket(getFirstSlot(key, level), getSlotBits(level));
        bucketByKey.put(key, bucket);
        sortedKeys.add(key);
      }
      bucket.addClause(corridors, startSlot, endSlot, address);
    }
  }

  void removeClause(int networkIndex, int[] corridors, long startSlot, long endSlot, int address) {
    int level = getLevel(endSlot - startSlot);
    long lastKey = createKey(networkIndex, level, endSlot - 1);
    for (long key = createKey(networkIndex, level, startSlot); key <= lastKey; key++) {
      ClauseBucket bucket = Objects.requireNonNull(bucketByKey.get(key));
      bucket.removeClause(corridors, address);
      if (bucket.isEmpty()) {
        bucketByKey.remove(key);
        sortedKeys.remove(key);
      }
    }
  }

  /** Adds the buckets of a network that overlap the slots [startSlot, endSlot). */
  void collectBuckets(int networkIndex, long startSlot, long endSlot, List<ClauseBucket> output) {
    for (int levels = levelMask; levels != 0; levels &= levels - 1) {
      int level = Integer.numberOfTrailingZeros(levels);
      long firstKey = createKey(networkIndex, level, startSlot);
      long lastKey = createKey(networkIndex, level, endSlot - 1);
      for (long key = firstKey;
          key <= lastKey;
          key = lastKey - key < MAX_PROBED_KEY_COUNT ? key + 1 : findHigherKey(key)) {
        ClauseBucket bucket = bucketByKey.get(key);
        if (bucket != null) {
          output.add(bucket);
        }
      }
    }
  }

  /** Returns the first start of a network's bucket from {@code slot} on, or the highest long. */
  long findNextStart(int networkIndex, long slot) {
    long nextSlot = Long.MAX_VALUE;
    for (int levels = levelMask; levels != 0; levels &= levels - 1) {
      int level = Integer.numberOfTrailingZeros(levels);
      long previousKey = createKey(networkIndex, level, slot - 1);
      long key = findHigherKey(previousKey);
      if (key >>> LEVEL_SHIFT == previousKey >>> LEVEL_SHIFT) {
        nextSlot = Math.min(nextSlot, getFirstSlot(key, level));
      }
    }
    return nextSlot;
  }

  private long findHigherKey(long key) {
    return Objects.requireNonNullElse(sortedKeys.higher(key), Long.MAX_VALUE);
  }

  private static int getLevel(long slotCount) {
    int slotBits = Long.SIZE - Long.numberOfLeadingZeros((slotCount - 1) >>> MIN_SLOT_BITS);
    return Math.ceilDiv(slotBits, LEVEL_SLOT_BITS);
  }

  private static int getSlotBits(int level) {
    return MIN_SLOT_BITS + level * LEVEL_SLOT_BITS;
  }

  private static long createKey(int networkIndex, int level, long slot) {
    return (long) networkIndex << NETWORK_SHIFT
        | (long) level << LEVEL_SHIFT
        | Math.min(Math.max(slot, 0) >> getSlotBits(level), (1L << LEVEL_SHIFT) - 1);
  }

  private static long getFirstSlot(long key, int level) {
    return (key & ((1L << LEVEL_SHIFT) - 1)) << getSlotBits(level);
  }
}
