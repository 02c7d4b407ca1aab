package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.StateSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The encoding of a few consecutive plans: the summary before the first, then each plan as a 4-byte
 * length and a {@link DecidedPlan}, which starts with its position.
 */
final class PlanBlock {
  private final byte[] bytes;
  private final ByteBuffer buffer;
  private final StateSummary baseSummary;
  private final int firstOffset;

  PlanBlock(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    this.bytes = bytes;
    this.buffer = ByteBuffer.wrap(bytes);
    this.baseSummary = StateSummary.readFrom(reader);
    this.firstOffset = reader.getOffset();
  }

  StateSummary getBaseSummary() {
    return baseSummary;
  }

  /**
   * Decodes and visits only the plans in (after, through]; returns false if {@code visitor} did.
   */
  boolean scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    for (int offset = firstOffset; offset < bytes.length; ) {
      int startOffset = offset + Integer.BYTES;
      offset = startOffset + buffer.getInt(offset);
      long position = buffer.getLong(startOffset);
      if (position > after
          && position <= through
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
}
