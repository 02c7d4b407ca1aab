package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Delivers the {@link IndexRecords} of a checkpoint's blocks in order. Where the image has none,
 * other threads compute them ahead, and they are added to it.
 */
final class LivePlanScanner {
  private static final int THREAD_COUNT = 3;
  private static final int MAX_PENDING_TASK_COUNT = 2 * THREAD_COUNT;

  private final BlockReader blocks;
  private final IndexImage image;
  private final ArchivedRange removedRange;
  private final long minEndSeconds;
  private final IndexLoader loader;
  private final RecordMerger merger;
  private long nextBlock;

  LivePlanScanner(
      BlockReader blocks,
      IndexImage image,
      ArchivedRange removedRange,
      long minEndSeconds,
      IndexLoader loader,
      RecordMerger merger) {
    this.blocks = blocks;
    this.image = image;
    this.removedRange = removedRange;
    this.minEndSeconds = minEndSeconds;
    this.loader = loader;
    this.merger = merger;
  }

  void scanBlocks() {
    if (blocks.getBlockCount() > 0) {
      // The image would hide a block file that is unreadable as a whole.
      var _ = blocks.readBlock(blocks.getBlockCount() - 1);
    }
    try (ExecutorService readers =
        Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("store-scan-", 0).daemon().factory())) {
      image.readChunks(chunk -> {
        if (!isCurrent(chunk)) {
          return false;
        }
        computeChunks(chunk.firstBlock(), readers);
        visitChunk(chunk);
        return true;
      });
      computeChunks(blocks.getBlockCount(), readers);
    }
  }

  private boolean isCurrent(ImageChunk chunk) {
    if (chunk.firstBlock() < nextBlock
        || chunk.endBlock() > blocks.getBlockCount()
        || chunk.minEndSeconds() > minEndSeconds) {
      return false;
    }
    long blockHash = 0;
    for (long index = chunk.firstBlock(); index < chunk.endBlock(); index++) {
      blockHash = ImageChunk.addToHash(blockHash, blocks.readDescriptor(index));
    }
    return blockHash == chunk.blockHash();
  }

  private void visitChunk(ImageChunk chunk) {
    for (int offset = chunk.startOffset();
        offset < chunk.endOffset();
        offset = IndexRecords.getEndOffset(chunk.words(), offset)) {
      merger.addRecord(chunk.words(), offset);
    }
    nextBlock = chunk.endBlock();
  }

  /** Visits the blocks from {@link #nextBlock} to {@code endBlock}. */
  private void computeChunks(long endBlock, ExecutorService readers) {
    long blockIndex =
        nextBlock == endBlock
            ? endBlock
            : Math.max(nextBlock, blocks.findFirstLiveIndex(minEndSeconds));
    Deque<Future<ImageChunk>> tasks = new ArrayDeque<>();
    while (blockIndex < endBlock || !tasks.isEmpty()) {
      if (blockIndex < endBlock && tasks.size() < MAX_PENDING_TASK_COUNT) {
        blockIndex = startTask(blockIndex, endBlock, readers, tasks);
        continue;
      }
      try {
        ImageChunk chunk = BackgroundWorker.awaitResult(tasks.remove());
        visitChunk(chunk);
        image.appendChunk(chunk);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Returns the block that follows those of the new task. */
  private long startTask(
      long firstBlock, long limitBlock, ExecutorService readers, Deque<Future<ImageChunk>> tasks) {
    List<BlockDescriptor> descriptors = new ArrayList<>();
    long blockIndex = firstBlock;
    long hash = 0;
    for (long byteCount = 0; blockIndex < limitBlock && byteCount < ImageChunk.BLOCK_BYTES; ) {
      BlockDescriptor descriptor = blocks.readDescriptor(blockIndex++);
      hash = ImageChunk.addToHash(hash, descriptor);
      if (descriptor.latestEndSeconds() >= minEndSeconds) {
        descriptors.add(descriptor);
        byteCount += descriptor.byteCount();
      }
    }
    long endBlock = blockIndex;
    long blockHash = hash;
    tasks.add(
        readers.submit(() -> {
          RecordBuffer records = computeRecords(descriptors);
          return new ImageChunk(
              firstBlock,
              endBlock,
              blockHash,
              minEndSeconds,
              records.getWords(),
              0,
              records.getSize());
        }));
    return endBlock;
  }

  private RecordBuffer computeRecords(List<BlockDescriptor> descriptors) {
    RecordBuffer records = new RecordBuffer();
    Function<DecidedPlan, long[]> builder = loader.createRecordBuilder();
    for (BlockDescriptor descriptor : descriptors) {
      for (DecidedPlan plan :
          blocks.readBlock(descriptor).listPlans(Positions.ORIGIN, Long.MAX_VALUE)) {
        if (!removedRange.isRemoved(plan.position())
            && PlanCodec.decodeLatestEndSeconds(plan.plan().content()) >= minEndSeconds) {
          records.addRecord(builder.apply(plan));
        }
      }
    }
    return records;
  }
}
