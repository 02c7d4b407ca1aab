package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The positions of some plans by the key of each {@link IndexTerm}, before they are stored. */
final class Postings {
  /** A stored list holds the positions of one bucket, which is about 8 seconds. */
  static final long BUCKET_MASK = -1L << (23 + Positions.NODE_BITS);

  /** Positions of one term in one bucket: the first, and then the encoded differences. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record PostingList(long key, long firstPosition, byte[] differences) {
    /** Visits the positions until {@code visitor} returns false. */
    void visitPositions(LongPredicate visitor) {
      BinaryReader reader = new BinaryReader(differences);
      long position = firstPosition;
      while (visitor.test(position) && reader.hasRemaining()) {
        position += reader.readVarint();
      }
    }
  }

  /** Receives the lists. */
  interface ListVisitor<E extends Exception> {
    void visitList(PostingList list) throws E;
  }

  private record Posting(long key, long position) {}

  /** Keys are hashes, so few share this many leading digits. */
  private static final int SORTED_DIGIT_COUNT = 3;

  private static final int DIGIT_BITS = 11;
  private static final int PREFIX_SHIFT = Long.SIZE - SORTED_DIGIT_COUNT * DIGIT_BITS;

  /** A usual flight has four or five keys. */
  private static final int KEYS_PER_PLAN = 5;

  /**
   * Pairs of a key and a position. Sorting them costs less than finding each key's list, because a
   * checkpoint has tens of thousands of lists. See journal/replica-omissions.md.
   */
  private long[] words;

  private int wordCount;
  private long planPosition;
  private final TermExtractor extractor;

  /** {@code planCount} is an estimate. See {@link TermExtractor} for the other arguments. */
  Postings(
      int planCount,
      ToLongFunction<PlanId> findOperatorKey,
      Function<PlanId, @Nullable DecidedPlan> findTarget) {
    words = new long[2 * KEYS_PER_PLAN * (planCount + 1)];
    extractor = new TermExtractor(findOperatorKey, findTarget, this::addKey);
  }

  /** Adds a plan, in any order of positions, and returns the key of its operator. */
  long addPlan(DecidedPlan plan) {
    planPosition = plan.position();
    return extractor.visitKeys(plan);
  }

  /** Like {@link #addPlan}, by {@link TermExtractor#visitFlightKeys}. */
  long addFlight(
      long position, long operatorHash, LongArrayList zoneDays, int startIndex, int endIndex) {
    planPosition = position;
    return extractor.visitFlightKeys(operatorHash, zoneDays, startIndex, endIndex);
  }

  /** Visits the lists in the unsigned order of their keys, and then of their positions. */
  <E extends Exception> void visitLists(ListVisitor<E> visitor) throws E {
    sortPairs();
    BinaryWriter differences = new BinaryWriter(256);
    for (int offset = 0; offset < wordCount; differences.clear()) {
      long key = words[offset];
      long firstPosition = words[offset + 1];
      for (offset += 2;
          offset < wordCount
              && words[offset] == key
              && ((words[offset + 1] ^ firstPosition) & BUCKET_MASK) == 0;
          offset += 2) {
        if (words[offset + 1] != words[offset - 1]) {
          differences.writeVarint(words[offset + 1] - words[offset - 1]);
        }
      }
      visitor.visitList(new PostingList(key, firstPosition, differences.toByteArray()));
    }
  }

  /** Adds {@code key} for the last plan. */
  void addKey(long key) {
    if (wordCount == words.length) {
      words = Arrays.copyOf(words, 2 * wordCount);
    }
    words[wordCount++] = key;
    words[wordCount++] = planPosition;
  }

  /** A stable radix sort by the keys' prefixes leaves only collisions and late plans unsorted. */
  private void sortPairs() {
    long[] target = new long[wordCount];
    for (int shift = PREFIX_SHIFT; shift < Long.SIZE; shift += DIGIT_BITS) {
      distributePairs(shift, target);
      long[] source = words;
      words = target;
      target = source;
    }
    for (int startOffset = 0, endOffset; startOffset < wordCount; startOffset = endOffset) {
      boolean isSorted = true;
      for (endOffset = startOffset + 2;
          endOffset < wordCount && (words[endOffset] ^ words[startOffset]) >>> PREFIX_SHIFT == 0;
          endOffset += 2) {
        isSorted &=
            words[endOffset] == words[startOffset] && words[endOffset + 1] >= words[endOffset - 1];
      }
      if (!isSorted) {
        sortRange(startOffset, endOffset);
      }
    }
  }

  private void distributePairs(int shift, long[] target) {
    long[] source = words;
    int digitMask = (1 << DIGIT_BITS) - 1;
    int[] offsets = new int[digitMask + 2];
    for (int offset = 0; offset < wordCount; offset += 2) {
      offsets[((int) (source[offset] >>> shift) & digitMask) + 1] += 2;
    }
    for (int digit = 0; digit < digitMask; digit++) {
      offsets[digit + 1] += offsets[digit];
    }
    for (int offset = 0; offset < wordCount; offset += 2) {
      int digit = (int) (source[offset] >>> shift) & digitMask;
      target[offsets[digit]] = source[offset];
      target[offsets[digit] + 1] = source[offset + 1];
      offsets[digit] += 2;
    }
  }

  private void sortRange(int startOffset, int endOffset) {
    Posting[] postings = new Posting[(endOffset - startOffset) / 2];
    Arrays.setAll(
        postings,
        index -> new Posting(words[startOffset + 2 * index], words[startOffset + 2 * index + 1]));
    Arrays.sort(
        postings,
        Comparator.comparing(Posting::key, Long::compareUnsigned)
            .thenComparingLong(Posting::position));
    for (int index = 0; index < postings.length; index++) {
      words[startOffset + 2 * index] = postings[index].key();
      words[startOffset + 2 * index + 1] = postings[index].position();
    }
  }
}
