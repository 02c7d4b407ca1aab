package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.IntervalTimer;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.PeerMessage.LevelAnnouncement;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.MemoryLevels;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the levels of one resource to the nodes that admit plans for this shard. Entries reach a
 * node over any path in its group, so the group floods each member's own level, and each node
 * relays an announcement once. Other shards get the level of the whole group.
 */
public final class LevelExchange {
  /** Shorter than a usual recovery, so that a restarted node receives a level before it serves. */
  private static final long ANNOUNCEMENT_INTERVAL_MICROS = 100_000;

  private record Origin(int nodeIndex, long startNonce) {}

  private record KnownLevel(MemoryLevels.NodeLevel level, long expiryMicros) {}

  private final ReplicaConfig config;
  private final Topology topology;
  private final StatusRegistry registry;
  private final Outbox outbox;
  private final long timeoutMicros;
  private final Function<LevelAnnouncement, PeerMessage> createMessage;
  private final IntervalTimer timer = new IntervalTimer(ANNOUNCEMENT_INTERVAL_MICROS);
  private final Map<Origin, Long> lastSequenceByOrigin = new HashMap<>();

  /** The levels other than NORMAL, this node's included. */
  private final Map<Integer, KnownLevel> levelsByNode = new TreeMap<>();

  private long sequence;
  private MemoryLevel announcedOwnLevel = MemoryLevel.NORMAL;
  private MemoryLevel announcedGroupLevel = MemoryLevel.NORMAL;

  /** A level counts for {@code timeoutMicros} after its last announcement. */
  LevelExchange(
      ReplicaConfig config,
      StatusRegistry registry,
      Outbox outbox,
      long timeoutMicros,
      Function<LevelAnnouncement, PeerMessage> createMessage) {
    this.config = config;
    this.topology = config.topology();
    this.registry = registry;
    this.outbox = outbox;
    this.timeoutMicros = timeoutMicros;
    this.createMessage = createMessage;
  }

  public void receiveAnnouncement(LevelAnnouncement announcement) {
    int nodeIndex = announcement.nodeIndex();
    if (nodeIndex >= topology.nodes().size()) {
      throw new MalformedDataException("a level is announced for unknown node " + nodeIndex);
    }
    Origin origin = new Origin(nodeIndex, announcement.startNonce());
    if (announcement.sequence() > lastSequenceByOrigin.getOrDefault(origin, 0L)) {
      lastSequenceByOrigin.put(origin, announcement.sequence());
      recordLevel(nodeIndex, announcement.level());
      if (topology.getShard(nodeIndex) == config.getShard()) {
        sendToGroup(announcement);
      }
    }
  }

  /** Also forgets the expired levels. */
  void recordLevel(int nodeIndex, MemoryLevel level) {
    long nowMicros = registry.getMonotonicMicros();
    if (level == MemoryLevel.NORMAL) {
      levelsByNode.remove(nodeIndex);
    } else {
      levelsByNode.put(
          nodeIndex,
          new KnownLevel(
              new MemoryLevels.NodeLevel(topology.nodes().get(nodeIndex), level),
              nowMicros + timeoutMicros));
    }
    levelsByNode.values().removeIf(known -> known.expiryMicros() < nowMicros);
  }

  MemoryLevel getLevel(int nodeIndex) {
    KnownLevel known = levelsByNode.get(nodeIndex);
    return known == null ? MemoryLevel.NORMAL : known.level().level();
  }

  /** Returns the levels other than NORMAL. */
  List<MemoryLevels.NodeLevel> listLevels() {
    return levelsByNode.values().stream().map(KnownLevel::level).toList();
  }

  /**
   * Announces {@code ownLevel}, and returns the other shards' levels and that of this shard's
   * majority. A minority at a higher level thus refuses nothing.
   */
  MemoryLevels exchangeByMajority(MemoryLevel ownLevel, long nowMicros) {
    recordLevel(config.nodeIndex(), ownLevel);
    List<MemoryLevels.NodeLevel> levels = new ArrayList<>(listLevels());
    levels.removeIf(level -> level.node().shard() == config.getShard());
    MemoryLevels.NodeLevel groupLevel = findMajorityLevel();
    if (groupLevel != null) {
      levels.addFirst(groupLevel);
    }
    // A node that is cut off from its group cannot speak for it.
    announceLevels(
        ownLevel,
        groupLevel != null && registry.hasMajority() ? groupLevel.level() : MemoryLevel.NORMAL,
        nowMicros);
    return new MemoryLevels(levels);
  }

  /**
   * Returns the highest level that no majority of the running nodes is below, with a node at it.
   */
  private MemoryLevels.@Nullable NodeLevel findMajorityLevel() {
    return IntStream.range(0, config.getRegionCount())
        .filter(registry.getReport()::isPeerTimely)
        .map(config::getPeerNode)
        .mapToObj(node -> new MemoryLevels.NodeLevel(topology.nodes().get(node), getLevel(node)))
        .sorted(Comparator.comparing(MemoryLevels.NodeLevel::level))
        .limit(config.getRegionCount() / 2 + 1)
        .filter(level -> level.level() != MemoryLevel.NORMAL)
        .max(Comparator.comparing(MemoryLevels.NodeLevel::level))
        .orElse(null);
  }

  /** Sends each level when it changes, and repeats it unless it is NORMAL. */
  void announceLevels(MemoryLevel ownLevel, MemoryLevel groupLevel, long nowMicros) {
    boolean isDue = timer.pollExpiry(nowMicros);
    if (ownLevel != announcedOwnLevel || (isDue && ownLevel != MemoryLevel.NORMAL)) {
      announcedOwnLevel = ownLevel;
      sendToGroup(createAnnouncement(ownLevel));
    }
    if (groupLevel != announcedGroupLevel || (isDue && groupLevel != MemoryLevel.NORMAL)) {
      announcedGroupLevel = groupLevel;
      PeerMessage message = createMessage.apply(createAnnouncement(groupLevel));
      for (int node = 0; node < topology.nodes().size(); node++) {
        if (topology.getShard(node) != config.getShard() && mayUseThisNode(node)) {
          outbox.sendToNode(node, message);
        }
      }
    }
  }

  /** A node of another shard uses its own region's member of this group while that answers. */
  private boolean mayUseThisNode(int node) {
    int region = topology.getRegion(node);
    List<ReplicationStatus.StreamStatus> streams = registry.getReport().replication().streams();
    return region == config.getRegion()
        || registry.getLoads().findReport(node) != null
        || (!streams.isEmpty() && !streams.get(region).isOwnerTimely());
  }

  private LevelAnnouncement createAnnouncement(MemoryLevel level) {
    return new LevelAnnouncement(config.nodeIndex(), config.startNonce(), ++sequence, level);
  }

  private void sendToGroup(LevelAnnouncement announcement) {
    for (int region = 0; region < config.getRegionCount(); region++) {
      int node = config.getPeerNode(region);
      if (node != config.nodeIndex() && node != announcement.nodeIndex()) {
        outbox.sendToNode(node, createMessage.apply(announcement));
      }
    }
  }
}
