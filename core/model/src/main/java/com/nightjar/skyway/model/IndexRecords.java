package com.nightjar.skyway.model;

/**
 * The layout of an <em>index record</em>, which is what an engine needs to index one stored plan
 * without decoding it. The engine defines its options and the words after the header.
 */
public final class IndexRecords {
  /** It changes with the content of any plan's record, so that stored ones are computed again. */
  public static final int VERSION = 1;

  public static final int HEADER_SIZE = 6;
  public static final long NOT_REPLACED = Long.MAX_VALUE;

  private static final int POSITION = 0;
  private static final int ID = 1;
  private static final int LATEST_END_SECONDS = 4;

  /** The number of words in the lower half, and the options in the upper. */
  private static final int SIZE = 5;

  private IndexRecords() {}

  /** Fills the header of the record that is all of {@code words}, apart from its options. */
  public static void writeHeader(long[] words, DecidedPlan plan) {
    words[POSITION] = plan.position();
    words[ID] = plan.getId().prefix();
    words[ID + 1] = plan.getId().hashHigh();
    words[ID + 2] = plan.getId().hashLow();
    words[LATEST_END_SECONDS] = PlanCodec.decodeLatestEndSeconds(plan.plan().content());
    words[SIZE] |= words.length;
  }

  /** Sets the bits of {@code options} in the record that is all of {@code words}. */
  public static void addOptions(long[] words, int options) {
    words[SIZE] |= (long) options << Integer.SIZE;
  }

  public static long getPosition(long[] words, int offset) {
    return words[offset + POSITION];
  }

  public static PlanId getId(long[] words, int offset) {
    return new PlanId(words[offset + ID], words[offset + ID + 1], words[offset + ID + 2]);
  }

  public static long getLatestEndSeconds(long[] words, int offset) {
    return words[offset + LATEST_END_SECONDS];
  }

  public static int getOptions(long[] words, int offset) {
    return (int) (words[offset + SIZE] >>> Integer.SIZE);
  }

  /** Returns the offset that follows the record at {@code offset}. */
  public static int getEndOffset(long[] words, int offset) {
    return offset + (int) words[offset + SIZE];
  }
}
