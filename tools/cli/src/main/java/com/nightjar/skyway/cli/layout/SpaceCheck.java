package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.ClusterLayouts;
import com.nightjar.skyway.api.Layout;
import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.model.RequestException;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Refuses a change for whose second copy of the plans a node has too little memory or disk. */
final class SpaceCheck {
  private SpaceCheck() {}

  static void checkChange(ClusterLayouts layouts, Map<String, LayoutProgress> progressByNode) {
    Layout successor = Objects.requireNonNull(layouts.successor());
    double scale =
        (double) layouts.current().topology().getShardCount()
            / successor.topology().getShardCount();
    long indexBytes =
        (long) (scale * computeMean(progressByNode, LayoutProgress.Usage::indexBytes));
    long storeBytes =
        (long) (scale * computeMean(progressByNode, LayoutProgress.Usage::storeBytes));
    progressByNode.forEach((name, progress) -> {
      if (successor.hasNode(name)) {
        requireSpace(name, "index memory", progress.usage().freeMemoryBytes(), indexBytes);
        requireSpace(name, "disk space", progress.usage().freeDiskBytes(), storeBytes);
      }
    });
  }

  private static double computeMean(
      Map<String, LayoutProgress> progressByNode, ToLongFunction<LayoutProgress.Usage> reader) {
    return progressByNode.values().stream()
        .map(LayoutProgress::usage)
        .mapToLong(reader)
        .average()
        .orElse(0);
  }

  private static void requireSpace(String node, String resource, long freeBytes, long neededBytes) {
    if (freeBytes < neededBytes) {
      throw RequestException.createLimitExceeded(
          "node %s has %d MiB of free %s, but its second replica needs about %d MiB",
          node, freeBytes >> 20, resource, neededBytes >> 20);
    }
  }
}
