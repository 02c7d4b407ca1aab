package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Allocates short runs of 64-bit words in a few large arrays, which the garbage collector need not
 * trace. An address is an array index and an offset; {@link #NULL} is no address.
 */
final class WordArena {
  static final int NULL = 0;

  private static final int OFFSET_BITS = 18;
  private static final int MAX_CHUNK_SIZE = 1 << OFFSET_BITS;
  private static final int MIN_CHUNK_SIZE = 64;

  /** Every run's size is a multiple of it. */
  static final int SIZE_STEP = 4;

  static final int MAX_FREE_RUN_SIZE = 256;

  /** By size, the addresses of the free runs. A list through the runs would miss the cache. */
  private final @Nullable IntArrayList[] freeRuns =
      new IntArrayList[MAX_FREE_RUN_SIZE / SIZE_STEP + 1];

  private long[][] chunks = {new long[MIN_CHUNK_SIZE]};
  private int chunkCount = 1;
  private int nextOffset = 1;
  private long wordCount = MIN_CHUNK_SIZE;

  static int getOffset(int address) {
    return address & (MAX_CHUNK_SIZE - 1);
  }

  long[] getChunk(int address) {
    return chunks[address >>> OFFSET_BITS];
  }

  long getWord(int address) {
    return getChunk(address)[getOffset(address)];
  }

  void setWord(int address, long value) {
    getChunk(address)[getOffset(address)] = value;
  }

  /** Returns the address of a free run of {@code size} words, or {@link #NULL}. */
  int reuseRun(int size) {
    IntArrayList addresses = size <= MAX_FREE_RUN_SIZE ? freeRuns[size / SIZE_STEP] : null;
    return addresses == null || addresses.isEmpty() ? NULL : addresses.popInt();
  }

  /** Returns the address of {@code size} words with arbitrary values. */
  int allocateRun(int size) {
    int address = reuseRun(size);
    if (address != NULL) {
      return address;
    }
    if (nextOffset + size > chunks[chunkCount - 1].length) {
      addChunk(Math.max(size, Math.clamp(wordCount / 16, MIN_CHUNK_SIZE, MAX_CHUNK_SIZE)));
    }
    nextOffset += size;
    return (chunkCount - 1) << OFFSET_BITS | (nextOffset - size);
  }

  void freeRun(int address, int size) {
    for (int offset = 0; offset < size; offset += MAX_FREE_RUN_SIZE) {
      int index = Math.min(size - offset, MAX_FREE_RUN_SIZE) / SIZE_STEP;
      IntArrayList addresses = freeRuns[index];
      if (addresses == null) {
        addresses = new IntArrayList();
        freeRuns[index] = addresses;
      }
      addresses.addInt(address + offset);
    }
  }

  void copyWords(int sourceAddress, int targetAddress, int count) {
    System.arraycopy(
        getChunk(sourceAddress),
        getOffset(sourceAddress),
        getChunk(targetAddress),
        getOffset(targetAddress),
        count);
  }

  long getByteCount() {
    return wordCount * Long.BYTES;
  }

  private void addChunk(int size) {
    if (chunkCount > Integer.MAX_VALUE >>> OFFSET_BITS) {
      throw new IllegalStateException("the arena is full at %d words".formatted(wordCount));
    }
    if (chunkCount == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunkCount);
    }
    chunks[chunkCount++] = new long[size];
    wordCount += size;
    nextOffset = 0;
  }
}
