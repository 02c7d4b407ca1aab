package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.JsonRecords;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.PartitionsOption;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.CorridorAdditions;
import com.nightjar.skyway.membership.CorridorExtensions;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.admin.UsageService;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.sharding.Calibration;
import com.nightjar.skyway.sharding.ShardBalancer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a layout change. */
final class ChangeRequest {
  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "All regions and nodes after the change. A node that stays keeps its name.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--add-corridors",
      paramLabel = "FILE",
      description =
          "A file with only corridor_networks, as in airspace.json: new corridors, or retired ones with all their old and new cells.")
  private @Nullable Path corridorsFile;

  @Option(
      names = "--rebalance",
      description =
          "Balance the shards by the nodes' recent traffic and speed, as a new shard count does.")
  private boolean isRebalanceRequested;

  @Option(
      names = "--traffic-minutes",
      paramLabel = "N",
      description =
          "The recent traffic that a new shard map is for, up to 7 days. Default: 24 hours.")
  private int trafficMinutes = MeasuredLoad.DEFAULT_TRAFFIC_MINUTES;

  @Mixin private PartitionsOption partitions;

  private record CorridorFile(List<AirspaceConfig.CorridorNetwork> corridorNetworks) {}

  /** Returns the successor that the options describe, or null if they change nothing. */
  @Nullable Layout planSuccessor(Layout current, SkywayClient client, PrintWriter output)
      throws IOException, InterruptedException {
    if (topologyFile == null && corridorsFile == null && !requestsNewMap()) {
      throw new UsageException("expected --topology, --add-corridors, --rebalance or --partitions");
    }
    Topology topology = readTopology(current);
    ClusterDirectory.requireUsableNodes(topology);
    List<AirspaceConfig.CorridorNetwork> additions = readAdditions(current);
    if (topology.equals(current.topology()) && additions.isEmpty() && !requestsNewMap()) {
      return null;
    }
    Airspace airspace = CorridorAdditions.addCorridors(current.airspace(), additions);
    ConfigurationAnswer latest = client.readConfigurationWithoutCells();
    Configuration configuration = latest.toConfiguration();
    CorridorExtensions.requireRetired(
        current.airspace(),
        airspace,
        configuration,
        Positions.parsePosition("applied_set.through", latest.appliedSet().through()));
    long archivedThrough = configuration.getArchive().range().through();
    ShardMap shardMap = addNetworks(current.shardMap(), airspace);
    if (requestsNewMap() || topology.getShardCount() != current.topology().getShardCount()) {
      shardMap = balanceShards(current, topology, airspace, client, output);
    }
    LayoutChange change =
        new LayoutChange(
            UUID.randomUUID(),
            current.id(),
            topology,
            shardMap,
            additions,
            archivedThrough,
            new LayoutCalls(client, null).readPreparationPosition(current.topology()));
    int byteCount = ResponseJson.formatResponse(LayoutStep.createPreparation(change)).length;
    if (byteCount > PlanValidator.MAX_REQUEST_BYTES) {
      throw RequestException.createLimitExceeded(
          "the change has %d bytes, more than the limit of 1 MiB; add the corridors in several changes",
          byteCount);
    }
    return current.createSuccessor(change);
  }

  private ShardMap balanceShards(
      Layout current,
      Topology topology,
      Airspace airspace,
      SkywayClient client,
      PrintWriter output) {
    PlanValidator.requireRange(
        "--traffic-minutes", trafficMinutes, 1, UsageService.MAX_SAMPLE_DURATION.toMinutes());
    MeasuredLoad load =
        MeasuredLoad.readLoad(client, current.topology(), current.topology().nodes());
    ShardBalancer balancer =
        load.sampleTraffic(
            Duration.ofMinutes(trafficMinutes), ShardBalancer.MAX_SAMPLE_SIZE, airspace);
    boolean keepsShards =
        topology.getShardCount() > 1
            && topology.getShardCount() == current.topology().getShardCount();
    if (keepsShards
        && balancer.countSampledPlans() == 0
        && (isRebalanceRequested || !hasDefaultMap(current))) {
      throw RequestException.createInvalid(
          "the nodes have sampled no plan in the last %d minutes, so %s; raise --traffic-minutes",
          trafficMinutes,
          isRebalanceRequested
              ? "there is nothing to balance"
              : "new partitions would lose the balance of the shards");
    }
    output.printf(
        "Balancing the shards by a sample of %d plans from %d of %d nodes.%n",
        balancer.countSampledPlans(), load.usageByNode().size(), current.topology().nodes().size());
    Calibration calibration = load.computeCalibration(current.shardMap(), current.airspace());
    Integer partitionCount = partitions.getPartitionsPerShard();
    if (partitionCount == null && keepsShards) {
      partitionCount = current.shardMap().getPartitionCount() / topology.getShardCount();
    }
    ShardMap map = balancer.createShardMap(topology, partitionCount, calibration);
    if (topology.getShardCount() > 1) {
      LayoutReport.printLoads(
          balancer.estimateLoad(current.topology(), current.shardMap(), calibration),
          balancer.estimateLoad(topology, map, calibration),
          output);
    }
    return map;
  }

  /** Returns whether {@code layout} divides the cells as a map for unknown traffic does. */
  private static boolean hasDefaultMap(Layout layout) {
    ShardMap map = layout.shardMap();
    ShardMap defaultMap =
        new ShardBalancer(layout.airspace())
            .createShardMap(layout.topology(), map.getPartitionCount() / map.shardCount());
    return map.getFirstZones().isEmpty()
        || (map.getFirstZones().equals(defaultMap.getFirstZones())
            && map.getRangePartitions().equals(defaultMap.getRangePartitions()));
  }

  ChangeRecord createRecord(UUID successorId) {
    return new ChangeRecord(
        successorId, isRebalanceRequested, partitions.getPartitionsPerShard(), Map.of());
  }

  /** Returns whether the successor in {@code layouts} has all that the options request. */
  boolean matchesSuccessor(ClusterLayouts layouts, Path clusterDirectory) throws IOException {
    Layout current = layouts.current();
    LayoutChange change =
        LayoutChange.compareLayouts(current, Objects.requireNonNull(layouts.successor()));
    return readTopology(current).equals(change.topology())
        && Set.copyOf(readAdditions(current)).equals(Set.copyOf(change.addedCorridors()))
        && (!requestsNewMap()
            || ChangeRecord.readRecord(clusterDirectory, change.id())
                .map(this::matchesMapOptions)
                .orElseGet(() ->
                    matchesMap(current.shardMap(), Objects.requireNonNull(layouts.successor()))));
  }

  /** Judges a change without a record, as from release 0.2.0, by its result. */
  private boolean matchesMap(ShardMap currentMap, Layout successor) {
    ShardMap newMap = successor.shardMap();
    Integer partitionCount = partitions.getPartitionsPerShard();
    return (!isRebalanceRequested || !newMap.equals(currentMap))
        && (partitionCount == null || mayResultFromOption(successor, partitionCount));
  }

  /** One shard gets fewer partitions if it has too few metros, whose number traffic can raise. */
  private static boolean mayResultFromOption(Layout layout, int partitionsPerShard) {
    ShardMap minimalMap =
        new ShardBalancer(layout.airspace()).createShardMap(layout.topology(), partitionsPerShard);
    int count = layout.shardMap().getPartitionCount();
    return minimalMap.getPartitionCount() <= count
        && count <= partitionsPerShard * minimalMap.shardCount();
  }

  private boolean matchesMapOptions(ChangeRecord record) {
    return (record.rebalance() || !isRebalanceRequested)
        && Objects.equals(record.partitions(), partitions.getPartitionsPerShard());
  }

  private boolean requestsNewMap() {
    return isRebalanceRequested || partitions.getPartitionsPerShard() != null;
  }

  private Topology readTopology(Layout current) throws IOException {
    return topologyFile == null ? current.topology() : TopologyJson.readFile(topologyFile);
  }

  private List<AirspaceConfig.CorridorNetwork> readAdditions(Layout current) throws IOException {
    if (corridorsFile == null) {
      return List.of();
    }
    CorridorFile file =
        JsonInput.parseFile(
            corridorsFile, input -> JsonRecords.readRecord(input, CorridorFile.class));
    return CorridorAdditions.listNewCorridors(current.airspace(), file.corridorNetworks());
  }

  /** Returns {@code map} with a zone for each network that {@code airspace} adds. */
  private static ShardMap addNetworks(ShardMap map, Airspace airspace) {
    Stream<Integer> addedZones =
        ShardMap.createHashed(1, airspace).getNetworkZones().stream()
            .skip(map.getNetworkZones().size());
    return new ShardMap(
        map.getVersion(),
        map.getPartitionShards(),
        map.getFirstZones(),
        map.getRangePartitions(),
        Stream.concat(map.getNetworkZones().stream(), addedZones).toList());
  }
}
