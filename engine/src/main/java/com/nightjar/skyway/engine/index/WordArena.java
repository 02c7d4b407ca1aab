package com.nightjar.skyway.engine.index;

import java.util.Arrays;

/**
 * Allocates short runs of 64-bit words in a few large arrays, which the garbage collector need not
 * trace. An address is an array index and an offset; {@link #NULL} is no address.
 */
final class WordArena {
  static final int NULL = 0;

  private static final int OFFSET_BITS = 18;
  private static final int MAX_CHUNK_SIZE = 1 << OFFSET_BITS;
  private static final int MIN_CHUNK_SIZE = 64;
  private static final int MAX_REUSED_SIZE = 128;

  /** By size, the first free run. Its first word is the address of the next. */
  private final int[] freeLists = new int[MAX_REUSED_SIZE + 1];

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

  boolean hasFreeRun(int size) {
    return size <= MAX_REUSED_SIZE && freeLists[size] != NULL;
  }

  /** Returns the address of {@code size} words with arbitrary values. */
  int allocateRun(int size) {
    if (hasFreeRun(size)) {
      int address = freeLists[size];
      freeLists[size] = (int) getWord(address);
      return address;
    }
    if (nextOffset + size > chunks[chunkCount - 1].length) {
      addChunk(Math.max(size, Math.clamp(wordCount / 16, MIN_CHUNK_SIZE, MAX_CHUNK_SIZE)));
    }
    nextOffset += size;
    return (chunkCount - 1) << OFFSET_BITS | (nextOffset - size);
  }

  void freeRun(int address, int size) {
    if (size <= MAX_REUSED_SIZE) {
      setWord(address, freeLists[size]);
      freeLists[size] = address;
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
