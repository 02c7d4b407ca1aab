package com.nightjar.skyway.bench.features;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.client.Session;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls a node with plain HTTP/1.1 requests, without the client's validation and routing. */
public final class HttpInterface implements ServiceInterface {
  private static final String DATA_PREFIX = "data:";

  private final ClientConfig config;
  private final Session session;
  private final HttpClient client;

  /** Uses the first endpoint and the credentials of {@code config}. */
  public HttpInterface(ClientConfig config, Session session) throws IOException {
    this.config = config;
    this.session = session;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (config.caCertificate() != null) {
      builder.sslContext(
          ((JdkSslContext)
                  SslContextBuilder.forClient()
                      .sslProvider(SslProvider.JDK)
                      .trustManager(config.caCertificate().toFile())
                      .build())
              .context());
    }
    client = builder.build();
  }

  @Override
  public PlanStatus submitPlan(Plan plan) throws IOException, InterruptedException {
    return observeVerdict(
        callNode("/v1/plans", PlanWriter.DEFAULT.formatPlan(plan), SubmitAnswer.class));
  }

  @Override
  public PlanStatus checkPlan(Plan plan) throws IOException, InterruptedException {
    return callNode("/v1/plans/check", PlanWriter.DEFAULT.formatPlan(plan), CheckAnswer.class)
        .status();
  }

  @Override
  public PlanStatus readPlan(PlanId id) throws IOException, InterruptedException {
    return callNode("/v1/plans/" + id, null, PlanAnswer.class).status();
  }

  @Override
  public int findPlans(String operator, String reference) throws IOException, InterruptedException {
    String target =
        "/v1/plans?operator=%s&reference=%s"
            .formatted(
                URLEncoder.encode(operator, StandardCharsets.UTF_8),
                URLEncoder.encode(reference, StandardCharsets.UTF_8));
    return callNode(target, null, ListingAnswer.class).plans().size();
  }

  @Override
  public int readOccupancy(AreaRequest area) throws IOException, InterruptedException {
    return callNode("/v1/occupancy", area.formatArea(), OccupancyAnswer.class).entries().size();
  }

  @Override
  public int listActivePlans(AreaRequest area) throws IOException, InterruptedException {
    return callNode("/v1/active-plans?limit=1000", area.formatArea(), ListingAnswer.class)
        .plans()
        .size();
  }

  @Override
  public List<String> listPlans(String after, int limit, boolean includesPlans)
      throws IOException, InterruptedException {
    String target =
        "/v1/plans?after=" + after + "&limit=" + limit + (includesPlans ? "&include=plan" : "");
    return callNode(target, null, ListingAnswer.class).plans().stream()
        .map(ListedPlan::position)
        .toList();
  }

  @Override
  public String readFeed(String after, int planCount) throws IOException, InterruptedException {
    try (Stream<String> lines =
        client
            .send(
                createRequest("/v1/feed?after=" + after, null), HttpResponse.BodyHandlers.ofLines())
            .body()) {
      Iterator<String> events = lines.filter(line -> line.startsWith(DATA_PREFIX)).iterator();
      int remainingCount = planCount;
      while (events.hasNext()) {
        FeedEvent event =
            ResponseJson.MAPPER.readValue(
                events.next().substring(DATA_PREFIX.length()), FeedEvent.class);
        if (event.plan() != null && --remainingCount == 0) {
          return event.position();
        }
      }
      throw new IOException("the feed ended %d plans early".formatted(remainingCount));
    }
  }

  @Override
  public PlanStatus submitRoute(FlightCoordinates route) throws IOException, InterruptedException {
    return observeVerdict(
        callNode("/v1/flights", ResponseJson.formatResponse(route), FlightAnswer.class).verdict());
  }

  @Override
  public long submitFlights(List<Plan> flights, Duration maxDelay)
      throws IOException, InterruptedException {
    byte[] body =
        ResponseJson.formatResponse(
            Map.of("flights", flights.stream().map(flight -> Map.of("plan", flight)).toList()));
    return callNode(
            "/v1/flights/batch?max_delay_seconds=" + maxDelay.toSeconds(),
            body,
            FlightBatchAnswer.class)
        .results()
        .stream()
        .filter(result ->
            result.flight() instanceof FlightAnswer flight
                && observeVerdict(flight.verdict()) == PlanStatus.ADMITTED)
        .count();
  }

  @Override
  public PlanStatus shiftFlight(PlanId id, Instant asOf, long shiftSeconds)
      throws IOException, InterruptedException {
    byte[] body = PlanWriter.DEFAULT.formatAmendRequest(AmendRequest.ofShift(asOf, shiftSeconds));
    return observeVerdict(callNode("/v1/plans/" + id + "/amend", body, SubmitAnswer.class));
  }

  @Override
  public PlanStatus closeArea(Plan closure) throws IOException, InterruptedException {
    return callNode("/v1/closures", PlanWriter.DEFAULT.formatPlan(closure), PlanAnswer.class)
        .status();
  }

  @Override
  public Integer syncZones(String operator, String source, String file)
      throws IOException, InterruptedException {
    byte[] body =
        ResponseJson.formatResponse(Map.of("operator", operator, "source", source, "zones", file));
    return callNode("/v1/zones/sync", body, ZoneSyncAnswer.class).changes().size();
  }

  @Override
  public long findDelaySeconds(Plan flight, Duration maxDelay)
      throws IOException, InterruptedException {
    AlternativesAnswer answer =
        callNode(
            "/v1/plans/alternatives?max_delay_seconds=" + maxDelay.toSeconds(),
            PlanWriter.DEFAULT.formatPlan(flight),
            AlternativesAnswer.class);
    return Objects.requireNonNull(answer.delay()).delaySeconds();
  }

  @Override
  public int listActiveFlights(String operator, Window window)
      throws IOException, InterruptedException {
    String target =
        "/v1/plans?active=true&include=plan&limit=10000&operator=%s&start=%s&end=%s"
            .formatted(
                URLEncoder.encode(operator, StandardCharsets.UTF_8),
                Rfc3339.formatTime(window.startNanos()),
                Rfc3339.formatTime(window.endNanos()));
    return callNode(target, null, ListingAnswer.class).plans().size();
  }

  @Override
  public boolean confirmClearance(PlanId id) throws IOException, InterruptedException {
    return callNode("/v1/plans/" + id + "/clearance", null, ClearanceAnswer.class).cleared();
  }

  @Override
  public int listAreaHistory(AreaRequest area) throws IOException, InterruptedException {
    return callNode("/v1/inquiry?limit=10000", area.formatArea(), ListingAnswer.class)
        .plans()
        .size();
  }

  @Override
  public List<PlanId> listQuarantineQueue() throws IOException, InterruptedException {
    return callNode("/v1/quarantine?limit=10000", null, ListingAnswer.class).plans().stream()
        .map(ListedPlan::id)
        .toList();
  }

  @Override
  public PlanStatus revisePlan(PlanId id, Plan revision) throws IOException, InterruptedException {
    byte[] body = ResponseJson.formatResponse(Map.of("action", "revise", "plan", revision));
    return observeVerdict(
        callNode("/v1/plans/" + id + "/review", body, ReviewAnswer.class).revision());
  }

  @Override
  public long readAdmittedCount() throws IOException, InterruptedException {
    return callNode("/v1/state", null, StateAnswer.class).admitted();
  }

  @Override
  public String explainPlan(PlanId id) throws IOException, InterruptedException {
    return callNode("/v1/plans/" + id + "/explanation", null, JsonNode.class).path("id").asText();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private PlanStatus observeVerdict(@Nullable SubmitAnswer verdict) {
    session.advanceToken(Objects.requireNonNull(verdict).session());
    return verdict.status();
  }

  private <T> T callNode(String target, byte @Nullable [] body, Class<T> type)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        client.send(createRequest(target, body), HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() != 200) {
      throw new IOException(
          "%s answered %d: %.300s"
              .formatted(
                  target,
                  response.statusCode(),
                  new String(response.body(), StandardCharsets.UTF_8)));
    }
    return ResponseJson.parseResponse(response.body(), type);
  }

  private HttpRequest createRequest(String target, byte @Nullable [] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(config.endpoints().getFirst().resolve(target))
            .timeout(config.timeout())
            .header("Skyway-Session", session.getToken());
    if (body != null) {
      request
          .POST(HttpRequest.BodyPublishers.ofByteArray(body))
          .header("Content-Type", "application/json");
    }
    if (config.tokenSupplier() != null) {
      request.header("Authorization", "Bearer " + config.tokenSupplier().get());
    }
    return request.build();
  }
}
