package com.nightjar.skyway.bench.cluster;

import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Child processes with their logs in one directory. They are killed on close and on JVM exit. */
final class ProcessGroup implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final Path logDirectory;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final Thread shutdownHook = new Thread(this::killProcesses);

  ProcessGroup(Path logDirectory) throws IOException {
    this.logDirectory = Files.createDirectories(logDirectory);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Process startProcess(String name, List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(name).toFile())
            .start();
    processes.put(name, process);
    return process;
  }

  /** Runs a command to its end, and returns whether it succeeded. */
  boolean runCommand(String name, List<String> command) throws IOException, InterruptedException {
    int exitCode = startProcess(name, command).waitFor();
    processes.remove(name);
    return exitCode == 0;
  }

  void signalProcess(String name, String signalName) throws IOException, InterruptedException {
    String command =
        "kill -%s %d".formatted(signalName, Objects.requireNonNull(processes.get(name)).pid());
    if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
      throw new IOException("cannot send SIG%s to %s".formatted(signalName, name));
    }
  }

  Path getLogFile(String name) {
    return logDirectory.resolve(name + ".log");
  }

  /** Waits until {@code /v1/health} of every node answers 200. */
  void waitUntilHealthy(TargetCluster cluster) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (HttpClient client = cluster.createHttpClientBuilder().build()) {
      for (Topology.Node node : cluster.topology().nodes()) {
        while (!isHealthy(client, ClientConfig.createEndpoint(node, cluster.security() != null))) {
          requireRunningProcesses();
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new IOException(
                "%s is not healthy after %d s; see %s"
                    .formatted(node.name(), START_TIMEOUT.toSeconds(), getLogFile(node.name())));
          }
          Thread.sleep(100);
        }
      }
    }
  }

  void requireRunningProcesses() throws IOException {
    for (Map.Entry<String, Process> entry : processes.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new IOException(
            "%s exited; see %s".formatted(entry.getKey(), getLogFile(entry.getKey())));
      }
    }
  }

  Duration getCpuTime() {
    return processes.values().stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public void close() {
    killProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void killProcesses() {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(process -> process.onExit().join());
  }

  private static boolean isHealthy(HttpClient client, URI endpoint) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(endpoint.resolve("/v1/health"))
            .timeout(Duration.ofSeconds(5))
            .build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }
}
