package com.nightjar.skyway.storage;

import org.agrona.collections.LongArrayList;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Consecutive decided plans in memory, with their indexes and cumulative summaries. */
final class PlanBatch {
  /** A plan, and the summary of the store's home plans up to and including it. */
  record Entry(DecidedPlan plan, long latestEndSeconds, StateSummary summary) {}

  private final ShardMap shardMap;
  private final int shard;
  private final StateSummary baseSummary;
  private final List<Entry> entries;
  
 /** The position of each entry, so that a search reads no objects. */
 private final LongArrayList positions;

 private final IdTable ids;
  private final Map<PlanId, Replacement> replacementByTarget = new HashMap<>();
  private final Map<PlanId, Long> positionHints = new HashMap<>();
  private long lastPosition;
  private long contentByteCount;

  /**
   * Creates an empty batch for plans above {@code after}, where the summary is {@code baseSummary}.
   */
  PlanBatch(ShardMap shardMap, int shard, long after, StateSummary baseSummary) {
    this(shardMap, shard, after, baseSummary, 0);
  }

  private PlanBatch(
      ShardMap shardMap, int shard, long after, StateSummary baseSummary, int expectedCount) {
    this.entries = new ArrayList<>(expectedCount + expectedCount / 4);
    this.positions = new LongArrayList(expectedCount + expectedCount / 4, Long.MIN_VALUE);
 this.ids = new IdTable(expectedCount);
    this.shardMap = shardMap;
    this.shard = shard;
    this.lastPosition = after;
    this.baseSummary = baseSummary;
  }

  void appendPlan(DecidedPlan plan) {
    if (plan.position() <= lastPosition) {
      throw new IllegalArgumentException(
          "plan position is %016x, expected one above %016x"
              .formatted(plan.position(), lastPosition));
    }
    List<PlanId> targets = PlanCodec.decodeReplaces(plan.plan().content());
    StateSummary summary = getSummaryBefore(entries.size());
    if (shardMap.getHomeShard(plan.getId()) == shard) {
      summary = summary.addPlan(plan, targets);
    }
    entries.add(new Entry(plan, PlanCodec.decodeLatestEndSeconds(plan.plan().content()), summary));
    positions.addLong(plan.position());
 ids.addId(plan.getId());
    if (!targets.isEmpty() && plan.verdict().status() == Status.ADMITTED) {
      for (PlanId target : targets) {
        replacementByTarget.put(target, new Replacement(plan.getId(), plan.position()));
      }
    }
    lastPosition = plan.position();
    contentByteCount += plan.plan().content().length;
  }

  /** Makes {@link #appendPlan} reject positions at or below {@code position}. */
  void excludeThrough(long position) {
    lastPosition = Math.max(lastPosition, position);
  }

  /**
   * Moves the plans above {@code position} into a new batch, and returns that. This one is then
   * read-only.
   */
  PlanBatch splitAfter(long position) {
    PlanBatch remainder =
        new PlanBatch(shardMap, shard, position, getSummary(position), entries.size());
    List<Entry> movedEntries = entries.subList(countPlansThrough(position), entries.size());
    for (Entry entry : movedEntries) {
      remainder.appendPlan(entry.plan());
    }
    movedEntries.clear();
    remainder.replacementByTarget.keySet().forEach(replacementByTarget::remove);
    lastPosition = position;
    contentByteCount -= remainder.contentByteCount;
    return remainder;
  }

  List<Entry> getEntries() {
    return entries;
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

  long getContentByteCount() {
    return contentByteCount;
  }

  boolean hasPlanThrough(long position) {
    return !entries.isEmpty() && positions.getLong(0) <= position;
  }

  @Nullable DecidedPlan findPlanById(PlanId id) {
    // The table still holds the ids that splitAfter moved.
    int index =
        ids.findIndex(
            id,
            candidate ->
                candidate < entries.size() && entries.get(candidate).plan().getId().equals(id));
    return index == IdTable.NO_INDEX ? null : entries.get(index).plan();
  }

  @Nullable DecidedPlan findPlanAtPosition(long position) {
    if (!hasPlanThrough(position)) {
      return null;
    }
    DecidedPlan plan = entries.get(countPlansThrough(position) - 1).plan();
    return plan.position() == position ? plan : null;
  }

  /** Visits the plans in (after, through], and returns false if {@code visitor} did. */
  boolean scanPlans(long after, long through, Predicate<DecidedPlan> visitor) {
    int endIndex = countPlansThrough(through);
    for (int index = countPlansThrough(after); index < endIndex; index++) {
      if (!visitor.test(entries.get(index).plan())) {
        return false;
      }
    }
    return true;
  }

  void scanLivePlans(long minEndSeconds, Consumer<DecidedPlan> visitor) {
    for (Entry entry : entries) {
      if (entry.latestEndSeconds() >= minEndSeconds) {
        visitor.accept(entry.plan());
      }
    }
  }

  /** Lists the plans whose id has the reference hash of {@code label}, which may be a collision. */
  List<DecidedPlan> listCandidates(PlanLabel label) {
    long referenceHash = label.computeHash();
    List<DecidedPlan> candidates = new ArrayList<>();
    for (Entry entry : entries) {
      if ((entry.plan().getId().prefix() & PlanId.REFERENCE_MASK) == referenceHash) {
        candidates.add(entry.plan());
      }
    }
    return candidates;
  }

  StateSummary getSummary(long position) {
    return getSummaryBefore(countPlansThrough(position));
  }

  StateSummary getSummaryBefore(int index) {
    return index == 0 ? baseSummary : entries.get(index - 1).summary();
  }

  private int countPlansThrough(long position) {
    return (int)
        BinarySearch.findFirstIndex(
            entries.size(), index -> positions.getLong((int) index) > position);
  }
}
