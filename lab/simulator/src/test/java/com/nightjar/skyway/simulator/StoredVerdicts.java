package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.Attempt;
import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.engine.EngineConfig;
import com.nightjar.skyway.engine.EngineListener;
import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.Resources;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The verdicts that engines give once they have loaded the stores of a stopped cluster. */
final class StoredVerdicts implements Closeable {
  private static final class UnusedListener implements EngineListener {
    @Override
    public void onVote(Attempt attempt, Verdict vote, Evidence evidence) {}

    @Override
    public void onInadmissible(Attempt attempt) {}

    @Override
    public void onDecided(Attempt attempt, DecidedPlan plan) {}

    @Override
    public void onDropped(Attempt attempt) {}

    @Override
    public void onApplied(DecidedPlan plan) {}
  }

  private final ClusterDirectory cluster;
  private final Resources resources = new Resources();
  private final Map<Integer, DiskPlanStore> storesByPartition = new TreeMap<>();
  private final Map<Integer, Engine> enginesByPartition = new TreeMap<>();

  /** Opens the first store of each partition in the result of a restore. */
  StoredVerdicts(ClusterDirectory cluster, Path dataRoot) throws IOException {
    this.cluster = cluster;
    for (Topology.Node node : cluster.getTopology().nodes()) {
      int[] partitions = cluster.getShardMap().listShardPartitions(node.shard());
      if (Files.exists(dataRoot.resolve(node.name()))
          && !storesByPartition.containsKey(partitions[0])) {
        DataDirectory directory =
            resources.addResource(
                DataDirectory.open(dataRoot.resolve(node.name()), cluster.createIdentity(node)));
        for (int partition : partitions) {
          loadStore(partition, resources.addResource(directory.openStore(partition, _ -> {})));
        }
      }
    }
    assertThat(storesByPartition).hasSize(cluster.getShardMap().getPartitionCount());
  }

  /** Returns what a resend of the plan {@code id} would find: the plan, its stub or null. */
  @Nullable DecidedPlan findPlan(PlanId id) {
    DiskPlanStore store = getStore(cluster.getShardMap().getHomePartition(id));
    return store.findStub(id) instanceof PlanRecord stub ? stub.decided() : store.findPlanById(id);
  }

  /** Returns the verdict of a new {@code plan} without targets. */
  Verdict checkPlan(Plan plan) {
    EncodedPlan encoded = PlanCodec.encodePlan(plan, cluster.getAirspace());
    Verdict verdict = Verdict.ADMITTED;
    for (int partition :
        cluster
            .getShardMap()
            .listPartitions(
                Zones.listPlanZones(encoded.id(), plan, List.of(), cluster.getAirspace()))) {
      Engine engine = Objects.requireNonNull(enginesByPartition.get(partition));
      verdict =
          verdict.combineVotes(
              Objects.requireNonNull(engine.checkPlan(encoded, cluster.getOrigin().position())));
    }
    return verdict;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  DiskPlanStore getStore(int partition) {
    return Objects.requireNonNull(storesByPartition.get(partition));
  }

  private void loadStore(int partition, DiskPlanStore store) throws IOException {
    cluster.getOrigin().checkStore(partition, store);
    assertThat(store.getDurableThrough()).isEqualTo(cluster.getOrigin().position());
    store.scanPlans(Positions.ORIGIN, Long.MAX_VALUE, _ -> true);
    Engine engine =
        Engines.createEngine(
            new EngineConfig(
                cluster.getAirspace(), cluster.getShardMap(), partition, /* streamCount= */ 1),
            store,
            new UnusedListener());
    store.loadIndex(
        TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(store.getDurableThrough()))
            - PlanValidator.MAX_PAST_SECONDS
            - cluster.getAirspace().getConfig().slotSeconds(),
        engine.startLoad());
    engine.skipThrough(store.getDurableAppendPosition());
    storesByPartition.put(partition, store);
    enginesByPartition.put(partition, engine);
  }
}
