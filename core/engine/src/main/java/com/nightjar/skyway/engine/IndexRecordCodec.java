package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.FootprintBuilder;
import com.nightjar.skyway.engine.index.PackedAreas;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileFootprint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Status;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The engine's part of the {@link IndexRecords}: the operator's hash, and then an admitted plan's
 * {@link PackedAreas}. A plan with constraints or with a large footprint has its content instead.
 */
final class IndexRecordCodec {
  static final int BODY_OFFSET = IndexRecords.HEADER_SIZE + 1;

  private static final int OPERATOR_HASH = IndexRecords.HEADER_SIZE;
  private static final int MAX_PACKED_AREA_COUNT = 64;

  // The options.
  private static final int ADMITTED_FLAG = 1;
  private static final int CONTENT_FLAG = 2;
  private static final int NOISE_SHIFT = 8;
  private static final int UNITS_SHIFT = 16;

  private IndexRecordCodec() {}

  /** Returns an argument of {@link #finishRecord}. */
  static long @Nullable [] packFootprint(TileFootprint footprint) {
    if (!footprint.constraints().isEmpty()
        || footprint.areas().size() > MAX_PACKED_AREA_COUNT
        || OperatorQuotas.isLargePlan(footprint)) {
      return null;
    }
    long[] words = PackedAreas.packAreas(footprint.areas(), BODY_OFFSET);
    IndexRecords.addOptions(
        words, footprint.units() << UNITS_SHIFT | (footprint.noiseDb() & 0xff) << NOISE_SHIFT);
    return words;
  }

  /** Returns the record of {@code plan}, which may be the array {@code packedFootprint}. */
  static long[] finishRecord(
      DecidedPlan plan, long operatorHash, long @Nullable [] packedFootprint) {
    long[] words;
    if (plan.verdict().status() == Status.ADMITTED) {
      words = packedFootprint == null ? packContent(plan.plan().content()) : packedFootprint;
      IndexRecords.addOptions(words, ADMITTED_FLAG);
    } else {
      words = new long[BODY_OFFSET];
    }
    IndexRecords.writeHeader(words, plan);
    words[OPERATOR_HASH] = operatorHash;
    return words;
  }

  /** Returns the record of a plan that the engine has not indexed. */
  static long[] buildRecord(DecidedPlan plan, FootprintBuilder footprints) {
    footprints.recycleBuffer();
    return finishRecord(
        plan,
        PlanCodec.hashOperator(plan.plan().content()),
        plan.verdict().status() == Status.ADMITTED
            ? packFootprint(footprints.buildFootprint(plan.plan(), PlanTable.NO_HANDLE))
            : null);
  }

  static boolean isAdmitted(long[] words, int offset) {
    return (IndexRecords.getOptions(words, offset) & ADMITTED_FLAG) != 0;
  }

  static long getOperatorHash(long[] words, int offset) {
    return words[offset + OPERATOR_HASH];
  }

  static int getNoiseDb(long[] words, int offset) {
    return (byte) (IndexRecords.getOptions(words, offset) >>> NOISE_SHIFT);
  }

  static int getUnits(long[] words, int offset) {
    return IndexRecords.getOptions(words, offset) >>> UNITS_SHIFT;
  }

  /** Returns the plan of a record that has its content, or null. */
  static @Nullable EncodedPlan findPlan(long[] words, int offset) {
    if ((IndexRecords.getOptions(words, offset) & CONTENT_FLAG) == 0) {
      return null;
    }
    int startOffset = offset + BODY_OFFSET + 1;
    int wordCount = IndexRecords.getEndOffset(words, offset) - startOffset;
    ByteBuffer content = ByteBuffer.allocate(wordCount * Long.BYTES);
    content.asLongBuffer().put(words, startOffset, wordCount);
    return new EncodedPlan(
        IndexRecords.getId(words, offset),
        Arrays.copyOf(content.array(), (int) words[offset + BODY_OFFSET]));
  }

  private static long[] packContent(byte[] content) {
    int wordCount = Math.ceilDiv(content.length, Long.BYTES);
    long[] words = new long[BODY_OFFSET + 1 + wordCount];
    words[BODY_OFFSET] = content.length;
    ByteBuffer.wrap(Arrays.copyOf(content, wordCount * Long.BYTES))
        .asLongBuffer()
        .get(words, BODY_OFFSET + 1, wordCount);
    IndexRecords.addOptions(words, CONTENT_FLAG);
    return words;
  }
}
