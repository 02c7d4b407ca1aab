package com.nightjar.skyway.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a store's blocks on its own thread for the readers that serve other requests too, and so
 * must not wait for a peer. Thread-safe.
 */
public final class RepairQueue implements AutoCloseable {
  private static final ScopedValue<Boolean> MUST_NOT_WAIT = ScopedValue.newInstance();

  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("repair").daemon().factory());

  /** A successful repair removes its entry. Any other stays until a read has reported it. */
  private final Map<BlockDescriptor, Future<Boolean>> repairsByBlock = new ConcurrentHashMap<>();

  RepairQueue() {}

  /**
   * Runs {@code read}, in which any store raises {@link PendingRepairException} instead of waiting
   * for the repair of a block. {@code read} must change no state, so that it can be repeated.
   */
  public static <T extends @Nullable Object> T readWithoutWaiting(Supplier<T> read) {
    return ScopedValue.where(MUST_NOT_WAIT, true).call(read::get);
  }

  /** Precedes a read of {@code block}, because a read of a bad sector can take seconds. */
  void requireNoPendingRepair(BlockDescriptor block) {
    if (!repairsByBlock.isEmpty()
        && MUST_NOT_WAIT.isBound()
        && repairsByBlock.get(block) instanceof Future<Boolean> result
        && !result.isDone()) {
      throw new PendingRepairException();
    }
  }

  /** Returns the result of {@code repair}, or raises {@link PendingRepairException}. */
  boolean runRepair(BlockDescriptor block, BooleanSupplier repair) {
    if (!MUST_NOT_WAIT.isBound()) {
      return repair.getAsBoolean();
    }
    Future<Boolean> result =
        repairsByBlock.computeIfAbsent(
            block, _ -> executor.submit(() -> runQueuedRepair(block, repair)));
    if (!result.isDone()) {
      throw new PendingRepairException();
    }
    repairsByBlock.remove(block, result);
    try {
      return BackgroundWorker.awaitResult(result);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Waits for the running repair, and skips the queued ones. */
  @Override
  public void close() {
    executor.close();
  }

  private boolean runQueuedRepair(BlockDescriptor block, BooleanSupplier repair) {
    boolean isRepaired = !executor.isShutdown() && repair.getAsBoolean();
    if (isRepaired) {
      // Unlike remove, compute waits for the computeIfAbsent that is inserting the entry.
      repairsByBlock.compute(block, (_, _) -> null);
    }
    return isRepaired;
  }
}
