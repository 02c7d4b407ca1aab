package com.nightjar.skyway.engine.index;

/** An open-addressing map from a tile and band to one word, which is 0 for a new bucket. */
final class BucketTable {
  static final int MISSING = -1;

  private static final int BAND_BITS = 4;
  private static final long OCCUPIED_FLAG = Long.MIN_VALUE;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Keys at even indexes, each followed by its value, so that a lookup reads one cache line. */
  private long[] words = new long[16];

  private int bucketCount;

  /** Returns the index of a bucket, or {@link #MISSING}. */
  int findBucket(long tile, int band) {
    int index = findIndex(createKey(tile, band));
    return words[index] == 0 ? MISSING : index;
  }

  /** Returns the index of a bucket. A later call invalidates it. */
  int getOrCreateBucket(long tile, int band) {
    long key = createKey(tile, band);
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
  long prefetchBucket(long tile, int band) {
    return words[getHomeIndex(createKey(tile, band))];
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
        visitor.visitBucket(key >>> BAND_BITS, (int) key & ((1 << BAND_BITS) - 1));
      }
    }
  }

  private static long createKey(long tile, int band) {
    return OCCUPIED_FLAG | (tile << BAND_BITS) | band;
  }

  private int getHomeIndex(long key) {
    int indexMask = words.length - 2;
    return (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(indexMask)) & indexMask;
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
