package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;

/**
 * The unsorted content of a new {@link IdRun}. A plan has two entries: one under a hash of its id,
 * and one under the hash of its label, so that a label's plans are in position order.
 */
final class IdEntries {
  /** A key is 38 bits of hash and this flag. While it is sorted, the lower bits hold a rank. */
  private static final long ID_FLAG = Long.lowestOneBit(PlanId.REFERENCE_MASK) >>> 1;

  private static final long RANK_MASK = ID_FLAG - 1;
  private static final int DIGIT_BITS = 10;

  private final long[] positions;

  /** The two keys of each plan. */
  private final long[] keys;

  private int planCount;
  private boolean isSorted = true;

  IdEntries(int maxPlanCount) {
    positions = new long[Objects.checkIndex(maxPlanCount, (int) ID_FLAG)];
    keys = new long[2 * maxPlanCount];
  }

  /** Returns the hash from which the stored key and the slot in an {@link IdTable} derive. */
  static long hashId(PlanId id) {
    return (id.prefix() ^ id.hashHigh() ^ id.hashLow()) * 0x9e3779b97f4a7c15L;
  }

  static long getIdKey(PlanId id) {
    return getIdKey(hashId(id));
  }

  static boolean isIdKey(long key) {
    return (key & ID_FLAG) != 0;
  }

  /** Adds a plan, in any order of positions. */
  void addPlan(long position, PlanId id) {
    addPlan(position, id.prefix(), hashId(id));
  }

  /** The same, with the prefix and the {@link #hashId} of the id. */
  void addPlan(long position, long idPrefix, long idHash) {
    isSorted &= planCount == 0 || position > positions[planCount - 1];
    keys[2 * planCount] = getIdKey(idHash);
    keys[2 * planCount + 1] = idPrefix & PlanId.REFERENCE_MASK;
    positions[planCount++] = position;
  }

  int getPlanCount() {
    return planCount;
  }

  void writeTo(IdRun.Writer writer) throws IOException {
    long[] sortedPositions =
        isSorted ? positions : Arrays.stream(positions, 0, planCount).sorted().toArray();
    long[] words = new long[2 * planCount];
    for (int index = 0; index < planCount; index++) {
      int rank =
          sortedPositions[index] == positions[index]
              ? index
              : Arrays.binarySearch(sortedPositions, positions[index]);
      words[2 * rank] = keys[2 * index] | rank;
      words[2 * rank + 1] = keys[2 * index + 1] | rank;
    }
    for (long word : sortByKey(words)) {
      writer.addEntry(word & ~RANK_MASK, sortedPositions[(int) (word & RANK_MASK)]);
    }
  }

  private static long getIdKey(long idHash) {
    return (idHash & PlanId.REFERENCE_MASK) | ID_FLAG;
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
