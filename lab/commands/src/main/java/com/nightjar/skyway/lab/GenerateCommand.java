package com.nightjar.skyway.lab;

import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Workload;
import com.nightjar.skyway.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes a workload directory. */
@Command(
    name = "generate",
    description = "Writes a seeded workload: airspace.json and plans.jsonl.")
final class GenerateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private GeneratorOptions generator;

  @Option(names = "--rate", required = true, description = "Operations a second.")
  private int ratePerSecond;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description =
          "Sends from the regions of this topology. Default: the twelve reference regions.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "The workload directory.")
  private Path outputDirectory;

  @Option(
      names = "--parts",
      paramLabel = "N",
      defaultValue = "1",
      description = "Writes what the N parts of 'bench run --rate' send together. Default: 1.")
  private int partCount;

  @Override
  public Integer call() throws IOException {
    PlanValidator.requireRange("parts", partCount, 1, 1000);
    List<Topology.Region> regions =
        topologyFile == null
            ? ReferenceNetwork.REGIONS
            : TopologyJson.readFile(topologyFile).regions();
    Workload workload =
        new MergedWorkload(
            IntStream.range(0, partCount)
                .mapToObj(index -> new Part(index, partCount))
                .map(part ->
                    new GeneratedWorkload(generator.createConfig(ratePerSecond, regions, part)))
                .toList());
    long operationCount = WorkloadFiles.writeWorkload(workload, outputDirectory);
    spec.commandLine()
        .getOut()
        .printf("Wrote %d operations to %s%n", operationCount, outputDirectory);
    return 0;
  }
}
