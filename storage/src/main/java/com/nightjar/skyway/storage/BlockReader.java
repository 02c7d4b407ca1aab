package com.nightjar.skyway.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Reads and checks the blocks of a checkpoint. Only the store's calling thread uses it, apart from
 * {@link #readBlock(BlockDescriptor)}.
 */
final class BlockReader implements Closeable {
  private static final ValueLayout.OfLong FIELD_LAYOUT =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final Path dataFile;
  private final Path descriptorFile;
  private final FileChannel dataChannel;
  private final FileChannel descriptorChannel;
  private MemorySegment descriptors = MemorySegment.NULL;
  private long blockCount;

  BlockReader(Path directory) throws IOException {
    dataFile = directory.resolve(BlockWriter.DATA_FILE_NAME);
    descriptorFile = directory.resolve(BlockWriter.DESCRIPTOR_FILE_NAME);
    dataChannel = FileChannel.open(dataFile, StandardOpenOption.READ);
    descriptorChannel = FileChannel.open(descriptorFile, StandardOpenOption.READ);
  }

  void setBlockCount(long blockCount) {
    this.blockCount = blockCount;
  }

  long getBlockCount() {
    return blockCount;
  }

  /**
   * Returns the index of the first block with a plan at or above {@code position}, or the count.
   */
  long findBlockIndex(long position) {
    return searchField(BlockDescriptor.LAST_POSITION_OFFSET, position);
  }

  /** Returns the index of the first block with a window end at or above {@code minEndSeconds}. */
  long findFirstLiveIndex(long minEndSeconds) {
    return searchField(BlockDescriptor.MAX_END_OFFSET, minEndSeconds);
  }

  BlockDescriptor readDescriptor(long index) {
    MemorySegment bytes =
        getDescriptors().asSlice(index * BlockDescriptor.BYTES, BlockDescriptor.BYTES);
    BlockDescriptor descriptor =
        BlockDescriptor.decodeDescriptor(ByteBuffer.wrap(bytes.toArray(ValueLayout.JAVA_BYTE)));
    if (descriptor == null) {
      throw new CorruptDataException(descriptorFile, "checksum mismatch in descriptor " + index);
    }
    return descriptor;
  }

  PlanBlock readBlock(long index) {
    return readBlock(readDescriptor(index));
  }

  /** Reads a block on any thread. */
  PlanBlock readBlock(BlockDescriptor descriptor) {
    ByteBuffer buffer = ByteBuffer.allocate(descriptor.byteCount());
    try {
      if (!DurableFiles.readFully(dataChannel, buffer, descriptor.offset())
          || DurableFiles.computeChecksum(buffer, 0, buffer.limit()) != descriptor.checksum()) {
        throw new CorruptDataException(
            dataFile, "checksum mismatch in the block at offset " + descriptor.offset());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + dataFile, exception);
    }
    return new PlanBlock(buffer.array());
  }

  @Override
  public void close() throws IOException {
    dataChannel.close();
    descriptorChannel.close();
  }

  /**
   * The search reads unchecked values, but its result is right if its two neighbours are intact.
   */
  private long searchField(int fieldOffset, long minValue) {
    MemorySegment segment = getDescriptors();
    long resultIndex =
        BinarySearch.findFirstIndex(
            blockCount,
            index ->
                segment.get(FIELD_LAYOUT, index * BlockDescriptor.BYTES + fieldOffset) >= minValue);
    for (long index = Math.max(0, resultIndex - 1);
        index <= resultIndex && index < blockCount;
        index++) {
      readDescriptor(index);
    }
    return resultIndex;
  }

  /** Maps the descriptors again if blocks were added. The collector unmaps the old mapping. */
  private MemorySegment getDescriptors() {
    long byteCount = blockCount * BlockDescriptor.BYTES;
    if (descriptors.byteSize() < byteCount) {
      try {
        descriptors =
            descriptorChannel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, Arena.ofAuto());
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot map " + descriptorFile, exception);
      }
    }
    return descriptors;
  }
}
