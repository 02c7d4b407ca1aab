package com.nightjar.skyway.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory of a member's {@link PackedEntries}. A chunk lives for seconds, or for minutes while a
 * peer lags, so all but the first are parts of arrays that the garbage collector never copies. See
 * journal/replica-omissions.md.
 */
final class ChunkPool {
  static final int CHUNK_BYTES = 16 << 10;

  /** An array of this many chunks fills one 4 MiB region of the heap. */
  private static final int MAX_SLAB_CHUNK_COUNT = 255;

  /** Until the pool has this many chunks, each slab only doubles it. */
  private static final int SMALL_POOL_CHUNK_COUNT = 64;

  /** The {@link #CHUNK_BYTES} of a slab from {@code offset} on. */
  record Chunk(Slab slab, int offset) {
    byte[] getBytes() {
      return slab.bytes;
    }
  }

  /** One array, and its free chunks. */
  static final class Slab {
    private final byte[] bytes;
    private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();

    private Slab(int chunkCount) {
      bytes = new byte[chunkCount * CHUNK_BYTES];
      for (int offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
        freeChunks.add(new Chunk(this, offset));
      }
    }
  }

  private final List<Slab> slabs = new ArrayList<>();
  private int chunkCount;
  private int freeCount;

  /** Prefers the first slabs, so that the last ones become free when the logs shrink. */
  Chunk allocateChunk() {
    if (freeCount == 0) {
      freeCount =
          chunkCount < SMALL_POOL_CHUNK_COUNT ? Math.max(1, chunkCount) : MAX_SLAB_CHUNK_COUNT;
      chunkCount += freeCount;
      slabs.add(new Slab(freeCount));
    }
    int index = 0;
    while (slabs.get(index).freeChunks.isEmpty()) {
      index++;
    }
    freeCount--;
    return slabs.get(index).freeChunks.removeLast();
  }

  /** Drops the chunk's slab if that is unused, and the others have as much free space. */
  void freeChunk(Chunk chunk) {
    ArrayDeque<Chunk> freeChunks = chunk.slab().freeChunks;
    freeChunks.add(chunk);
    freeCount++;
    if (freeChunks.size() == MAX_SLAB_CHUNK_COUNT && freeCount >= 2 * MAX_SLAB_CHUNK_COUNT) {
      slabs.remove(chunk.slab());
      chunkCount -= MAX_SLAB_CHUNK_COUNT;
      freeCount -= MAX_SLAB_CHUNK_COUNT;
    }
  }

  long getByteCount() {
    return (long) chunkCount * CHUNK_BYTES;
  }
}
