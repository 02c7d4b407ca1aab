package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and checks the blocks of a checkpoint. It is thread-safe. */
final class BlockReader implements Closeable {
  private final Supplier<ArchivedRange> getRemovedRange;
  private final Path dataFile;
  private final FileChannel dataChannel;
  private final DescriptorReader descriptors;
  private final RepairedBlocks repairedBlocks;
  private final RepairQueue repairs = new RepairQueue();
  private volatile long blockCount;
  private volatile Checkpoint checkpoint = Checkpoint.EMPTY;
  private volatile LongPredicate repairBlock = _ -> false;

  BlockReader(Path directory, Supplier<ArchivedRange> getRemovedRange) throws IOException {
    this.getRemovedRange = getRemovedRange;
    repairedBlocks = new RepairedBlocks(directory);
    dataFile = directory.resolve(BlockWriter.DATA_FILE_NAME);
    dataChannel = FileChannel.open(dataFile, StandardOpenOption.READ);
    descriptors = new DescriptorReader(directory.resolve(BlockWriter.DESCRIPTOR_FILE_NAME));
  }

  void setBlockCount(long blockCount) {
    this.blockCount = blockCount;
  }

  void setCheckpoint(Checkpoint newCheckpoint) {
    blockCount = newCheckpoint.blockCount();
    checkpoint = newCheckpoint;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Sets what a read calls with the index of a damaged block. See {@link BlockRepairer}. */
  void setRepairer(LongPredicate repairer) {
    repairBlock = repairer;
  }

  RepairedBlocks getRepairedBlocks() {
    return repairedBlocks;
  }

  Path getDataFile() {
    return dataFile;
  }

  long getBlockCount() {
    return blockCount;
  }

  /**
   * Returns the index of the first block with a plan at or above {@code position}, or the count.
   */
  long findBlockIndex(long position) {
    return verifyNeighbours(descriptors.findUncheckedIndex(position, blockCount));
  }

  /** Returns the index of the first block with a window end at or above {@code minEndSeconds}. */
  long findFirstLiveIndex(long minEndSeconds) {
    return verifyNeighbours(
        BinarySearch.findFirstIndex(
            blockCount,
            index ->
                descriptors.readUncheckedField(index, blockCount, BlockDescriptor.MAX_END_OFFSET)
                    >= minEndSeconds));
  }

  BlockDescriptor readDescriptor(long index) {
    return descriptors.readDescriptor(index, blockCount);
  }

  /** See {@link DescriptorReader#clearCache}. */
  void clearCache() {
    descriptors.clearCache();
  }

  /** See {@link DescriptorReader#scrubDescriptors}. */
  void scrubDescriptors(ScrubPacer pacer) throws IOException {
    descriptors.scrubDescriptors(blockCount, pacer);
  }

  /** Returns whether a block may have been freed. The one at the end of the range never is. */
  boolean isBlockRemoved(long index, ArchivedRange range) {
    long lastPosition = readDescriptor(index).lastPosition();
    return lastPosition < range.through()
        && range
            .listKeptPositions(
                index == 0 ? 0 : readDescriptor(index - 1).lastPosition(), lastPosition)
            .isEmpty();
  }

  PlanBlock readBlock(long index) {
    return readBlock(readDescriptor(index));
  }

  /**
   * Waits for the repair of a damaged block, except in {@link RepairQueue#readWithoutWaiting}.
   * Returns an empty block for one that was freed during the caller's read.
   */
  PlanBlock readBlock(BlockDescriptor descriptor) {
    repairs.requireNoPendingRepair(descriptor);
    PlanBlock block = findIntactBlock(descriptor);
    if (block == null && repairs.runRepair(descriptor, () -> repairUnlessSubstituted(descriptor))) {
      block = findIntactBlock(descriptor);
    }
    return block != null ? block : requireOriginal(descriptor);
  }

  /** Repeats a failed read, which can be transient, and then is no corruption. */
  PlanBlock requireOriginal(BlockDescriptor descriptor) {
    try {
      if (verifyBlock(
              descriptor,
              ReadCheck.readRange(
                  dataFile, dataChannel, descriptor.offset(), descriptor.byteCount()))
          instanceof PlanBlock block) {
        return block;
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + dataFile, exception);
    }
    throw new CorruptDataException(
        dataFile, "checksum mismatch in the block at offset " + descriptor.offset());
  }

  /** Like {@link #readBlock}, but returns null instead of starting a repair. */
  @Nullable PlanBlock findIntactBlock(BlockDescriptor descriptor) {
    try {
      if (readOriginal(descriptor) instanceof PlanBlock block) {
        return block;
      }
    } catch (IOException _) {
      // An unreadable block is repaired like one with a wrong checksum.
    }
    try {
      return isBlockRemoved(findBlockIndex(descriptor.lastPosition()), getRemovedRange.get())
          ? PlanBlock.createEmpty()
          : repairedBlocks.findBlock(descriptor);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read a repaired block of " + dataFile, exception);
    }
  }

  /** The repair of a neighbour may have included the block. */
  private boolean repairUnlessSubstituted(BlockDescriptor descriptor) {
    try {
      return repairedBlocks.findBlock(descriptor) != null
          || repairBlock.test(findBlockIndex(descriptor.lastPosition()));
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read a repaired block of " + dataFile, exception);
    }
  }

  private @Nullable PlanBlock readOriginal(BlockDescriptor descriptor) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(descriptor.byteCount());
    return DurableFiles.readFully(dataChannel, buffer, descriptor.offset())
        ? verifyBlock(descriptor, buffer)
        : null;
  }

  private static @Nullable PlanBlock verifyBlock(BlockDescriptor descriptor, ByteBuffer buffer) {
    return DurableFiles.computeChecksum(buffer, 0, buffer.limit()) == descriptor.checksum()
        ? new PlanBlock(buffer.array(), 0, buffer.limit())
        : null;
  }

  @Override
  public void close() throws IOException {
    repairs.close();
    dataChannel.close();
    descriptors.close();
  }

  /** A search reads unchecked values, but its result is right if its two neighbours are intact. */
  private long verifyNeighbours(long resultIndex) {
    for (long index = Math.max(0, resultIndex - 1);
        index <= resultIndex && index < blockCount;
        index++) {
      readDescriptor(index);
    }
    return resultIndex;
  }
}
