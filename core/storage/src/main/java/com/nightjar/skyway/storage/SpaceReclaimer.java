package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Writes the stubs of a store's archived plans, and frees their disk space, on its own thread.
 * Every step can be repeated, so a restart resumes the work. A failure loses nothing, and is only
 * logged.
 */
final class SpaceReclaimer implements AutoCloseable {
  /** The file system locks a file while it punches a hole, so that is done in small steps. */
  private static final long MAX_HOLE_BYTES = 4 << 20;

  /** A hole that continues another overlaps it by this much, since only whole pages are freed. */
  private static final long OVERLAP_BYTES = 64 << 10;

  private final Path dataFile;
  private final BlockReader blocks;
  private final PlanIndex index;
  private final StubTable stubs;
  private final BackgroundWorker worker;
  private long requestedStubsThrough;
  private volatile long writtenStubsThrough;
  private long requestedThrough;
  private volatile long freedThrough;
  private volatile boolean isClosed;

  SpaceReclaimer(Path directory, BlockReader blocks, PlanIndex index, StubTable stubs) {
    dataFile = directory.resolve(BlockWriter.DATA_FILE_NAME);
    this.blocks = blocks;
    this.index = index;
    this.stubs = stubs;
    freedThrough = index.readFreedThrough();
    requestedThrough = freedThrough;
    worker = new BackgroundWorker("store-reclaim", this::logFailure);
  }

  /**
   * Starts freeing {@code range}, which a checkpoint has made durable. The store thread calls it.
   */
  void requestRange(ArchivedRange range) {
    if (range.through() > requestedThrough && !isClosed) {
      requestedThrough = range.through();
      var _ = worker.submitTask(() -> freeRange(range));
    }
  }

  /** Implements {@link PlanStore#prepareRemoval}. The thread that writes the store calls it. */
  boolean requestStubs(long through, StubScanner scanner) {
    // Of the ranges that arrive during a scan, only the last needs one.
    if (through > requestedStubsThrough && writtenStubsThrough == requestedStubsThrough) {
      requestedStubsThrough = through;
      var _ = worker.submitTask(() -> writeStubs(scanner, through));
    }
    return writtenStubsThrough >= through;
  }

  long getFreedThrough() {
    return freedThrough;
  }

  /** Abandons the work in progress. It follows the store's last checkpoint. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      index.cancelCompactions();
      worker.close();
    }
  }

  private long writeStubs(StubScanner scanner, long through) throws IOException {
    while (!scanner.isFinished()) {
      requireOpen();
      scanner.readPage().forEach(stubs::addStub);
    }
    stubs.flushStubs();
    writtenStubsThrough = through;
    return through;
  }

  private void requireOpen() throws InterruptedIOException {
    if (isClosed) {
      throw new InterruptedIOException("the store is closed");
    }
  }

  private long freeRange(ArchivedRange range) throws IOException {
    punchBlocks(range.through());
    index.deleteRemovedKeys(range, () -> isClosed);
    freedThrough = range.through();
    return freedThrough;
  }

  private void punchBlocks(long through) throws IOException {
    try (SparseFile file = new SparseFile(dataFile)) {
      long runOffset = 0;
      long endIndex = Math.min(blocks.findBlockIndex(through), blocks.getBlockCount() - 1);
      for (long blockIndex = 0; blockIndex <= endIndex; blockIndex++) {
        if (blockIndex == endIndex || !blocks.isBlockRemoved(blockIndex)) {
          BlockDescriptor kept = blocks.readDescriptor(blockIndex);
          punchRun(file, runOffset, kept.offset());
          runOffset = kept.offset() + kept.byteCount();
        }
      }
    }
  }

  private void punchRun(SparseFile file, long startOffset, long endOffset) throws IOException {
    for (long offset = startOffset; offset < endOffset; offset += MAX_HOLE_BYTES) {
      requireOpen();
      file.punchHole(offset, Math.min(MAX_HOLE_BYTES + OVERLAP_BYTES, endOffset - offset));
    }
  }

  private void logFailure(IOException failure) {
    if (!isClosed) {
      LoggerFactory.getLogger(SpaceReclaimer.class)
          .error("Cannot free the archived plans in {}; a restart tries again", dataFile, failure);
    }
  }
}
