package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.LongArrayList;

/**
 * The unsorted content of a new {@link IdRun}. A plan has two entries: one under a hash of its id,
 * and one under the hash of its label, so that a label's plans are in position order.
 */
final class IdEntries {
  /** A key is 38 bits of hash and this flag. While it is sorted, the lower bits hold a rank. */
  private static final long ID_FLAG = Long.lowestOneBit(PlanId.REFERENCE_MASK) >>> 1;

  private static final long RANK_MASK = ID_FLAG - 1;
  private static final int DIGIT_BITS = 10;

  private final LongArrayList positions = new LongArrayList();
  private final LongArrayList keys = new LongArrayList();

  static long getIdKey(PlanId id) {
    long hash = (id.prefix() ^ id.hashHigh() ^ id.hashLow()) * 0x9e3779b97f4a7c15L;
    return (hash & PlanId.REFERENCE_MASK) | ID_FLAG;
  }

  static boolean isIdKey(long key) {
    return (key & ID_FLAG) != 0;
  }

  /** Adds a plan, in any order of positions. */
  void addPlan(long position, PlanId id) {
    Objects.checkIndex(positions.size(), ID_FLAG);
    positions.addLong(position);
    keys.addLong(getIdKey(id));
    keys.addLong(id.prefix() & PlanId.REFERENCE_MASK);
  }

  int getPlanCount() {
    return positions.size();
  }

  void writeTo(IdRun.Writer writer) throws IOException {
    long[] sortedPositions = positions.toLongArray();
    Arrays.sort(sortedPositions);
    long[] words = keys.toLongArray();
    for (int index = 0; index < sortedPositions.length; index++) {
      long position = positions.getLong(index);
      int rank =
          sortedPositions[index] == position
              ? index
              : Arrays.binarySearch(sortedPositions, position);
      words[2 * rank] = keys.getLong(2 * index) | rank;
      words[2 * rank + 1] = keys.getLong(2 * index + 1) | rank;
    }
    for (long word : sortByKey(words)) {
      writer.addEntry(word & ~RANK_MASK, sortedPositions[(int) (word & RANK_MASK)]);
    }
  }

  /** A stable radix sort in unsigned order. It overwrites {@code words}. */
  private static long[] sortByKey(long[] words) {
    long[] source = words;
    long[] target = new long[words.length];
    int digitMask = (1 << DIGIT_BITS) - 1;
    for (int shift = Long.numberOfTrailingZeros(ID_FLAG); shift < Long.SIZE; shift += DIGIT_BITS) {
      int[] offsets = new int[digitMask + 2];
      for (long word : source) {
        offsets[((int) (word >>> shift) & digitMask) + 1]++;
      }
      for (int digit = 0; digit < digitMask; digit++) {
        offsets[digit + 1] += offsets[digit];
      }
      for (long word : source) {
        target[offsets[(int) (word >>> shift) & digitMask]++] = word;
      }
      long[] previous = source;
      source = target;
      target = previous;
    }
    return source;
  }
}
