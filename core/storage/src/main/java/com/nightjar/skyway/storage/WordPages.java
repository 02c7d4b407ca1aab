package com.nightjar.skyway.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Reads an array of longs from a mapped file. Each page holds {@link #PAGE_WORD_COUNT} of them, its
 * index in the file (4 bytes) and a CRC32C (4). One thread uses an instance.
 */
final class WordPages {
  static final int PAGE_BYTES = 512;
  private static final int PAGE_WORD_COUNT = PAGE_BYTES / Long.BYTES - 1;
  private static final int INDEX_OFFSET = PAGE_WORD_COUNT * Long.BYTES;
  private static final int CHECKSUM_OFFSET = PAGE_BYTES - Integer.BYTES;

  /** Writes such an array. */
  static final class Writer {
    private static final int BUFFER_PAGE_COUNT = 256;

    /** A sync follows this many pages, so that the log never waits behind a large write. */
    private static final int SYNC_PAGE_COUNT = 16 * BUFFER_PAGE_COUNT;

    private final FileChannel channel;
    private final long firstPage;
    private final long[] words = new long[PAGE_WORD_COUNT];
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_PAGE_COUNT * PAGE_BYTES);
    private int wordCount;
    private long pageCount;

    Writer(FileChannel channel, long firstPage) {
      this.channel = channel;
      this.firstPage = firstPage;
    }

    void addWord(long word) throws IOException {
      words[wordCount++] = word;
      if (wordCount == PAGE_WORD_COUNT) {
        finishPage();
      }
    }

    /** Writes the remaining words, without a sync. */
    void finishArray() throws IOException {
      if (wordCount > 0) {
        finishPage();
      }
      writeBuffer();
    }

    private void finishPage() throws IOException {
      int offset = buffer.position();
      buffer.asLongBuffer().put(words);
      buffer.position(offset + INDEX_OFFSET).putInt((int) (firstPage + pageCount++));
      buffer.putInt(DurableFiles.computeChecksum(buffer, offset, CHECKSUM_OFFSET));
      wordCount = 0;
      if (!buffer.hasRemaining()) {
        writeBuffer();
      }
      if (pageCount % SYNC_PAGE_COUNT == 0) {
        channel.force(false);
      }
    }

    private void writeBuffer() throws IOException {
      long fileOffset = (firstPage + pageCount) * PAGE_BYTES - buffer.position();
      DurableFiles.writeFully(channel, buffer.flip(), fileOffset);
      buffer.clear();
    }
  }

  private final Path file;
  private final MemorySegment content;
  private final long firstPage;
  private final byte[] pageBytes = new byte[PAGE_BYTES];
  private final ByteBuffer page = ByteBuffer.wrap(pageBytes);
  private long pageIndex = -1;

  WordPages(Path file, MemorySegment content, long firstPage) {
    this.file = file;
    this.content = content;
    this.firstPage = firstPage;
  }

  static long countPages(long wordCount) {
    return Math.ceilDiv(wordCount, PAGE_WORD_COUNT);
  }

  /** Checks an array of {@code wordCount} words on the disk, without the mapping. */
  static void scrubArray(Path file, long firstPage, long wordCount, ScrubPacer pacer)
      throws IOException {
    long endPage = firstPage + countPages(wordCount);
    for (long page = firstPage; page < endPage; ) {
      int byteCount = (int) Math.min(ReadCheck.STEP_BYTES, (endPage - page) * PAGE_BYTES);
      ByteBuffer content =
          ByteBuffer.allocate(byteCount)
              .put(0, ReadCheck.readUncached(file, page * PAGE_BYTES, byteCount));
      for (int offset = 0; offset < byteCount; offset += PAGE_BYTES, page++) {
        if (!isIntact(content.slice(offset, PAGE_BYTES), page)) {
          throw new CorruptDataException(file, "checksum mismatch in page " + page);
        }
      }
      pacer.waitAfterRead(byteCount);
    }
  }

  long readWord(long index) {
    if (firstPage + index / PAGE_WORD_COUNT != pageIndex) {
      readPage(firstPage + index / PAGE_WORD_COUNT);
    }
    return page.getLong((int) (index % PAGE_WORD_COUNT) * Long.BYTES);
  }

  @SuppressWarnings("ThreadPriorityCheck") // It only needs a native call.
  private void readPage(long index) {
    if ((index + 1) * PAGE_BYTES > content.byteSize()) {
      throw new CorruptDataException(file, "it ends before page " + index);
    }
    try {
      MemorySegment.copy(
          content, ValueLayout.JAVA_BYTE, index * PAGE_BYTES, pageBytes, 0, PAGE_BYTES);
      if (isIntact(page, index)) {
        pageIndex = index;
        return;
      }
      // The JVM reports a failed read of a mapping late, at the latest after a native call.
      Thread.yield();
    } catch (InternalError fault) {
      raiseIfTransient(index, fault);
    }
    throw new CorruptDataException(file, "checksum mismatch in page " + index);
  }

  private void raiseIfTransient(long index, InternalError fault) {
    try {
      byte[] bytes = ReadCheck.readRange(file, index * PAGE_BYTES, PAGE_BYTES);
      if (bytes.length == PAGE_BYTES && isIntact(ByteBuffer.wrap(bytes), index)) {
        throw new IOException("the read of page " + index + " has failed once", fault);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read " + file, error);
    }
  }

  private static boolean isIntact(ByteBuffer bytes, long index) {
    return bytes.getInt(INDEX_OFFSET) == (int) index
        && bytes.getInt(CHECKSUM_OFFSET) == DurableFiles.computeChecksum(bytes, 0, CHECKSUM_OFFSET);
  }
}
