package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Reads {@link ImageChunk}s from files with direct I/O, many at a time. */
final class ImageReader {
  private static final int WINDOW_BYTES = 4 << 20;

  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowOffset;
  private long[] words = {};

  /**
   * Returns the intact chunk at {@code offset}, or null. The offset is 0 or the end of the previous
   * chunk, whose words are overwritten.
   */
  @Nullable ImageChunk readChunk(FileChannel channel, long offset) throws IOException {
    if (offset == 0) {
      windowOffset = 0;
      window.limit(0);
    }
    if (!fillWindow(channel, offset, LogFrame.BLOCK_BYTES)) {
      return null;
    }
    int byteCount = ImageChunk.peekByteCount(window, (int) (offset - windowOffset));
    if (byteCount == 0 || !fillWindow(channel, offset, byteCount)) {
      return null;
    }
    if (words.length < byteCount / Long.BYTES) {
      words = new long[2 * byteCount / Long.BYTES];
    }
    return ImageChunk.decodeChunk(window.slice((int) (offset - windowOffset), byteCount), words);
  }

  /** Returns false if the file lacks the {@code byteCount} bytes at {@code offset}. */
  private boolean fillWindow(FileChannel channel, long offset, int byteCount) throws IOException {
    if (offset + byteCount <= windowOffset + window.limit()) {
      return true;
    }
    long remainingBytes = (channel.size() - offset) & -LogFrame.BLOCK_BYTES;
    if (remainingBytes < byteCount) {
      return false;
    }
    int windowBytes = (int) Math.min(remainingBytes, Math.max(byteCount, WINDOW_BYTES));
    if (window.capacity() < windowBytes) {
      window = LogFrame.allocateAligned(windowBytes);
    }
    windowOffset = offset;
    return DurableFiles.readFully(channel, window.clear().limit(windowBytes), offset);
  }
}
