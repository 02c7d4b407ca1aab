package com.nightjar.skyway.lab;

import com.nightjar.skyway.storage.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Saves one shard's share of the listing from a stopped node. */
@Command(
    name = "export-listing",
    description = "Saves the plans whose home is a stopped node's shard, for 'verify --listing'.")
final class ExportListingCommand implements Callable<Integer> {
  @Mixin private ClusterOption clusterOption;
  @Mixin private StoppedNodeOptions node;

  @Option(names = "--output", required = true, paramLabel = "FILE", description = "The listing.")
  private Path outputFile;

  @Override
  public Integer call() throws IOException {
    try (Resources resources = new Resources()) {
      node.openHomePlans(clusterOption.openDirectory(), resources).writeFile(outputFile);
    }
    return 0;
  }
}
