package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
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

  private final byte[] bytes;
  private final int blockOffset;
  private final int endOffset;

  PlanBlock(byte[] bytes, int blockOffset, int byteCount) {
    this.bytes = bytes;
    this.blockOffset = blockOffset;
    endOffset = blockOffset + byteCount;
  }

  static PlanBlock createEmpty() {
    return encodeBlock(StateSummary.EMPTY, List.of());
  }

  static PlanBlock encodeBlock(StateSummary startSummary, List<DecidedPlan> plans) {
    BinaryWriter writer = new BinaryWriter(32);
    startSummary.writeTo(writer);
    plans.forEach(plan -> writer.writeSized(plan, DecidedPlan::writeTo));
    return new PlanBlock(writer.getBuffer(), 0, writer.getByteCount());
  }

  int getByteCount() {
    return endOffset - blockOffset;
  }

  void writeTo(ByteBuffer output) {
    output.put(bytes, blockOffset, getByteCount());
  }

  PlanBlock copyTo(byte[] target, int targetOffset) {
    System.arraycopy(bytes, blockOffset, target, targetOffset, getByteCount());
    return new PlanBlock(target, targetOffset, getByteCount());
  }

  /** Returns the position of a plan, or {@link PlanIndex#NO_POSITION}. */
  long findPosition(PlanId id) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long position = PlanIndex.NO_POSITION;
    for (int offset = findFirstOffset(); offset < endOffset; ) {
      int startOffset = offset + Integer.BYTES;
      offset = startOffset + buffer.getInt(offset);
      if (PlanId.readFrom(new BinaryReader(bytes, startOffset + Long.BYTES, offset)).equals(id)) {
        position = buffer.getLong(startOffset);
      }
    }
    return position;
  }

  /** Returns the summary after this block's plans at or below {@code position}. */
  StateSummary getSummary(long position, Predicate<PlanId> isHomePlan) {
    StateSummary summary = StateSummary.readFrom(new BinaryReader(bytes, blockOffset, endOffset));
    for (DecidedPlan plan : listPlans(Long.MIN_VALUE, position)) {
      if (isHomePlan.test(plan.getId())) {
        summary = summary.addPlan(plan, PlanCodec.decodePreamble(plan.plan().content()).replaces());
      }
    }
    return summary;
  }

  /**
   * Decodes and visits only the plans in (after, through]; returns false if {@code visitor} did.
   */
  boolean scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = findFirstOffset(); offset < endOffset; ) {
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
    BinaryReader reader = new BinaryReader(bytes, blockOffset, endOffset);
    StateSummary.readFrom(reader);
    return reader.getOffset();
  }
}
