package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Refuses a change for whose second copy of the plans a node has too little memory or disk. */
final class SpaceCheck {
  private SpaceCheck() {}

  static void checkChange(ClusterLayouts layouts, Map<String, LayoutProgress> progressByNode) {
    Layout successor = Objects.requireNonNull(layouts.successor());
    progressByNode.forEach((name, progress) ->
        successor
            .findNode(name)
            .ifPresent(node -> {
              requireSpace(
                  name,
                  "index memory",
                  progress.usage().freeMemoryBytes(),
                  estimateUsage(
                      layouts, node.shard(), progressByNode, LayoutProgress.Usage::indexBytes));
              requireSpace(
                  name,
                  "disk space",
                  progress.usage().freeDiskBytes(),
                  estimateUsage(
                      layouts, node.shard(), progressByNode, LayoutProgress.Usage::storeBytes));
            }));
  }

  /** Returns which node has run out of space during its copy, if one has. */
  static Optional<String> findShortage(Collection<LayoutProgress> reports) {
    return reports.stream()
        .filter(progress ->
            progress.successor() != null
                && Math.min(progress.usage().freeMemoryBytes(), progress.usage().freeDiskBytes())
                    < 0)
        .map(progress ->
            "node %s has too little %s for its copy of the plans"
                .formatted(
                    progress.node(),
                    progress.usage().freeMemoryBytes() < 0 ? "index memory" : "disk space"))
        .findFirst();
  }

  /** A shard keeps its size under the same map. A new map is assumed to balance the shards. */
  private static long estimateUsage(
      ClusterLayouts layouts,
      int newShard,
      Map<String, LayoutProgress> progressByNode,
      ToLongFunction<LayoutProgress.Usage> reader) {
    ShardMap oldMap = layouts.current().shardMap();
    ShardMap newMap = Objects.requireNonNull(layouts.successor()).shardMap();
    boolean isSameMap =
        oldMap.getFirstZones().equals(newMap.getFirstZones())
            && oldMap.getRangePartitions().equals(newMap.getRangePartitions())
            && oldMap.getPartitionShards().equals(newMap.getPartitionShards());
    double meanBytes =
        layouts.current().topology().nodes().stream()
            .filter(node -> !isSameMap || node.shard() == newShard)
            .flatMap(node -> Stream.ofNullable(progressByNode.get(node.name())))
            .map(LayoutProgress::usage)
            .mapToLong(reader)
            .average()
            .orElse(0);
    return (long) (meanBytes * oldMap.shardCount() / newMap.shardCount());
  }

  private static void requireSpace(String node, String resource, long freeBytes, long neededBytes) {
    if (freeBytes < neededBytes) {
      throw RequestException.createLimitExceeded(
          "node %s has %d MiB of free %s, but its second replica needs about %d MiB",
          node, freeBytes >> 20, resource, neededBytes >> 20);
    }
  }
}
