package com.nightjar.skyway.replica.admission;

import java.util.Map;
import java.util.TreeMap;

/**
 * Estimates how long an entry that arrives now will wait. The measured queueing delay is that of an
 * entry that arrived one delay ago, so a controller that follows it reacts too late.
 */
final class BacklogEstimator {
  private static final long MAX_HISTORY_MICROS = 2_000_000;

  /** It is added to both counts, so that the estimate from few entries is the measured delay. */
  private static final double PRIOR_ENTRY_COUNT = 8;

  /** The queue also holds work other than entries. */
  private static final double MIN_RATIO = 0.5;

  private record Sample(long arrivedCount, long processedCount) {}

  private final TreeMap<Long, Sample> samplesByMicros = new TreeMap<>();

  /** Adds a sample of the queueing delay, and of the entries that the node has seen so far. */
  long estimateBacklogMicros(long delayMicros, long arrivedCount, long nowMicros) {
    Map.Entry<Long, Sample> floor = samplesByMicros.floorEntry(nowMicros - delayMicros);
    Map.Entry<Long, Sample> start = floor != null ? floor : samplesByMicros.firstEntry();
    Sample old = start != null ? start.getValue() : new Sample(arrivedCount, arrivedCount);
    // The entries that had arrived one delay ago are processed, and the later ones are queued.
    samplesByMicros.put(nowMicros, new Sample(arrivedCount, old.arrivedCount()));
    samplesByMicros.headMap(nowMicros - MAX_HISTORY_MICROS).clear();
    long queuedCount = arrivedCount - old.arrivedCount();
    long processedCount = Math.max(0, old.arrivedCount() - old.processedCount());
    double ratio = (queuedCount + PRIOR_ENTRY_COUNT) / (processedCount + PRIOR_ENTRY_COUNT);
    return (long) (delayMicros * Math.max(MIN_RATIO, ratio));
  }
}
