package com.nightjar.skyway.storage;

import java.util.concurrent.Future;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the live plans of a checkpoint to each visitor in order. A task decodes a few blocks and
 * runs all visitors on them, so that the plans stay in one core's cache.
 */
final class LivePlanScanner<T> {
  private static final int BYTES_PER_TASK = 96 << 10;
  private static final int THREAD_COUNT = 4;
  private static final int MAX_PENDING_TASK_COUNT = 2 * THREAD_COUNT;

  private final BlockReader blocks;
  private final PlanIndex index;
  private final ArchivedRange removedRange;
  private final long minEndSeconds;
  private final Supplier<BiFunction<DecidedPlan, @Nullable Replacement, T>> createMapper;

  LivePlanScanner(
      BlockReader blocks,
      PlanIndex index,
      ArchivedRange removedRange,
      long minEndSeconds,
      Supplier<BiFunction<DecidedPlan, @Nullable Replacement, T>> createMapper) {
    this.blocks = blocks;
    this.index = index;
    this.removedRange = removedRange;
    this.minEndSeconds = minEndSeconds;
    this.createMapper = createMapper;
  }

  void scanPlans(List<Consumer<T>> visitors) {
    long blockCount = blocks.getBlockCount();
    long blockIndex = blocks.findFirstLiveIndex(minEndSeconds);
    Deque<Future<?>> tasks = new ArrayDeque<>();
    List<CompletableFuture<Boolean>> lastVisits =
        Collections.nCopies(visitors.size(), CompletableFuture.completedFuture(true));
    try (ExecutorService threads =
        Executors.newFixedThreadPool(THREAD_COUNT, Thread.ofPlatform().name("store-load-", 0).daemon().factory())) {
      while (blockIndex < blockCount || !tasks.isEmpty()) {
        if (blockIndex < blockCount && tasks.size() < MAX_PENDING_TASK_COUNT) {
          List<BlockDescriptor> descriptors = new ArrayList<>();
          for (long byteCount = 0; blockIndex < blockCount && byteCount < BYTES_PER_TASK; ) {
            BlockDescriptor descriptor = blocks.readDescriptor(blockIndex++);
            if (descriptor.latestEndSeconds() >= minEndSeconds) {
              descriptors.add(descriptor);
              byteCount += descriptor.byteCount();
            }
          }
          List<CompletableFuture<Boolean>> earlierVisits = lastVisits;
          List<CompletableFuture<Boolean>> visits = visitors.stream().map(_ -> new CompletableFuture<Boolean>()).toList();
          tasks.add(threads.submit(() -> runTask(descriptors, visitors, earlierVisits, visits)));
          lastVisits = visits;
        } else {
          BackgroundWorker.awaitResult(tasks.remove());
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Runs each visitor after its element of {@code earlierVisits}, and completes that of {@code visits}. */
  private void runTask(List<BlockDescriptor> descriptors, List<Consumer<T>> visitors, List<CompletableFuture<Boolean>> earlierVisits, List<CompletableFuture<Boolean>> visits) {
    try {
      List<T> plans = readLivePlans(descriptors);
      for (int index = 0; index < visitors.size(); index++) {
        earlierVisits.get(index).join();
        plans.forEach(visitors.get(index));
        visits.get(index).complete(true);
      }
    } finally {
      // After a failure, this ends the later tasks.
      visits.forEach(visit -> visit.cancel(false));
    }
  }

  private List<T> readLivePlans(List<BlockDescriptor> descriptors) {
    List<DecidedPlan> plans = new ArrayList<>();
    for (BlockDescriptor descriptor : descriptors) {
      blocks.readBlock(descriptor).scanPlans(Positions.ORIGIN, Long.MAX_VALUE, plans::add);
    }
    plans.removeIf(plan ->
        removedRange.isRemoved(plan.position())
            || PlanCodec.decodeLatestEndSeconds(plan.plan().content()) < minEndSeconds);
    if (plans.isEmpty()) {
      return List.of();
    }
    Map<Long, Replacement> replacementByPosition =
        index.findReplacements(plans.stream().mapToLong(DecidedPlan::position).toArray());
    BiFunction<DecidedPlan, @Nullable Replacement, T> mapper = createMapper.get();
    return plans.stream()
        .map(plan -> mapper.apply(plan, replacementByPosition.get(plan.position())))
        .toList();
  }
}
