package com.nightjar.skyway.lab;

import com.nightjar.skyway.bench.cluster.ClusterLauncher;
import com.nightjar.skyway.bench.cluster.SystemUnderTest;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.runtime.RoundTripMatrix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options of a benchmark that starts its own clusters, with the reference network's delays. */
final class LaunchOptions {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory, on the disk to measure.")
  private Path outputDirectory;

  @Option(
      names = "--regions",
      defaultValue = "12",
      description = "Uses the first N reference regions. Default: ${DEFAULT-VALUE}.")
  private int regionCount;

  @Option(
      names = "--first-port",
      defaultValue = "21000",
      description = "The first of three loopback ports for each region. Default: ${DEFAULT-VALUE}.")
  private int firstPort;

  // Off by default, because an unchecked result is no evidence. It saves the time of the check, so
  // use it while profiling. See journal/load-and-verification.md.
  @Option(
      names = "--no-verify",
      description =
          "Skips 'skyway verify' after each run, which saves time but leaves the answers unchecked.")
  private boolean skipsVerification;

  Path getOutputDirectory() {
    return outputDirectory;
  }

  List<Topology.Region> listRegions() {
    PlanValidator.requireRange("--regions", regionCount, 1, ReferenceNetwork.REGIONS.size());
    return ReferenceNetwork.REGIONS.subList(0, regionCount);
  }

  String describeMachine() {
    return "%d regions on one machine with %d cores"
        .formatted(regionCount, Runtime.getRuntime().availableProcessors());
  }

  /** Describes the Skyway nodes that {@code launcher} starts. */
  SystemUnderTest createSkywaySystem(
      String name, Path launcher, boolean isSecure, boolean usesHttp2) {
    return new SystemUnderTest(
        name,
        launcher,
        List.of("node", "--link-delays=" + getDelayFile()),
        true,
        isSecure,
        usesHttp2);
  }

  /** Creates the output directory, with the file of link delays. */
  ClusterLauncher prepareLauncher() throws IOException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(outputDirectory))) {
      if (entries.findAny().isPresent()) {
        throw new IOException(outputDirectory + " is not empty");
      }
    }
    RoundTripMatrix.createReference().writeFile(getDelayFile());
    return new ClusterLauncher(
        LocalCluster.createTopology(listRegions(), 1, firstPort),
        skipsVerification,
        directory -> ClusterOption.createTarget(ClusterDirectory.open(directory)));
  }

  static Path findOwnLauncher() {
    return findLauncher(Path.of(System.getProperty("skyway.home")));
  }

  static Path findLauncher(Path checkout) {
    Path launcher = checkout.resolve("bin/skyway").toAbsolutePath();
    if (!Files.isExecutable(launcher)) {
      throw RequestException.createInvalid("%s has no bin/skyway", checkout);
    }
    return launcher;
  }

  private Path getDelayFile() {
    return outputDirectory.resolve("link-delays.json");
  }
}
