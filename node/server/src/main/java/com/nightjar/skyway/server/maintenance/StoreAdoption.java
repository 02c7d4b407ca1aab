package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DeferredAttempt;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.Resources;
import com.nightjar.skyway.storage.StoreTransfer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a predecessor's stores into those of its successor, which has the same shard map. A store
 * is a prefix of the history, except for its deferred attempts, so only the rest is written.
 */
final class StoreAdoption implements Closeable {
  /** A salvage files its own plans just above the last one, which can be below a store's end. */
  private static final long TAIL_LENGTH = Positions.createPosition(60_000_000, 0);

  private static final class AdoptedStore {
    final StoreTransfer transfer;
    final DiskPlanStore store;

    /** Above this position, the store is compared with the history plan by plan. */
    final long tailPosition;

    long tailPlanCount;

    AdoptedStore(StoreTransfer transfer, DiskPlanStore store, long maxTailPosition) {
      this.transfer = transfer;
      this.store = store;
      tailPosition = Math.min(store.getDurableThrough(), maxTailPosition);
    }
  }

  private final History history;
  private final ClusterDirectory cluster;
  private final Resources resources = new Resources();
  private final List<AdoptedStore> stores = new ArrayList<>();

  StoreAdoption(History history, ClusterDirectory cluster) {
    this.history = history;
    this.cluster = cluster;
  }

  /**
   * Links the stores of {@code sources}, which has some, into {@code targetRoot}, and completes
   * them.
   */
  StateSummary adoptStores(AdoptionSources sources, Path targetRoot) throws IOException {
    for (var entry : sources.getTransfersByNode().entrySet()) {
      openStores(entry.getKey(), entry.getValue(), targetRoot.resolve(entry.getKey().name()));
    }
    long minTailPosition =
        stores.stream().mapToLong(adopted -> adopted.tailPosition).min().orElseThrow();
    StateSummary summary =
        history.scanPlans(plan -> {
          if (plan.position() > minTailPosition) {
            addPlan(plan);
          }
        });
    for (AdoptedStore adopted : stores) {
      for (DeferredAttempt attempt :
          adopted.store.getDeferredAttempts().listAttemptsAbove(Positions.ORIGIN)) {
        adopted.store.getDeferredAttempts().removeAttempt(attempt.position(), attempt.id());
      }
      adopted.store.advanceThrough(history.getThrough());
      long[] planCount = {0};
      adopted.store.scanPlans(
          adopted.tailPosition, adopted.store.getAppendPosition(), _ -> ++planCount[0] > 0);
      requireStore(
          adopted, planCount[0] == adopted.tailPlanCount, "has plans that the backup lacks");
    }
    return summary;
  }

  /** Returns one store of each partition, and checks that together they have {@code summary}. */
  List<PlanStore> listPartitionStores(StateSummary summary) {
    List<PlanStore> selected =
        IntStream.range(0, cluster.getShardMap().getPartitionCount())
            .mapToObj(partition ->
                stores.stream()
                    .filter(adopted -> adopted.transfer.partition() == partition)
                    .<PlanStore>map(adopted -> adopted.store)
                    .findFirst()
                    .orElseThrow(() ->
                        RequestException.createInvalid(
                            "no node of shard %d has usable stores; restore without --adopt",
                            cluster.getShardMap().getPartitionShard(partition))))
            .toList();
    if (!selected.stream()
        .map(store -> store.getSummary(history.getThrough()))
        .reduce(StateSummary.EMPTY, StateSummary::addSummary)
        .equals(summary)) {
      throw RequestException.createInvalid(
          "the stores have another digest than the backup; restore without --adopt");
    }
    return selected;
  }

  /** Checks every store against {@code origin}, and ends it there. */
  void advanceToOrigin(ClusterOrigin origin) {
    for (AdoptedStore adopted : stores) {
      requireStore(
          adopted,
          adopted.store.getAppendPosition() < origin.position(),
          "ends after the restore's time, so this machine's clock may be behind");
      adopted.store.advanceThrough(origin.position());
      requireStore(
          adopted,
          !origin.partitionDigests().isEmpty()
              && adopted
                  .store
                  .getSummary(origin.position())
                  .formatDigest()
                  .equals(origin.partitionDigests().get(adopted.transfer.partition())),
          "has another digest than the new cluster");
    }
  }

  /** It follows {@link #close}, once the new stores are published. */
  void deleteSources() throws IOException {
    for (AdoptedStore adopted : stores) {
      adopted.transfer.deleteSource();
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void openStores(Topology.Node node, List<StoreTransfer> transfers, Path target)
      throws IOException {
    DataDirectory directory =
        resources.addResource(DataDirectory.open(target, cluster.createIdentity(node)));
    Files.createDirectories(directory.getLogDirectory());
    long maxTailPosition =
        Math.min(
            history.getThrough() - TAIL_LENGTH,
            history.findLoss() instanceof History.Loss loss ? loss.cut() : Long.MAX_VALUE);
    for (StoreTransfer transfer : transfers) {
      transfer.linkStore(directory, cluster.createIdentity(node));
      // A failed checkpoint is also raised by close.
      stores.add(
          new AdoptedStore(
              transfer,
              resources.addResource(directory.openStore(transfer.partition(), _ -> {})),
              maxTailPosition));
    }
  }

  private void addPlan(DecidedPlan decided) {
    Plan plan = decided.plan().decodePlan();
    // A target that extends the plan to one of these stores is in that store too.
    List<EncodedPlan> targets =
        plan.replaces().stream().map(this::findPlan).filter(Objects::nonNull).toList();
    int[] partitions =
        cluster
            .getShardMap()
            .listPartitions(Zones.listStorageZones(decided, plan, targets, cluster.getAirspace()));
    for (AdoptedStore adopted : stores) {
      if (decided.position() > adopted.tailPosition
          && Arrays.stream(partitions)
              .anyMatch(partition -> partition == adopted.transfer.partition())) {
        adopted.tailPlanCount++;
        if (decided.position() > adopted.store.getAppendPosition()) {
          adopted.store.appendPlan(decided);
          adopted.store.advanceThrough(decided.position());
        } else if (adopted.store.findPlanAtPosition(decided.position()) == null) {
          adopted.store.insertLatePlan(decided);
        }
      }
    }
  }

  private @Nullable EncodedPlan findPlan(PlanId id) {
    return stores.stream()
        .map(adopted -> adopted.store.findPlanById(id))
        .filter(Objects::nonNull)
        .map(DecidedPlan::plan)
        .findFirst()
        .orElse(null);
  }

  private static void requireStore(AdoptedStore adopted, boolean condition, String problem) {
    if (!condition) {
      throw RequestException.createInvalid(
          "%s %s; leave its node out, or restore without --adopt",
          adopted.transfer.getSource(), problem);
    }
  }
}
