package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.HandoffRoute;
import com.nightjar.skyway.replica.status.LoadReport;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the {@link HandoffRoute}: a partition's plans go to another region while its backlog is
 * longer than the detour. The read worker runs it, because that one has no backlog of entries. See
 * journal/stalling-nodes.md.
 */
public final class HandoffPlanner {
  private static final long INTERVAL_MICROS = 5_000;

  /** A read worker that has missed this much would delay the plans itself. */
  private static final long ROUTE_LIFETIME_MICROS = 50_000;

  /** An idle partition publishes its progress at least this often. */
  private static final long MAX_IDLE_MICROS = 20_000;

  /** From this backlog on, peers are probed, and report their own. */
  private static final long MIN_BACKLOG_MICROS = 20_000;

  /** A backlog that all regions share shows in their reports by then. */
  private static final long MIN_BACKLOG_DURATION_MICROS = 70_000;

  /** Peers whose detours differ by less share the plans. */
  private static final long DETOUR_TOLERANCE_MICROS = 12_000;

  private record Candidate(int node, long detourMicros) {}

  private final ReplicaConfig config;
  private final StatusRegistry registry;
  private final ShardDirectory directory;
  private final List<Integer> nearestPeers;
  private final int[] partitions;
  private final long[] backlogsMicros;
  private final long[] currentAtMicros;
  private final IntervalTimer timer = new IntervalTimer(INTERVAL_MICROS);

  public HandoffPlanner(ReplicaConfig config, StatusRegistry registry, ShardDirectory directory) {
    this.config = config;
    this.registry = registry;
    this.directory = directory;
    nearestPeers = LoadSpreader.listNearestPeers(config);
    partitions = registry.getLayout().listPartitions();
    backlogsMicros = new long[partitions.length];
    currentAtMicros = new long[partitions.length];
  }

  public void runTimers(long nowMicros) {
    if (timer.pollExpiry(nowMicros)) {
      registry.publishHandoffRoute(
          measureBacklogs(nowMicros) && mayHandOff() ? planRoute(nowMicros) : null);
    }
  }

  /** Returns whether any partition has a backlog. */
  private boolean measureBacklogs(long nowMicros) {
    boolean hasBacklog = false;
    for (int index = 0; index < partitions.length; index++) {
      PartitionProgress progress = registry.getProgress(partitions[index]);
      backlogsMicros[index] =
          progress.queueDelayMicros()
              + Math.max(0, nowMicros - progress.publishedMicros() - MAX_IDLE_MICROS);
      // A node that is rejoining refuses plans, so that its clients move to another.
      if (backlogsMicros[index] < MIN_BACKLOG_MICROS || !progress.isActive()) {
        currentAtMicros[index] = nowMicros;
      } else {
        hasBacklog = true;
      }
    }
    return hasBacklog;
  }

  private boolean mayHandOff() {
    return registry.isVersionActive(ClusterVersion.V6)
        && registry.hasMajority()
        && !registry.hasLimitedLinks();
  }

  private @Nullable HandoffRoute planRoute(long nowMicros) {
    List<Candidate> candidates = listCandidates();
    if (candidates.isEmpty()) {
      return null;
    }
    long minDetourMicros = candidates.getFirst().detourMicros();
    Set<Integer> laggingPartitions = new HashSet<>();
    long maxDetourMicros = minDetourMicros + DETOUR_TOLERANCE_MICROS;
    for (int index = 0; index < partitions.length; index++) {
      if (backlogsMicros[index] > minDetourMicros
          && nowMicros - currentAtMicros[index] >= MIN_BACKLOG_DURATION_MICROS) {
        laggingPartitions.add(partitions[index]);
        maxDetourMicros = Math.min(maxDetourMicros, backlogsMicros[index]);
      }
    }
    return laggingPartitions.isEmpty()
        ? null
        : new HandoffRoute(
            config,
            laggingPartitions,
            sharePlans(candidates, maxDetourMicros),
            nowMicros + ROUTE_LIFETIME_MICROS);
  }

  /** Returns the healthy peers, and how much later each would answer than an idle node here. */
  private List<Candidate> listCandidates() {
    ReplicationStatus replication = registry.getReport().replication();
    long commitMicros = registry.getLoads().getOwnLoad().commitMicros();
    List<Candidate> candidates = new ArrayList<>();
    for (int node : nearestPeers) {
      ReplicationStatus.StreamStatus stream =
          replication.streams().get(config.topology().getRegion(node));
      if (directory.isConfirmed(node)
          && stream.isOwnerTimely()
          && registry.getLoads().findReport(node) instanceof NodeLoads.Received received) {
        LoadReport report = received.report();
        long delayMicros =
            Math.max(
                Math.max(report.delayMicros(), report.queueDelayMicros()),
                Math.max(registry.getGroupDelayMicros(), registry.getMajorityBacklogMicros()));
        // A node with a lead forwards its plans, which takes half of the detour anyway.
        long forwardMicros =
            Math.min(replication.watermarkLeadMicros(), stream.minRoundTripMicros() / 2);
        long networkMicros =
            stream.minRoundTripMicros() + report.commitMicros() - commitMicros - forwardMicros;
        // The margin keeps equally slow nodes from exchanging plans.
        candidates.add(new Candidate(node, Math.max(0, networkMicros) + delayMicros * 3 / 2));
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::detourMicros));
    return candidates;
  }

  private static Steering sharePlans(List<Candidate> candidates, long maxDetourMicros) {
    List<Candidate> targets =
        candidates.stream().filter(target -> target.detourMicros() <= maxDetourMicros).toList();
    int percent = Math.ceilDiv(100, targets.size());
    return new Steering(
        targets.stream().map(target -> new Steering.Share(target.node(), percent)).toList());
  }
}
