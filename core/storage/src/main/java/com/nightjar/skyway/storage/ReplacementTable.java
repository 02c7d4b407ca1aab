package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Replacement;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The replacements by the plans of one batch, as rows of words. */
final class ReplacementTable {
  /**
   * Receives a replacement. The target's position is {@link PlanIndex#NO_POSITION} without a hint.
   */
  interface Visitor {
    void visitReplacement(PlanId target, long targetPosition, Replacement replacement);
  }

  // The words of a row. An id has three.
  private static final int TARGET = 0;
  private static final int TARGET_POSITION = 3;
  private static final int REPLACEMENT = 4;
  private static final int REPLACEMENT_POSITION = 7;
  private static final int CLOCK_OFFSET = 8;
  private static final int ROW_SIZE = 9;

  private final IdTable rowByTarget = new IdTable();
  private final LongArrayList words = new LongArrayList();

  /** The row of the last plan at which the search for its next hint starts. */
  private int nextHintRow;

  void addReplacement(PlanId target, DecidedPlan plan) {
    long position = plan.position();
    if (words.isEmpty()
        || words.getLong(words.size() - ROW_SIZE + REPLACEMENT_POSITION) != position) {
      nextHintRow = words.size();
    }
    rowByTarget.addId(IdEntries.hashId(target), words.size());
    addId(target);
    words.addLong(PlanIndex.NO_POSITION);
    addId(plan.getId());
    words.addLong(position);
    words.addLong(plan.plan().clockOffsetMicros());
  }

  /**
   * Records the position of a target of the last plan, which is at {@code lastPosition}. A hint
   * that is not in the order of the targets is ignored.
   */
  void setTargetPosition(PlanId target, long position, long lastPosition) {
    for (int row = nextHintRow;
        row < words.size() && words.getLong(row + REPLACEMENT_POSITION) == lastPosition;
        row += ROW_SIZE) {
      if (getId(row + TARGET).equals(target)) {
        words.setLong(row + TARGET_POSITION, position);
        nextHintRow = row + ROW_SIZE;
        return;
      }
    }
  }

  /** A forced recovery can lose a target, which may then be saved again above its replacement. */
  @Nullable Replacement findReplacement(PlanId target, long targetPosition) {
    int row =
        rowByTarget.findIndex(
            target,
            candidate ->
                getId(candidate + TARGET).equals(target)
                    && words.getLong(candidate + REPLACEMENT_POSITION) > targetPosition);
    return row == IdTable.NO_INDEX ? null : getReplacement(row);
  }

  /** Returns the position that a hint gave for {@code target}, or {@link PlanIndex#NO_POSITION}. */
  long findTargetPosition(PlanId target) {
    int row = rowByTarget.findIndex(target, candidate -> getId(candidate + TARGET).equals(target));
    return row == IdTable.NO_INDEX ? PlanIndex.NO_POSITION : words.getLong(row + TARGET_POSITION);
  }

  /** Returns the number of replacements. They are in the order of their own positions. */
  int getReplacementCount() {
    return words.size() / ROW_SIZE;
  }

  long getReplacementPosition(int index) {
    return words.getLong(index * ROW_SIZE + REPLACEMENT_POSITION);
  }

  /** Returns {@link PlanIndex#NO_POSITION} without a hint. */
  long getTargetPosition(int index) {
    return words.getLong(index * ROW_SIZE + TARGET_POSITION);
  }

  void visitReplacements(Visitor visitor) {
    for (int row = 0; row < words.size(); row += ROW_SIZE) {
      visitor.visitReplacement(
          getId(row + TARGET), words.getLong(row + TARGET_POSITION), getReplacement(row));
    }
  }

  void clearTable() {
    rowByTarget.clearTable();
    words.clear();
  }

  private void addId(PlanId id) {
    words.addLong(id.prefix());
    words.addLong(id.hashHigh());
    words.addLong(id.hashLow());
  }

  private PlanId getId(int offset) {
    return new PlanId(words.getLong(offset), words.getLong(offset + 1), words.getLong(offset + 2));
  }

  private Replacement getReplacement(int row) {
    return new Replacement(
        getId(row + REPLACEMENT),
        words.getLong(row + REPLACEMENT_POSITION),
        words.getLong(row + CLOCK_OFFSET));
  }
}
