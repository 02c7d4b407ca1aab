package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.MessageBatcher;
import com.nightjar.skyway.replica.message.ProposalMessage;
import com.nightjar.skyway.replication.Replicator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Samples the clocks of the other shards' nodes in this region, in turn, and steers the position
 * clock toward them. A plan that crosses shards waits for the lowest of their clocks.
 */
final class ShardClocks {
  private static final long REQUEST_INTERVAL_MICROS = 100_000;
  private static final int SAMPLE_LIFETIME_ROUND_COUNT = 3;
  private static final long DISPUTE_TOLERANCE_MICROS = 5_000_000;

  /** A shard had the service time {@code serviceMicros} between two local monotonic times. */
  private record Sample(long serviceMicros, long requestedAtMicros, long receivedAtMicros) {}

  private final ReplicaConfig config;
  private final Replicator replicator;
  private final MessageBatcher<ProposalMessage> batcher;
  private final IntervalTimer requestTimer = new IntervalTimer(REQUEST_INTERVAL_MICROS);
  private final @Nullable Sample[] samples;
  private int shardDistance;

  ShardClocks(
      ReplicaConfig config, Replicator replicator, MessageBatcher<ProposalMessage> batcher) {
    this.config = config;
    this.replicator = replicator;
    this.batcher = batcher;
    samples = new Sample[config.topology().getShardCount()];
  }

  void sendDueRequest(long nowMicros) {
    if (samples.length > 1 && requestTimer.pollExpiry(nowMicros)) {
      shardDistance = shardDistance % (samples.length - 1) + 1;
      int shard = (config.getShard() + shardDistance) % samples.length;
      batcher.addMessage(
          config.topology().getNodeIndex(shard, config.getRegion()),
          new ProposalMessage.ClockRequest(nowMicros));
    }
  }

  void receiveRequest(int senderNode, ProposalMessage.ClockRequest request) {
    // A recovering node's clocks are provisional.
    if (replicator.isVoting()) {
      batcher.addMessage(
          senderNode,
          new ProposalMessage.ClockResponse(
              request.requestedAtMicros(),
              replicator.getServiceMicros(),
              replicator.getClockMicros(),
              replicator.getFloorMicros()));
    }
  }

  void receiveResponse(int senderNode, ProposalMessage.ClockResponse response, long nowMicros) {
    // A response to an earlier process can name any time.
    if (response.requestedAtMicros() <= nowMicros) {
      samples[config.topology().getShard(senderNode)] =
          new Sample(response.serviceMicros(), response.requestedAtMicros(), nowMicros);
    }
    replicator.followShards(
        findMedianDifferenceMicros(nowMicros), response.positionMicros(), response.floorMicros());
  }

  /**
   * Returns whether another shard's service time confirms the position clock against this shard's,
   * as after a step of all of this shard's wall clocks.
   */
  boolean isServiceTimeDisputed(long nowMicros) {
    long gapMicros = replicator.getClockGapMicros();
    return gapMicros > 2 * DISPUTE_TOLERANCE_MICROS
        && Arrays.stream(listDifferencesMicros(nowMicros))
            .anyMatch(difference -> Math.abs(difference + gapMicros) < DISPUTE_TOLERANCE_MICROS);
  }

  private long findMedianDifferenceMicros(long nowMicros) {
    long[] differences = listDifferencesMicros(nowMicros);
    Arrays.sort(differences);
    return differences[(differences.length - 1) / 2];
  }

  /**
   * Returns each recently heard shard's service time less this one's, and 0 for this shard. It
   * counts only the difference that a sample proves, so equal clocks give exactly 0.
   */
  private long[] listDifferencesMicros(long nowMicros) {
    long ownOffsetMicros = replicator.getServiceMicros() - nowMicros;
    long oldestMicros =
        nowMicros - SAMPLE_LIFETIME_ROUND_COUNT * REQUEST_INTERVAL_MICROS * samples.length;
    long[] differences = new long[samples.length + 1];
    int count = 1;
    for (Sample sample : samples) {
      if (sample != null && sample.requestedAtMicros() >= oldestMicros) {
        long localMicros = sample.serviceMicros() - ownOffsetMicros;
        differences[count++] =
            localMicros
                - Math.clamp(localMicros, sample.requestedAtMicros(), sample.receivedAtMicros());
      }
    }
    return Arrays.copyOf(differences, count);
  }
}
