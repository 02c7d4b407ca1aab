package com.nightjar.skyway.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link BlockDescriptor}s through a small cache. A mapping would report a bad sector as an
 * asynchronous {@link InternalError}, and could not grow with the file. It is thread-safe.
 */
final class DescriptorReader implements Closeable {
  private static final int PAGE_DESCRIPTOR_COUNT = 64;

  /** The cache takes up to 3 MB, and has all descriptors of 128 MiB of blocks. */
  private static final int CACHED_PAGE_COUNT = 1024;

  /** A page with a {@code problem} is unreadable, and holds zeros. */
  private record Page(long number, ByteBuffer content, @Nullable String problem) {}

  private final Path file;
  private final FileChannel channel;
  private final AtomicReferenceArray<@Nullable Page> pages =
      new AtomicReferenceArray<>(CACHED_PAGE_COUNT);

  /**
   * The verified last position of each full page, or 0 until a search needs it. A search then reads
   * one page. It takes up to 20 MB for a year of plans.
   */
  private volatile AtomicLongArray lastPositions = new AtomicLongArray(0);

  DescriptorReader(Path file) throws IOException {
    this.file = file;
    channel = FileChannel.open(file, StandardOpenOption.READ);
  }

  /** The first {@code blockCount} descriptors must be complete, and include {@code index}. */
  BlockDescriptor readDescriptor(long index, long blockCount) {
    Page page = getPage(index, blockCount);
    BlockDescriptor descriptor =
        BlockDescriptor.decodeDescriptor(
            page.content().slice(getPageOffset(index), BlockDescriptor.BYTES));
    if (descriptor == null) {
      throw new CorruptDataException(
          file,
          page.problem() == null
              ? "checksum mismatch in descriptor " + index
              : "descriptor %d is unreadable (%s)".formatted(index, page.problem()));
    }
    return descriptor;
  }

  /** Like {@link #readDescriptor}, but returns one field, and does not verify it. */
  long readUncheckedField(long index, long blockCount, int fieldOffset) {
    return getPage(index, blockCount).content().getLong(getPageOffset(index) + fieldOffset);
  }

  /**
   * Returns the first descriptor at or above {@code position}, if its two neighbours are intact.
   */
  long findUncheckedIndex(long position, long blockCount) {
    long firstIndex =
        PAGE_DESCRIPTOR_COUNT
            * BinarySearch.findFirstIndex(
                blockCount / PAGE_DESCRIPTOR_COUNT,
                number -> readLastPosition((int) number, blockCount) >= position);
    return firstIndex
        + BinarySearch.findFirstIndex(
            Math.min(PAGE_DESCRIPTOR_COUNT, blockCount - firstIndex),
            offset ->
                readUncheckedField(
                        firstIndex + offset, blockCount, BlockDescriptor.LAST_POSITION_OFFSET)
                    >= position);
  }

  private long readLastPosition(int pageNumber, long blockCount) {
    AtomicLongArray positions = lastPositions;
    if (pageNumber >= positions.length()) {
      positions = new AtomicLongArray((int) (2 * blockCount / PAGE_DESCRIPTOR_COUNT));
      lastPositions = positions;
    }
    if (positions.get(pageNumber) == 0) {
      long index = (pageNumber + 1L) * PAGE_DESCRIPTOR_COUNT - 1;
      try {
        positions.set(pageNumber, readDescriptor(index, blockCount).lastPosition());
      } catch (CorruptDataException _) {
        // The damage matters only if the search ends beside it.
        return readUncheckedField(index, blockCount, BlockDescriptor.LAST_POSITION_OFFSET);
      }
    }
    return positions.get(pageNumber);
  }

  /** Checks the first {@code blockCount} descriptors on the disk. */
  void scrubDescriptors(long blockCount, ScrubPacer pacer) throws IOException {
    ReadCheck.requireSize(file, blockCount * BlockDescriptor.BYTES);
    int stepCount = ReadCheck.STEP_BYTES / BlockDescriptor.BYTES;
    for (long firstIndex = 0; firstIndex < blockCount; firstIndex += stepCount) {
      int byteCount = (int) Math.min(stepCount, blockCount - firstIndex) * BlockDescriptor.BYTES;
      ByteBuffer content =
          ByteBuffer.allocate(byteCount)
              .put(0, ReadCheck.readUncached(file, firstIndex * BlockDescriptor.BYTES, byteCount));
      for (int offset = 0; offset < byteCount; offset += BlockDescriptor.BYTES) {
        if (BlockDescriptor.decodeDescriptor(content.slice(offset, BlockDescriptor.BYTES))
            == null) {
          throw new CorruptDataException(
              file,
              "checksum mismatch in descriptor " + (firstIndex + offset / BlockDescriptor.BYTES));
        }
      }
      pacer.waitAfterRead(byteCount);
    }
  }

  /** Makes the next reads see the file. */
  void clearCache() {
    IntStream.range(0, CACHED_PAGE_COUNT).forEach(slot -> pages.set(slot, null));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static int getPageOffset(long index) {
    return (int) (index % PAGE_DESCRIPTOR_COUNT) * BlockDescriptor.BYTES;
  }

  private Page getPage(long index, long blockCount) {
    long number = index / PAGE_DESCRIPTOR_COUNT;
    int slot = Hashing.hash(number, CACHED_PAGE_COUNT - 1);
    Page page = pages.get(slot);
    if (page == null || page.number() != number || page.content().limit() <= getPageOffset(index)) {
      try {
        page = readPage(number, blockCount);
      } catch (IOException error) {
        throw new UncheckedIOException("cannot read " + file, error);
      }
      pages.set(slot, page);
    }
    return page;
  }

  private Page readPage(long number, long blockCount) throws IOException {
    long firstIndex = number * PAGE_DESCRIPTOR_COUNT;
    int byteCount =
        (int) Math.min(PAGE_DESCRIPTOR_COUNT, blockCount - firstIndex) * BlockDescriptor.BYTES;
    try {
      return new Page(
          number,
          ReadCheck.readRange(file, channel, firstIndex * BlockDescriptor.BYTES, byteCount),
          null);
    } catch (CorruptDataException damage) {
      // A search and a salvage go on beside this page, and must not repeat its retries.
      return new Page(number, ByteBuffer.allocate(byteCount), damage.getMessage());
    }
  }
}
