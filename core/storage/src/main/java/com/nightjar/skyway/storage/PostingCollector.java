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
  private int flightIndex;

  PostingCollector(PlanStore store) {
    this.store = store;
  }

  /** {@code batch} is split, so all its blocks are closed. */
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
    HintedFlights flights = batch.getHintedFlights();
    flightIndex = 0;
    for (PlanBatch.Block block : batch.getBlocks()) {
      block
          .plans()
          .visitPlans(
              position -> !addHintedFlight(position, flights, postings),
              plan -> recentOperators.addPlan(plan.position(), postings.addPlan(plan)));
    }
    return postings;
  }

  /** Returns false if the plan at {@code position} has no hint. */
  private boolean addHintedFlight(long position, HintedFlights flights, Postings postings) {
    if (!flights.hasPosition(flightIndex, position)) {
      return false;
    }
    recentOperators.addPlan(position, postings.addFlight(position, flights, flightIndex++));
    return true;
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
