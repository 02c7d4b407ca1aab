package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Timestamp;
import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.Review;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.ClusterTls;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.grpc.PlanEncoder;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The operator's and the authority's calls, on a secure cluster of two shards. Each test has its
 * own latitude.
 */
@Timeout(180)
class DailyWorkClusterTest {
  private static final Airspace AIRSPACE =
      AirspaceJson.parseAirspace(
          """
          {"max_linked_corridors": 2, "corridor_networks": [{"name": "net", "corridors": [
            {"name": "a", "cells": []}, {"name": "b", "cells": []}, {"name": "c", "cells": []}]}]}
          """
              .getBytes(StandardCharsets.UTF_8));

  private static final long START_SECONDS = (Instant.now().getEpochSecond() / 60 + 60) * 60;

  @TempDir static Path directory;
  private static SecureCluster cluster;
  private static HttpClient http;
  private final AtomicInteger requestCount = new AtomicInteger();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SecureCluster(directory, 2, AIRSPACE);
    http =
        HttpClient.newBuilder().sslContext(ClusterTls.createClientContext(cluster.cluster)).build();
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.nodes.stopAllNodes();
    http.shutdownNow();
  }

  @Test
  void filesRouteByCoordinatesOverHttpAndGrpc() throws Exception {
    Instant start = Instant.now().plusSeconds(600).truncatedTo(ChronoUnit.SECONDS);
    String route = "{\"type\": \"LineString\", \"coordinates\": [[-100, 20], [-100.01, 20.01]]}";
    Map<String, Object> request =
        new HashMap<>(
            Map.of(
                "plan",
                Map.of("operator", "pilot", "reference", "route"),
                "coordinates",
                ResponseJson.MAPPER.readTree(route),
                "start",
                start,
                "altitude_m",
                70,
                "speed_mps",
                15));

    FlightAnswer answer = callApi("pilot", "/v1/flights", request, FlightAnswer.class);

    assertThat(answer.verdict().active()).isTrue();
    assertThat(
            PlanParts.listCells(answer.plan()).contains(Cells.H3.latLngToCell(20.005, -100.005, 9)))
        .isTrue();
    assertThat(
            submitPlan(callApi("pilot", "/v1/flights/convert", request, FlightAnswer.class).plan())
                .id())
        .isEqualTo(answer.verdict().id());
    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 1, cluster.signToken("pilot"))) {
      assertThat(
              grpc.stub
                  .submitFlight(
                      SkywayProto.FlightRequest.newBuilder()
                          .setPlan(
                              SkywayProto.Plan.newBuilder()
                                  .setOperator("pilot")
                                  .setReference("route"))
                          .setCoordinates(route)
                          .setStart(Timestamp.newBuilder().setSeconds(start.getEpochSecond()))
                          .setAltitudeM(70)
                          .setSpeedMps(15)
                          .build())
                  .getVerdict()
                  .getId())
          .isEqualTo(answer.verdict().id().toString());
    }
    request.put("speed_mps", -1);
    assertThat(sendRequest("pilot", "/v1/flights", request).body())
        .contains("invalid_request", "speed_mps is -1");
  }

  @Test
  void offersEarliestDelayAndNearestLayer() throws Exception {
    Plan blocker = createFlight("bolt", "blocker", 21, 4, false);
    submitPlan(blocker);
    Plan flight =
        createFlight("acme", "late", 21, 1, false)
            .withEffects(blocker.reservations(), List.of(), List.of());
    Window window = blocker.findFlightWindow();

    AlternativesAnswer answer =
        callApi(
            "acme", "/v1/plans/alternatives?consistency=latest", flight, AlternativesAnswer.class);

    assertThat(answer.delay().delaySeconds())
        .isEqualTo(60 * (AIRSPACE.getEndSlot(window) - AIRSPACE.getStartSlot(window)));
    assertThat(answer.layer().layerOffset()).isOne();
    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 1, cluster.signToken("acme"))) {
      SkywayProto.AlternativesResponse brief =
          grpc.stub.findAlternatives(
              SkywayProto.AlternativesRequest.newBuilder()
                  .setPlan(PlanEncoder.encodePlan(flight))
                  .setMaxDelaySeconds(120)
                  .setConsistency(SkywayProto.Consistency.CONSISTENCY_LATEST)
                  .build());
      assertThat(brief.hasDelay()).isFalse();
      assertThat(brief.getLayer().getLayerOffset()).isOne();
    }
    assertThat(submitPlan(answer.delay().plan()).active()).isTrue();
    assertThat(submitPlan(answer.layer().plan()).active()).isTrue();
  }

  @Test
  void alternativeSkipsCancelledPlanAndSpansBatches() throws Exception {
    Plan flight = createSlotFlight("acme", "a", 25, 1);
    submitPlan(createSlotFlight("bolt", "blocker", 25, 40));
    String target = "/v1/plans/alternatives?consistency=latest&max_delay_seconds=3600";
    AlternativesAnswer.Alternative first =
        callApi("acme", target, flight, AlternativesAnswer.class).delay();
    cancelPlan("acme", submitPlan(first.plan()).id());

    assertThat(first.delaySeconds()).isEqualTo(40 * 60);
    assertThat(callApi("acme", target, flight, AlternativesAnswer.class).delay().delaySeconds())
        .isEqualTo(41 * 60);
  }

  @Test
  void repeatedDelayedFilingKeepsItsOutcomeAfterAirspaceIsFreed() throws Exception {
    SubmitAnswer blocker = submitPlan(createSlotFlight("bolt", "blocker", 26, 20));
    Plan flight = createSlotFlight("acme", "long delay", 26, 1);
    Plan urgent = createSlotFlight("acme", "short delay", 26, 1);
    FlightAnswer admitted = submitDelayed(flight, 1800);
    FlightAnswer excluded = submitDelayed(urgent, 300);
    cancelPlan("bolt", blocker.id());

    assertThat(admitted.verdict().active()).isTrue();
    assertThat(admitted.plan().findFlightWindow().getStartSeconds())
        .isEqualTo(START_SECONDS + 20 * 60);
    assertThat(submitDelayed(urgent, 300).verdict())
        .extracting(SubmitAnswer::id, SubmitAnswer::status)
        .containsExactly(excluded.verdict().id(), PlanStatus.EXCLUDED);
    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 1, cluster.signToken("acme"))) {
      assertThat(
              grpc.stub
                  .submitFlight(
                      SkywayProto.FlightRequest.newBuilder()
                          .setPlan(PlanEncoder.encodePlan(flight))
                          .setMaxDelaySeconds(1800)
                          .build())
                  .getVerdict()
                  .getId())
          .isEqualTo(admitted.verdict().id().toString());
    }
  }

  @Test
  void refusesInvalidDelayedFiling() throws Exception {
    Plan flight = createSlotFlight("acme", "a", 27, 1);
    Plan amendment =
        flight.withEffects(flight.reservations(), List.of(), List.of(submitPlan(flight).id()));
    String target = "/v1/flights?max_delay_seconds=";

    assertThat(sendRequest("bolt", target + 60, Map.of("plan", flight)).statusCode())
        .isEqualTo(403);
    assertThat(sendRequest("acme", target + 7201, Map.of("plan", flight)).body())
        .contains("max_delay_seconds is 7201");
    assertThat(sendRequest("acme", target + 60, Map.of("plan", amendment)).body())
        .contains("without replaces");
  }

  /** Two copies of each request race on different nodes, while earlier slots become free. */
  @Test
  void concurrentCopiesOfDelayedFilingsLeaveOneFlightEach() throws Exception {
    PlanId blocker = submitPlan(createSlotFlight("bolt", "blocker", 28, 10)).id();
    List<Callable<FlightAnswer>> calls =
        IntStream.range(0, 24)
            .<Callable<FlightAnswer>>mapToObj(index ->
                () -> submitDelayed(createSlotFlight("racer", "flight " + index / 2, 28, 1), 3600))
            .toList();
    List<PlanId> ids = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<FlightAnswer>> answers = calls.stream().map(executor::submit).toList();
      cancelPlan("bolt", blocker);
      for (Future<FlightAnswer> answer : answers) {
        ids.add(answer.get().verdict().id());
      }
    }

    assertThat(ids.stream().gather(Gatherers.windowFixed(2)))
        .allMatch(pair -> pair.getFirst().equals(pair.getLast()));
    String target =
        "/v1/plans?consistency=latest&active=true&start=%s&end=%s"
            .formatted(Instant.now(), Instant.now().plusSeconds(86_400));
    assertThat(listIds("racer", target, null)).hasSize(12).hasSameElementsAs(ids);
  }

  @Test
  void clearsOnlyTheCurrentFlightOutsideClosures() throws Exception {
    Plan flight = createFlight("fleet", "first", 22, 1, false);
    PlanId first = submitPlan(flight).id();
    assertThat(confirmFlight(first).denial()).isEqualTo(ClearanceAnswer.Denial.TOO_EARLY);
    PlanId second =
        submitPlan(flight.withEffects(flight.reservations(), List.of(), List.of(first))).id();
    SubmitAnswer third =
        submitPlan(flight.withEffects(flight.reservations(), List.of(), List.of(second)));

    assertThat(confirmFlight(first))
        .extracting(ClearanceAnswer::cleared, ClearanceAnswer::current)
        .containsExactly(false, third.id());
    assertThat(submitPlan(flight.withEffects(List.of(), List.of(), List.of(first))).current())
        .isEqualTo(third.id());
    String byDate = "/v1/plans?consistency=latest&active=true&start=%s&end=%s";
    assertThat(
            listIds(
                "fleet", byDate.formatted(Instant.now(), Instant.now().plusSeconds(3600)), null))
        .containsExactly(third.id());
    assertThat(
            listIds(
                "fleet",
                byDate.formatted(Instant.now().plusSeconds(3600), Instant.now().plusSeconds(7200)),
                null))
        .isEmpty();

    Reservation area = flight.reservations().getFirst();
    CellSet disk =
        CellSet.of(
            Cells.H3.gridDisk(area.cells().getCell(0), 40).stream()
                .mapToLong(Long::longValue)
                .toArray());
    PlanId freeze =
        submitPlan(
                createConstraintPlan(
                    "fire",
                    new Constraint.Freeze(
                        new Constraint.Terms(
                            Window.createOpenEnded(area.window().startNanos()), null, "wildfire"),
                        disk,
                        Constraint.Freeze.ALL_LAYERS)))
            .id();

    assertThat(confirmFlight(third.id()).closed())
        .extracting(ClosedArea::reason)
        .containsExactly("wildfire");
    assertThat(
            callApi(
                "bolt",
                "/v1/occupancy?consistency=latest",
                new AreaRequest(disk, area.window()),
                OccupancyAnswer.class))
        .matches(answer ->
            !answer.entries().isEmpty()
                && answer.closed().getFirst().cells().size() == disk.size());
    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 5, cluster.signToken("fleet"))) {
      assertThat(
              grpc.stub
                  .getClearance(
                      SkywayProto.ClearanceRequest.newBuilder()
                          .setId(third.id().toString())
                          .build())
                  .getDenial())
          .isEqualTo("closed");
      Iterator<SkywayProto.FeedEvent> feed =
          grpc.stub.watchFeed(
              SkywayProto.FeedRequest.newBuilder().setAfter(third.position()).build());
      SkywayProto.FeedEvent event =
          Stream.generate(feed::next)
              .filter(next -> next.getType() == SkywayProto.FeedEvent.Type.TYPE_CLOSURE)
              .findFirst()
              .orElseThrow();
      assertThat(event.getPlan().getVerdict().getId()).isEqualTo(freeze.toString());
      assertThat(event.getCoveredList()).containsExactly(third.id().toString());
    }
  }

  @Test
  void answersWhoHeldAnAreaAndWhoWithdrewWhat() throws Exception {
    Plan flight = createFlight("kept", "a", 23, 1, false);
    PlanId kept = submitPlan(flight).id();
    PlanId withdrawn = submitPlan(createFlight("withdrawn", "a", 23, 1, false)).id();
    PlanId withdrawal =
        submitPlan(Plan.ofCancellation("authority", "inquiry", List.of(withdrawn))).id();
    AreaRequest area =
        new AreaRequest(
            PlanParts.listCells(flight),
            Window.ofSeconds(
                Instant.now().getEpochSecond() - 86_400, Instant.now().getEpochSecond() + 3600));

    List<ListedPlan> plans =
        callApi("authority", "/v1/inquiry?consistency=latest", area, ListingAnswer.class).plans();

    assertThat(plans).extracting(ListedPlan::id).containsExactly(kept, withdrawn);
    Instant time = plans.getLast().replacedAt();
    assertThat(time).isAfter(plans.getLast().filedAt());
    assertThat(
            listIds(
                "authority",
                "/v1/plans?consistency=latest&operator=authority&filed_from=%s&filed_to=%s"
                    .formatted(time, time.plusNanos(1000)),
                null))
        .containsExactly(withdrawal);
    assertThat(listIds("authority", "/v1/inquiry?held=true&consistency=latest", area))
        .containsExactly(kept);
    assertThat(listIds("withdrawn", "/v1/inquiry?consistency=latest", area))
        .containsExactly(withdrawn);
  }

  @Test
  void emptiesQuarantineQueueWithOneReviewForEachEntry() throws Exception {
    Window window = createFlight("authority", "a", 24, 1, false).findFlightWindow();
    Constraint wide = new Constraint.CorridorConstraint(window, true, List.of("a", "b", "c"), 1);
    PlanId dismissed = submitPlan(createConstraintPlan("first", wide)).id();
    PlanId revised = submitPlan(createConstraintPlan("second", wide)).id();
    Map<String, Object> dismissal = Map.of("action", "dismiss");
    Map<String, Object> revision =
        Map.of(
            "action",
            "revise",
            "plan",
            createConstraintPlan(
                "narrow", new Constraint.CorridorConstraint(window, true, List.of("a", "b"), 1)));
    String reviewer =
        new TokenSigner(cluster.cluster.getSecurityFiles().getTokenSigningKey())
            .signToken("reviewer", Set.of(Scope.AUTHORITY), Instant.now().plusSeconds(600));

    assertThat(sendRequest("acme", "/v1/plans/" + dismissed + "/review", dismissal).statusCode())
        .isEqualTo(403);
    assertThat(
            sendRequest(
                    "authority",
                    "/v1/plans/" + revised + "/review",
                    Map.of("action", "revise", "plan", createConstraintPlan("wide", wide)))
                .body())
        .contains("would be quarantined");
    assertThat(listIds("authority", "/v1/quarantine?consistency=latest", null))
        .containsExactly(dismissed, revised);

    Review review =
        callApi("authority", "/v1/plans/" + dismissed + "/review", dismissal, ReviewAnswer.class)
            .review();
    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 2, reviewer)) {
      assertThat(
              grpc.stub
                  .reviewPlan(
                      SkywayProto.ReviewRequest.newBuilder()
                          .setId(revised.toString())
                          .setAction("revise")
                          .setPlan(PlanEncoder.encodePlan((Plan) revision.get("plan")))
                          .build())
                  .getRevision()
                  .getActive())
          .isTrue();
    }

    assertThat(listIds("authority", "/v1/quarantine?consistency=latest", null)).isEmpty();
    assertThat(
            callApi(
                    "authority",
                    "/v1/plans/" + dismissed + "/review",
                    dismissal,
                    ReviewAnswer.class)
                .review())
        .isEqualTo(review);
    assertThat(sendRequest("authority", "/v1/plans/" + dismissed + "/review", revision).body())
        .contains("already dismissed");
    PlanAnswer entry =
        callApi(
            "authority", "/v1/plans/" + revised + "?consistency=latest", null, PlanAnswer.class);
    assertThat(entry.status()).isEqualTo(PlanStatus.QUARANTINED);
    assertThat(entry.review().reviewer()).isEqualTo("reviewer");
    assertThat(
            callApi(
                    "authority",
                    "/v1/plans/" + entry.review().revision() + "?consistency=latest",
                    null,
                    PlanAnswer.class)
                .plan()
                .operator())
        .isEqualTo("authority");

    assertThat(
            cluster.runAs("authority", "cancel", entry.review().revision().toString()).exitCode())
        .isZero();
    var repetition =
        cluster.runWithToken(
            reviewer,
            "quarantine",
            revised.toString(),
            "--revise=" + cluster.writePlans((Plan) revision.get("plan")));
    assertThat(repetition.exitCode()).as("%s", repetition).isEqualTo(3);
    assertThat(repetition.output()).contains("replaced");
  }

  /** Returns a flight that fills one cell and layer from {@link #START_SECONDS}. */
  private static Plan createSlotFlight(
      String operator, String reference, double latitude, int slotCount) {
    Reservation reservation =
        new Reservation(
            CellSet.of(Cells.H3.latLngToCell(latitude, -100, 9)),
            1,
            Window.ofSeconds(START_SECONDS, START_SECONDS + 60L * slotCount));
    return new Plan(operator, reference, 4, 50, false, List.of(reservation), List.of(), List.of());
  }

  private FlightAnswer submitDelayed(Plan flight, int maxDelaySeconds) throws Exception {
    return callApi(
        flight.operator(),
        "/v1/flights?max_delay_seconds=" + maxDelaySeconds,
        Map.of("plan", flight),
        FlightAnswer.class);
  }

  private void cancelPlan(String operator, PlanId id) throws Exception {
    submitPlan(Plan.ofCancellation(operator, "cancellation", List.of(id)));
  }

  private static Plan createConstraintPlan(String reference, Constraint constraint) {
    return new Plan(
        "authority",
        reference,
        1,
        Noise.UNSTATED,
        false,
        List.of(),
        List.of(constraint),
        List.of());
  }

  private ClearanceAnswer confirmFlight(PlanId id) throws Exception {
    return callApi("fleet", "/v1/plans/" + id + "/clearance", null, ClearanceAnswer.class);
  }

  private SubmitAnswer submitPlan(Plan plan) throws Exception {
    return callApi(plan.operator(), "/v1/plans", plan, SubmitAnswer.class);
  }

  private List<PlanId> listIds(String operator, String target, Object body) throws Exception {
    return callApi(operator, target, body, ListingAnswer.class).plans().stream()
        .map(ListedPlan::id)
        .toList();
  }

  private <T> T callApi(String operator, String target, Object body, Class<T> type)
      throws Exception {
    HttpResponse<String> response = sendRequest(operator, target, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return ResponseJson.MAPPER.readValue(response.body(), type);
  }

  /** Sends to the next node, without a session. A null {@code body} makes a GET request. */
  private HttpResponse<String> sendRequest(String operator, String target, Object body)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                cluster.getEndpoint(requestCount.getAndIncrement() % 6).resolve(target))
            .header("Authorization", "Bearer " + cluster.signToken(operator));
    if (body != null) {
      request.POST(
          HttpRequest.BodyPublishers.ofByteArray(
              body instanceof AreaRequest area
                  ? area.formatArea()
                  : ResponseJson.formatResponse(body)));
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
