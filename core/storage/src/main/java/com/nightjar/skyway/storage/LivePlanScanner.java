package com.nightjar.skyway.storage;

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

/** Delivers the live plans of a checkpoint in order, while other threads read and decode ahead. */
final class LivePlanScanner<T> {
  private static final int BYTES_PER_TASK = 256 << 10;
  private static final int THREAD_COUNT = 3;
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
    Deque<CompletableFuture<List<T>>> readTasks = new ArrayDeque<>();
    Deque<CompletableFuture<Void>> visitTasks = new ArrayDeque<>();
    // By visitor, its last task, which its next one follows.
    List<CompletableFuture<Void>> lastTasks =
        new ArrayList<>(
            Collections.nCopies(visitors.size(), CompletableFuture.completedFuture(null)));
    try (ExecutorService readers = createThreads(THREAD_COUNT, "store-scan-");
        ExecutorService loaders = createThreads(visitors.size(), "store-load-")) {
      while (blockIndex < blockCount || !readTasks.isEmpty() || !visitTasks.isEmpty()) {
        if (blockIndex < blockCount && readTasks.size() < MAX_PENDING_TASK_COUNT) {
          List<BlockDescriptor> descriptors = new ArrayList<>();
          for (long byteCount = 0; blockIndex < blockCount && byteCount < BYTES_PER_TASK; ) {
            BlockDescriptor descriptor = blocks.readDescriptor(blockIndex++);
            if (descriptor.latestEndSeconds() >= minEndSeconds) {
              descriptors.add(descriptor);
              byteCount += descriptor.byteCount();
            }
          }
          readTasks.add(CompletableFuture.supplyAsync(() -> readLivePlans(descriptors), readers));
        } else if (!readTasks.isEmpty() && visitTasks.size() < MAX_PENDING_TASK_COUNT) {
          List<T> plans = BackgroundWorker.awaitResult(readTasks.remove());
          for (int index = 1; index < visitors.size(); index++) {
            Consumer<T> visitor = visitors.get(index);
            lastTasks.set(
                index, lastTasks.get(index).thenRunAsync(() -> plans.forEach(visitor), loaders));
            visitTasks.add(lastTasks.get(index));
          }
          plans.forEach(visitors.getFirst());
        } else {
          BackgroundWorker.awaitResult(visitTasks.remove());
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static ExecutorService createThreads(int count, String namePrefix) {
    return Executors.newFixedThreadPool(
        count, Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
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
