package com.nightjar.skyway.engine.index;

/** An open-addressing map from a tile and layer to one word, which is 0 for a new bucket. */
final class BucketTable {
  static final int MISSING = -1;

  private static final int LAYER_BITS = 6;
  private static final long OCCUPIED_FLAG = Long.MIN_VALUE;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Keys at even indexes, each followed by its value, so that a lookup reads one cache line. */
  private long[] words = new long[16];

  private int bucketCount;

  /** Returns the index of a bucket, or {@link #MISSING}. */
  int findBucket(long tile, int layer) {
    int index = findIndex(createKey(tile, layer));
    return words[index] == 0 ? MISSING : index;
  }

  /** Returns the index of a bucket. A later call invalidates it. */
  int getOrCreateBucket(long tile, int layer) {
    long key = createKey(tile, layer);
    int index = findIndex(key);
    if (words[index] == 0) {
      if (++bucketCount > words.length / 8 * 3) {
        growTable();
        index = findIndex(key);
      }
      words[index] = key;
    }
    return index;
  }

  /** Reads the first word that a lookup of the bucket reads. */
  long prefetchBucket(long tile, int layer) {
    return words[getHomeIndex(createKey(tile, layer))];
  }

  long getValue(int index) {
    return words[index + 1];
  }

  void setValue(int index, long value) {
    words[index + 1] = value;
  }

  int getBucketCount() {
    return bucketCount;
  }

  long getByteCount() {
    return (long) words.length * Long.BYTES;
  }

  void visitBuckets(ReservationIndex.BucketVisitor visitor) {
    for (int index = 0; index < words.length; index += 2) {
      if (words[index] != 0) {
        long key = words[index] & ~OCCUPIED_FLAG;
        visitor.visitBucket(key >>> LAYER_BITS, (int) key & ((1 << LAYER_BITS) - 1));
      }
    }
  }

  private static long createKey(long tile, int layer) {
    return OCCUPIED_FLAG | tile << LAYER_BITS | layer;
  }

  private int getHomeIndex(long key) {
    int indexMask = words.length - 2;
    return (int) (key * HASH_MULTIPLIER >>> Long.numberOfLeadingZeros(indexMask)) & indexMask;
  }

  private int findIndex(long key) {
    int indexMask = words.length - 2;
    int index = getHomeIndex(key);
    while (words[index] != key && words[index] != 0) {
      index = (index + 2) & indexMask;
    }
    return index;
  }

  private void growTable() {
    long[] oldWords = words;
    words = new long[2 * oldWords.length];
    for (int oldIndex = 0; oldIndex < oldWords.length; oldIndex += 2) {
      if (oldWords[oldIndex] != 0) {
        int index = findIndex(oldWords[oldIndex]);
        words[index] = oldWords[oldIndex];
        words[index + 1] = oldWords[oldIndex + 1];
      }
    }
  }
}
