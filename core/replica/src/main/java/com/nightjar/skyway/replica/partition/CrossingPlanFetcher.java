package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.ReconciliationMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the pages of all other shards' partitions in position order, with one page of each. */
final class CrossingPlanFetcher {
  private static final long RESPONSE_TIMEOUT_MICROS = 500_000;

  private static final class Source {
    final ArrayDeque<DecidedPlan> plans = new ArrayDeque<>();
    long fetchedPosition;
    int region;
    boolean isRequested;
    long requestedAtMicros;

    /** Returns the position through which the source has no further plan. */
    long getCompletePosition() {
      return plans.isEmpty() ? fetchedPosition : plans.getFirst().position() - 1;
    }
  }

  private final ReplicaConfig config;
  private final int partition;
  private final Outbox outbox;
  private final long lossBound;
  private final Map<Integer, Source> sourcesByPartition = new TreeMap<>();

  CrossingPlanFetcher(ReplicaConfig config, int partition, Outbox outbox, long lossBound) {
    this.config = config;
    this.partition = partition;
    this.outbox = outbox;
    this.lossBound = lossBound;
    for (int other = 0; other < config.shardMap().getPartitionCount(); other++) {
      if (config.shardMap().getPartitionShard(other) != config.getShard()) {
        Source source = new Source();
        source.region = config.getRegion();
        sourcesByPartition.put(other, source);
      }
    }
  }

  /** Returns the position through which no source has a further plan. */
  long getCompletePosition() {
    return sourcesByPartition.values().stream()
        .mapToLong(Source::getCompletePosition)
        .min()
        .orElse(lossBound);
  }

  /** Returns the plan that directly follows {@link #getCompletePosition}, if there is one. */
  @Nullable DecidedPlan findNextPlan() {
    long completePosition = getCompletePosition();
    for (Source source : sourcesByPartition.values()) {
      if (!source.plans.isEmpty() && source.getCompletePosition() == completePosition) {
        return source.plans.getFirst();
      }
    }
    return null;
  }

  void skipThrough(long position) {
    for (Source source : sourcesByPartition.values()) {
      source.fetchedPosition = Math.max(source.fetchedPosition, position);
      while (!source.plans.isEmpty() && source.plans.getFirst().position() <= position) {
        source.plans.removeFirst();
      }
    }
  }

  void receivePage(int senderPartition, ReconciliationMessage.Page page) {
    Source source = sourcesByPartition.get(senderPartition);
    if (source != null
        && page.after() <= source.fetchedPosition
        && source.fetchedPosition < page.through()) {
      page.plans().stream()
          .filter(plan -> plan.position() > source.fetchedPosition)
          .forEach(source.plans::add);
      source.fetchedPosition = page.through();
      source.isRequested = false;
    }
  }

  /** Asks each source whose page is used up, in the next region if the last one did not answer. */
  void requestPages(long nowMicros) {
    sourcesByPartition.forEach((other, source) -> {
      if (source.plans.isEmpty()
          && source.fetchedPosition < lossBound
          && (!source.isRequested
              || nowMicros - source.requestedAtMicros >= RESPONSE_TIMEOUT_MICROS)) {
        if (source.isRequested) {
          source.region = (source.region + 1) % config.getRegionCount();
        }
        source.isRequested = true;
        source.requestedAtMicros = nowMicros;
        sendMessage(
            other,
            source.region,
            new ReconciliationMessage.PageRequest(source.fetchedPosition, lossBound));
      }
    });
  }

  /** Keeps every replica of every source from deciding a further plan by a lost vote. */
  void sendVoteResets() {
    for (int other : sourcesByPartition.keySet()) {
      for (int region = 0; region < config.getRegionCount(); region++) {
        sendMessage(other, region, new ReconciliationMessage.VoteReset(lossBound));
      }
    }
  }

  private void sendMessage(int other, int region, ReconciliationMessage message) {
    outbox.sendSnapshotMessage(
        config.topology().getNodeIndex(config.shardMap().getPartitionShard(other), region),
        new PeerMessage.Reconciliation(partition, other, message));
  }
}
