package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.LoggerFactory;

/**
 * Checks all blocks of a store in turn, and has the damaged ones repaired. It bypasses the page
 * cache, which would hide the disk's content. One thread scrubs, and any thread reads the counts.
 */
public final class BlockScrubber {
  private static final int STEP_BYTES = 1 << 20;

  private final PlanStore store;
  private final BlockReader blocks;
  private final BlockRepairer repairer;

  /** The first pass starts at random, so that frequent restarts leave no block unchecked. */
  private long nextIndex;

  private volatile long scrubbedByteCount;
  private volatile long passDamagedCount;
  private volatile long lastPassDamagedCount;

  BlockScrubber(PlanStore store, BlockReader blocks, BlockRepairer repairer) {
    this.store = store;
    this.blocks = blocks;
    this.repairer = repairer;
    nextIndex = ThreadLocalRandom.current().nextLong(blocks.getBlockCount() + 1);
  }

  public long getScrubbedByteCount() {
    return scrubbedByteCount;
  }

  public long getRepairedCount() {
    return repairer.getRepairedCount();
  }

  /** Returns how many blocks this pass, or the last, could not repair. */
  public long getDamagedCount() {
    return Math.max(passDamagedCount, lastPassDamagedCount);
  }

  /**
   * Checks about 1 MiB, and returns false if that ends a pass. It raises {@link
   * CorruptDataException} for a damaged descriptor or a long run of damaged blocks, which no peer
   * can replace.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  public boolean scrubNextBlocks() throws IOException {
    blocks.clearCache();
    List<BlockDescriptor> descriptors = selectNextBlocks();
    if (descriptors.isEmpty() && nextIndex >= blocks.getBlockCount()) {
      lastPassDamagedCount = passDamagedCount;
      passDamagedCount = 0;
      nextIndex = 0;
      return false;
    }
    boolean mayRepair = true;
    for (BlockDescriptor descriptor : listDamagedBlocks(descriptors)) {
      long index = blocks.findBlockIndex(descriptor.lastPosition());
      if (!blocks.isBlockRemoved(index, store.getBase().range())
          && blocks.getRepairedBlocks().findBlock(descriptor) == null) {
        // A failed repair has waited for its timeout, so the rest of the step is only counted.
        boolean isAttempted = mayRepair;
        mayRepair = mayRepair && repairer.repairBlock(index);
        passDamagedCount += mayRepair ? 0 : 1;
        if (isAttempted && !mayRepair && repairer.exceedsRepairLimit(index)) {
          var _ = blocks.requireOriginal(descriptor);
        }
      }
    }
    if (!mayRepair) {
      LoggerFactory.getLogger(BlockScrubber.class)
          .atError()
          .addKeyValue("file", blocks.getDataFile())
          .log("no peer has supplied a damaged block; the next pass tries again");
    }
    scrubbedByteCount += descriptors.stream().mapToLong(BlockDescriptor::byteCount).sum();
    return true;
  }

  /** Returns consecutive blocks that no archive has removed. */
  private List<BlockDescriptor> selectNextBlocks() {
    List<BlockDescriptor> descriptors = new ArrayList<>();
    long byteCount = 0;
    for (int count = 0;
        count < STEP_BYTES && byteCount < STEP_BYTES && nextIndex < blocks.getBlockCount();
        count++) {
      if (!blocks.isBlockRemoved(nextIndex++, store.getBase().range())) {
        descriptors.add(blocks.readDescriptor(nextIndex - 1));
        byteCount += descriptors.getLast().byteCount();
      } else if (!descriptors.isEmpty()) {
        break;
      }
    }
    return descriptors;
  }

  private List<BlockDescriptor> listDamagedBlocks(List<BlockDescriptor> descriptors)
      throws IOException {
    if (descriptors.isEmpty()) {
      return List.of();
    }
    ReadCheck.requireSize(blocks.getDataFile(), 0);
    try (FileChannel channel = ReadCheck.openUncached(blocks.getDataFile())) {
      return listDamagedBlocks(channel, descriptors);
    }
  }

  private static List<BlockDescriptor> listDamagedBlocks(
      FileChannel channel, List<BlockDescriptor> descriptors) {
    long startOffset = descriptors.getFirst().offset();
    int byteCount =
        (int) (descriptors.getLast().offset() + descriptors.getLast().byteCount() - startOffset);
    try {
      ByteBuffer content =
          ByteBuffer.wrap(
              Arrays.copyOf(ReadCheck.readAligned(channel, startOffset, byteCount), byteCount));
      return descriptors.stream()
          .filter(descriptor ->
              DurableFiles.computeChecksum(
                      content, (int) (descriptor.offset() - startOffset), descriptor.byteCount())
                  != descriptor.checksum())
          .toList();
    } catch (IOException _) {
      // A bad sector fails the whole read.
      return descriptors.size() == 1
          ? descriptors
          : descriptors.stream()
              .flatMap(descriptor -> listDamagedBlocks(channel, List.of(descriptor)).stream())
              .toList();
    }
  }
}
