package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.PlanStore;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;

/**
 * Compares digests with the shard group at common positions, and stops a node that has diverged.
 *
 * <p>Two digests of a range are comparable if both nodes lack the verdicts of the same attempts in
 * it. While another shard is down, they can differ in that for long. So a report covers the last
 * interval, and before that only the positions above every undecided attempt.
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
  private final StatusRegistry registry;
  private final TreeMap<Integer, PartitionMessage.Digest> uncheckedReportsByRegion =
      new TreeMap<>();
  private final BitSet differingRegions = new BitSet();
  private PartitionMessage.Digest ownReport =
      new PartitionMessage.Digest(
          Positions.ORIGIN, Positions.ORIGIN, List.of(), StateSummary.EMPTY);

  DigestMonitor(
      ReplicaConfig config,
      int partition,
      PlanStore store,
      PartitionHealth health,
      Outbox outbox,
      Counters counters,
      StatusRegistry registry) {
    this.registry = registry;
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

  /** Reports and compares. The store has been advanced to {@code appendPosition}. */
  void advanceThrough(long appendPosition) {
    long position = appendPosition - appendPosition % INTERVAL;
    if (position > ownReport.position() && position >= store.getBase().range().through()) {
      ownReport =
          createReport(
              streamUndecidedPositions(Positions.ORIGIN, position - INTERVAL)
                  .max()
                  .orElse(Positions.ORIGIN),
              position);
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
    long lowestPosition = report.after() == Positions.ORIGIN ? report.position() : report.after();
    if (lowestPosition < store.getBase().range().through()) {
      return true;
    }
    PartitionMessage.Digest expected =
        report.after() == ownReport.after()
                && report.position() == ownReport.position()
                && report.undecidedPositions().equals(ownReport.undecidedPositions())
            ? ownReport
            : createReport(report.after(), report.position());
    if (!expected.undecidedPositions().equals(report.undecidedPositions())) {
      return true;
    }
    boolean isEqual = expected.equals(report);
    if (differingRegions.get(region) == isEqual) {
      differingRegions.flip(region);
      registry.publishDifferingRegions(partition, differingRegions);
    }
    if (isEqual) {
      counters.incrementCounter(Counter.MATCHED_DIGESTS);
    } else if (differingRegions.cardinality() > config.getRegionCount() / 2
        && !health.hasFailed()) {
      String reason =
          "diverged: digest %s at position %s differs from a majority of regions; keep the data directory, and start the node with a new one"
              .formatted(
                  expected.summary().formatDigest(), Positions.formatPosition(report.position()));
      store.markDiverged(reason);
      health.stopServing(reason);
    }
    return true;
  }

  private PartitionMessage.Digest createReport(long after, long position) {
    return new PartitionMessage.Digest(
        after,
        position,
        streamUndecidedPositions(after, position).boxed().toList(),
        store
            .getSummary(position)
            .subtractSummary(
                after == Positions.ORIGIN ? StateSummary.EMPTY : store.getSummary(after)));
  }

  private LongStream streamUndecidedPositions(long after, long through) {
    return StreamSupport.stream(
            store.getDeferredAttempts().listAttemptsAbove(after).spliterator(), false)
        .mapToLong(DeferredAttempt::position)
        .takeWhile(position -> position <= through);
  }
}
