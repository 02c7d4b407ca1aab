package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.ReconciliationMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.storage.PlanStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gives a shard that went through a forced recovery the stored plans that may touch it. */
final class CrossingPlanSender {
  private static final int MAX_PAGE_BYTES = 64 << 10;
  private static final int MAX_SCANNED_BYTES = 1 << 20;

  private final ReplicaConfig config;
  private final int partition;
  private final PlanStore store;
  private final StatusRegistry registry;
  private final Outbox outbox;

  CrossingPlanSender(
      ReplicaConfig config,
      int partition,
      PlanStore store,
      StatusRegistry registry,
      Outbox outbox) {
    this.config = config;
    this.partition = partition;
    this.store = store;
    this.registry = registry;
    this.outbox = outbox;
  }

  /** Sends nothing if this replica cannot continue the range, so that another one is asked. */
  void sendPage(int node, int receiverPartition, ReconciliationMessage.PageRequest request) {
    ReplicationStatus replication = registry.getReport().replication();
    // Until it hears a voter of its own shard, a disk cannot know whether it is superseded.
    if (!replication.isVoting()
        && replication.streams().stream()
            .noneMatch(ReplicationStatus.StreamStatus::isOwnerTimely)) {
      return;
    }
    long appendPosition = store.getAppendPosition();
    // Two forced shards must not wait for each other. This one's further crossing plans need the
    // receiver's vote, or come from a third partition, which the receiver asks too.
    boolean isReconciling = replication.isVoting() && appendPosition < registry.getLossBound();
    long storedPosition = Math.min(appendPosition, request.through());
    PageBuilder page =
        new PageBuilder(receiverPartition, isReconciling ? request.through() : storedPosition);
    if (storedPosition > request.after()) {
      store.scanPlans(request.after(), storedPosition, page::addPlan);
    }
    if (page.through > request.after()
        && store.getBase().range().through() <= request.after()
        && !registry.getProgress(partition).hasFailed()) {
      outbox.sendSnapshotMessage(
          node,
          new PeerMessage.Reconciliation(
              partition,
              receiverPartition,
              new ReconciliationMessage.Page(
                  config.getRegion(), request.after(), page.through, page.plans)));
    }
  }

  private final class PageBuilder {
    private final int receiverPartition;
    private final List<DecidedPlan> plans = new ArrayList<>();
    private long through;
    private int pageBytes;
    private int scannedBytes;

    PageBuilder(int receiverPartition, long through) {
      this.receiverPartition = receiverPartition;
      this.through = through;
    }

    /** Returns false if the page ends with {@code decided}. */
    boolean addPlan(DecidedPlan decided) {
      Plan plan = decided.plan().decodePlan();
      int[] zones = Zones.listPlanZones(decided.getId(), plan, List.of(), config.airspace());
      scannedBytes += decided.plan().content().length;
      // Only the receiver knows whether it stores a target.
      if (!plan.replaces().isEmpty()
          || Arrays.binarySearch(config.shardMap().listPartitions(zones), receiverPartition) >= 0) {
        plans.add(decided);
        pageBytes += decided.plan().content().length;
      }
      if (pageBytes < MAX_PAGE_BYTES && scannedBytes < MAX_SCANNED_BYTES) {
        return true;
      }
      through = decided.position();
      return false;
    }
  }
}
