package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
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

  Postings collectPostings(PlanBatch batch) {
    Map<PlanId, Long> positionByTarget = new HashMap<>();
    batch
        .getReplacements()
        .visitReplacements((target, position, _) -> positionByTarget.put(target, position));
    Postings postings =
        new Postings(
            target ->
                recentOperators.findKey(
                    positionByTarget.getOrDefault(target, PlanIndex.NO_POSITION)),
            target -> {
              long position = positionByTarget.getOrDefault(target, PlanIndex.NO_POSITION);
              DecidedPlan plan =
                  position == PlanIndex.NO_POSITION
                      ? store.findPlanById(target)
                      : store.findPlanAtPosition(position);
              return plan == null && store.findStub(target) instanceof PlanRecord stub
                  ? stub.decided()
                  : plan;
            });
    batch.scanLivePlans(
        Long.MIN_VALUE, plan -> recentOperators.addPlan(plan.position(), postings.addPlan(plan)));
    return postings;
  }

  /** Indexes a store of format 1. After a crash it starts again. */
  void addMissingTerms(Path directory, BlockReader blocks, PlanIndex index) throws IOException {
    long blockCount = blocks.getBlockCount();
    for (long start = 0; start < blockCount; start += BLOCKS_PER_MIGRATION_TABLE) {
      LoggerFactory.getLogger(DiskPlanStore.class)
          .info("Indexing the plans in {}: block {} of {}", directory, start, blockCount);
      long end = Math.min(blockCount, start + BLOCKS_PER_MIGRATION_TABLE);
      Postings postings = new Postings(_ -> 0, store::findPlanById);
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
