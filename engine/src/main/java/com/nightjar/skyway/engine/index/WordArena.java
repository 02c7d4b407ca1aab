package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/**
 * Allocates short runs of 64-bit words in a few large arrays, which the garbage collector need not
 * trace. An address is an array index and an offset; {@link #NULL} is no address.
 */
final class WordArena {
  static final int NULL = 0;

  private static final int OFFSET_BITS = 17;
  private static final int MAX_CHUNK_SIZE = 1 << OFFSET_BITS;
  private static final int MIN_CHUNK_SIZE = 1024;

  /** Every run's size is a multiple of it. */
  static final int SIZE_STEP = 8;

  static final int MAX_RUN_SIZE = 256;

  /** By size, the addresses of the free runs. A list through the runs would miss the cache. */
  private final IntArrayList[] freeRuns =
      Stream.generate(IntArrayList::new)
          .limit(MAX_RUN_SIZE / SIZE_STEP + 1)
          .toArray(IntArrayList[]::new);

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
    IntArrayList addresses = freeRuns[size / SIZE_STEP];
    return addresses.isEmpty() ? NULL : addresses.popInt();
  }

  /** Returns the address of {@code size} words with arbitrary values. */
  int allocateRun(int size) {
    int address = reuseRun(size);
    if (address != NULL) {
      return address;
    }
    if (nextOffset + size > chunks[chunkCount - 1].length) {
      addChunk(Math.clamp(wordCount, MIN_CHUNK_SIZE, MAX_CHUNK_SIZE));
    }
    nextOffset += size;
    return (chunkCount - 1) << OFFSET_BITS | (nextOffset - size);
  }

  /** Makes a run available again. Its words keep their values until then. */
  void freeRun(int address, int size) {
    if (size > 0) {
      freeRuns[size / SIZE_STEP].addInt(address);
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
