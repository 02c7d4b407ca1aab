package com.nightjar.skyway.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.ListeningConnector;
import com.sun.jdi.request.EventRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The process of a cluster with one node, whose threads the test suspends as a debugger. */
final class DebuggedNode implements AutoCloseable {

  static final int MAX_DESCRIPTOR_COUNT = 1024;

  final Process process;
  private final VirtualMachine machine;
  private final URI healthUri;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  DebuggedNode(Path directory) throws Exception {
    Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
    Topology topology =
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, 1), 1, TestPorts.findFirstPort(1));
    ClusterDirectory cluster =
        ClusterDirectory.create(
            directory.resolve("cluster"),
            topology,
            airspace,
            ShardMap.createHashed(1, airspace),
            false);
    Topology.Node node = topology.nodes().getFirst();
    healthUri = ClientConfig.createEndpoint(node, false).resolve("/v1/health");

    ListeningConnector connector =
        Bootstrap.virtualMachineManager().listeningConnectors().stream()
            .filter(candidate -> candidate.transport().name().equals("dt_socket"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    arguments.get("localAddress").setValue("127.0.0.1");
    arguments.get("timeout").setValue("60000");
    String address = connector.startListening(arguments);
    ProcessBuilder builder =
        NodeProcess.createCommand(
            List.of(
                "node",
                "--stop-on-end-of-input",
                "--warm-up-seconds=0",
                "--cluster=" + cluster.getPath(),
                "--name=" + node.name(),
                "--data=" + directory.resolve("data")));
    builder.command().add(1, "-agentlib:jdwp=transport=dt_socket,suspend=n,address=" + address);

    builder.command().addAll(0, List.of("prlimit", "--nofile=" + MAX_DESCRIPTOR_COUNT));
    process = builder.start();
    machine = connector.accept(arguments);
    connector.stopListening(arguments);
  }

  Socket openApiConnection() throws IOException {
    return new Socket(healthUri.getHost(), healthUri.getPort());
  }

  /** Suspends the thread that runs the next step of the first partition. */
  void stallFirstPartition() {
    suspendThreadIn("server.runtime.WorkerThreads", "publishDueStatus");
  }

  /** Suspends the thread that runs the protocol's next poll. */
  void stallProtocol() {
    suspendThreadIn("server.runtime.ProtocolLoop", "runPoll");
  }

  void resumeThreads() {
    machine.eventRequestManager().deleteAllBreakpoints();
    machine.resume();
  }

  /** Fills the pipe of standard error, which nobody reads. */
  void blockStandardError() throws IOException, InterruptedException {
    String output = "of=/proc/%d/fd/2".formatted(process.pid());
    new ProcessBuilder("dd", "if=/dev/zero", output, "bs=1", "oflag=nonblock").start().waitFor();
    assertThat(process.getErrorStream().available()).isGreaterThan(4096);
  }

  /** Suspends the log thread in its next write. */
  void stallLogWrites() {
    suspendThreadIn("storage.SegmentWriter", "writeFrame");
  }

  /** Suspends the store thread in its next checkpoint. */
  void stallCheckpoints() {
    suspendThreadIn("storage.DiskPlanStore", "writeCheckpoint");
  }

  private void suspendThreadIn(String className, String methodName) {
    Method method =
        machine
            .classesByName("com.nightjar.skyway." + className)
            .getFirst()
            .methodsByName(methodName)
            .getFirst();
    EventRequest breakpoint =
        machine.eventRequestManager().createBreakpointRequest(method.location());
    breakpoint.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    breakpoint.enable();
  }

  void waitForHealth(int expectedStatus, String expectedText) throws InterruptedException {
    while (!hasHealth(expectedStatus, expectedText)) {
      assertThat(process.isAlive()).as("runs until its health has \"%s\"", expectedText).isTrue();
      Thread.sleep(100);
    }
  }

  void assertHealthOmits(String text) throws IOException, InterruptedException {
    assertThat(requestHealth().body()).doesNotContain(text);
  }

  /** Waits for the exit, and returns the exit code. */
  int waitForExit() throws InterruptedException {
    assertThat(process.waitFor(Duration.ofMinutes(2))).as("has exited").isTrue();
    return process.exitValue();
  }

  String readStandardError() throws IOException {
    return new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    client.shutdownNow();
    process.destroyForcibly().onExit().join();
  }

  private HttpResponse<String> requestHealth() throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(healthUri).build(), HttpResponse.BodyHandlers.ofString());
  }

  private boolean hasHealth(int expectedStatus, String expectedText) throws InterruptedException {
    try {
      HttpResponse<String> response = requestHealth();
      return response.statusCode() == expectedStatus && response.body().contains(expectedText);
    } catch (IOException _) {
      return false;
    }
  }
}
