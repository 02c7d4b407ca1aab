package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The positions of some plans by the key of each {@link IndexTerm}, before they are stored. */
final class Postings {
  /** A stored list holds the positions of one bucket, which is about 8 seconds. */
  static final long BUCKET_MASK = -1L << (23 + Positions.NODE_BITS);

  /** The positions of one term in one bucket: the first, and then the encoded differences. */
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

  private static final int NO_TERM = -1;

  /** Terms are numbered from 0, in the order of their first use. */
  private final Long2LongHashMap termByKey = new Long2LongHashMap(NO_TERM);

  /** For each plan, {@link #NO_TERM} and then its terms, some perhaps repeatedly. */
  private final IntArrayList planTerms = new IntArrayList();

  private final LongArrayList planPositions = new LongArrayList();
  private final TermExtractor extractor;

  /** See {@link TermExtractor} for the arguments. */
  Postings(
      ToLongFunction<PlanId> findOperatorKey, Function<PlanId, @Nullable DecidedPlan> findTarget) {
    extractor = new TermExtractor(findOperatorKey, findTarget, this::addKey);
  }

  /** Adds a plan, in any order of positions, and returns the key of its operator. */
  long addPlan(DecidedPlan plan) {
    planPositions.addLong(plan.position());
 planTerms.addInt(NO_TERM);
    return extractor.visitKeys(plan);
  }

  

  /** Returns the lists in the unsigned order of their keys, and then of their positions. */
  List<PostingList> encodeLists() {
    List<PostingList> lists = new ArrayList<>();
    BinaryWriter writer = new BinaryWriter(1024);
    int[] offsets = new int[termByKey.size() + 2];
    long[] positions = groupPositions(offsets);
    // Inverting the sign bit makes the signed order the unsigned one.
    for (long key :
        termByKey.keySet().stream()
            .mapToLong(key -> key ^ Long.MIN_VALUE)
            .sorted()
            .map(key -> key ^ Long.MIN_VALUE)
            .toArray()) {
      int term = (int) termByKey.get(key);
      int first = offsets[term];
      int end = offsets[term + 1];
      Arrays.sort(positions, first, end);
      for (int index = first + 1; index <= end; index++) {
        if (index == end || ((positions[index] ^ positions[first]) & BUCKET_MASK) != 0) {
          lists.add(new PostingList(key, positions[first], writer.toByteArray()));
          writer.clear();
          first = index;
        } else if (positions[index] != positions[index - 1]) {
          writer.writeVarint(positions[index] - positions[index - 1]);
        }
      }
    }
    return lists;
  }

  /** Counting-sorts the positions by term, and sets the start of each term's in {@code offsets}. */
  private long[] groupPositions(int[] offsets) {
    for (int index = 0; index < planTerms.size(); index++) {
      offsets[planTerms.getInt(index) + 2]++;
    }
    offsets[NO_TERM + 2] = 0;
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] += offsets[index - 1];
    }
    long[] positions = new long[offsets[offsets.length - 1]];
    for (int index = 0, planIndex = -1; index < planTerms.size(); index++) {
      int term = planTerms.getInt(index);
      if (term == NO_TERM) {
        planIndex++;
      } else {
        positions[offsets[term + 1]++] = planPositions.getLong(planIndex);
      }
    }
    return positions;
  }

  private void addKey(long key) {
    int term = (int) termByKey.get(key);
    if (term == NO_TERM) {
      term = termByKey.size();
      termByKey.put(key, term);
    }
    planTerms.addInt(term);
  }
}
