package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.storage.Resources;
import com.nightjar.skyway.storage.StoppedDirectory;
import com.nightjar.skyway.storage.StoreTransfer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The stopped nodes whose stores are verified to be what a restore would write. Their directories
 * stay locked until {@link #close}.
 */
final class AdoptionSources implements Closeable {
  private final Map<Topology.Node, List<StoreTransfer>> transfersByNode = new LinkedHashMap<>();
  private final List<String> defects = new ArrayList<>();
  private final Set<Integer> presentShards = new TreeSet<>();
  private final Resources resources = new Resources();
  private final Layout predecessor;
  private final Airspace airspace;
  private final long archivedThrough;

  /**
   * The successor has {@code airspace}, and has archived its plans through {@code archivedThrough}.
   */
  AdoptionSources(Layout predecessor, Airspace airspace, long archivedThrough) {
    this.predecessor = predecessor;
    this.airspace = airspace;
    this.archivedThrough = archivedThrough;
  }

  /** Reads all stores of the successor's {@code node}, if {@code sourceRoot} has its directory. */
  void addNode(Topology.Node node, Path sourceRoot) throws IOException {
    NodeDirectory directory = new NodeDirectory(sourceRoot.resolve(node.name()));
    if (predecessor.findNode(node.name()).filter(old -> old.shard() == node.shard()).isEmpty()
        || !directory.isInitialized()) {
      return;
    }
    presentShards.add(node.shard());
    Path source = directory.getGenerationPath(predecessor);
    resources.addResource(new StoppedDirectory(source));
    List<StoreTransfer> transfers =
        Arrays.stream(predecessor.shardMap().listShardPartitions(node.shard()))
            .mapToObj(partition ->
                new StoreTransfer(
                    source, ClusterDirectory.createIdentity(predecessor, node), partition))
            .toList();
    if (findDefect(transfers) instanceof String defect) {
      defects.add(defect);
    } else {
      transfersByNode.put(node, transfers);
    }
  }

  /** Returns whether some shard has directories, but only with defective stores. */
  boolean hasDefectiveShard() {
    return transfersByNode.keySet().stream().map(Topology.Node::shard).distinct().count()
        < presentShards.size();
  }

  Map<Topology.Node, List<StoreTransfer>> getTransfersByNode() {
    return transfersByNode;
  }

  /** Returns one reason for each node whose stores are not adopted. */
  List<String> listDefects() {
    return defects;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  /** A new corridor adds earlier flights to its network's partition, and changes their image. */
  private @Nullable String findDefect(List<StoreTransfer> transfers) throws IOException {
    if (!predecessor
        .airspace()
        .getConfig()
        .corridorNetworks()
        .equals(airspace.getConfig().corridorNetworks())) {
      return transfers.getFirst().getSource() + " predates the latest corridors";
    }
    for (StoreTransfer transfer : transfers) {
      if (transfer.findDefect(archivedThrough) instanceof String defect) {
        return defect;
      }
    }
    return null;
  }
}
