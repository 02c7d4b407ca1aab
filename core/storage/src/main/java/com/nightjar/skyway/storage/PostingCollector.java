package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Computes the index terms of a store's plans. One thread at a time uses it. */
final class PostingCollector {
  /** About a million plans. */
  private static final int BLOCKS_PER_MIGRATION_TABLE = 100_000;

  private final PlanStore store;
  private final RecentOperators recentOperators = new RecentOperators();

  PostingCollector(PlanStore store) {
    this.store = store;
  }

  /** {@code batch} is split, so all its blocks are closed. */
  Postings collectPostings(PlanBatch batch) {
    ReplacementTable replacements = batch.getReplacements();
    Postings postings =
        new Postings(
            batch.getPlanCount(),
            target -> recentOperators.findKey(replacements.findTargetPosition(target)),
            target -> findTarget(target, replacements.findTargetPosition(target)));
    PlanRows rows = batch.getRows();
    int zoneDayIndex = 0;
    int replacementIndex = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      long position = rows.getPosition(row);
      long operatorHash = rows.getOperatorHash(row);
      boolean isDecoded = rows.getZoneDayCount(row) == PlanRows.NO_ZONE_DAYS;
      int endIndex = isDecoded ? zoneDayIndex : zoneDayIndex + rows.getZoneDayCount(row);
      for (;
          replacementIndex < replacements.getReplacementCount()
              && replacements.getReplacementPosition(replacementIndex) == position;
          replacementIndex++) {
        isDecoded =
            isDecoded
                || recentOperators.findKey(replacements.getTargetPosition(replacementIndex))
                    != IndexTerm.getOperatorKey(operatorHash);
      }
      recentOperators.addPlan(
          position,
          isDecoded
              ? postings.addPlan(decodePlan(batch, row))
              : postings.addFlight(
                  position, operatorHash, rows.getZoneDays(), zoneDayIndex, endIndex));
      zoneDayIndex = endIndex;
    }
    return postings;
  }

  private static DecidedPlan decodePlan(PlanBatch batch, int row) {
    PlanBlock block = batch.getBlocks().get(batch.getRows().getBlockIndex(row)).plans();
    return Objects.requireNonNull(block.findPlan(batch.getRows().getPosition(row)));
  }

  private @Nullable DecidedPlan findTarget(PlanId target, long position) {
    DecidedPlan plan =
        position == PlanIndex.NO_POSITION
            ? store.findPlanById(target)
            : store.findPlanAtPosition(position);
    return plan == null && store.findStub(target) instanceof PlanRecord stub
        ? stub.decided()
        : plan;
  }

  /** Indexes a store of format 1. After a crash it starts again. */
  void addMissingTerms(Path directory, BlockReader blocks, PlanIndex index) throws IOException {
    long blockCount = blocks.getBlockCount();
    for (long start = 0; start < blockCount; start += BLOCKS_PER_MIGRATION_TABLE) {
      LoggerFactory.getLogger(DiskPlanStore.class)
          .info("Indexing the plans in {}: block {} of {}", directory, start, blockCount);
      long end = Math.min(blockCount, start + BLOCKS_PER_MIGRATION_TABLE);
      Postings postings = new Postings(0, _ -> 0, store::findPlanById);
      for (long blockIndex = start; blockIndex < end; blockIndex++) {
        blocks
            .readBlock(blockIndex)
            .listPlans(Long.MIN_VALUE, Long.MAX_VALUE)
            .forEach(postings::addPlan);
      }
      index.addTerms(postings, end == blockCount);
    }
  }
}
