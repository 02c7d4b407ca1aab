package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Writes the stubs of a store's archived plans, and frees their disk space, on its own thread.
 * Every step can be repeated, so a restart resumes the work. A failed write loses nothing, and is
 * repeated.
 */
final class SpaceReclaimer implements AutoCloseable {
  private static final long RETRY_DELAY_SECONDS = 5;

  private final Path dataFile;
  private final BlockReader blocks;
  private final PlanIndex index;
  private final IdIndex ids;
  private final StubTable stubs;
  private final Consumer<CorruptDataException> corruptionHandler;
  private final BackgroundWorker worker;
  private long requestedStubsThrough;
  private boolean mustReopenStubs;
  private volatile long writtenStubsThrough;
  private long requestedThrough;
  private volatile long freedThrough;
  private final CountDownLatch closeSignal = new CountDownLatch(1);

  SpaceReclaimer(
      Path directory,
      BlockReader blocks,
      PlanIndex index,
      IdIndex ids,
      StubTable stubs,
      Consumer<CorruptDataException> corruptionHandler,
      Consumer<IOException> failureHandler) {
    this.corruptionHandler = corruptionHandler;
    dataFile = directory.resolve(BlockWriter.DATA_FILE_NAME);
    this.blocks = blocks;
    this.index = index;
    this.ids = ids;
    this.stubs = stubs;
    freedThrough = index.readFreedThrough();
    requestedThrough = freedThrough;
    worker =
        new BackgroundWorker(
            "store-reclaim",
            failure -> {
              if (!isClosed()) {
                failureHandler.accept(failure);
              }
            });
  }

  /**
   * Starts freeing {@code range}, which a checkpoint has made durable. The store thread calls it.
   */
  void requestRange(ArchivedRange range) {
    if (range.through() > requestedThrough && !isClosed()) {
      requestedThrough = range.through();
      submitWithRetries(() -> freeRange(range));
    }
  }

  /** Implements {@link PlanStore#prepareRemoval}. The thread that writes the store calls it. */
  boolean requestStubs(long through, StubScanner scanner) {
    // Of the ranges that arrive during a scan, only the last needs one.
    if (through > requestedStubsThrough && writtenStubsThrough == requestedStubsThrough) {
      requestedStubsThrough = through;
      submitWithRetries(() -> writeStubs(scanner, through));
    }
    return writtenStubsThrough >= through;
  }

  long getFreedThrough() {
    return freedThrough;
  }

  /** Abandons the work in progress. It follows the store's last checkpoint. */
  @Override
  public void close() {
    if (!isClosed()) {
      closeSignal.countDown();
      index.cancelCompactions();
      ids.cancelMerges();
      worker.close();
    }
  }

  private long writeStubs(StubScanner scanner, long through) throws IOException {
    if (mustReopenStubs) {
      stubs.reopenDatabase();
      mustReopenStubs = false;
    }
    scanner.restartScan();
    try {
      while (!scanner.isFinished()) {
        requireOpen();
        scanner.readPage().forEach(stubs::addStub);
      }
      stubs.flushStubs();
    } catch (UncheckedIOException failure) {
      mustReopenStubs = IndexDatabase.isFatal(failure);
      throw failure;
    }
    writtenStubsThrough = through;
    return through;
  }

  private void requireOpen() throws InterruptedIOException {
    if (isClosed()) {
      throw new InterruptedIOException("the store is closed");
    }
  }

  private long freeRange(ArchivedRange range) throws IOException {
    punchBlocks(range);
    blocks
        .getRepairedBlocks()
        .deleteBlocks(position -> blocks.isBlockRemoved(blocks.findBlockIndex(position), range));
    ids.deleteRemovedPlans(range);
    index.deleteRemovedKeys(range, this::isClosed);
    freedThrough = range.through();
    return freedThrough;
  }

  /** The store may already have a later range, which is not durable yet. */
  private void punchBlocks(ArchivedRange range) throws IOException {
    try (SparseFile file = new SparseFile(dataFile)) {
      long runOffset = 0;
      long endIndex = Math.min(blocks.findBlockIndex(range.through()), blocks.getBlockCount() - 1);
      for (long blockIndex = 0; blockIndex <= endIndex; blockIndex++) {
        if (blockIndex == endIndex || !blocks.isBlockRemoved(blockIndex, range)) {
          BlockDescriptor kept = blocks.readDescriptor(blockIndex);
          file.punchRange(runOffset, kept.offset(), this::requireOpen);
          runOffset = kept.offset() + kept.byteCount();
        }
      }
    }
  }

  private void submitWithRetries(Callable<?> task) {
    var _ =
        worker.submitTask(() -> {
          boolean isFinished = false;
          while (!isFinished) {
            isFinished = tryTask(task) || closeSignal.await(RETRY_DELAY_SECONDS, TimeUnit.SECONDS);
          }
          return true;
        });
  }

  /** Returns false if {@code task} should be repeated. */
  private boolean tryTask(Callable<?> task) throws Exception {
    try {
      task.call();
    } catch (CorruptDataException corruption) {
      corruptionHandler.accept(corruption);
    } catch (IOException | UncheckedIOException failure) {
      logFailure(failure);
      return false;
    }
    return true;
  }

  private boolean isClosed() {
    return closeSignal.getCount() == 0;
  }

  private void logFailure(Exception failure) {
    if (!isClosed()) {
      LoggerFactory.getLogger(SpaceReclaimer.class)
          .error("Cannot free the archived plans in {}; the node tries again", dataFile, failure);
    }
  }
}
