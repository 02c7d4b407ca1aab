package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.cli.ClusterTls;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.security.ApiSecurity;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The promises of docs/deployment.md, on a secure cluster. Its requests are never retried. */
@Timeout(300)
final class DeploymentTest {
  private static final int REGION_COUNT = 3;
  private static final int SENDERS_PER_NODE = 8;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(25);

  /** The plans that are sent before a stop, during the outage and after the restart, at least. */
  private static final int PHASE_PLAN_COUNT = 200;

  @TempDir static Path directory;
  private static SecureCluster cluster;
  private static HttpClient httpClient;
  private static String token;

  private final AtomicInteger planCount = new AtomicInteger();
  private final Semaphore answers = new Semaphore(0);

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SecureCluster(directory, 1);
    token = cluster.signToken("acme");
    httpClient =
        HttpClient.newBuilder().sslContext(ClusterTls.createClientContext(cluster.cluster)).build();
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    httpClient.shutdownNow();
    cluster.nodes.stopAllNodes();
  }

  @Test
  void exportsEveryMetricThatTheAlertRulesName() throws Exception {
    String rules =
        Files.readString(Path.of(System.getProperty("skyway.home"), "deploy/alerts.yml"));
    List<String> names =
        Pattern.compile("\\b(skyway|jvm|process)_\\w+")
            .matcher(rules)
            .results()
            .map(MatchResult::group)
            // deploy/skyway-backup writes this one.
            .filter(name -> !name.equals("skyway_backup_timestamp_seconds"))
            .toList();
    String metrics = sendRequest(createRequest(0, "/metrics")).body();

    assertThat(names).hasSizeGreaterThan(10);
    assertThat(metrics.lines().map(line -> line.replaceAll("[{ ].*", ""))).containsAll(names);
  }

  @Test
  void everyMetricHasHelpText() throws Exception {
    assertThat(
            sendRequest(createRequest(0, "/metrics"))
                .body()
                .lines()
                .filter(line -> line.startsWith("# HELP ")))
        .as("the lines without a text from metric-help.properties")
        .isNotEmpty()
        .filteredOn(line -> line.matches("# HELP \\w+ *"))
        .isEmpty();
  }

  @Test
  void adoptsRenewedCertificatesWithoutRestart() throws Exception {
    CertificateAuthority.load(cluster.cluster.getSecurityFiles())
        .issueNodeCertificates(cluster.cluster.getTopology());
    Certificate renewed;
    try (InputStream input =
        Files.newInputStream(cluster.cluster.getSecurityFiles().getNodeCertificate("seattle-0"))) {
      renewed = CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
    Topology.Node node = cluster.cluster.getTopology().nodes().getFirst();
    for (int port : List.of(node.apiPort(), node.grpcPort())) {
      waitUntil(() -> {
        try (SSLSocket socket =
            (SSLSocket)
                ClusterTls.createClientContext(cluster.cluster)
                    .getSocketFactory()
                    .createSocket(node.host(), port)) {
          return socket.getSession().getPeerCertificates()[0].equals(renewed);
        }
      });
    }
  }

  @Test
  void rotatesTokenKeyWithoutRefusingAnyTokenAndThenRevokesTheOldKey() throws Exception {
    SecurityFiles files = cluster.cluster.getSecurityFiles();
    HttpRequest.Builder oldRequest = createRequest(0, "/v1/status");
    assertThat(TokenKeys.rotateKeys(files)).isTrue();
    token = cluster.signToken("acme");
    for (int nodeIndex = 0; nodeIndex < REGION_COUNT; nodeIndex++) {
      assertThat(sendRequest(createRequest(nodeIndex, "/v1/status")).statusCode()).isEqualTo(200);
    }
    waitUntil(
        () -> Files.readString(cluster.nodes.getLogFile("seattle-0")).contains("token-keys.json"));
    assertThat(sendRequest(oldRequest).statusCode()).isEqualTo(200);

    TokenKeys.revokeEarlierKeys(files);
    waitUntil(() -> sendRequest(oldRequest).statusCode() == 401);
    assertThat(sendRequest(createRequest(0, "/v1/status")).statusCode()).isEqualTo(200);
  }

  @Test
  void addsAndRemovesOutsideIssuerWithoutRestart(@TempDir Path issuerDirectory) throws Exception {
    Path issuersFile = cluster.cluster.getPath().resolve(ApiSecurity.ISSUERS_FILE_NAME);
    try (OutsideIssuer issuer = new OutsideIssuer(issuerDirectory)) {
      HttpRequest.Builder request =
          createRequest(0, "/v1/state")
              .setHeader(
                  "Authorization",
                  "Bearer " + issuer.signToken(OutsideIssuer.createClaims("file", "acme")));
      assertThat(sendRequest(request).statusCode()).isEqualTo(401);

      Files.writeString(issuersFile, issuer.issuersJson);
      waitUntil(() -> sendRequest(request).statusCode() == 200);

      Files.writeString(issuersFile, "[]");
      waitUntil(() -> sendRequest(request).statusCode() == 401);
    }
  }

  @Test
  void nodeWithoutMajorityIsLiveButNotHealthy() throws Exception {
    List<String> peerNames = List.of("san-francisco-0", "los-angeles-0");
    peerNames.forEach(name -> cluster.nodes.getProcess(name).killProcess());
    try {
      waitUntil(() -> sendRequest(createRequest(0, "/v1/health")).body().contains("no majority"));
      assertThat(
              sendRequest(HttpRequest.newBuilder(cluster.getEndpoint(0).resolve("/v1/live")))
                  .statusCode())
          .isEqualTo(200);
      assertThat(sendRequest(createRequest(0, "/metrics")).body())
          .contains(
              "skyway_serving 0.0", "skyway_stream_round_trip_seconds{stream=\"los-angeles\"} NaN");
      assertThat(cluster.runAs("acme", "cluster", "status").output())
          .contains("0 of 3 nodes serve", "NO MAJORITY");
    } finally {
      for (String name : peerNames) {
        cluster.nodes.startNode(name);
      }
      cluster.nodes.waitUntilHealthy();
    }
  }

  @Test
  void refusesNoPlanOnOtherNodesDuringRollingRestart() throws Exception {
    for (int nodeIndex = 0; nodeIndex < REGION_COUNT; nodeIndex++) {
      assertThat(restartUnderLoad(nodeIndex))
          .as("failures while node %d restarts", nodeIndex)
          .isEmpty();
    }

    String session;
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("acme", 0))) {
      session = client.submitPlan(createPlan()).session();
    }
    List<String> digests = new ArrayList<>();
    for (int nodeIndex = 0; nodeIndex < REGION_COUNT; nodeIndex++) {
      try (SkywayClient client =
          SkywayClient.connect(cluster.createConfig("acme", nodeIndex).withDiscovery(false))) {
        client.getSession().advanceToken(session);
        StateAnswer state = client.readState();
        assertThat(state.admitted() + state.excluded()).isEqualTo(planCount.get());
        digests.add(state.digest());
      }
    }
    assertThat(digests).containsOnly(digests.getFirst());
  }

  /** Returns the other nodes' answers that have no verdict. */
  private List<String> restartUnderLoad(int restartedIndex) throws Exception {
    String name = cluster.cluster.getTopology().nodes().get(restartedIndex).name();
    AtomicBoolean isSending = new AtomicBoolean(true);
    List<Future<List<String>>> senders = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < SENDERS_PER_NODE * REGION_COUNT; index++) {
        int nodeIndex = index % REGION_COUNT;
        if (nodeIndex != restartedIndex) {
          senders.add(threads.submit(() -> sendPlans(nodeIndex, isSending)));
        }
      }
      try {
        waitForResponses();
        cluster.nodes.getProcess(name).requestStop();
        cluster.nodes.getProcess(name).waitForExit();
        assertThat(Files.readAllLines(cluster.nodes.getLogFile(name)).getLast())
            .contains("stopped");
        waitForResponses();
        cluster.nodes.startNode(name);
        cluster.nodes.waitUntilHealthy();
        waitForResponses();
      } finally {
        isSending.set(false);
      }
    }
    List<String> failures = new ArrayList<>();
    for (Future<List<String>> sender : senders) {
      failures.addAll(sender.get());
    }
    return failures;
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!condition.call()) {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(100);
    }
  }

  private void waitForResponses() throws InterruptedException {
    answers.drainPermits();
    assertThat(answers.tryAcquire(PHASE_PLAN_COUNT, 1, TimeUnit.MINUTES)).isTrue();
  }

  private List<String> sendPlans(int nodeIndex, AtomicBoolean isSending) throws Exception {
    List<String> failures = new ArrayList<>();
    while (isSending.get()) {
      byte[] body = PlanWriter.DEFAULT.formatPlan(createPlan());
      HttpResponse<String> response =
          sendRequest(
              createRequest(nodeIndex, "/v1/plans")
                  .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
      if (response.statusCode() != 200) {
        failures.add("node %d: %d %s".formatted(nodeIndex, response.statusCode(), response.body()));
      }
      answers.release();
      Thread.sleep(SEND_INTERVAL);
    }
    return failures;
  }

  /** All senders share 500 cells, so that plans conflict across nodes. */
  private Plan createPlan() {
    int index = planCount.getAndIncrement();
    return SecureCluster.createFlight(
        "acme", "flight-" + index, 30 + index / 8 % 500 * 0.01, 1, false);
  }

  private static HttpRequest.Builder createRequest(int nodeIndex, String path) {
    return HttpRequest.newBuilder(cluster.getEndpoint(nodeIndex).resolve(path))
        .header("Authorization", "Bearer " + token);
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
