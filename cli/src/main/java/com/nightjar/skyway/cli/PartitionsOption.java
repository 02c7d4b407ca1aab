package com.nightjar.skyway.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that create a shard map. */
public final class PartitionsOption {
  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "The most partitions of each shard, from 1 to 16. Each can use one deciding thread. Default: 4 with one shard, and 1 with several; a rebalance of several keeps their count.")
  private @Nullable Integer partitionsPerShard;

  /** Returns null for the default. */
  public @Nullable Integer getPartitionsPerShard() {
    return partitionsPerShard;
  }
}
