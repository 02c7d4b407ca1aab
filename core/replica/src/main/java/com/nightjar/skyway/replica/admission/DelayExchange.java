package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replica.status.StatusRegistry;

/**
 * Sends this node's queueing delay to its shard group, and publishes the {@link GroupDelay} and the
 * share of the {@link PartThrottle}.
 */
public final class DelayExchange {
  /** A group without congestion sends no reports. */
  private static final long MIN_REPORTED_DELAY_MICROS = 20_000;

  private final ReplicaConfig config;
  private final StatusRegistry registry;
  private final Outbox outbox;
  private final GroupDelay groupDelay;
  private final GroupDelay groupBacklog;
  private final BacklogEstimator estimator = new BacklogEstimator();
  private final PartThrottle throttle = new PartThrottle();
  private long previousSampleMicros;
  private long previousDelayMicros;

  public DelayExchange(ReplicaConfig config, StatusRegistry registry, Outbox outbox) {
    this.config = config;
    this.registry = registry;
    this.outbox = outbox;
    groupDelay = new GroupDelay(config.getRegionCount());
    groupBacklog = new GroupDelay(config.getRegionCount());
  }

  public void receiveReport(int senderNode, PeerMessage.DelayReport report) {
    recordReport(config.topology().getRegion(senderNode), report, registry.getMonotonicMicros());
  }

  public void exchangeDelays(long nowMicros) {
    long sampleMicros = registry.getQueueDelayMicros();
    long delayMicros = Math.min(sampleMicros, previousSampleMicros);
    NodeLoads loads = registry.getLoads();
    long backlogMicros =
        estimator.estimateBacklogMicros(sampleMicros, loads.getEntryCount(), nowMicros);
    PeerMessage.DelayReport report =
        new PeerMessage.DelayReport(clampMicros(delayMicros), clampMicros(backlogMicros));
    recordReport(config.getRegion(), report, nowMicros);
    registry.publishGroupDelay(groupDelay.getDelayMicros(nowMicros));
    loads.publishBacklog(
        clampMicros(sampleMicros),
        throttle.updateShare(groupBacklog.getQuorumDelayMicros(nowMicros), nowMicros));
    if (Math.max(delayMicros, previousDelayMicros) >= MIN_REPORTED_DELAY_MICROS) {
      for (int region = 0; region < config.getRegionCount(); region++) {
        if (region != config.getRegion()) {
          outbox.sendToNode(config.getPeerNode(region), report);
        }
      }
    }
    previousSampleMicros = sampleMicros;
    previousDelayMicros = delayMicros;
  }

  private void recordReport(int region, PeerMessage.DelayReport report, long nowMicros) {
    groupDelay.recordDelay(region, report.delayMicros(), nowMicros);
    groupBacklog.recordDelay(region, report.backlogMicros(), nowMicros);
  }

  private static int clampMicros(long micros) {
    return Math.clamp(micros, 0, Integer.MAX_VALUE);
  }
}
