package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * The attempts whose entries are neither committed nor discarded, by the entries' rising ids.
 * Consecutive ids share cache lines, which a hash table would scatter.
 */
final class OpenEntries {
  private static final int MIN_CAPACITY = 1024;

  /** A ring for the ids in [{@link #startId}, {@link #endId}), of which the first is open. */
  private @Nullable Attempt[] attempts = new Attempt[MIN_CAPACITY];

  private long startId;
  private long endId;

  void addEntry(long entryId, Attempt attempt) {
    if (startId == endId) {
      startId = entryId;
    } else if (entryId < endId) {
      throw new IllegalArgumentException(
          "entry id is %d, expected at least %d".formatted(entryId, endId));
    }
    long idCount = entryId + 1 - startId;
    if (idCount > attempts.length
        || (idCount < attempts.length / 64 && attempts.length > MIN_CAPACITY)) {
      resizeRing(Math.max(MIN_CAPACITY, Math.toIntExact(4 * Long.highestOneBit(idCount))));
    }
    attempts[(int) entryId & (attempts.length - 1)] = attempt;
    endId = entryId + 1;
  }

  @Nullable Attempt removeEntry(long entryId) {
    if (entryId < startId || entryId >= endId) {
      return null;
    }
    int mask = attempts.length - 1;
    Attempt attempt = attempts[(int) entryId & mask];
    attempts[(int) entryId & mask] = null;
    if (entryId == startId) {
      while (startId < endId && attempts[(int) startId & mask] == null) {
        startId++;
      }
    }
    return attempt;
  }

  private void resizeRing(int capacity) {
    @Nullable Attempt[] resized = new Attempt[capacity];
    for (long id = startId; id < endId; id++) {
      resized[(int) id & (capacity - 1)] = attempts[(int) id & (attempts.length - 1)];
    }
    attempts = resized;
  }
}
