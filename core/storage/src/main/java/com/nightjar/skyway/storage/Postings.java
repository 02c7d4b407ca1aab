package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2ObjectHashMap;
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

  /** A list to which rising positions of its bucket can be added. */
  private static final class ListBuilder {
    final long key;
    final long firstPosition;
    final BinaryWriter differences = new BinaryWriter(32);
    long lastPosition;

    ListBuilder(long key, long firstPosition) {
      this.key = key;
      this.firstPosition = firstPosition;
      lastPosition = firstPosition;
    }
  }

  private final List<ListBuilder> lists = new ArrayList<>();
  private final Long2ObjectHashMap<ListBuilder> lastListByKey =
      new Long2ObjectHashMap<>(1 << 12, 0.4f);
  private final LongConsumer keyVisitor = this::addKey;
  private long planPosition;
  private final TermExtractor extractor;

  /** See {@link TermExtractor} for the arguments. */
  Postings(
      ToLongFunction<PlanId> findOperatorKey, Function<PlanId, @Nullable DecidedPlan> findTarget) {
    extractor = new TermExtractor(findOperatorKey, findTarget, keyVisitor);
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

  /** Returns the lists in the unsigned order of their keys, and then of their positions. */
  List<PostingList> encodeLists() {
    return lists.stream()
        .sorted((left, right) ->
            left.key == right.key
                ? Long.compare(left.firstPosition, right.firstPosition)
                : Long.compareUnsigned(left.key, right.key))
        .map(list -> new PostingList(list.key, list.firstPosition, list.differences.toByteArray()))
        .toList();
  }

  private void addKey(long key) {
    ListBuilder list = lastListByKey.get(key);
    if (list == null
        || planPosition < list.lastPosition
        || ((planPosition ^ list.firstPosition) & BUCKET_MASK) != 0) {
      lists.add(new ListBuilder(key, planPosition));
      lastListByKey.put(key, lists.getLast());
    } else if (planPosition > list.lastPosition) {
      list.differences.writeVarint(planPosition - list.lastPosition);
      list.lastPosition = planPosition;
    }
  }
}
