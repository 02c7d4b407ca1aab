package com.nightjar.skyway.bench.cluster;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.JsonOutput;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** The node processes of one new cluster. Closing it keeps the logs, and deletes the data. */
public final class ProcessCluster implements AutoCloseable {
  private final ClusterLauncher launcher;
  private final SystemUnderTest system;
  private final Path temporaryDirectory;
  private final Path clusterDirectory;
  private final ProcessGroup processes;
  private final TargetCluster target;

  ProcessCluster(
      ClusterLauncher launcher, SystemUnderTest system, AirspaceConfig airspace, Path directory)
      throws IOException, InterruptedException {
    this.launcher = launcher;
    this.system = system;
    temporaryDirectory = Files.createDirectories(directory.resolve("tmp"));
    clusterDirectory = temporaryDirectory.resolve("cluster");
    processes = new ProcessGroup(directory);
    try {
      initializeCluster(airspace);
      startNodes();
      target = launcher.opener().openCluster(clusterDirectory);
      processes.waitUntilHealthy(target);
    } catch (IOException | InterruptedException | RuntimeException exception) {
      close();
      throw exception;
    }
  }

  public Path getClusterDirectory() {
    return clusterDirectory;
  }

  public TargetCluster getTarget() {
    return target;
  }

  /** Returns the file that {@link #verifyHistory} reads. */
  public Path getHistoryFile() {
    return temporaryDirectory.resolve("history");
  }

  public Duration getCpuTime() {
    return processes.getCpuTime();
  }

  /** Returns whether the system's own {@code skyway verify} passes, or null if it does not run. */
  public @Nullable Boolean verifyHistory() throws IOException, InterruptedException {
    if (launcher.skipsVerification() || !system.hasListing()) {
      return null;
    }
    return processes.runCommand(
        "verify",
        List.of(
            system.launcher().toString(),
            "verify",
            "--cluster=" + clusterDirectory,
            getHistoryFile().toString()));
  }

  /** Formats a result of {@link #verifyHistory}. */
  public static String formatVerification(@Nullable Boolean isVerified) {
    return isVerified == null ? "not verified" : isVerified ? "verified" : "VERIFICATION FAILED";
  }

  /**
   * Stops the processes of {@code nodes} for {@code duration}, and waits until all nodes are
   * healthy.
   */
  public void pauseNodes(List<Topology.Node> nodes, Duration duration)
      throws IOException, InterruptedException {
    for (Topology.Node node : nodes) {
      processes.signalProcess(node.name(), "STOP");
    }
    Thread.sleep(duration);
    for (Topology.Node node : nodes) {
      processes.signalProcess(node.name(), "CONT");
    }
    processes.waitUntilHealthy(target);
  }

  /** Throws if a node has exited. */
  public void requireRunningNodes() throws IOException {
    processes.requireRunningProcesses();
  }

  @Override
  public void close() {
    processes.close();
    IoUtil.delete(temporaryDirectory.toFile(), true);
  }

  private void initializeCluster(AirspaceConfig airspace) throws IOException, InterruptedException {
    Path topologyFile = temporaryDirectory.resolve("topology.json");
    Path airspaceFile = temporaryDirectory.resolve("airspace.json");
    TopologyJson.writeFile(topologyFile, launcher.topology());
    // This form omits the default noise level, so that every checkout reads it.
    JsonOutput.writeFile(
        airspaceFile, generator -> AirspaceJson.writeHashedAirspace(generator, airspace));
    List<String> command =
        List.of(
            system.launcher().toString(),
            "init",
            "--insecure=" + !system.isSecure(),
            "--topology=" + topologyFile,
            "--airspace=" + airspaceFile,
            "--output=" + clusterDirectory);
    if (!processes.runCommand("init", command)) {
      throw new IOException("init failed; see " + processes.getLogFile("init"));
    }
  }

  private void startNodes() throws IOException {
    for (Topology.Node node : launcher.topology().nodes()) {
      List<String> command = new ArrayList<>(List.of(system.launcher().toString()));
      command.addAll(system.nodeArguments());
      command.addAll(
          List.of(
              "--cluster=" + clusterDirectory,
              "--name=" + node.name(),
              "--data=" + temporaryDirectory.resolve(node.name())));
      processes.startProcess(node.name(), command);
    }
  }
}
