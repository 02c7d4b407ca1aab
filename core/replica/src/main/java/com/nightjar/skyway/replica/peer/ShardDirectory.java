package com.nightjar.skyway.replica.peer;

import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.LoadReport;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node that stands for another shard: the one in this region, or while that one is
 * suspected another that answers. Only shards in use are probed. Once the local node is late, all
 * regions are probed at once, so that a failover does not try failed regions in turn. A probe that
 * opens a connection needs the {@link ConnectionBudget}. See journal/shard-failover.md.
 */
public final class ShardDirectory {
  private static final long PING_INTERVAL_MICROS = 50_000;
  private static final long USE_TIMEOUT_MICROS = 10_000_000;
  private static final long MAX_REPORT_AGE_MICROS = 1_000_000;

  private static final long MAX_OVERLOAD_SILENCE_MICROS = 3_000_000;

  /** While plans wait for credits, a node without load is asked for its grant this often. */
  private static final long MIN_GRANT_INTERVAL_MICROS = 10_000;

  /** An idle node has a shorter queueing delay. */
  private static final long MIN_BACKLOG_MICROS = 20_000;

  /** A node that answers, and has not been used for this long, is probed at this interval. */
  private static final long IDLE_INTERVAL_MICROS = 250_000;

  // Suspicion counts pings, not time, so that this node's own pause does not cause it.

  /** With this many pings to the local node outstanding, the other regions are probed. */
  private static final int LATE_UNANSWERED_COUNT = 3;

  /** Above this count, a node that answers is preferred. */
  private static final int MAX_CONFIRMED_UNANSWERED_COUNT = 3;

  /** It allows for a new TLS connection to the farthest region. */
  private static final int MAX_REMOTE_UNANSWERED_COUNT = 12;

  /** Only a pong shows that messages reach a node, so one that keeps sending is pinged too. */
  private static final int INTERVALS_PER_FORCED_PING = 10;

  /** A node that has sent no pong for this many ping intervals is not responsive. */
  private static final int MAX_INTERVALS_WITHOUT_PONG = 40;

  private static final class Peer {
    final int maxUnansweredCount;
    long lastUseMicros;
    long lastResponseMicros;
    long nextGrantRequestMicros = Long.MIN_VALUE;
    boolean hasAnswered;
    boolean hasAnsweredInInterval;
    boolean hasUrgentPing;
    boolean isHealthy = true;
    int unansweredCount;
    long intervalsWithoutPong;

    Peer(int maxUnansweredCount) {
      this.maxUnansweredCount = maxUnansweredCount;
    }

    boolean isResponsive() {
      return unansweredCount <= maxUnansweredCount
          && intervalsWithoutPong <= MAX_INTERVALS_WITHOUT_PONG;
    }

    boolean isUsable() {
      return isHealthy && isResponsive();
    }

    boolean isConfirmed() {
      return isUsable() && hasAnswered && unansweredCount <= MAX_CONFIRMED_UNANSWERED_COUNT;
    }
  }

  private final ReplicaConfig config;
  private final int worker;
  private final StatusRegistry registry;
  private final Outbox outbox;
  private final PeerProbes peerProbes;
  private final List<Integer> regionsByDistance;
  private final Map<Integer, Peer> peersByNode = new HashMap<>();
  private final ConnectionBudget connections;
  private final IntervalTimer pingTimer = new IntervalTimer(PING_INTERVAL_MICROS);
  private long nowMicros;

  public ShardDirectory(ReplicaConfig config, int worker, StatusRegistry registry, Outbox outbox) {
    this.config = config;
    this.worker = worker;
    this.registry = registry;
    this.outbox = outbox;
    regionsByDistance = config.topology().listRegionsByDistance(config.getRegion());
    connections = new ConnectionBudget(config, registry.getLoads());
    peerProbes =
        new PeerProbes(
            config,
            worker,
            outbox,
            registry::getMonotonicMicros,
            shard -> isConfirmed(chooseNode(shard)));
  }

  public PeerProbes getPeerProbes() {
    return peerProbes;
  }

  public int getLocalNode(int shard) {
    return config.topology().getNodeIndex(shard, config.getRegion());
  }

  /**
   * Returns the best node of {@code shard}. An unhealthy one can still answer from its own state.
   */
  public int chooseNode(int shard) {
    int localNode = getLocalNode(shard);
    if (shard == config.getShard() || isUsable(localNode)) {
      return localNode;
    }
    return findFailoverNode(shard)
        .or(() -> findNearestNode(shard, Peer::isConfirmed))
        // Without a majority this region is probably isolated, so a node that has not answered will
        // not.
        .or(() ->
            findNearestNode(shard, peer -> registry.hasMajority() && peer.isUsable())
                .map(this::recordChoice))
        .or(() -> findNearestNode(shard, peer -> peer.hasAnswered && peer.isResponsive()))
        .orElse(localNode);
  }

  /** Like {@link #chooseCurrentNode}, but prefers any usable node outside {@code avoidedNodes}. */
  public int chooseNode(int shard, Set<Integer> avoidedNodes) {
    int bestNode = chooseCurrentNode(shard);
    if (!avoidedNodes.contains(bestNode)) {
      return bestNode;
    }
    return regionsByDistance.stream()
        .map(region -> config.topology().getNodeIndex(shard, region))
        .filter(node -> !avoidedNodes.contains(node) && isUsable(node))
        .min(Comparator.comparing(node -> !isConfirmed(node)))
        .map(this::recordChoice)
        .orElse(bestNode);
  }

  /** The caller sends to {@code node}, so its probes open no further connection. */
  private int recordChoice(int node) {
    connections.recordConnection(node);
    return node;
  }

  /** Like {@link #chooseNode(int)}, but avoids a node that lags behind its majority. */
  public int chooseCurrentNode(int shard) {
    return shard != config.getShard() && isLagging(getLocalNode(shard))
        ? findFailoverNode(shard)
            .or(() -> findReportingNode(shard))
            .orElseGet(() -> chooseNode(shard))
        : chooseNode(shard);
  }

  /** A worker that rarely uses {@code shard} has probed nobody, but sees the others' reports. */
  private Optional<Integer> findReportingNode(int shard) {
    return regionsByDistance.stream()
        .map(region -> config.topology().getNodeIndex(shard, region))
        .filter(node ->
            isAnswering(node)
                && findRecentReport(node) instanceof LoadReport report
                && report.isHealthy()
                && !isLagging(node)
                && isUsable(node))
        .findFirst();
  }

  /** Returns the node that takes a plan's calls in place of this region's, or else that one. */
  public int chooseFilingNode(int shard) {
    int localNode = getLocalNode(shard);
    int node = registry.getLoads().getHandoff(localNode).selectNode(localNode, nowMicros);
    return node != localNode && isConfirmed(node) ? node : localNode;
  }

  /**
   * Like {@link #chooseCurrentNode}, but prefers a node to which a slow one hands off, unless it
   * has a similar backlog. The slow node still pushes its votes, so the earlier of the two counts.
   */
  public int chooseVotingNode(int shard) {
    if (shard != config.getShard() && !isLagging(getLocalNode(shard))) {
      for (Steering.Share share : registry.getLoads().getHandoff(getLocalNode(shard)).shares()) {
        if (isConfirmed(share.node())
            && getQueueDelayMicros(share.node())
                <= MIN_BACKLOG_MICROS + getQueueDelayMicros(getLocalNode(shard)) / 2) {
          return share.node();
        }
      }
    }
    return chooseCurrentNode(shard);
  }

  /** Returns the message of a plan's refusal by a node for which {@code shard} is unavailable. */
  public static String formatUnavailableMessage(int shard) {
    return "the plan touches shard %d, which is unreachable or has no majority; the plan is not saved"
        .formatted(shard);
  }

  /** Returns false if no node of {@code shard} that this one reaches can decide plans. */
  public boolean isShardAvailable(int shard) {
    return shard == config.getShard() || isUsable(chooseNode(shard)) || isSilentFromOverload(shard);
  }

  /**
   * A node answers only between its steps, so all of an overloaded shard can seem to have failed.
   */
  private boolean isSilentFromOverload(int shard) {
    return regionsByDistance.stream()
        .map(region -> config.topology().getNodeIndex(shard, region))
        .flatMap(node -> Stream.ofNullable(registry.getLoads().findReport(node)))
        .max(Comparator.comparingLong(NodeLoads.Received::atMicros))
        .filter(this::showsOverload)
        .isPresent();
  }

  /** Returns whether {@code node} is responsive, or probably silent only because of an overload. */
  public boolean mayAnswer(int node) {
    return isResponsive(node)
        || (registry.getLoads().findReport(node) instanceof NodeLoads.Received latest
            && showsOverload(latest));
  }

  private boolean showsOverload(NodeLoads.Received latest) {
    return nowMicros - latest.atMicros() < MAX_OVERLOAD_SILENCE_MICROS
        && latest.report().isHealthy()
        && latest.report().grant() instanceof Grant grant
        && grant.isCongested();
  }

  /** Returns the {@link LoadReport#partPermille} of {@code shard}. The own shard has no limit. */
  public int getPartPermille(int shard) {
    return shard != config.getShard()
            && findRecentReport(chooseNode(shard)) instanceof LoadReport report
        ? report.partPermille()
        : LoadReport.ALL_PARTS;
  }

  /** Asks the node of {@code shard} for a new {@link Grant}, unless its last one is recent. */
  public void requestGrant(int shard) {
    int node = chooseNode(shard);
    if (node == config.nodeIndex()) {
      return;
    }
    Peer peer = usePeer(node);
    long intervalMicros = isLoaded(node) ? PING_INTERVAL_MICROS : MIN_GRANT_INTERVAL_MICROS;
    if (nowMicros >= peer.nextGrantRequestMicros
        && nowMicros - peer.lastResponseMicros >= intervalMicros) {
      peer.nextGrantRequestMicros = nowMicros + intervalMicros;
      outbox.sendToNode(node, new PeerMessage.Ping(worker));
    }
  }

  /**
   * Returns whether {@code node} should not take the work of this region's node of its shard. That
   * is so if one of them {@link Grant#isLoaded}, or if the grant of {@code node} is overdue.
   */
  public boolean isLoaded(int node) {
    return registry.getLoads().findReport(node) instanceof NodeLoads.Received received
        && received.report().grant() instanceof Grant grant
        && (grant.isLoaded()
            || nowMicros - received.atMicros() > 3 * PING_INTERVAL_MICROS
            || (findRecentGrant(getLocalNode(config.topology().getShard(node)))
                    instanceof Grant localGrant
                && localGrant.isLoaded()));
  }

  /** Returns whether another shard that is in use limits its parts. */
  public boolean isAnyShardOverloaded() {
    return peersByNode.keySet().stream()
        .anyMatch(node ->
            config.topology().getShard(node) != config.getShard()
                && findRecentReport(node) instanceof LoadReport report
                && (report.partPermille() < LoadReport.ALL_PARTS
                    || (report.grant() instanceof Grant grant && grant.isCongested())));
  }

  /**
   * Returns whether {@code node} has reported that it is past its events of the monotonic time
   * {@code postedMicros}. Another region's node reports less often, so it suffices that it answers
   * and has no backlog.
   */
  public boolean hasProcessedEvents(int node, long postedMicros) {
    if (!(registry.getLoads().findReport(node) instanceof NodeLoads.Received received)) {
      return false;
    }
    long delayMicros = received.report().queueDelayMicros();
    return postedMicros <= received.atMicros() - delayMicros
        || (config.topology().getRegion(node) != config.getRegion()
            && delayMicros < MIN_BACKLOG_MICROS
            && isAnswering(node));
  }

  /** Returns whether {@code node} has sent a batch within about one round of probes. */
  public boolean isAnswering(int node) {
    return registry.getLoads().findReport(node) instanceof NodeLoads.Received received
        && nowMicros - received.atMicros() < IDLE_INTERVAL_MICROS;
  }

  /** Returns whether the availability of {@code shard} rests on an answer, and is not presumed. */
  public boolean hasShardAnswered(int shard) {
    return shard == config.getShard() || hasNodeAnswered(chooseNode(shard));
  }

  /** Returns whether {@code node} has answered since it came into use, and pings it otherwise. */
  public boolean hasNodeAnswered(int node) {
    Peer peer = usePeer(node);
    if (!peer.hasAnswered && !peer.hasUrgentPing) {
      peer.hasUrgentPing = true;
      outbox.sendToNode(node, new PeerMessage.Ping(worker));
    }
    return peer.hasAnswered;
  }

  /** Returns whether {@code node} is neither silent nor unhealthy, and keeps probing it. */
  public boolean isUsable(int node) {
    return usePeer(node).isUsable();
  }

  /** Returns whether {@code node} is not silent, and keeps probing it. */
  public boolean isResponsive(int node) {
    return usePeer(node).isResponsive();
  }

  /**
   * Returns whether {@code node} has recently reported that it is healthy, and keeps probing it.
   */
  public boolean isConfirmed(int node) {
    return usePeer(node).isConfirmed();
  }

  public void recordMessage(int node, boolean isHealthy) {
    Peer peer = peersByNode.get(node);
    if (peer != null) {
      peer.hasAnswered = true;
      peer.lastResponseMicros = nowMicros;
      peer.hasAnsweredInInterval = true;
      peer.isHealthy = isHealthy;
      peer.unansweredCount = 0;
    }
  }

  public void recordPong(int node) {
    if (peersByNode.get(node) instanceof Peer peer) {
      peer.intervalsWithoutPong = 0;
    }
  }

  public void runTimers(long newNowMicros) {
    nowMicros = newNowMicros;
    if (peersByNode.isEmpty() || !pingTimer.pollExpiry(nowMicros)) {
      return;
    }
    peersByNode
        .entrySet()
        .removeIf(entry ->
            nowMicros - entry.getValue().lastUseMicros > getUseTimeoutMicros(entry.getKey()));
    for (int shard = 0; shard < config.topology().getShardCount(); shard++) {
      Peer local = peersByNode.get(getLocalNode(shard));
      if (local != null
          && (!local.isHealthy || local.unansweredCount + 1 >= LATE_UNANSWERED_COUNT)) {
        for (int region : regionsByDistance.subList(1, regionsByDistance.size())) {
          usePeer(config.topology().getNodeIndex(shard, region));
        }
      }
    }
    openConnections();
    peersByNode.forEach((node, peer) -> {
      if (!connections.hasConnection(node)) {
        return;
      }
      boolean isIdle =
          peer.isHealthy
              && nowMicros - peer.lastUseMicros > IDLE_INTERVAL_MICROS
              && nowMicros - peer.lastResponseMicros < IDLE_INTERVAL_MICROS;
      boolean isSilent = !peer.hasAnsweredInInterval && !isIdle;
      if (isSilent) {
        peer.unansweredCount++;
      }
      peer.intervalsWithoutPong++;
      if (isSilent || peer.intervalsWithoutPong % INTERVALS_PER_FORCED_PING == 0) {
        outbox.sendToNode(node, new PeerMessage.Ping(worker));
      }
      peer.hasAnsweredInInterval = false;
    });
  }

  /** Permits the first probes of the nodes in use, the nearest regions first. */
  private void openConnections() {
    if (peersByNode.keySet().stream().allMatch(connections::hasConnection)) {
      return;
    }
    for (int region : regionsByDistance) {
      for (int shard = 0; shard < config.topology().getShardCount(); shard++) {
        int node = config.topology().getNodeIndex(shard, region);
        if (peersByNode.containsKey(node)
            && !connections.hasConnection(node)
            && (hasFailoverFailed(shard)
                || connections.tryTakeToken(hasBacklog(getLocalNode(shard)), nowMicros))) {
          connections.recordConnection(node);
        }
      }
    }
  }

  /** Returns whether the two nearest nodes of {@code shard} have failed, and none has answered. */
  private boolean hasFailoverFailed(int shard) {
    for (int index = 0; index < regionsByDistance.size(); index++) {
      Peer peer =
          peersByNode.get(config.topology().getNodeIndex(shard, regionsByDistance.get(index)));
      if (index < 2 ? peer == null || peer.isUsable() : peer != null && peer.isConfirmed()) {
        return false;
      }
    }
    return true;
  }

  private boolean hasBacklog(int node) {
    return findRecentGrant(node) instanceof Grant grant
        && (grant.isCongested() || grant.isLagging());
  }

  /**
   * Other regions are no longer probed once the local node answers. A busy node finds many shards
   * late, and the probes' packets would keep it busy.
   */
  private long getUseTimeoutMicros(int node) {
    int localNode = getLocalNode(config.topology().getShard(node));
    Peer local = peersByNode.get(localNode);
    return node != localNode
            && local != null
            && local.isConfirmed()
            && !isLagging(localNode)
            && registry.getLoads().getHandoff(localNode).shares().isEmpty()
        ? IDLE_INTERVAL_MICROS
        : USE_TIMEOUT_MICROS;
  }

  private long getQueueDelayMicros(int node) {
    return findRecentReport(node) instanceof LoadReport report ? report.queueDelayMicros() : 0;
  }

  private @Nullable LoadReport findRecentReport(int node) {
    return registry.getLoads().findReport(node) instanceof NodeLoads.Received received
            && nowMicros - received.atMicros() < MAX_REPORT_AGE_MICROS
        ? received.report()
        : null;
  }

  private @Nullable Grant findRecentGrant(int node) {
    return findRecentReport(node) instanceof LoadReport report ? report.grant() : null;
  }

  private boolean isLagging(int node) {
    return findRecentGrant(node) instanceof Grant grant && grant.isLagging();
  }

  /**
   * Returns the nearest node that answers and does not lag. If that one is loaded, the shards of
   * this region take such nodes in turn, so that no region gets all their work.
   */
  private Optional<Integer> findFailoverNode(int shard) {
    List<Integer> nodes = new ArrayList<>();
    for (int region : regionsByDistance) {
      int node = config.topology().getNodeIndex(shard, region);
      if (isConfirmed(node) && !isLagging(node)) {
        if (nodes.isEmpty() && !isLoaded(node)) {
          return Optional.of(node);
        }
        nodes.add(node);
      }
    }
    return nodes.isEmpty()
        ? Optional.empty()
        : Optional.of(nodes.get(config.getShard() % nodes.size()));
  }

  private Optional<Integer> findNearestNode(int shard, Predicate<Peer> predicate) {
    return regionsByDistance.stream()
        .map(region -> config.topology().getNodeIndex(shard, region))
        .filter(node -> predicate.test(usePeer(node)))
        .findFirst();
  }

  private Peer usePeer(int node) {
    Peer peer =
        peersByNode.computeIfAbsent(
            node,
            _ ->
                new Peer(
                    config.topology().getRegion(node) == config.getRegion()
                        ? MAX_CONFIRMED_UNANSWERED_COUNT
                        : MAX_REMOTE_UNANSWERED_COUNT));
    peer.lastUseMicros = nowMicros;
    return peer;
  }
}
