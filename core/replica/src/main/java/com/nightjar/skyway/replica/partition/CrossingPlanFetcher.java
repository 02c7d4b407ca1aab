package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.ReconciliationMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the pages of all other shards' partitions in position order, with one page of each
 * replica. All replicas are asked, because one may have decided an attempt that the others defer.
 */
final class CrossingPlanFetcher {
  private static final long RESPONSE_TIMEOUT_MICROS = 500_000;

  /** A replica is passed over after this many unanswered requests for a range that a peer sent. */
  private static final int MAX_TIMEOUT_COUNT = 8;

  private static final class Source {
    final int partition;
    final int region;
    final ArrayDeque<DecidedPlan> plans = new ArrayDeque<>();
    long fetchedPosition;
    boolean isRequested;
    long requestedAtMicros;
    int timeoutCount;

    Source(int partition, int region) {
      this.partition = partition;
      this.region = region;
    }

    /** Returns the position through which the source has no further plan. */
    long getCompletePosition() {
      return plans.isEmpty() ? fetchedPosition : plans.getFirst().position() - 1;
    }
  }

  private final ReplicaConfig config;
  private final int partition;
  private final Outbox outbox;
  private final long lossBound;
  private final List<Source> sources = new ArrayList<>();

  CrossingPlanFetcher(ReplicaConfig config, int partition, Outbox outbox, long lossBound) {
    this.config = config;
    this.partition = partition;
    this.outbox = outbox;
    this.lossBound = lossBound;
    for (int other = 0; other < config.shardMap().getPartitionCount(); other++) {
      if (config.shardMap().getPartitionShard(other) != config.getShard()) {
        for (int region = 0; region < config.getRegionCount(); region++) {
          sources.add(new Source(other, region));
        }
      }
    }
  }

  /** Returns the position through which no source has a further plan. */
  long getCompletePosition() {
    return sources.stream()
        .filter(source -> source.timeoutCount < MAX_TIMEOUT_COUNT)
        .mapToLong(Source::getCompletePosition)
        .min()
        .orElse(lossBound);
  }

  /** Returns the plan that directly follows {@link #getCompletePosition}, if there is one. */
  @Nullable DecidedPlan findNextPlan() {
    long completePosition = getCompletePosition();
    for (Source source : sources) {
      if (!source.plans.isEmpty() && source.getCompletePosition() == completePosition) {
        return source.plans.getFirst();
      }
    }
    return null;
  }

  void skipThrough(long position) {
    for (Source source : sources) {
      source.fetchedPosition = Math.max(source.fetchedPosition, position);
      while (!source.plans.isEmpty() && source.plans.getFirst().position() <= position) {
        source.plans.removeFirst();
      }
    }
  }

  void receivePage(int senderPartition, ReconciliationMessage.Page page) {
    Source source =
        sources.stream()
            .filter(
                other -> other.partition == senderPartition && other.region == page.senderRegion())
            .findFirst()
            .orElse(null);
    if (source != null
        && page.after() <= source.fetchedPosition
        && source.fetchedPosition < page.through()) {
      page.plans().stream()
          .filter(plan -> plan.position() > source.fetchedPosition)
          .forEach(source.plans::add);
      source.fetchedPosition = page.through();
      source.isRequested = false;
      source.timeoutCount = 0;
    }
  }

  /** Asks each source whose page is used up, and repeats the unanswered requests. */
  void requestPages(long nowMicros) {
    for (Source source : sources) {
      if (source.plans.isEmpty()
          && source.fetchedPosition < lossBound
          && (!source.isRequested
              || nowMicros - source.requestedAtMicros >= RESPONSE_TIMEOUT_MICROS)) {
        if (source.isRequested && isBehindPeer(source)) {
          source.timeoutCount++;
        }
        source.isRequested = true;
        source.requestedAtMicros = nowMicros;
        sendMessage(
            source, new ReconciliationMessage.PageRequest(source.fetchedPosition, lossBound));
      }
    }
  }

  /** Keeps every source from deciding a further plan by a lost vote. */
  void sendVoteResets() {
    sources.forEach(source -> sendMessage(source, new ReconciliationMessage.VoteReset(lossBound)));
  }

  private boolean isBehindPeer(Source source) {
    return sources.stream()
        .anyMatch(peer ->
            peer.partition == source.partition && peer.fetchedPosition > source.fetchedPosition);
  }

  private void sendMessage(Source source, ReconciliationMessage message) {
    outbox.sendSnapshotMessage(
        config
            .topology()
            .getNodeIndex(config.shardMap().getPartitionShard(source.partition), source.region),
        new PeerMessage.Reconciliation(partition, source.partition, message));
  }
}
