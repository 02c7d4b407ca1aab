package com.nightjar.skyway.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.cluster.ReloadableValue;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.filing.SubmissionMetrics;
import com.nightjar.skyway.server.read.StatusAnswer;
import com.nightjar.skyway.server.security.ApiSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Reports on this node, and collects the reports of all nodes from their HTTP APIs, so that a
 * browser needs to reach and trust only one node. It is thread-safe.
 */
public final class StatusService implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_REPORT_BYTES = 1 << 20;

  /** Bounds the requests to each node, whatever the number of callers. */
  private static final Duration MIN_COLLECTION_INTERVAL = Duration.ofSeconds(1);

  /** The reports that were requested at {@code time}, in the order of the topology. */
  public record ClusterStatus(String time, List<NodeReport> nodes) {}

  /** A node's {@link StatusAnswer}, or the {@code error} that prevented it. */
  public record NodeReport(String name, @Nullable JsonNode status, @Nullable String error) {}

  private final ApiConfig config;
  private final ReplicaService replica;
  private final PlanService plans;
  private final SubmissionMetrics submissions;
  private final Executor workers;
  private final Object openingLock = new Object();

  /** Created at the first collection, because it has threads that most nodes never need. */
  private @Nullable ReloadableValue<HttpClient> client;

  private @Nullable CompletableFuture<ClusterStatus> collection;
  private long collectionStartNanos;

  public StatusService(
      ApiConfig config,
      ReplicaService replica,
      PlanService plans,
      SubmissionMetrics submissions,
      Executor workers) {
    this.config = config;
    this.replica = replica;
    this.plans = plans;
    this.submissions = submissions;
    this.workers = workers;
  }

  public StatusAnswer getStatus() {
    NodeStatus status = replica.getStatus();
    return StatusAnswer.of(
        config.getNode(),
        status,
        replica.getConfiguration().getVersion(),
        config.datagramBytesSource().get(),
        config.layouts().getVersionReport(),
        submissions.addToMap(status.counters()),
        plans.getVerdictLatency());
  }

  /**
   * Returns a recent report of each node. Every authenticated caller may read a status, so callers
   * share the result.
   *
   * @param authorization the caller's verified header, which is forwarded in a secure cluster
   */
  public synchronized CompletableFuture<ClusterStatus> collectStatuses(
      @Nullable String authorization) {
    long nowNanos = System.nanoTime();
    if (collection == null
        || (collection.isDone()
            && nowNanos - collectionStartNanos >= MIN_COLLECTION_INTERVAL.toNanos())) {
      collectionStartNanos = nowNanos;
      collection =
          CompletableFuture.supplyAsync(this::openClient, workers)
              .thenCompose(httpClient -> requestReports(httpClient, authorization));
    }
    return collection.copy();
  }

  /**
   * A node that does not serve may lack a revocation, so it shows the caller's verified header to
   * its peers. The result fails if one refuses the token. Silent peers refuse nothing, because the
   * administrator must be able to recover a cluster without a majority.
   */
  public CompletableFuture<?> confirmToken(@Nullable String authorization) {
    if (config.security() == null || replica.getStatus().isServing()) {
      return CompletableFuture.allOf();
    }
    return CompletableFuture.supplyAsync(this::openClient, workers)
        .thenCompose(httpClient -> {
          CompletableFuture<Boolean> decision = new CompletableFuture<>();
          CompletableFuture<?>[] reports =
              listNodes().stream()
                  .filter(node -> !node.equals(config.getNode()))
                  .map(node ->
                      requestReport(httpClient, node, authorization)
                          .thenAccept(report -> judgeToken(report, decision)))
                  .toArray(CompletableFuture<?>[]::new);
          return CompletableFuture.anyOf(decision, CompletableFuture.allOf(reports))
              .thenCompose(
                  _ -> decision.isDone() ? decision : CompletableFuture.completedFuture(true));
        });
  }

  private static void judgeToken(NodeReport report, CompletableFuture<Boolean> decision) {
    if (report.error() instanceof String error
        && error.startsWith(formatHttpStatus(ErrorCode.UNAUTHENTICATED.getHttpStatus()))) {
      decision.completeExceptionally(
          new RequestException(
                  ErrorCode.UNAUTHENTICATED,
                  "node %s refuses the token with %s".formatted(report.name(), error))
              .toStateIndependent());
    } else if (report.status() instanceof JsonNode status && status.path("serving").asBoolean()) {
      decision.complete(true);
    }
  }

  private List<Topology.Node> listNodes() {
    return config.layouts().getServingLayout().topology().nodes();
  }

  private static String formatHttpStatus(int statusCode) {
    return "HTTP %d: ".formatted(statusCode);
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.get().shutdownNow();
    }
  }

  /**
   * Returns a client that trusts the present CA file. Event loops take this object's lock, so the
   * slow creation holds another.
   */
  private HttpClient openClient() {
    synchronized (openingLock) {
      return loadClient();
    }
  }

  private HttpClient loadClient() {
    ReloadableValue<HttpClient> opened;
    synchronized (this) {
      opened = client;
    }
    if (opened == null) {
      opened = createClient(config.security());
      synchronized (this) {
        client = opened;
      }
    }
    HttpClient earlier = opened.get();
    opened.reloadIfChanged();
    if (!opened.get().equals(earlier)) {
      earlier.shutdownNow();
    }
    return opened.get();
  }

  private static ReloadableValue<HttpClient> createClient(@Nullable ApiSecurity security) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    try {
      return security == null
          ? new ReloadableValue<>(List::of, builder::build)
          : new ReloadableValue<>(
              () -> List.of(security.caCertificate()),
              () ->
                  builder
                      .sslContext(ApiSecurity.createClientContext(security.caCertificate()))
                      .build());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private CompletableFuture<ClusterStatus> requestReports(
      HttpClient httpClient, @Nullable String authorization) {
    String time = Instant.now().toString();
    List<CompletableFuture<NodeReport>> reports =
        listNodes().stream().map(node -> requestReport(httpClient, node, authorization)).toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> new ClusterStatus(time, reports.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<NodeReport> requestReport(
      HttpClient httpClient, Topology.Node node, @Nullable String authorization) {
    if (node.equals(config.getNode())) {
      return CompletableFuture.completedFuture(
          new NodeReport(node.name(), ResponseJson.MAPPER.valueToTree(getStatus()), null));
    }
    boolean isSecure = config.security() != null;
    String url = node.formatApiUrl(isSecure);
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + "/v1/status"));
    if (isSecure) {
      request.header("Authorization", Objects.requireNonNull(authorization));
    }
    CompletableFuture<HttpResponse<byte[]>> exchange =
        httpClient.sendAsync(
            request.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofByteArray(), MAX_REPORT_BYTES));
    // HttpRequest's own timeout ends with the headers, and a paused node can stall in the body.
    return exchange
        .thenApply(response -> parseReport(node, response))
        .orTimeout(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(failure -> {
          exchange.cancel(true);
          Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
          return new NodeReport(
              node.name(), null, "no answer from %s (%s)".formatted(url, describeFailure(cause)));
        });
  }

  private static String describeFailure(Throwable cause) {
    return switch (cause) {
      case ConnectException _ -> "cannot connect";
      case TimeoutException _ -> "timeout after %d s".formatted(REQUEST_TIMEOUT.toSeconds());
      case SSLException _ -> "TLS failed: " + cause.getMessage();
      default -> Objects.requireNonNullElse(cause.getMessage(), "the connection failed");
    };
  }

  private static NodeReport parseReport(Topology.Node node, HttpResponse<byte[]> response) {
    try {
      JsonNode body = ResponseJson.MAPPER.readTree(response.body());
      return response.statusCode() == 200
          ? new NodeReport(node.name(), body, null)
          : new NodeReport(
              node.name(),
              null,
              formatHttpStatus(response.statusCode()) + body.at("/error/message").asText());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
