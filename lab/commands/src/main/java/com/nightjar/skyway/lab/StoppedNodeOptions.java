package com.nightjar.skyway.lab;

import com.nightjar.skyway.checker.Listing;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The options of the commands that read a stopped node's stores. */
final class StoppedNodeOptions {
  @Option(names = "--name", required = true, description = "The node whose data is read.")
  private String nodeName;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "Its data directory.")
  private Path dataDirectory;

  /** Returns the plans whose home zone is in the node's shard. {@code resources} owns the files. */
  Listing openHomePlans(ClusterDirectory cluster, Resources resources) throws IOException {
    Topology topology = cluster.getTopology();
    Topology.Node node = topology.nodes().get(topology.findNodeIndex(nodeName));
    Path root = new NodeDirectory(dataDirectory).getGenerationPath(cluster.getLayouts().current());
    if (!DataDirectory.isInitialized(root)) {
      throw new IOException(root + " is not a data directory");
    }
    DataDirectory directory =
        resources.addResource(DataDirectory.open(root, cluster.createIdentity(node)));
    ShardMap shardMap = cluster.getShardMap();
    Map<Integer, PlanStore> storeByPartition = new TreeMap<>();
    long through = Long.MAX_VALUE;
    for (int partition : shardMap.listShardPartitions(node.shard())) {
      PlanStore store = resources.addResource(directory.openStore(partition, _ -> {}));
      if (store.getDurableThrough() < store.getDurableAppendPosition()) {
        throw new IllegalArgumentException(
            "partition %d of node %s has undecided plans above position %s; start the node, and stop it once it has decided them"
                .formatted(
                    partition, nodeName, Positions.formatPosition(store.getDurableThrough())));
      }
      storeByPartition.put(partition, store);
      through = Math.min(through, store.getDurableThrough());
    }
    return new Listing(
        visitor ->
            storeByPartition.forEach((partition, store) ->
                store.scanPlans(
                    Positions.ORIGIN,
                    Long.MAX_VALUE,
                    plan -> {
                      if (shardMap.getHomePartition(plan.getId()) == partition) {
                        visitor.accept(plan);
                      }
                      return true;
                    })),
        through);
  }
}
