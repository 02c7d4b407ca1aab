package com.nightjar.skyway.storage;

import java.util.Arrays;

/** Consecutive {@link IndexRecords} in one array. */
final class RecordBuffer {
  private static final int MIN_CAPACITY = 256;

  private long[] words = new long[MIN_CAPACITY];
  private int size;
  private int recordCount;

  void addRecord(long[] recordWords) {
    if (size + recordWords.length > words.length) {
      words = Arrays.copyOf(words, size + size / 2 + recordWords.length);
    }
    System.arraycopy(recordWords, 0, words, size, recordWords.length);
    size += recordWords.length;
    recordCount++;
  }

  /** Returns an array that starts with the records. */
  long[] getWords() {
    return words;
  }

  int getSize() {
    return size;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Forgets the records, and frees most of an array that they did not need. */
  void clearBuffer() {
    if (words.length > 4L * Math.max(size, MIN_CAPACITY)) {
      words = new long[2 * Math.max(size, MIN_CAPACITY)];
    }
    size = 0;
    recordCount = 0;
  }
}
