package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.storage.PlanStore;
import java.util.BitSet;
import java.util.TreeMap;

/**
 * Compares digests with the shard group at common positions, and stops a node that has diverged.
 */
final class DigestMonitor {
  /** Every node reports at each multiple of this position. */
  private static final long INTERVAL = Positions.createPosition(2_000_000, 0);

  private final ReplicaConfig config;
  private final int partition;
  private final PlanStore store;
  private final PartitionHealth health;
  private final Outbox outbox;
  private final Counters counters;
  private final TreeMap<Integer, PartitionMessage.Digest> uncheckedReportsByRegion =
      new TreeMap<>();
  private final BitSet differingRegions = new BitSet();
  private PartitionMessage.Digest ownReport =
      new PartitionMessage.Digest(Positions.ORIGIN, StateSummary.EMPTY);

  DigestMonitor(
      ReplicaConfig config,
      int partition,
      PlanStore store,
      PartitionHealth health,
      Outbox outbox,
      Counters counters) {
    this.config = config;
    this.partition = partition;
    this.store = store;
    this.health = health;
    this.outbox = outbox;
    this.counters = counters;
    if (!store.getDivergence().isEmpty()) {
      health.stopServing(store.getDivergence());
    }
  }

  /** Reports and compares. The store has been advanced to {@code appliedPosition}. */
  void advanceThrough(long appliedPosition) {
    long position = appliedPosition - appliedPosition % INTERVAL;
    if (position > ownReport.position() && position >= store.getBase().range().through()) {
      ownReport = new PartitionMessage.Digest(position, store.getSummary(position));
      outbox.sendToReplicas(partition, ownReport);
    }
    if (!uncheckedReportsByRegion.isEmpty()) {
      uncheckedReportsByRegion
          .entrySet()
          .removeIf(entry -> checkReport(entry.getKey(), entry.getValue()));
    }
  }

  void receiveDigest(int senderNode, PartitionMessage.Digest report) {
    uncheckedReportsByRegion.putIfAbsent(config.topology().getRegion(senderNode), report);
  }

  /** Returns false if this node has not reached the report's position yet. */
  private boolean checkReport(int region, PartitionMessage.Digest report) {
    if (report.position() > ownReport.position()) {
      return false;
    }
    if (report.position() < store.getBase().range().through()) {
      return true;
    }
    StateSummary expected =
        report.position() == ownReport.position()
            ? ownReport.summary()
            : store.getSummary(report.position());
    boolean isEqual = expected.equals(report.summary());
    differingRegions.set(region, !isEqual);
    if (isEqual) {
      counters.incrementCounter(Counter.MATCHED_DIGESTS);
    } else if (differingRegions.cardinality() > config.getRegionCount() / 2
        && !health.hasFailed()) {
      String reason =
          "diverged: digest %s at position %s differs from a majority of regions; keep the data directory, and start the node with a new one"
              .formatted(expected.formatDigest(), Positions.formatPosition(report.position()));
      store.markDiverged(reason);
      health.stopServing(reason);
    }
    return true;
  }
}
