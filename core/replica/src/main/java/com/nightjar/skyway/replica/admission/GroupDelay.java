package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.replica.status.PartitionProgress;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The queueing delay that a majority of a shard group has, so that a slow minority limits nobody.
 * See journal/overload-control.md.
 */
final class GroupDelay {
  /**
   * A node reports the end of its delay, so this matters only if it has failed. The threads that
   * send and receive reports are those that an overload starves, so a late report is no relief.
   */
  private static final long REPORT_TIMEOUT_MICROS = PartitionProgress.MAX_LAG_MICROS;

  private final long[] delaysMicros;
  private final long[] expiryMicros;

  GroupDelay(int regionCount) {
    delaysMicros = new long[regionCount];
    expiryMicros = new long[regionCount];
  }

  void recordDelay(int region, long delayMicros, long nowMicros) {
    delaysMicros[region] = delayMicros;
    expiryMicros[region] = nowMicros + REPORT_TIMEOUT_MICROS;
  }

  /** A region for which {@code isLive} is false takes no requests, so it has no spare capacity. */
  long getDelayMicros(IntPredicate isLive, long nowMicros) {
    long[] sorted =
        IntStream.range(0, delaysMicros.length)
            .filter(region -> isLive.test(region) || nowMicros < expiryMicros[region])
            .mapToLong(region -> nowMicros < expiryMicros[region] ? delaysMicros[region] : 0)
            .sorted()
            .toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /** Returns the longest delay in the fastest majority. It differs if the region count is even. */
  long getQuorumDelayMicros(long nowMicros) {
    return sortDelays(nowMicros)[delaysMicros.length / 2];
  }

  private long[] sortDelays(long nowMicros) {
    long[] sorted = new long[delaysMicros.length];
    Arrays.setAll(sorted, region -> nowMicros < expiryMicros[region] ? delaysMicros[region] : 0);
    Arrays.sort(sorted);
    return sorted;
  }
}
