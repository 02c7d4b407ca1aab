package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds damaged blocks from a peer's plans. Replicas end their blocks at different plans, so it
 * fetches a range of positions, and checks it against the summaries of the intact neighbours.
 * Thread-safe. See journal/block-repair.md.
 */
final class BlockRepairer {
  /** A longer run of damaged blocks is not repaired. */
  private static final int MAX_RUN_BYTES = 16 << 20;

  private final PlanStore store;
  private final BlockReader blocks;
  private final LatePlans latePlans;
  private final Predicate<PlanId> isHomePlan;
  private final AtomicLong repairedCount = new AtomicLong();
  private volatile PeerStores peers = PeerStores.NONE;

  BlockRepairer(
      PlanStore store, BlockReader blocks, LatePlans latePlans, Predicate<PlanId> isHomePlan) {
    this.store = store;
    this.blocks = blocks;
    this.latePlans = latePlans;
    this.isHomePlan = isHomePlan;
  }

  void setPeers(PeerStores newPeers) {
    peers = newPeers;
  }

  long getRepairedCount() {
    return repairedCount.get();
  }

  /** The damaged blocks [startIndex, endIndex). */
  private record Run(long startIndex, long endIndex, List<BlockDescriptor> descriptors) {}

  /** Returns whether the damage around a block is too long for {@link #repairBlock}. */
  boolean exceedsRepairLimit(long index) {
    return !isShort(findRun(index, blocks.getCheckpoint()).descriptors());
  }

  private Run findRun(long index, Checkpoint checkpoint) {
    List<BlockDescriptor> run = new ArrayList<>(List.of(blocks.readDescriptor(index)));
    long endIndex = index + 1;
    long startIndex = index;
    while (endIndex < checkpoint.blockCount() && isDamaged(endIndex) && isShort(run)) {
      run.addLast(blocks.readDescriptor(endIndex++));
    }
    while (startIndex > 0 && isDamaged(startIndex - 1) && isShort(run)) {
      run.addFirst(blocks.readDescriptor(--startIndex));
    }
    return new Run(startIndex, endIndex, run);
  }

  /** Repairs a block and its damaged neighbours, and returns whether it did. */
  boolean repairBlock(long index) {
    Checkpoint checkpoint = blocks.getCheckpoint();
    Run damage = findRun(index, checkpoint);
    List<BlockDescriptor> run = damage.descriptors();
    if (!isShort(run)) {
      return false;
    }
    long startIndex = damage.startIndex();
    PlanBlock next =
        damage.endIndex() == checkpoint.blockCount() ? null : findBlock(damage.endIndex());
    PlanBlock previous = startIndex == 0 ? null : findBlock(startIndex - 1);
    long after =
        startIndex == 0 ? Positions.ORIGIN : blocks.readDescriptor(startIndex - 1).lastPosition();
    StateSummary endSummary =
        next == null ? checkpoint.summary() : next.getSummary(Positions.ORIGIN, isHomePlan);
    StateSummary startSummary =
        previous == null ? StateSummary.EMPTY : previous.getSummary(after, isHomePlan);
    return peers.fetchPlans(
        new PeerStores.PlanRange(
            after, run.getLast().lastPosition(), store.getBase().range().through()),
        plans -> writeRun(run, after, startSummary, endSummary, plans));
  }

  /** See {@link DiskPlanStore#listPlansForPeer}. */
  @Nullable List<DecidedPlan> listPlans(PeerStores.PlanRange range) {
    long after = range.after();
    long through = range.through();
    if (store.getDurableThrough() < through || blocks.getCheckpoint().through() < through) {
      return null;
    }
    List<DecidedPlan> plans = new ArrayList<>();
    long byteCount = 0;
    for (long index = blocks.findBlockIndex(after + 1); index < blocks.getBlockCount(); index++) {
      PlanBlock block = findBlock(index);
      if (block == null || byteCount > 2 * MAX_RUN_BYTES) {
        return null;
      }
      byteCount += block.getByteCount();
      plans.addAll(block.listPlans(after, through));
      if (blocks.readDescriptor(index).lastPosition() >= through) {
        break;
      }
    }
    latePlans.scanPlans(after, through, _ -> {}, plans::add);
    plans.sort(Comparator.comparingLong(DecidedPlan::position));
    // This check comes last, because an archive can free blocks during the scan.
    return store.getBase().range().through() > Math.max(after, range.archivedThrough())
        ? null
        : plans;
  }

  /** Returns false, and writes nothing, unless {@code peerPlans} are those of {@code run}. */
  private boolean writeRun(
      List<BlockDescriptor> run,
      long after,
      StateSummary startSummary,
      StateSummary endSummary,
      List<DecidedPlan> peerPlans) {
    // The peer may have the verdict of an attempt that is still deferred here.
    if (store.getDurableThrough() < run.getLast().lastPosition()) {
      return false;
    }
    ArchivedRange range = store.getBase().range();
    List<DecidedPlan> plans = new ArrayList<>(peerPlans);
    plans.removeIf(plan ->
        range.isRemoved(plan.position()) || latePlans.findPlanAtPosition(plan.position()) != null);
    StateSummary summary =
        run.getLast().lastPosition() < range.through()
            ? StateSummary.EMPTY
            : endSummary.subtractSummary(
                PlanBlock.encodeBlock(StateSummary.EMPTY, plans)
                    .getSummary(Long.MAX_VALUE, isHomePlan));
    // Only the archive has the removed plans, so a run that overlaps it has no known start.
    if (!summary.equals(startSummary) && (range.isEmpty() || after > range.through())) {
      return false;
    }
    int startIndex = 0;
    for (BlockDescriptor descriptor : run) {
      int endIndex =
          (int)
              BinarySearch.findFirstIndex(
                  plans.size(),
                  index -> plans.get((int) index).position() > descriptor.lastPosition());
      PlanBlock block = PlanBlock.encodeBlock(summary, plans.subList(startIndex, endIndex));
      try {
        blocks.getRepairedBlocks().writeBlock(descriptor, block);
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      summary = block.getSummary(Long.MAX_VALUE, isHomePlan);
      startIndex = endIndex;
    }
    repairedCount.addAndGet(run.size());
    LoggerFactory.getLogger(BlockRepairer.class)
        .atWarn()
        .addKeyValue("file", blocks.getDataFile())
        .addKeyValue("offset", run.getFirst().offset())
        .addKeyValue("block_count", run.size())
        .log("repaired damaged blocks from a peer");
    return true;
  }

  private @Nullable PlanBlock findBlock(long index) {
    return blocks.findIntactBlock(blocks.readDescriptor(index));
  }

  private boolean isDamaged(long index) {
    return findBlock(index) == null;
  }

  private static boolean isShort(List<BlockDescriptor> run) {
    return run.getLast().offset() - run.getFirst().offset() < MAX_RUN_BYTES;
  }
}
