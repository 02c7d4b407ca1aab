package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private final LongArrayList planPositions;
  private final IdTable ids;
  private final Map<PlanId, Replacement> replacementByTarget;
  private final Map<PlanId, Long> positionHints;
  private StateSummary summary;
  private long openLatestEndSeconds;
  private long lastPlanPosition = Long.MIN_VALUE;
  private long excludedPosition;
  private long byteCount;

  /**
   * Creates an empty batch for plans above {@code after}, where the summary is {@code baseSummary}.
   */
  PlanBatch(ShardMap shardMap, int shard, long after, StateSummary baseSummary) {
    this(id -> shardMap.getHomeShard(id) == shard, after, baseSummary, 0, 0);
  }

  private PlanBatch(
      Predicate<PlanId> isHomePlan,
      long after,
      StateSummary baseSummary,
      int expectedPlanCount,
      int expectedTargetCount) {
    this.isHomePlan = isHomePlan;
    this.baseSummary = baseSummary;
    summary = baseSummary;
    excludedPosition = after;
    planPositions = new LongArrayList(expectedPlanCount + expectedPlanCount / 4, Long.MIN_VALUE);
    ids = new IdTable(expectedPlanCount);
    replacementByTarget = HashMap.newHashMap(expectedTargetCount);
    positionHints = HashMap.newHashMap(expectedTargetCount);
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
    byte[] content = plan.plan().content();
    openLatestEndSeconds =
        Math.max(openLatestEndSeconds, PlanCodec.decodeLatestEndSeconds(content));
    List<PlanId> targets = PlanCodec.decodeReplaces(content);
    if (isHomePlan.test(plan.getId())) {
      summary = summary.addPlan(plan, targets);
    }
    if (!targets.isEmpty() && plan.verdict().status() == Status.ADMITTED) {
      for (PlanId target : targets) {
        replacementByTarget.put(target, new Replacement(plan.getId(), plan.position()));
      }
    }
    planPositions.addLong(plan.position());
    ids.addId(plan.getId());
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

  /** Splits the batch at {@code position}. This object is not used again, except as a result. */
  Split splitAt(long position) {
    PlanBatch upper =
        new PlanBatch(
            isHomePlan, position, getSummary(position), getPlanCount(), replacementByTarget.size());
    PlanBatch lower = this;
    if (lastPlanPosition > position) {
      lower = new PlanBatch(isHomePlan, Long.MIN_VALUE, baseSummary, 0, 0);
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
    return planPositions.size();
  }

  /** Returns the size of the closed blocks. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the replacements by this batch's plans, also of targets that the store lacks. */
  Map<PlanId, Replacement> getReplacements() {
    return replacementByTarget;
  }

  /** Records the position of a plan that a plan of this batch replaces. */
  void addPositionHint(PlanId target, long position) {
    positionHints.put(target, position);
  }

  /** Returns the position of a plan of this batch or of a hint. */
  @Nullable Long findKnownPosition(PlanId id) {
    Long position = positionHints.get(id);
    DecidedPlan plan = position == null ? findPlanById(id) : null;
    return plan == null ? position : Long.valueOf(plan.position());
  }

  boolean hasPlanThrough(long position) {
    return !planPositions.isEmpty() && planPositions.getLong(0) <= position;
  }

  @Nullable DecidedPlan findPlanById(PlanId id) {
    int index = ids.findIndex(id, candidate -> getPlan(candidate).getId().equals(id));
    return index == IdTable.NO_INDEX ? null : getPlan(index);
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

  void visitIds(PlanBlock.IdVisitor visitor) {
    for (int index = 0; index < getBlockCount(); index++) {
      getBlock(index).plans().visitIds(visitor);
    }
  }

  /** Lists the plans whose id has the reference hash of {@code label}, which may be a collision. */
  List<DecidedPlan> listCandidates(PlanLabel label) {
    long referenceHash = label.computeHash();
    List<DecidedPlan> candidates = new ArrayList<>();
    visitIds((position, id) -> {
      if ((id.prefix() & PlanId.REFERENCE_MASK) == referenceHash) {
        candidates.add(Objects.requireNonNull(findPlanAtPosition(position)));
      }
    });
    return candidates;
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

  private DecidedPlan getPlan(int planIndex) {
    return Objects.requireNonNull(findPlanAtPosition(planPositions.getLong(planIndex)));
  }

  private int getBlockCount() {
    return blocks.size() + Integer.signum(openBlock.getByteCount());
  }

  private Block getBlock(int index) {
    return index < blocks.size()
        ? blocks.get(index)
        : new Block(new PlanBlock(openBlock.toByteArray()), lastPlanPosition, openLatestEndSeconds);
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
      blocks.add(getBlock(blocks.size()));
      blockPositions.addLong(lastPlanPosition);
      byteCount += openBlock.getByteCount();
      openBlock.clear();
      openLatestEndSeconds = 0;
    }
  }
}
