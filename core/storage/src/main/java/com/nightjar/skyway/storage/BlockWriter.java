package com.nightjar.skyway.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Appends {@link PlanBlock}s and their {@link BlockDescriptor}s. One thread uses it at a time. */
final class BlockWriter implements Closeable {
  static final String DATA_FILE_NAME = "plans.blocks";
  static final String DESCRIPTOR_FILE_NAME = "plans.descriptors";

  /** Each chunk is synced by itself, so that the log never waits behind a large write. */
  private static final int CHUNK_BYTES = 1 << 20;

  private final FileChannel dataChannel;
  private final FileChannel descriptorChannel;

  private final ByteBuffer descriptors =
      ByteBuffer.allocateDirect((CHUNK_BYTES / PlanBatch.BLOCK_BYTES + 1) * BlockDescriptor.BYTES);
  private ByteBuffer chunk = ByteBuffer.allocateDirect(CHUNK_BYTES + 2 * PlanBatch.BLOCK_BYTES);
  private final List<BlockDescriptor> batchDescriptors = new ArrayList<>();
  private long blockCount;
  private long dataByteCount;
  private long maxEndSeconds;

  /** Opens the files and cuts off what an incomplete checkpoint wrote. */
  BlockWriter(Path directory, Checkpoint checkpoint) throws IOException {
    blockCount = checkpoint.blockCount();
    dataByteCount = checkpoint.dataByteCount();
    maxEndSeconds = checkpoint.maxEndSeconds();
    Path dataFile = directory.resolve(DATA_FILE_NAME);
    Path descriptorFile = directory.resolve(DESCRIPTOR_FILE_NAME);
    truncateFile(dataFile, dataByteCount);
    truncateFile(descriptorFile, blockCount * BlockDescriptor.BYTES);
    DurableFiles.syncPath(directory);
    dataChannel = FileChannel.open(dataFile, StandardOpenOption.WRITE);
    descriptorChannel = FileChannel.open(descriptorFile, StandardOpenOption.WRITE);
  }

  /** Writes {@code batch} durably, and returns the checkpoint that includes it. */
  Checkpoint writeBatch(PlanBatch batch, long through) throws IOException {
    List<PlanBatch.Block> blocks = batch.getBlocks();
    batchDescriptors.clear();
    for (int index = 0; index < blocks.size(); index++) {
      addBlock(blocks.get(index));
      if (chunk.position() >= CHUNK_BYTES || index == blocks.size() - 1) {
        writeChunk();
      }
    }
    if (!blocks.isEmpty()) {
      descriptorChannel.force(false);
    }
    return new Checkpoint(
        through, blockCount, dataByteCount, maxEndSeconds, batch.getSummary(through));
  }

  /** Returns the descriptors of the last batch. */
  List<BlockDescriptor> getBatchDescriptors() {
    return batchDescriptors;
  }

  @Override
  public void close() throws IOException {
    dataChannel.close();
    descriptorChannel.close();
  }

  private static void truncateFile(Path file, long byteCount) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (channel.size() < byteCount) {
        throw new CorruptDataException(
            file, "its size is %d bytes, expected %d".formatted(channel.size(), byteCount));
      }
      channel.truncate(byteCount);
    }
  }

  private void addBlock(PlanBatch.Block block) {
    int byteCount = block.plans().getByteCount();
    if (chunk.remaining() < byteCount) {
      chunk = ByteBuffer.allocateDirect(chunk.capacity() + byteCount).put(chunk.flip());
    }
    int startOffset = chunk.position();
    block.plans().writeTo(chunk);
    maxEndSeconds = Math.max(maxEndSeconds, block.latestEndSeconds());
    batchDescriptors.add(
        new BlockDescriptor(
            block.lastPosition(),
            maxEndSeconds,
            block.latestEndSeconds(),
            dataByteCount + startOffset,
            byteCount,
            DurableFiles.computeChecksum(chunk, startOffset, byteCount)));
    batchDescriptors.getLast().writeTo(descriptors);
  }

  private void writeChunk() throws IOException {
    DurableFiles.writeFully(dataChannel, chunk.flip(), dataByteCount);
    dataChannel.force(false);
    dataByteCount += chunk.limit();
    chunk.clear();
    DurableFiles.writeFully(
        descriptorChannel, descriptors.flip(), blockCount * BlockDescriptor.BYTES);
    blockCount += descriptors.limit() / BlockDescriptor.BYTES;
    descriptors.clear();
  }
}
