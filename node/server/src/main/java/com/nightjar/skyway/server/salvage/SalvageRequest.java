package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The inputs of a salvage. Their order has no effect.
 *
 * @param dataDirectories the {@code --data} directories of stopped nodes
 * @param backupPaths backups and archive files, and directories of them
 * @param lostNodes the nodes whose latest disks are lost, and which never run the cluster again. A
 *     supplied directory of such a node is an old copy
 * @param unreachableNodes the nodes whose latest disks are not supplied, and which may still run
 * @param isArchiveLost whether archived plans may be missing, because no input has them
 */
public record SalvageRequest(
    ClusterDirectory cluster,
    List<Path> dataDirectories,
    List<Path> backupPaths,
    Set<String> lostNodes,
    Set<String> unreachableNodes,
    boolean isArchiveLost) {

  /** Returns whether the operator has stated that the latest disk of a node is not supplied. */
  boolean isMissing(String nodeName) {
    return lostNodes.contains(nodeName) || unreachableNodes.contains(nodeName);
  }

  /** Refuses unless each member is accounted for, and no shard group can decide again. */
  void requireFencedMajorities(Collection<Layout> layouts, Set<String> suppliedNodes)
      throws IOException {
    Set<String> members = new TreeSet<>();
    layouts.forEach(layout -> layout.topology().nodes().forEach(node -> members.add(node.name())));
    for (String name :
        Stream.concat(lostNodes.stream(), unreachableNodes.stream()).sorted().toList()) {
      if (!members.contains(name)) {
        throw new IOException(
            "no known layout has a node \"%s\", expected one of %s".formatted(name, members));
      }
    }
    List<String> unknownNames =
        members.stream().filter(name -> !suppliedNodes.contains(name) && !isMissing(name)).toList();
    if (!unknownNames.isEmpty()) {
      throw new IOException(
          ("no data directory was supplied for %s. Supply each that exists. Name the other nodes with --lost if they"
                  + " can never run this cluster again, or with --unreachable if they might")
              .formatted(String.join(",", unknownNames)));
    }
    members.removeAll(unreachableNodes);
    for (Layout layout : layouts) {
      if (!layout.hasMajorities(members)) {
        throw new IOException(
            ("--unreachable names half or more of a shard group in layout generation %d, which could go on admitting plans."
                    + " Stop such nodes permanently, and supply their data directories or name them with --lost")
                .formatted(layout.generation()));
      }
    }
  }
}
