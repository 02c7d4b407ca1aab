package com.nightjar.skyway.lab;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.storage.Resources;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Checks one part of a stopped node's store against the serial rule and histories. */
@Command(
    name = "verify-store",
    description = {
      "Runs 'verify' on the plans of a stopped node, in a cluster of one shard.",
      "The exit code is 1 if a promise is broken."
    })
final class VerifyStoreCommand implements Callable<Integer> {
  @Mixin private ClusterOption clusterOption;
  @Mixin private StoppedNodeOptions node;
  @Mixin private VerificationOptions verification;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory cluster = clusterOption.openDirectory();
    int shardCount = cluster.getTopology().getShardCount();
    if (shardCount != 1) {
      throw new IllegalArgumentException(
          "the cluster has %d shards, expected 1; use 'bench export-listing' and 'verify --listing'"
              .formatted(shardCount));
    }
    try (Resources resources = new Resources()) {
      return verification.verifyPart(cluster, node.openHomePlans(cluster, resources));
    }
  }
}
