package com.nightjar.skyway.engine.index;

import java.util.Arrays;

/**
 * An address for each handle, {@link WordArena#NULL} by default. Unlike a hash table, it keeps
 * consecutive handles in one cache line, and never pauses to rehash.
 */
final class AddressTable {
  private static final int CHUNK_BITS = 10;
  private static final int CHUNK_SIZE = 1 << CHUNK_BITS;

  /** Stands for every chunk that has had no address. */
  private static final int[] EMPTY_CHUNK = new int[CHUNK_SIZE];

  private int[][] chunks = {};

  int getAddress(int handle) {
    return handle >>> CHUNK_BITS < chunks.length
        ? chunks[handle >>> CHUNK_BITS][handle & (CHUNK_SIZE - 1)]
        : WordArena.NULL;
  }

  /** Returns the previous address. */
  int replaceAddress(int handle, int address) {
    int previousAddress = getAddress(handle);
    if (address != previousAddress) {
      getOrCreateChunk(handle >>> CHUNK_BITS)[handle & (CHUNK_SIZE - 1)] = address;
    }
    return previousAddress;
  }

  private int[] getOrCreateChunk(int chunkIndex) {
    int oldLength = chunks.length;
    if (chunkIndex >= oldLength) {
      chunks = Arrays.copyOf(chunks, 2 * chunkIndex + 1);
      Arrays.fill(chunks, oldLength, chunks.length, EMPTY_CHUNK);
    }
    if (chunks[chunkIndex] == EMPTY_CHUNK) {
      chunks[chunkIndex] = new int[CHUNK_SIZE];
    }
    return chunks[chunkIndex];
  }
}
