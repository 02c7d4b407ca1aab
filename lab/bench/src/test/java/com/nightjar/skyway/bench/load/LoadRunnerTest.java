package com.nightjar.skyway.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.checker.RecordFile;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Workload;
import com.nightjar.skyway.workload.WorkloadFiles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a flight and its cancellation against two scripted nodes. */
final class LoadRunnerTest {
  private static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);
  private static final String POSITION = Positions.formatPosition(77);
  private static final int NO_ANSWER = 0;
  private static final String FLIGHT =
      """
      {"at_ms":0,"region":"near","plan":{"operator":"o","reference":"flight","reservations":\
      [{"cells":["8926cb91287ffff"],"layers":[0],"start":600,"end":660}]}}
      """;
  private static final String CANCELLATION =
      """
      {"at_ms":1,"region":"far","plan":{"operator":"o","reference":"cancel"},"replaces_references":["flight"]}
      """;

  private record Request(String node, Plan plan, String session) {}

  @TempDir private Path directory;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<Topology.Node> nodes = new ArrayList<>();
  private final List<Request> requests = Collections.synchronizedList(new ArrayList<>());

  /** On a busy machine, loading the classes of both sides outlasts an attempt's timeout. */
  @BeforeAll
  static void loadClasses(@TempDir Path warmUpDirectory) throws Exception {
    LoadRunnerTest warmUp = new LoadRunnerTest();
    warmUp.directory = warmUpDirectory;
    warmUp.startNode("near", 200);
    warmUp.startNode("far", 200);
    warmUp.runWorkload(FLIGHT, 30_000);
    warmUp.stopServers();
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void replacementWaitsForItsTargetAndCarriesItsSession() throws Exception {
    startNode("near", 202, 200);
    startNode("far", 200);

    RunStatistics statistics = runWorkload(FLIGHT + CANCELLATION, 30_000);

    Request cancellation =
        requests.stream().filter(request -> request.node().equals("far")).findFirst().orElseThrow();
    assertThat(cancellation.session()).isEqualTo(POSITION);
    assertThat(cancellation.plan().replaces())
        .containsExactly(PlanCodec.encodePlan(requests.getFirst().plan(), AIRSPACE).id());
    assertThat(statistics.getCounts()).containsEntry("status/admitted", 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {503, 504, NO_ANSWER})
  void failsOverWithTheSamePlan(int status) throws Exception {
    startNode("near", status);
    startNode("far", 200);

    runWorkload(FLIGHT, 30_000);

    assertThat(requests).extracting(Request::node).containsExactly("near", "far");
    assertThat(requests.getLast().plan()).isEqualTo(requests.getFirst().plan());
    assertThat(listOutcomes()).containsExactly(Outcome.ANSWERED);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 4", "4, 8", "10, 14"})
  void rampRaisesRateLinearly(long atSeconds, long expectedSeconds) {
    assertThat(new LoadConfig.Sending(true, 1, 4).getDueMicros(atSeconds * 1_000_000))
        .isEqualTo(expectedSeconds * 1_000_000);
  }

  @Test
  void refusalAfterUnknownOutcomeStaysUnknown() throws Exception {
    startNode("near", 504);
    startNode("far", 429);
    runWorkload(FLIGHT, 30_000);
    assertThat(listOutcomes()).containsExactly(Outcome.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"429, REFUSED", "503, REFUSED", "400, REJECTED", "504, UNKNOWN"})
  void failedAndSkippedPlansAreInfinitelySlow(int status, Outcome expected) throws Exception {
    startNode("near", status);
    startNode("far", 200);

    RunStatistics statistics = runWorkload(FLIGHT + CANCELLATION, 0);

    assertThat(listOutcomes()).containsExactly(expected);
    assertThat(statistics.getCounts())
        .containsEntry("outcome/skipped", 1L)
        .containsEntry(RunStatistics.FAILURE_COUNT, 2L);
    assertThat(statistics.getPercentiles(RunStatistics.VERDICT).p50()).isInfinite();
  }

  @Test
  void summariesMergeIntoThePercentilesOfAllSamples() throws IOException {
    List<Path> files = List.of(directory.resolve("fast.json"), directory.resolve("refused.json"));
    RunStatistics fast = new RunStatistics(Map.of());
    IntStream.range(0, 995).forEach(_ -> fast.recordLatency(RunStatistics.VERDICT, 2000));
    fast.writeSummary(files.getFirst());
    RunStatistics refused = new RunStatistics(Map.of());
    IntStream.range(0, 5)
        .forEach(_ -> refused.recordLatency(RunStatistics.VERDICT, RunStatistics.INFINITE_MICROS));
    refused.writeSummary(files.getLast());

    assertThat(RunStatistics.mergeSummaries(files).getPercentiles(RunStatistics.VERDICT))
        .isEqualTo(
            new RunStatistics.Percentiles(
                1000, 2, 2, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY));
  }

  @Test
  void floorIsTheRoundTripToTheSixthNearestPeer() {
    assertThat(LatencyFloors.computeFloors(ReferenceNetwork.REGIONS))
        .containsEntry("denver", 60)
        .containsEntry("seattle", 85);
  }

  private RunStatistics runWorkload(String lines, int timeoutMillis) throws Exception {
    Files.writeString(directory.resolve("airspace.json"), "{}");
    Files.writeString(directory.resolve("plans.jsonl"), lines);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("near", 0, 0), new Topology.Region("far", 9, 9)), nodes);
    LoadConfig config =
        new LoadConfig(
            null,
            Duration.ZERO,
            Duration.ofSeconds(2),
            Duration.ofMillis(timeoutMillis),
            2,
            10,
            LoadConfig.Sending.DEFAULT,
            Duration.ZERO,
            directory.resolve("history"));
    try (Workload workload = WorkloadFiles.openWorkload(directory, Part.WHOLE)) {
      return LoadRunner.runWorkload(
          new TargetCluster(topology, ShardMap.createHashed(1, AIRSPACE), AIRSPACE, null),
          workload,
          config,
          _ -> {});
    }
  }

  private List<Outcome> listOutcomes() throws IOException {
    return RecordFile.HISTORY.readFile(directory.resolve("history")).stream()
        .map(entry -> entry.exchange().outcome())
        .toList();
  }

  private void startNode(String name, int... statuses) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    Iterator<Integer> script = IntStream.of(statuses).iterator();
    server.createContext("/v1/plans", exchange -> answerRequest(name, exchange, script.next()));
    server.start();
    servers.add(server);
    nodes.add(
        new Topology.Node(
            name, name, 0, "127.0.0.1", servers.size(), server.getAddress().getPort(), 0));
  }

  private void answerRequest(String node, HttpExchange exchange, int status) throws IOException {
    Plan plan =
        new PlanReader(AirspaceConfig.DEFAULT).parsePlan(exchange.getRequestBody().readAllBytes());
    requests.add(new Request(node, plan, exchange.getRequestHeaders().getFirst("Skyway-Session")));
    if (status != NO_ANSWER) {
      byte[] body =
          ResponseJson.formatResponse(
              new SubmitAnswer(
                  PlanCodec.encodePlan(plan, AIRSPACE).id(),
                  status == 200 ? PlanStatus.ADMITTED : PlanStatus.PENDING,
                  status == 200 ? POSITION : null,
                  POSITION,
                  null));
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    }
  }
}
