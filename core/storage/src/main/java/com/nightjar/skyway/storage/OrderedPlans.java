package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.StateSummary;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The plans that a {@link DiskPlanStore} received in position order: those of its last checkpoint
 * in blocks, and the later ones in batches in memory. One thread writes, and any thread reads.
 */
final class OrderedPlans {
  private static final int CANDIDATES_PER_LOOKUP = 1024;

  /** A scan reads one of this many blocks in any case, so that its visitor can end it. */
  private static final int MAX_BLOCKS_PER_VISIT = 256;

  private final Predicate<PlanId> isHomePlan;
  private final BlockReader blocks;
  private final PlanIndex index;
  private final IdIndex ids;
  private final StoreMarkers markers;

  /**
   * Guards the batches, {@link #blockSummary} and {@link #blockThrough} against readers. It is
   * never held during I/O. Plans only move from the batches to the blocks, so a reader looks there
   * first.
   */
  private final Object batchLock = new Object();

  /** The batch of the checkpoint in progress. */
  private @Nullable PlanBatch closedBatch;

  private PlanBatch openBatch;

  /** The buffers of the last written batch, which the next batch reuses. */
  private BatchBuffers spareBuffers = new BatchBuffers();

  private StateSummary blockSummary;

  /** The batches hold the plans above this position. */
  private long blockThrough;

  OrderedPlans(
      ShardMap shardMap,
      int partition,
      Checkpoint checkpoint,
      BlockReader blocks,
      PlanIndex index,
      IdIndex ids,
      StoreMarkers markers) {
    isHomePlan = id -> shardMap.getHomePartition(id) == partition;
    this.blocks = blocks;
    this.index = index;
    this.ids = ids;
    this.markers = markers;
    openBatch = new PlanBatch(shardMap, partition, checkpoint.through(), checkpoint.summary());
    blockSummary = checkpoint.summary();
    blockThrough = checkpoint.through();
    blocks.setCheckpoint(checkpoint);
  }

  /** Only the thread that writes may call it. */
  PlanBatch getOpenBatch() {
    return openBatch;
  }

  void appendPlan(DecidedPlan plan) {
    synchronized (batchLock) {
      openBatch.appendPlan(plan);
    }
  }

  /**
   * Returns the open batch's plans through {@code position}. They stay in memory until {@link
   * #releaseBatch}.
   */
  PlanBatch closeBatch(long position) {
    synchronized (batchLock) {
      PlanBatch.Split split = openBatch.splitAt(position, spareBuffers);
      openBatch = split.upper();
      closedBatch = split.lower();
      return split.lower();
    }
  }

  /** Drops the closed batch, whose plans {@code checkpoint} has in its blocks. */
  void releaseBatch(Checkpoint checkpoint) {
    synchronized (batchLock) {
      blocks.setCheckpoint(checkpoint);
      blockSummary = checkpoint.summary();
      blockThrough = checkpoint.through();
      spareBuffers = Objects.requireNonNull(closedBatch).releaseBuffers();
      closedBatch = null;
    }
  }

  <T> @Nullable T findInBatches(Function<PlanBatch, @Nullable T> lookup) {
    synchronized (batchLock) {
      T result = lookup.apply(openBatch);
      return result != null || closedBatch == null ? result : lookup.apply(closedBatch);
    }
  }

  @Nullable DecidedPlan findPlanAtPosition(long position) {
    DecidedPlan plan = findInBatches(batch -> batch.findPlanAtPosition(position));
    return plan != null ? plan : markers.readChecked(() -> findPlanInBlocks(position));
  }

  void scanPlans(long endSeconds, long after, long through, Predicate<DecidedPlan> visitor) {
    long cursor = after;
    while (cursor < through) {
      long storedThrough;
      List<DecidedPlan> recentPlans = List.of();
      synchronized (batchLock) {
        storedThrough = Math.min(through, blockThrough);
        for (PlanBatch batch : listBatches()) {
          if (cursor >= storedThrough && recentPlans.isEmpty()) {
            recentPlans = batch.listNextPlans(cursor);
          }
        }
      }
      long start = cursor;
      boolean continues =
          start < storedThrough
              ? markers.readChecked(() -> scanBlocks(endSeconds, start, storedThrough, visitor))
              : !recentPlans.isEmpty()
                  && recentPlans.stream()
                      .allMatch(plan -> plan.position() <= through && visitor.test(plan));
      if (!continues) {
        return;
      }
      cursor = start < storedThrough ? storedThrough : recentPlans.getLast().position();
    }
  }

  StateSummary getSummary(long position) {
    long blockCount;
    StateSummary lastSummary;
    synchronized (batchLock) {
      for (PlanBatch batch : listBatches().reversed()) {
        if (batch.hasPlanThrough(position)) {
          return batch.getSummary(position);
        }
      }
      blockCount = blocks.getBlockCount();
      lastSummary = blockSummary;
    }
    return markers.readChecked(() -> readBlockSummary(position, blockCount, lastSummary));
  }

  /**
   * Adds the next candidates above {@code after}, and returns the position through which it has
   * looked.
   */
  long addNextCandidates(
      List<IndexTerm> terms, long[] signatures, long after, long through, LongArrayList positions) {
    long storedThrough;
    synchronized (batchLock) {
      storedThrough = Math.min(through, blockThrough);
      if (after >= storedThrough) {
        for (PlanBatch batch : listBatches()) {
          long examined = batch.getRows().addCandidates(signatures, after, positions);
          if (examined > after) {
            return examined;
          }
        }
        return through;
      }
    }
    NavigableSet<Long> stored =
        markers.readChecked(
            () -> index.listCandidates(ids, terms, after, storedThrough, CANDIDATES_PER_LOOKUP));
    stored.forEach(positions::addLong);
    return stored.size() < CANDIDATES_PER_LOOKUP ? storedThrough : stored.last();
  }

  private @Nullable DecidedPlan findPlanInBlocks(long position) {
    long blockIndex = blocks.findBlockIndex(position);
    if (blockIndex == blocks.getBlockCount()) {
      return null;
    }
    return blocks.readBlock(blockIndex).findPlan(position);
  }

  private boolean scanBlocks(
      long endSeconds, long after, long through, Predicate<DecidedPlan> visitor) {
    for (long blockIndex = blocks.findBlockIndex(after + 1);
        blockIndex < blocks.getBlockCount();
        blockIndex++) {
      BlockDescriptor descriptor = blocks.readDescriptor(blockIndex);
      boolean isRead =
          descriptor.latestEndSeconds() > endSeconds || blockIndex % MAX_BLOCKS_PER_VISIT == 0;
      if (isRead && !blocks.readBlock(descriptor).scanPlans(after, through, visitor)) {
        return false;
      }
      if (descriptor.lastPosition() >= through) {
        break;
      }
    }
    return true;
  }

  private StateSummary readBlockSummary(long position, long blockCount, StateSummary lastSummary) {
    long blockIndex = blocks.findBlockIndex(position);
    if (blockIndex >= blockCount) {
      return lastSummary;
    }
    return blocks.readBlock(blockIndex).getSummary(position, isHomePlan);
  }

  /** The caller is the thread that writes, or holds {@link #batchLock}. */
  List<PlanBatch> listBatches() {
    return closedBatch == null ? List.of(openBatch) : List.of(closedBatch, openBatch);
  }
}
