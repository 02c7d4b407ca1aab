package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterOrigin;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.NodeLayoutCopy;
import com.nightjar.skyway.server.cluster.StartPositions;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.StoppedLineage;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.Directories;
import com.nightjar.skyway.storage.Resources;
import com.nightjar.skyway.storage.StoppedDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;

/** The opened inputs of a salvage. The data directories stay locked until {@link #close}. */
final class Survivors implements Closeable {
  private record GroupKey(UUID layoutId, int shard) {}

  final KnownLayouts layouts;
  final List<PlanSource> sources = new ArrayList<>();
  final List<ShardLog> logs = new ArrayList<>();
  final Set<String> damagedFiles = new TreeSet<>();
  final PlanMerger merger;
  private final SalvageRequest request;
  private final Resources resources = new Resources();
  private final Set<String> suppliedNodes = new TreeSet<>();
  private final Map<GroupKey, ShardDisks> disksByGroup = new LinkedHashMap<>();
  private StartPositions startPositions = StartPositions.NONE;

  Survivors(SalvageRequest request, Consumer<String> progress) throws IOException {
    this.request = request;
    layouts = new KnownLayouts(request.cluster().getLayouts());
    try {
      for (Topology.Node node : request.cluster().getLayouts().listNodes()) {
        layouts.addLayouts(
            new NodeLayoutCopy(request.cluster(), node.name()).mergeIntoCluster().getLayouts());
      }
      List<NodeDirectory> directories =
          sortPaths(request.dataDirectories()).stream().map(NodeDirectory::new).toList();
      for (NodeDirectory directory : directories) {
        var _ = directory.readVersionState(request.cluster());
        directory
            .listRecordedLayouts(request.cluster().getClusterId(), damagedFiles::add)
            .forEach(layouts::addLayouts);
      }
      for (NodeDirectory directory : directories) {
        progress.accept("reading the logs in " + directory.root());
        addDirectory(directory);
      }
      request.requireFencedMajorities(layouts.listLayouts(), suppliedNodes);
      for (Map.Entry<GroupKey, ShardDisks> entry : disksByGroup.entrySet()) {
        progress.accept("checking the stores of shard " + entry.getKey().shard());
        sources.addAll(entry.getValue().listSources());
        logs.add(entry.getValue().combineLogs());
      }
      sources.addAll(
          new BackupInputs(
                  request.cluster(),
                  layouts,
                  startPositions.findLowestPosition(),
                  damagedFiles::add)
              .listSources(request.backupPaths(), progress));
      addOrigin();
    } catch (IOException | RuntimeException error) {
      resources.close();
      throw error;
    }
    merger =
        new PlanMerger(
            sources, disksByGroup.values().stream().anyMatch(disks -> disks.getEpoch() > 0));
  }

  /** {@code history} is the salvaged one. */
  Lineage findLineage(History history) throws IOException {
    return StoppedLineage.findLineage(request.cluster(), startPositions, history);
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void addDirectory(NodeDirectory directory) throws IOException {
    Map<UUID, Path> pathsByLayout = directory.listGenerations(request.cluster().getClusterId());
    String nodeName = findNodeName(directory, pathsByLayout.values());
    List<Path> unknownStates = new ArrayList<>();
    boolean hasKnownState = false;
    for (Map.Entry<UUID, Path> entry : pathsByLayout.entrySet()) {
      DataDirectory.requireOwner(entry.getValue(), entry.getKey(), nodeName);
      StoppedDirectory stopped = resources.addResource(new StoppedDirectory(entry.getValue()));
      if (stopped.listStates().isEmpty() || layouts.isGivenUp(entry.getKey())) {
        continue;
      }
      if (layouts.findLayout(entry.getKey()) instanceof Layout layout) {
        addGeneration(stopped, layout, nodeName);
        hasKnownState = true;
      } else {
        unknownStates.addAll(stopped.listStates());
      }
    }
    // A node forgets a layout only once it has the history in a later one.
    unknownStates.forEach(
        state -> damagedFiles.add(state + " has an unknown layout, and is not read"));
    if (!hasKnownState && !unknownStates.isEmpty()) {
      throw new IOException(
          "no input describes the layout of %s; pass that node's copy of the cluster directory as --cluster, or omit its data"
              .formatted(unknownStates.getFirst()));
    }
    if (hasKnownState || directory.isInitialized()) {
      suppliedNodes.add(nodeName);
      startPositions = startPositions.mergePositions(directory.readStartPositions());
    } else if (!Directories.listDirectories(directory.root(), "*").stream()
        .allMatch(path -> path.endsWith("lost+found"))) {
      throw new IOException(
          directory.root()
              + " has neither identity.properties nor state, expected the --data directory of a node");
    }
  }

  private void addGeneration(StoppedDirectory directory, Layout layout, String nodeName)
      throws IOException {
    Topology.Node node =
        layout
            .findNode(nodeName)
            .orElseThrow(() ->
                new IOException(
                    "the layout of %s has no node \"%s\"; name the data directory after its node"
                        .formatted(directory.getCurrentState(), nodeName)));
    disksByGroup
        .computeIfAbsent(
            new GroupKey(layout.id(), node.shard()),
            _ -> new ShardDisks(layout, node.shard(), damagedFiles::add))
        .addDirectory(directory, node, !request.isMissing(nodeName));
  }

  private void addOrigin() {
    long originPosition = request.cluster().getOrigin().position();
    for (ClusterOrigin.LostRange range : request.cluster().getOrigin().lostRanges()) {
      if (range.before() == originPosition) {
        sources.add(
            new OriginSource(
                request.cluster().getPath(),
                new PositionInterval(range.keptThrough(), originPosition),
                Math.max(originPosition, startPositions.findLowestPosition())));
      }
    }
  }

  /** Without an identity file the directory's name is used, which the log's owner then confirms. */
  private static String findNodeName(NodeDirectory directory, Collection<Path> generationPaths)
      throws IOException {
    for (Path path : generationPaths) {
      if (DataDirectory.findNodeName(path) instanceof String name) {
        return name;
      }
    }
    return String.valueOf(directory.root().getFileName());
  }

  private static Set<Path> sortPaths(List<Path> paths) throws IOException {
    Set<Path> sorted = new TreeSet<>();
    for (Path path : paths) {
      sorted.add(path.toRealPath());
    }
    return sorted;
  }
}
