package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The blocks of a corrupt store that was set aside. On a disk that cannot hold both stores, it
 * frees those whose plans the new store has copied. The new store's thread uses it.
 */
final class SetAsideBlocks {
  /** What the log and the other writers of the disk may need. */
  static final long RESERVE_BYTES = 1L << 30;

  /** A search for an intact block gives up after this many. A later checkpoint tries again. */
  private static final int MAX_EXAMINED_BLOCK_COUNT = 64;

  private static final long UNKNOWN_BYTES = -1;

  private final Path directory;
  private final long reserveBytes;
  private long freedBytes;
  private long dataBytes = UNKNOWN_BYTES;
  private boolean hasLoggedFailure;

  SetAsideBlocks(Path storeDirectory, long reserveBytes) {
    directory = storeDirectory;
    this.reserveBytes = reserveBytes;
  }

  /** {@code store} has every plan through {@code position}, and is about to write them. */
  void freeCopiedBlocks(PlanStore store, long position) {
    Path dataFile = directory.resolve(BlockWriter.DATA_FILE_NAME);
    try {
      // The copy needs about the same blocks, and less than that again for its index and image.
      if (Files.notExists(dataFile)
          || Files.getFileStore(dataFile).getUsableSpace() - reserveBytes
              > 2 * getDataBytes(dataFile)) {
        return;
      }
      long endOffset = findCopiedBytes(store, position);
      if (endOffset > freedBytes) {
        if (freedBytes == 0) {
          LoggerFactory.getLogger(SetAsideBlocks.class)
              .warn("disk space is short; freeing the blocks in {} that are copied", directory);
          Directories.deleteTree(directory.resolve(IndexImage.DIRECTORY_NAME));
        }
        try (SparseFile file = new SparseFile(dataFile)) {
          file.punchRange(freedBytes - freedBytes % LogFrame.BLOCK_BYTES, endOffset, () -> {});
        }
        freedBytes = endOffset;
        dataBytes = UNKNOWN_BYTES;
      }
    } catch (CorruptDataException _) {
      // The search has met a damaged descriptor, which a later position passes.
    } catch (IOException | UncheckedIOException failure) {
      if (!hasLoggedFailure) {
        hasLoggedFailure = true;
        LoggerFactory.getLogger(SetAsideBlocks.class)
            .warn("cannot free the blocks in {}", directory, failure);
      }
    }
  }

  /** An archive, or this class in an earlier process, may have left holes in {@code dataFile}. */
  private long getDataBytes(Path dataFile) throws IOException {
    if (dataBytes == UNKNOWN_BYTES) {
      try (SparseFile file = new SparseFile(dataFile)) {
        dataBytes = file.countDataBytes(freedBytes);
      }
    }
    return dataBytes;
  }

  /**
   * Returns the offset of the last intact block through {@code position}, or 0 unless {@code store}
   * has its plans. They prove that both stores hold one history: data of another may be set aside
   * too. Beyond the last descriptor, it returns the offset of a copied plan.
   */
  private long findCopiedBytes(PlanStore store, long position) throws IOException {
    Path descriptorFile = directory.resolve(BlockWriter.DESCRIPTOR_FILE_NAME);
    CopiedPlanSearch search =
        new CopiedPlanSearch(directory.resolve(BlockWriter.DATA_FILE_NAME), store, position);
    if (Files.notExists(descriptorFile)) {
      return search.findLastOffset(freedBytes);
    }
    try (BlockReader blocks = new BlockReader(directory, () -> ArchivedRange.NONE)) {
      blocks.setBlockCount(Files.size(descriptorFile) / BlockDescriptor.BYTES);
      long endIndex = blocks.findBlockIndex(position + 1);
      if (endIndex == blocks.getBlockCount()) {
        long startOffset =
            Math.max(freedBytes, endIndex == 0 ? 0 : blocks.readDescriptor(endIndex - 1).offset());
        long planOffset = search.findLastOffset(startOffset);
        if (planOffset > startOffset) {
          return planOffset;
        }
      }
      for (long index = endIndex - 1;
          index >= Math.max(0, endIndex - MAX_EXAMINED_BLOCK_COUNT);
          index--) {
        BlockDescriptor descriptor = blocks.readDescriptor(index);
        if (blocks.findIntactBlock(descriptor) instanceof PlanBlock block) {
          List<DecidedPlan> plans = block.listPlans(Positions.ORIGIN, position);
          return !plans.isEmpty() && plans.stream().allMatch(plan -> hasPlan(store, plan))
              ? descriptor.offset()
              : 0;
        }
      }
      return 0;
    }
  }

  private static boolean hasPlan(PlanStore store, DecidedPlan plan) {
    return store.findPlanAtPosition(plan.position()) instanceof DecidedPlan copy
        && copy.getId().equals(plan.getId())
        && copy.verdict().status() == plan.verdict().status();
  }
}
