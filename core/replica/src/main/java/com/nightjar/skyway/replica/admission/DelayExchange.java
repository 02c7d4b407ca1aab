package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.LoadReport;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.Arrays;

/**
 * Sends this node's queueing delay to its shard group, and publishes the {@link GroupDelay} and the
 * node's {@link Grant}. Before cluster version 6 it publishes the share of the {@link PartThrottle}
 * instead.
 */
public final class DelayExchange {
  /** A group without congestion sends no reports. */
  private static final long MIN_REPORTED_DELAY_MICROS = 20_000;

  /** It applies to the answers to a peer with a backlog, and to the reports of a catch-up. */
  private static final long LONG_REPORT_INTERVAL_MICROS = 100_000;

  private final ReplicaConfig config;
  private final StatusRegistry registry;
  private final Outbox outbox;
  private final GroupDelay groupDelay;
  private final GroupBacklog groupBacklog;
  private final GrantIssuer issuer;
  private final long[] nextReportMicrosByRegion;

  // These act only before cluster version 6.
  private final BacklogEstimator estimator = new BacklogEstimator();
  private final GroupDelay groupEstimate;
  private final PartThrottle throttle = new PartThrottle();

  private long previousSampleMicros;
  private long previousDelayMicros;
  private long previousBacklogMicros;

  public DelayExchange(ReplicaConfig config, StatusRegistry registry, Outbox outbox) {
    this.config = config;
    this.registry = registry;
    this.outbox = outbox;
    groupDelay = new GroupDelay(config.getRegionCount());
    groupBacklog = new GroupBacklog(config.getRegionCount());
    groupEstimate = new GroupDelay(config.getRegionCount());
    issuer = new GrantIssuer(config, registry.getLoads(), registry.getMonotonicMicros());
    nextReportMicrosByRegion = new long[config.getRegionCount()];
    Arrays.fill(nextReportMicrosByRegion, Long.MIN_VALUE);
  }

  public void receiveReport(int senderNode, PeerMessage.DelayReport report) {
    recordReport(config.topology().getRegion(senderNode), report, registry.getMonotonicMicros());
  }

  public void exchangeDelays(long nowMicros) {
    long sampleMicros = registry.getQueueDelayMicros();
    long reportedSampleMicros = Math.max(sampleMicros, measureLagMicros());
    long delayMicros = Math.min(reportedSampleMicros, previousSampleMicros);
    NodeLoads loads = registry.getLoads();
    boolean hasBacklogReports = registry.isVersionActive(ClusterVersion.V6);
    boolean isGranting = hasBacklogReports && config.topology().getShardCount() > 1;
    long backlogMicros =
        hasBacklogReports
            ? measureBacklogMicros(nowMicros)
            : estimator.estimateBacklogMicros(sampleMicros, loads.getEntryCount(), nowMicros);
    PeerMessage.DelayReport report =
        new PeerMessage.DelayReport(clampMicros(delayMicros), clampMicros(backlogMicros));
    recordReport(config.getRegion(), report, nowMicros);
    registry.publishGroupDelay(groupDelay.getDelayMicros(this::isLive, nowMicros));
    registry.publishMajorityBacklog(
        hasBacklogReports && registry.hasMajority()
            ? groupBacklog.getConfirmedBacklogMicros(this::isLive, nowMicros)
            : 0);
    loads.publishGrant(isGranting ? createGrant(backlogMicros, nowMicros) : null, nowMicros);
    loads.publishBacklog(
        clampMicros(sampleMicros),
        hasBacklogReports
            ? LoadReport.ALL_PARTS
            : throttle.updateShare(groupEstimate.getQuorumDelayMicros(nowMicros), nowMicros));
    boolean isDelayed = Math.max(delayMicros, previousDelayMicros) >= MIN_REPORTED_DELAY_MICROS;
    for (int region = 0; region < config.getRegionCount(); region++) {
      if (region != config.getRegion()
          && (isDelayed
              || (hasBacklogReports && isBacklogReportDue(region, backlogMicros, nowMicros)))) {
        nextReportMicrosByRegion[region] = nowMicros + LONG_REPORT_INTERVAL_MICROS;
        outbox.sendToNode(config.getPeerNode(region), report);
      }
    }
    previousSampleMicros = reportedSampleMicros;
    previousDelayMicros = delayMicros;
    previousBacklogMicros = backlogMicros;
    reportRetryBacklog(nowMicros);
  }

  /**
   * The queueing delay is 0 while a node catches up. If one that an overload has left behind
   * reported that, the group would raise its rate and leave the next one behind.
   */
  private long measureLagMicros() {
    return registry.hasPartition(partition -> !partition.isServing())
        ? 0
        : registry.getMaximum(PartitionProgress::queueDelayMicros);
  }

  private void reportRetryBacklog(long nowMicros) {
    if (registry.getLoads().getRetryBacklog().pollDueReport(nowMicros)
        && registry.isVersionActive(ClusterVersion.V6)) {
      for (int region = 0; region < config.getRegionCount(); region++) {
        if (region != config.getRegion()) {
          outbox.sendToNode(config.getPeerNode(region), new PeerMessage.RetryReport());
        }
      }
    }
  }

  /**
   * Returns the age of the oldest entry that may be unprocessed. Unlike the queueing delay, it
   * omits the API's queue, and includes a catch-up and a step that has not ended.
   */
  private long measureBacklogMicros(long nowMicros) {
    long processedMicros =
        registry.getMinimum(
            partition -> partition.publishedMicros() - partition.queueDelayMicros());
    return Math.max(nowMicros - processedMicros, registry.getReport().getReplicationDelayMicros());
  }

  private Grant createGrant(long backlogMicros, long nowMicros) {
    return issuer.createGrant(
        backlogMicros,
        groupBacklog.getMajorityBacklogMicros(this::isLive, backlogMicros, nowMicros),
        nowMicros);
  }

  private boolean isLive(int region) {
    return region == config.getRegion() || registry.getReport().isPeerTimely(region);
  }

  private boolean isBacklogReportDue(int region, long backlogMicros, long nowMicros) {
    boolean hasBacklog =
        Math.max(backlogMicros, previousBacklogMicros) >= GroupBacklog.MIN_BACKLOG_MICROS;
    return (hasBacklog && backlogMicros < PartitionProgress.MAX_LAG_MICROS)
        || (nowMicros >= nextReportMicrosByRegion[region]
            && (hasBacklog || groupBacklog.hasBacklog(region, nowMicros)));
  }

  private void recordReport(int region, PeerMessage.DelayReport report, long nowMicros) {
    groupDelay.recordDelay(region, report.delayMicros(), nowMicros);
    groupBacklog.recordBacklog(region, report.backlogMicros(), nowMicros);
    groupEstimate.recordDelay(region, report.backlogMicros(), nowMicros);
  }

  private static int clampMicros(long micros) {
    return Math.clamp(micros, 0, Integer.MAX_VALUE);
  }
}
