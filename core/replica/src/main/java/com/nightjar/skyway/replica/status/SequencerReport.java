package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.Arrays;
import java.util.Map;

/**
 * The sequencer's periodic report to the worker.
 *
 * @param clockOffsetMicros the position clock minus the monotonic clock
 * @param serviceOffsetMicros the service time minus the monotonic clock
 */
public record SequencerReport(
    ReplicationStatus replication,
    long clockOffsetMicros,
    long serviceOffsetMicros,
    boolean isServiceTimeDisputed,
    Map<String, Long> counters) {
  /** Creates the report of a position clock that is not ahead of the service time. */
  public SequencerReport(
      ReplicationStatus replication, long clockOffsetMicros, Map<String, Long> counters) {
    this(
        replication,
        clockOffsetMicros,
        clockOffsetMicros + replication.clockLagMicros(),
        /* isServiceTimeDisputed= */ false,
        counters);
  }

  /** Returns the service time. That in {@link #replication} is as old as the report. */
  public long getServiceMicros(long monotonicMicros) {
    return monotonicMicros + serviceOffsetMicros;
  }

  /** Returns whether the shard's node in {@code region} votes and is heard in time. */
  public boolean isPeerTimely(int region) {
    return !replication.streams().isEmpty() && replication.streams().get(region).isOwnerTimely();
  }

  /**
   * Returns how much later than a round trip the median stream's watermark arrives. Failed streams
   * are a minority, so only a backlog in this node or in most peers raises it. Fewer requests would
   * not make a slow sync faster, so that does not count.
   */
  public long getReplicationDelayMicros() {
    if (!replication.isVoting() || !replication.hasMajority()) {
      return 0;
    }
    long[] delays = new long[replication.streams().size()];
    for (int index = 0; index < delays.length; index++) {
      ReplicationStatus.StreamStatus stream = replication.streams().get(index);
      delays[index] = stream.watermarkLagMicros() - stream.roundTripMicros();
    }
    Arrays.sort(delays);
    return delays[delays.length / 2] - replication.syncAllowanceMicros();
  }
}
