package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.ZoneDays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.LongArrayList;

/**
 * A few words for each plan of a {@link PlanBatch}, from which the indexes are built without
 * decoding the plan. Most batches get no lookup before their checkpoint, so the indexes in memory
 * are only extended by one. See journal/replica-omissions.md.
 */
final class PlanRows {
  static final int NO_ZONE_DAYS = -1;

  private static final int MAX_EXAMINED_PLAN_COUNT = 2048;
  private static final List<Status> STATUSES = List.of(Status.values());

  // The words of a row.
  private static final int POSITION = 0;
  private static final int ID_PREFIX = 1;
  private static final int ID_HASH = 2;
  private static final int OPERATOR_HASH = 3;
  private static final int DETAILS = 4;
  private static final int ROW_SIZE = 5;

  // The details: a flag, the status, the number of zone days plus 1, and the block's index.
  private static final int HAS_TARGETS = 1;
  private static final int STATUS_SHIFT = 1;
  private static final int ZONE_DAY_COUNT_SHIFT = 8;
  private static final int BLOCK_SHIFT = Integer.SIZE;

  private long[] words = new long[16 * ROW_SIZE];
  private int rowCount;

  /** Those of the rows that have any, in their order. */
  private final LongArrayList zoneDays = new LongArrayList();

  /** For the first rows, their blocks by id. */
  private final IdTable blockIndexes = new IdTable();

  /** For the first rows, their {@link IndexTerm#computeSignature}. */
  private final LongArrayList signatures = new LongArrayList();

  @SuppressWarnings("EnumOrdinal") // The ordinal never leaves this class.
  void addRow(DecidedPlan plan, boolean hasTargets, int blockIndex) {
    int offset = rowCount++ * ROW_SIZE;
    if (offset == words.length) {
      words = Arrays.copyOf(words, 2 * offset);
    }
    words[offset + POSITION] = plan.position();
    words[offset + ID_PREFIX] = plan.getId().prefix();
    words[offset + ID_HASH] = IdEntries.hashId(plan.getId());
    words[offset + OPERATOR_HASH] = IndexTerm.hashOperator(plan.plan().content());
    words[offset + DETAILS] =
        (long) blockIndex << BLOCK_SHIFT
            | plan.verdict().status().ordinal() << STATUS_SHIFT
            | (hasTargets ? HAS_TARGETS : 0);
  }

  /** Records the {@link ZoneDays} of the last row. No reader of the batch uses them. */
  void addZoneDays(long[] planZoneDays) {
    words[(rowCount - 1) * ROW_SIZE + DETAILS] |=
        (planZoneDays.length + 1L) << ZONE_DAY_COUNT_SHIFT;
    for (long zoneDay : planZoneDays) {
      zoneDays.addLong(zoneDay);
    }
  }

  int getRowCount() {
    return rowCount;
  }

  long getPosition(int row) {
    return getWord(row, POSITION);
  }

  /** Returns the result of {@link IndexTerm#hashOperator}. */
  long getOperatorHash(int row) {
    return getWord(row, OPERATOR_HASH);
  }

  int getBlockIndex(int row) {
    return (int) (getWord(row, DETAILS) >>> BLOCK_SHIFT);
  }

  /** Returns {@link #NO_ZONE_DAYS} unless {@link #addZoneDays} was called for {@code row}. */
  int getZoneDayCount(int row) {
    return ((int) getWord(row, DETAILS) >>> ZONE_DAY_COUNT_SHIFT) - 1;
  }

  /** Returns the zone days of all rows, in their order. */
  LongArrayList getZoneDays() {
    return zoneDays;
  }

  void addIds(IdEntries entries) {
    for (int row = 0; row < rowCount; row++) {
      entries.addPlan(getPosition(row), getWord(row, ID_PREFIX), getWord(row, ID_HASH));
    }
  }

  /** Is {@link IdTable#findIndex} for the blocks. The caller excludes other readers. */
  int findBlockIndex(PlanId id, IntPredicate isMatch) {
    for (int row = blockIndexes.getIdCount(); row < rowCount; row++) {
      blockIndexes.addId(getWord(row, ID_HASH), getBlockIndex(row));
    }
    return blockIndexes.findIndex(id, isMatch);
  }

  /**
   * Adds the positions above {@code after} of the plans that may have one of {@code
   * termSignatures}. Examines a bounded number of plans, and returns the position of the last, or
   * {@code after}. The caller excludes other readers.
   */
  long addCandidates(long[] termSignatures, long after, LongArrayList positions) {
    int start = (int) BinarySearch.findFirstIndex(rowCount, row -> getPosition((int) row) > after);
    int end = Math.min(rowCount, start + MAX_EXAMINED_PLAN_COUNT);
    for (int row = start; row < end; row++) {
      long planSignature = getSignature(row);
      for (long signature : termSignatures) {
        if ((planSignature & signature) == signature) {
          positions.addLong(getPosition(row));
          break;
        }
      }
    }
    return start == end ? after : getPosition(end - 1);
  }

  void clearRows() {
    rowCount = 0;
    zoneDays.clear();
    blockIndexes.clearTable();
    signatures.clear();
  }

  private long getSignature(int row) {
    for (int next = signatures.size(); next <= row; next++) {
      int details = (int) getWord(next, DETAILS);
      signatures.addLong(
          IndexTerm.computeSignature(
              getWord(next, ID_PREFIX),
              getOperatorHash(next),
              STATUSES.get((details & ((1 << ZONE_DAY_COUNT_SHIFT) - 1)) >>> STATUS_SHIFT),
              (details & HAS_TARGETS) != 0));
    }
    return signatures.getLong(row);
  }

  private long getWord(int row, int field) {
    return words[row * ROW_SIZE + field];
  }
}
