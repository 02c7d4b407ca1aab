package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive decided plans in memory, with their indexes. They are encoded in blocks as they
 * arrive, so that the garbage collector does not trace and copy several objects for each.
 */
final class PlanBatch {
  /** A block, with the last position and the latest window end of its plans. */
  record Block(PlanBlock plans, long lastPosition, long latestEndSeconds) {}

  /** The plans at or below a position, which are read-only, and those above it. */
  record Split(PlanBatch lower, PlanBatch upper) {}

  /** A lookup reads and checks a whole block, so a block ends once it has this size. */
  static final int BLOCK_BYTES = 2048;

  private final Predicate<PlanId> isHomePlan;
  private final StateSummary baseSummary;
  private final List<Block> blocks = new ArrayList<>();

  /** The last position of each block, so that a search reads no objects. */
  private final LongArrayList blockPositions = new LongArrayList();

  /** The block after {@link #blocks}. It is empty until it has a plan. */
  private final BinaryWriter openBlock = new BinaryWriter(2 * BLOCK_BYTES);

  private final BatchBuffers buffers;

  private long firstPlanPosition = Long.MAX_VALUE;
  private StateSummary summary;
  private long openLatestEndSeconds;
  private long lastPlanPosition = Long.MIN_VALUE;
  private long excludedPosition;
  private long byteCount;

  /**
   * Creates an empty batch for plans above {@code after}, where the summary is {@code baseSummary}.
   */
  PlanBatch(ShardMap shardMap, int shard, long after, StateSummary baseSummary) {
    this(id -> shardMap.getHomePartition(id) == shard, after, baseSummary, new BatchBuffers());
  }

  private PlanBatch(
      Predicate<PlanId> isHomePlan, long after, StateSummary baseSummary, BatchBuffers buffers) {
    this.isHomePlan = isHomePlan;
    this.baseSummary = baseSummary;
    summary = baseSummary;
    excludedPosition = after;
    this.buffers = buffers;
  }

  void appendPlan(DecidedPlan plan) {
    if (plan.position() <= excludedPosition) {
      throw new IllegalArgumentException(
          "plan position is %016x, expected one above %016x"
              .formatted(plan.position(), excludedPosition));
    }
    if (openBlock.getByteCount() == 0) {
      summary.writeTo(openBlock);
    }
    openBlock.writeSized(plan, DecidedPlan::writeTo);
    List<PlanId> targets = PlanCodec.decodeTargets(plan.plan().content());
    buffers.rows.addRow(plan, !targets.isEmpty(), blocks.size());
    openLatestEndSeconds =
        Math.max(openLatestEndSeconds, PlanCodec.decodeLatestEndSeconds(plan.plan().content()));
    if (isHomePlan.test(plan.getId())) {
      summary = summary.addPlan(plan, targets);
    }
    if (!targets.isEmpty() && plan.verdict().status() == Status.ADMITTED) {
      for (PlanId target : targets) {
        buffers.replacements.addReplacement(target, plan);
      }
    }

    firstPlanPosition = Math.min(firstPlanPosition, plan.position());
    lastPlanPosition = plan.position();
    excludedPosition = plan.position();
    if (openBlock.getByteCount() >= BLOCK_BYTES) {
      closeBlock();
    }
  }

  /** Makes {@link #appendPlan} reject positions at or below {@code position}. */
  void excludeThrough(long position) {
    excludedPosition = Math.max(excludedPosition, position);
  }

  /**
   * Splits the batch at {@code position}. This object is not used again, except as a result.
   *
   * @param upperBuffers empty buffers for the upper batch
   */
  Split splitAt(long position, BatchBuffers upperBuffers) {
    PlanBatch upper = new PlanBatch(isHomePlan, position, getSummary(position), upperBuffers);
    PlanBatch lower = this;
    if (lastPlanPosition > position) {
      lower = new PlanBatch(isHomePlan, Long.MIN_VALUE, baseSummary, new BatchBuffers());
      copyPlans(Long.MIN_VALUE, position, lower);
      copyPlans(position, Long.MAX_VALUE, upper);
    }
    lower.closeBlock();
    return new Split(lower, upper);
  }

  /** Returns the closed blocks, which after a split hold all plans. */
  List<Block> getBlocks() {
    return blocks;
  }

  int getPlanCount() {
    return buffers.rows.getRowCount();
  }

  /** Returns the emptied buffers. This object is not used again. */
  BatchBuffers releaseBuffers() {
    buffers.clearBuffers();
    return buffers;
  }

  /** Returns the size of the closed blocks. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the replacements by this batch's plans, also of targets that the store lacks. */
  ReplacementTable getReplacements() {
    return buffers.replacements;
  }

  /** Only the thread that appends uses it, until the batch is split. */
  RecordBuffer getIndexRecords() {
    return buffers.indexRecords;
  }

  /** Records the position of a plan that the last plan replaces. */
  void addPositionHint(PlanId target, long position) {
    buffers.replacements.setTargetPosition(target, position, lastPlanPosition);
  }

  PlanRows getRows() {
    return buffers.rows;
  }

  /** Returns the position of a plan, or {@link PlanIndex#NO_POSITION}. */
  long findPosition(PlanId id) {
    int blockIndex =
        buffers.rows.findBlockIndex(
            id, index -> getBlock(index).plans().findPosition(id) != PlanIndex.NO_POSITION);
    return blockIndex == IdTable.NO_INDEX
        ? PlanIndex.NO_POSITION
        : getBlock(blockIndex).plans().findPosition(id);
  }

  boolean hasPlanThrough(long position) {
    return getPlanCount() > 0 && firstPlanPosition <= position;
  }

  @Nullable DecidedPlan findPlanById(PlanId id) {
    return findPlanAtPosition(findPosition(id));
  }

  @Nullable DecidedPlan findPlanAtPosition(long position) {
    return hasPlanThrough(position) && position <= lastPlanPosition
        ? getBlock(findBlockIndex(position)).plans().findPlan(position)
        : null;
  }

  /** Visits the plans in (after, through], and returns false if {@code visitor} did. */
  boolean scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    for (int index = findBlockIndex(after);
        after < lastPlanPosition && index < getBlockCount();
        index++) {
      Block block = getBlock(index);
      if (!block.plans().scanPlans(after, through, visitor)) {
        return false;
      }
      if (block.lastPosition() >= through) {
        break;
      }
    }
    return true;
  }

  void scanLivePlans(long minEndSeconds, Consumer<DecidedPlan> visitor) {
    scanPlans(
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        plan -> {
          if (PlanCodec.decodeLatestEndSeconds(plan.plan().content()) >= minEndSeconds) {
            visitor.accept(plan);
          }
          return true;
        });
  }

  /** Returns the plans above {@code after} of the first block that has any. */
  List<DecidedPlan> listNextPlans(long after) {
    return after >= lastPlanPosition
        ? List.of()
        : getBlock(findBlockIndex(after + 1)).plans().listPlans(after, Long.MAX_VALUE);
  }

  StateSummary getSummary(long position) {
    return position >= lastPlanPosition
        ? summary
        : getBlock(findBlockIndex(position)).plans().getSummary(position, isHomePlan);
  }

  private void copyPlans(long after, long through, PlanBatch target) {
    scanPlans(
        after,
        through,
        plan -> {
          target.appendPlan(plan);
          return true;
        });
  }

  private int getBlockCount() {
    return blocks.size() + Integer.signum(openBlock.getByteCount());
  }

  private Block getBlock(int index) {
    return index < blocks.size()
        ? blocks.get(index)
        : new Block(getOpenPlans(), lastPlanPosition, openLatestEndSeconds);
  }

  /** Returns a view of the open block, which is valid until the next append. */
  private PlanBlock getOpenPlans() {
    return new PlanBlock(openBlock.getBuffer(), 0, openBlock.getByteCount());
  }

  /**
   * Returns the first closed block that ends at or above {@code position}, or else the open one.
   */
  private int findBlockIndex(long position) {
    return (int)
        BinarySearch.findFirstIndex(
            blocks.size(), index -> blockPositions.getLong((int) index) >= position);
  }

  private void closeBlock() {
    if (openBlock.getByteCount() > 0) {
      blocks.add(
          new Block(buffers.copyBlock(getOpenPlans()), lastPlanPosition, openLatestEndSeconds));
      blockPositions.addLong(lastPlanPosition);
      byteCount += openBlock.getByteCount();
      openBlock.clear();
      openLatestEndSeconds = 0;
    }
  }
}
