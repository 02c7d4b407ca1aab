package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.Urgency;
import com.nightjar.skyway.replica.status.GenerationRange;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.StoreBase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the predecessor's whole history from the gateways of this region, and gives each of the
 * node's partitions the plans that touch it. Without a gateway, the partitions copy from their
 * replicas in other regions instead, and as a last resort a {@link RemotePageReader} reads. See
 * journal/layout-changes.md.
 */
public final class PredecessorFollower {
  private static final long RESPONSE_TIMEOUT_MICROS = 1_000_000;
  private static final long RETRY_DELAY_MICROS = 50_000;

  private final ReplicaConfig config;

  private final StatusRegistry registry;
  private final Outbox outbox;
  private final PredecessorGateway ownGateway;
  private final RemotePageReader remoteReader;
  private final Map<Integer, PlanStore> storesByPartition = new TreeMap<>();
  private final List<Integer> gatewayNodes;

  private final CopyPacer pacer = new CopyPacer();
  private int gatewayIndex;
  private long requestedPosition = Positions.ORIGIN;
  private long nextRequestMicros = Long.MIN_VALUE;

  /** The partitions have been given every plan through this position. */
  private long postedPosition = Positions.ORIGIN;

  /** It waits until the previous page is stored, because its targets are looked up there. */
  private @Nullable PlanPage nextPage;

  private StoreBase nextBase = StoreBase.NONE;

  public PredecessorFollower(
      ReplicaConfig config,
      StatusRegistry registry,
      NodeEnvironment environment,
      Outbox outbox,
      PredecessorGateway ownGateway,
      IntFunction<PlanStore> getStore) {
    this.config = config;

    this.registry = registry;
    this.outbox = outbox;
    this.ownGateway = ownGateway;
    remoteReader =
        new RemotePageReader(
            environment,
            registry.getLayout().getReadWorker(),
            config.nodeIndex(),
            this::receiveResponse);
    for (int partition : registry.getLayout().listPartitions()) {
      storesByPartition.put(partition, getStore.apply(partition));
    }
    gatewayNodes =
        config.generation().gatewayNodes().stream()
            .filter(node -> config.topology().getRegion(node) == config.getRegion())
            .sorted(
                Comparator.comparingInt(node ->
                    Math.floorMod(node - config.nodeIndex(), config.topology().nodes().size())))
            .toList();
  }

  public void receiveResponse(PeerMessage.HistoryResponse response) {
    PlanPage page = response.page();
    if (page == null) {
      nextRequestMicros =
          Math.min(nextRequestMicros, registry.getMonotonicMicros() + RETRY_DELAY_MICROS);
    } else if (response.after() <= postedPosition) {
      nextPage = page;
      nextBase = response.base();
      registry.publishPredecessorPosition(response.through());
    }
  }

  public void runTimers(long nowMicros) {
    GenerationRange range = registry.getGenerationRange();
    long storedPosition = registry.getMinimum(PartitionProgress::appendPosition);
    if (range.isAbandoned() || storedPosition >= range.startPosition()) {
      nextPage = null;
      return;
    }
    postedPosition = Math.max(postedPosition, storedPosition);
    PlanPage page = nextPage;
    if (page == null) {
      if (nowMicros >= nextRequestMicros) {
        gatewayIndex += nextRequestMicros == Long.MIN_VALUE ? 0 : 1;
        requestPage(nowMicros);
      }
      remoteReader.runTimers(nowMicros, postedPosition);
    } else if (storedPosition == postedPosition
        && !registry.isCopyPaused()
        && (range.startPosition() != GenerationStatus.UNKNOWN_POSITION
            || pacer.pollPermission(nowMicros))) {
      nextPage = null;
      // A repeated response must not start a second chain of requests.
      if (page.completeThrough() > postedPosition) {
        pacer.recordPage(
            nowMicros,
            Positions.getMicros(page.completeThrough()) - Positions.getMicros(postedPosition));
        postPage(page);
        requestPage(nowMicros);
      } else if (requestedPosition < postedPosition) {
        requestPage(nowMicros);
      }
    }
  }

  private void requestPage(long nowMicros) {
    if (gatewayNodes.isEmpty()) {
      return;
    }
    nextRequestMicros = nowMicros + RESPONSE_TIMEOUT_MICROS;
    requestedPosition = postedPosition;
    gatewayIndex %= gatewayNodes.size();
    int node = gatewayNodes.get(gatewayIndex);
    if (node == config.nodeIndex()) {
      ownGateway.readPage(postedPosition, this::receiveResponse);
    } else {
      outbox.sendSnapshotMessage(node, new PeerMessage.HistoryRequest(postedPosition));
    }
  }

  private void postPage(PlanPage page) {
    Map<Integer, BinaryWriter> plansByPartition = new TreeMap<>();
    storesByPartition
        .keySet()
        .forEach(partition -> plansByPartition.put(partition, new BinaryWriter(1024)));
    Map<Integer, List<PlanRecord>> stubsByPartition = new TreeMap<>();
    Map<PlanId, DecidedPlan> pagePlansById = HashMap.newHashMap(page.records().size());
    for (PlanRecord record : page.records()) {
      DecidedPlan plan = record.decided();
      if (plan.position() <= postedPosition) {
        continue;
      }
      if (plan.position() <= nextBase.range().through() && PlanStubs.isStub(plan)) {
        stubsByPartition
            .computeIfAbsent(
                config.shardMap().getHomePartition(plan.getId()), _ -> new ArrayList<>())
            .add(record);
      } else {
        pagePlansById.put(plan.getId(), plan);
        for (int partition : listPartitions(plan, pagePlansById)) {
          BinaryWriter plans = plansByPartition.get(partition);
          if (plans != null) {
            PartitionMessage.SnapshotChunk.writePlan(plan, plans);
          }
        }
      }
    }
    plansByPartition.forEach((partition, plans) ->
        outbox.sendToPartition(
            config.nodeIndex(),
            partition,
            new PartitionMessage.SnapshotChunk(
                postedPosition,
                page.completeThrough(),
                true,
                nextBase.selectShare(partition),
                stubsByPartition.getOrDefault(partition, List.of()),
                plans.toByteArray()),
            Urgency.IMMEDIATE));
    postedPosition = page.completeThrough();
  }

  /** The result is exact for this node's partitions, as a target that none stores touches none. */
  private int[] listPartitions(DecidedPlan decided, Map<PlanId, DecidedPlan> pagePlansById) {
    if (config.shardMap().getPartitionCount() == 1) {
      return new int[1];
    }
    Plan plan = decided.plan().decodePlan();
    List<EncodedPlan> targets = new ArrayList<>();
    for (PlanId id : plan.replaces()) {
      DecidedPlan target =
          pagePlansById.containsKey(id) ? pagePlansById.get(id) : findStoredPlan(id);
      if (target != null) {
        targets.add(target.plan());
      }
    }
    return config
        .shardMap()
        .listPartitions(Zones.listStorageZones(decided, plan, targets, config.airspace()));
  }

  private @Nullable DecidedPlan findStoredPlan(PlanId id) {
    PlanStore homeStore = storesByPartition.get(config.shardMap().getHomePartition(id));
    return homeStore != null
        ? homeStore.findPlanById(id)
        : storesByPartition.values().stream()
            .map(store -> store.findPlanById(id))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }
}
