package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.StateSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a few consecutive plans: the summary before the first, then each plan as a 4-byte
 * length and a {@link DecidedPlan}, which starts with its position and id.
 */
final class PlanBlock {
  /** Receives the position and id of each plan. */
  interface IdVisitor {
    void visitId(long position, PlanId id);
  }

  private final byte[] bytes;

  PlanBlock(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the encoding. Nobody modifies it. */
  byte[] getBytes() {
    return bytes;
  }

  /** Returns the summary after this block's plans at or below {@code position}. */
  StateSummary getSummary(long position, Predicate<PlanId> isHomePlan) {
    StateSummary summary = StateSummary.readFrom(new BinaryReader(bytes));
    for (DecidedPlan plan : listPlans(Long.MIN_VALUE, position)) {
      if (isHomePlan.test(plan.getId())) {
        summary = summary.addPlan(plan, PlanCodec.decodeReplaces(plan.plan().content()));
      }
    }
    return summary;
  }

  /**
   * Decodes and visits only the plans in (after, through]; returns false if {@code visitor} did.
   */
  boolean scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = findFirstOffset(); offset < bytes.length; ) {
      int startOffset = offset + Integer.BYTES;
      offset = startOffset + buffer.getInt(offset);
      long position = buffer.getLong(startOffset);
      if (position > through) {
        break;
      }
      if (position > after
          && !visitor.test(DecidedPlan.readFrom(new BinaryReader(bytes, startOffset, offset)))) {
        return false;
      }
    }
    return true;
  }

  void visitIds(IdVisitor visitor) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = findFirstOffset(); offset < bytes.length; ) {
      int startOffset = offset + Integer.BYTES;
      offset = startOffset + buffer.getInt(offset);
      BinaryReader reader = new BinaryReader(bytes, startOffset, offset);
      visitor.visitId(reader.readLong(), PlanId.readFrom(reader));
    }
  }

  List<DecidedPlan> listPlans(long after, long through) {
    List<DecidedPlan> plans = new ArrayList<>();
    scanPlans(after, through, plans::add);
    return plans;
  }

  @Nullable DecidedPlan findPlan(long position) {
    List<DecidedPlan> plans = listPlans(position - 1, position);
    return plans.isEmpty() ? null : plans.getFirst();
  }

  private int findFirstOffset() {
    BinaryReader reader = new BinaryReader(bytes);
    StateSummary.readFrom(reader);
    return reader.getOffset();
  }
}
