package com.nightjar.skyway.replica.partition;

/**
 * How long a transfer waits for its next chunk. On a lossy or narrow link one chunk takes seconds,
 * and each needless request adds duplicates to the link's queue.
 */
final class ChunkTimeout {
  private static final long MIN_MICROS = 1_500_000;
  private static final long MAX_MICROS = 30_000_000;
  private static final int GAP_FACTOR = 4;

  /** The arrival of a smaller chunk says nothing about the link's rate. */
  private static final int MIN_SAMPLE_BYTES = 128 << 10;

  private long timeoutMicros = MIN_MICROS;
  private long sampleMicros = Long.MIN_VALUE;

  /** Records a chunk from any source, also a duplicate, because the sources may share a link. */
  void recordChunk(long nowMicros, long progressMicros, long byteCount) {
    long targetMicros = 0;
    if (byteCount >= MIN_SAMPLE_BYTES) {
      targetMicros = GAP_FACTOR * getWaitMicros(nowMicros, progressMicros);
      sampleMicros = nowMicros;
    }
    timeoutMicros =
        Math.clamp(
            Math.clamp(targetMicros, timeoutMicros * 3 / 4, timeoutMicros * 2),
            MIN_MICROS,
            MAX_MICROS);
  }

  boolean hasExpired(long nowMicros, long progressMicros) {
    return getWaitMicros(nowMicros, progressMicros) > timeoutMicros;
  }

  /** {@code progressMicros} is the time of the request, or of its source's last chunk. */
  private long getWaitMicros(long nowMicros, long progressMicros) {
    return nowMicros - Math.max(progressMicros, sampleMicros);
  }
}
