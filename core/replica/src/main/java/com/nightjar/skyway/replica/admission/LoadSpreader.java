package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Decides which other nodes take a busy node's requests. Each of three steps costs more latency,
 * and starts at a longer delay. See journal/load-spreading.md.
 */
public final class LoadSpreader {
  private static final long INTERVAL_MICROS = 100_000;
  private static final long PROBE_AGE_MICROS = 200_000;

  /** A report's age counts in updates, so that this node's own slowness does not outdate it. */
  private static final int MAX_REPORT_AGE = 7;

  private static final int CANDIDATE_REGION_COUNT = 4;

  /** The region's nodes are probed in turns, this many in each interval. */
  private static final int PROBED_SIBLING_COUNT = 2;

  /** The queueing delay of an idle node includes the sleep of its threads. */
  private static final long IDLE_QUEUE_DELAY_MICROS = 10_000;

  /** A half-life of 1.4 s. An overloaded group's delays rise and fall faster than that. */
  private static final double GROUP_DELAY_DECAY = 0.95;

  private static final long MAX_GROUP_DELAY_MICROS = 500_000;

  /**
   * A plan waits for six of its node's threads in series, and the slowest plans meet the longest
   * stalls. Only another region avoids those threads.
   */
  private static final int STALL_DELAY_WEIGHT = 12;

  /** The remaining requests keep the clients' copies of the shares current. */
  private static final int MAX_STEERED_PERCENT = 98;

  /** Clients send to the region's other nodes, which parse the requests and pass them back. */
  private final ShareController siblingShares = new ShareController(4_000, 3, MAX_STEERED_PERCENT);

  /** Clients send to the shard's nodes in the nearest regions. */
  private final ShareController regionShares = new ShareController(12_000, 3, MAX_STEERED_PERCENT);

  /** The region's other nodes send to those, for the clients that ignore the header. */
  private final ShareController handoffShares = new ShareController(25_000, 2, 100);

  private final Topology topology;
  private final StatusRegistry registry;
  private final NodeLoads loads;
  private final Outbox outbox;
  private final List<Integer> siblings;
  private final List<Integer> nearestPeers;
  private final IntervalTimer timer = new IntervalTimer(INTERVAL_MICROS);
  private final Deque<Long> recentUpdateMicros = new ArrayDeque<>();
  private int siblingIndex;

  /** Before a round of probes, the first share would go to any peer that has sent a message. */
  private boolean hasProbedPeers;

  /** The recent peak of the delay that a majority of the shard group has. */
  private double groupDelayMicros;

  public LoadSpreader(ReplicaConfig config, StatusRegistry registry, Outbox outbox) {
    this.registry = registry;
    this.outbox = outbox;
    loads = registry.getLoads();
    topology = config.topology();
    // Each node has another order, so that busy nodes prefer different siblings.
    siblings =
        IntStream.range(1, topology.getShardCount())
            .map(offset -> (config.getShard() + offset) % topology.getShardCount())
            .mapToObj(shard -> topology.getNodeIndex(shard, config.getRegion()))
            .toList();
    nearestPeers = listNearestPeers(config);
  }

  /** Returns the shard's nodes in the regions that may take this node's requests. */
  static List<Integer> listNearestPeers(ReplicaConfig config) {
    return config.topology().listRegionsByDistance(config.getRegion()).stream()
        .skip(1)
        .limit(CANDIDATE_REGION_COUNT)
        .map(config::getPeerNode)
        .toList();
  }

  public void runTimers(long nowMicros) {
    if (!timer.pollExpiry(nowMicros)) {
      return;
    }
    recentUpdateMicros.addLast(nowMicros);
    if (recentUpdateMicros.size() > MAX_REPORT_AGE) {
      recentUpdateMicros.removeFirst();
    }
    int delayMicros =
        loads
            .getMeter()
            .finishWindow(nowMicros, registry.getQueueDelayMicros() - IDLE_QUEUE_DELAY_MICROS);
    // A node that catches up refuses plans, and its delay says nothing of its later capacity.
    boolean isActive = !registry.hasPartition(partition -> !partition.isActive());
    int activeDelayMicros = isActive ? delayMicros : 0;
    int tailDelayMicros =
        delayMicros + STALL_DELAY_WEIGHT * loads.getMeter().computeStallDelayMicros();
    int regionDelayMicros = isActive ? tailDelayMicros : 0;
    groupDelayMicros =
        Math.max(
            groupDelayMicros * GROUP_DELAY_DECAY,
            Math.min(MAX_GROUP_DELAY_MICROS, registry.getGroupDelayMicros()));
    List<ReplicationStatus.StreamStatus> streams = registry.getReport().replication().streams();
    List<Integer> fastestPeers =
        nearestPeers.stream()
            .filter(_ -> hasProbedPeers)
            .sorted(Comparator.comparingLong(node -> estimateVerdictMicros(node, streams)))
            .toList();
    Set<Integer> probedNodes = new TreeSet<>();
    for (ShareController controller : List.of(siblingShares, regionShares, handoffShares)) {
      controller.updateShares(
          controller.equals(regionShares) ? regionDelayMicros : activeDelayMicros,
          controller.equals(siblingShares) ? siblings : fastestPeers,
          this::getDelayMicros);
      probedNodes.addAll(controller.listNodes());
    }
    hasProbedPeers = regionShares.needsCandidates(regionDelayMicros);
    if (hasProbedPeers) {
      probedNodes.addAll(nearestPeers);
    }
    if (siblingShares.needsCandidates(activeDelayMicros) && !siblings.isEmpty()) {
      for (int count = 0; count < PROBED_SIBLING_COUNT; count++) {
        siblingIndex = (siblingIndex + 1) % siblings.size();
        probedNodes.add(siblings.get(siblingIndex));
      }
    }
    probedNodes.forEach(node -> probeNode(node, nowMicros));
    List<Steering.Share> steeredShares = new ArrayList<>(regionShares.listShares(1));
    steeredShares.addAll(
        siblingShares.listShares(1 - regionShares.sumPercent() / MAX_STEERED_PERCENT));
    long commitMicros =
        streams.stream()
            .mapToLong(ReplicationStatus.StreamStatus::minRoundTripMicros)
            .sorted()
            .skip(streams.size() / 2)
            .findFirst()
            .orElse(0);
    loads.publishOwnLoad(
        tailDelayMicros,
        Math.clamp(commitMicros, 0, Integer.MAX_VALUE),
        new Steering(steeredShares),
        new Steering(handoffShares.listShares(1)));
  }

  /** The nearest region can be further from a majority than the next one is. */
  private long estimateVerdictMicros(int node, List<ReplicationStatus.StreamStatus> streams) {
    return !streams.isEmpty() && loads.findReport(node) instanceof NodeLoads.Received received
        ? streams.get(topology.getRegion(node)).minRoundTripMicros()
            + received.report().commitMicros()
        : Long.MAX_VALUE;
  }

  private int getDelayMicros(int node) {
    if (!(loads.findReport(node) instanceof NodeLoads.Received received)
        || !received.report().isHealthy()
        || received.atMicros() < recentUpdateMicros.getFirst()) {
      return ShareController.UNKNOWN_DELAY;
    }
    // While most of the group is overloaded, a member with a short delay has no lasting reserve.
    return Math.max(
        received.report().delayMicros(), nearestPeers.contains(node) ? (int) groupDelayMicros : 0);
  }

  /** The batch with the pong has the node's report. */
  private void probeNode(int node, long nowMicros) {
    if (!(loads.findReport(node) instanceof NodeLoads.Received received)
        || nowMicros - received.atMicros() > PROBE_AGE_MICROS) {
      outbox.sendToNode(node, new PeerMessage.Ping(WorkerLayout.NETWORK_WORKER));
    }
  }
}
