package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Appends {@link PlanBlock}s and their {@link BlockDescriptor}s. One thread uses it at a time. */
final class BlockWriter implements Closeable {
  static final String DATA_FILE_NAME = "plans.blocks";
  static final String DESCRIPTOR_FILE_NAME = "plans.descriptors";

  /** A lookup reads and checks a whole block, so blocks are small. */
  private static final int BLOCK_BYTES = 2048;

  /** Each chunk is synced by itself, so that the log never waits behind a large write. */
  private static final int CHUNK_BYTES = 1 << 20;

  private final FileChannel dataChannel;
  private final FileChannel descriptorChannel;
  private final BinaryWriter encoder = new BinaryWriter(BLOCK_BYTES);
  private final ByteBuffer descriptors =
      ByteBuffer.allocateDirect((CHUNK_BYTES / BLOCK_BYTES + 1) * BlockDescriptor.BYTES);
  private ByteBuffer chunk = ByteBuffer.allocateDirect(CHUNK_BYTES + 2 * BLOCK_BYTES);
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
    int planCount = batch.getEntries().size();
    for (int index = 0; index < planCount; ) {
      index = encodeBlock(batch, index);
      if (chunk.position() >= CHUNK_BYTES || index == planCount) {
        writeChunk();
      }
    }
    if (planCount > 0) {
      descriptorChannel.force(false);
    }
    return new Checkpoint(
        through, blockCount, dataByteCount, maxEndSeconds, batch.getSummaryBefore(planCount));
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

  /** Encodes one block from {@code firstIndex}, and returns the index after its last plan. */
  private int encodeBlock(PlanBatch batch, int firstIndex) {
    List<PlanBatch.Entry> entries = batch.getEntries();
    int startOffset = chunk.position();
    batch.getSummaryBefore(firstIndex).writeTo(encoder);
    moveEncodedBytes(false);
    long latestEndSeconds = 0;
    int index = firstIndex;
    while (index < entries.size() && chunk.position() - startOffset < BLOCK_BYTES) {
      PlanBatch.Entry entry = entries.get(index++);
      entry.plan().writeTo(encoder);
      moveEncodedBytes(true);
      latestEndSeconds = Math.max(latestEndSeconds, entry.latestEndSeconds());
    }
    maxEndSeconds = Math.max(maxEndSeconds, latestEndSeconds);
    int byteCount = chunk.position() - startOffset;
    new BlockDescriptor(
            entries.get(index - 1).plan().position(),
            maxEndSeconds,
            latestEndSeconds,
            dataByteCount + startOffset,
            byteCount,
            DurableFiles.computeChecksum(chunk, startOffset, byteCount))
        .writeTo(descriptors);
    return index;
  }

  private void moveEncodedBytes(boolean hasLengthPrefix) {
    int requiredBytes = Integer.BYTES + encoder.getByteCount();
    if (chunk.remaining() < requiredBytes) {
      chunk = ByteBuffer.allocateDirect(chunk.capacity() + requiredBytes).put(chunk.flip());
    }
    if (hasLengthPrefix) {
      chunk.putInt(encoder.getByteCount());
    }
    chunk.put(encoder.toByteArray());
    encoder.clear();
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
