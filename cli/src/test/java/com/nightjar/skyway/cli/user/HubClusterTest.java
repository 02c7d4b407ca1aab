package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many orders leave one hub. Each fills a cell for one slot, so each needs its own delay. */
class HubClusterTest extends AbstractFlightClusterTest {
  private static final Duration MAX_DELAY = Duration.ofHours(2);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ordersTakeSuccessiveSlotsWithOneExclusionEach(boolean isBatch) {
    List<Plan> orders = createOrders(isBatch ? 20 : 21, 60);
    SkywayClient client = clients.getClient(orders.getFirst().operator());
    long excludedCount = client.readState().excluded();

    List<CompletableFuture<FlightAnswer>> answers =
        isBatch
            ? client.submitFlights(orders, MAX_DELAY)
            : orders.stream()
                .map(order -> client.callAsync(() -> client.submitFlight(order, MAX_DELAY)))
                .toList();

    assertThat(answers)
        .map(answer -> answer.join().delaySeconds() / 60)
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 60).boxed().toList());
    assertThat(answers).allMatch(answer -> answer.join().verdict().active());
    assertThat(client.readState().excluded() - excludedCount).isEqualTo(59);
  }

  @Test
  void regroupedCopiesAtEveryNodeBookEachOrderOnce() throws IOException {
    List<Plan> orders = createOrders(22, 40);
    String operator = orders.getFirst().operator();
    List<CompletableFuture<List<FlightAnswer>>> runs = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      List<Plan> shuffled = new ArrayList<>(orders);
      Collections.shuffle(shuffled, new Random(node));
      ClientConfig config = cluster.createConfig(operator, node);
      int batchSize = 40 >> node;
      runs.add(
          authority.callAsync(() -> {
            try (SkywayClient client = SkywayClient.connect(config)) {
              return shuffled.stream()
                  .gather(Gatherers.windowFixed(batchSize))
                  .flatMap(batch -> client.submitFlights(batch, MAX_DELAY).stream())
                  .map(CompletableFuture::join)
                  .toList();
            }
          }));
    }

    Set<PlanId> answeredIds =
        runs.stream()
            .flatMap(run -> run.join().stream())
            .map(answer -> answer.verdict().id())
            .collect(Collectors.toSet());

    assertThat(authority.listUnreplacedPlans(operator, null).plans())
        .hasSameSizeAs(orders)
        .extracting(ListedPlan::id)
        .containsExactlyInAnyOrderElementsOf(answeredIds);
  }

  @Test
  void ordersWaitForFreezeAndObeyCapOnEmptyCell() {
    List<Plan> orders = createOrders(23, 6).stream().map(HubClusterTest::withOneUnit).toList();
    Reservation hub = orders.getFirst().reservations().getFirst();
    long startSeconds = hub.window().getStartSeconds();
    List<Constraint> constraints =
        List.of(
            new Constraint.Freeze(Window.ofSeconds(startSeconds, startSeconds + 3000), hub.cells()),
            new Constraint.CapacityCap(
                Window.ofSeconds(startSeconds, startSeconds + 9000), hub.cells(), 1, 2));
    clients.submitPlan(orders.getFirst().withEffects(List.of(), constraints, List.of()));

    assertThat(clients.getClient(orders.getFirst().operator()).submitFlights(orders, MAX_DELAY))
        .allMatch(answer -> answer.join().verdict().active())
        .map(answer -> answer.join().delaySeconds() / 60)
        .containsExactlyInAnyOrder(50L, 50L, 51L, 51L, 52L, 52L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?max_delay_seconds=0"})
  void invalidOrderFailsAlone(String query) {
    List<Plan> orders = createOrders(query.isEmpty() ? 24 : 25, 1);
    List<Object> flights =
        List.of(
            Map.of("plan", Map.of("operator", 7)),
            Map.of("plan", orders.getFirst()),
            Map.of("plan", createRoute(26, 1800, 1)));

    JsonNode results = postBatch(orders.getFirst().operator(), query, flights).path("results");

    assertThat(results.at("/0/error/code").asText()).isEqualTo("invalid_request");
    assertThat(results.at("/1/verdict/status").asText()).isEqualTo("admitted");
    assertThat(results.at("/2/error/code").asText()).isEqualTo("forbidden");
  }

  @Test
  void batchBeyondItsLimitsSavesNothing() {
    List<Plan> orders = createOrders(27, 257);
    String operator = orders.getFirst().operator();
    Map<String, Object> parents =
        Map.of(
            "cells", List.of(Cells.formatCell(Cells.H3.latLngToCell(27, -100, 5))),
            "layers", List.of(0),
            "start", Instant.now(),
            "end", Instant.now().plusSeconds(600));
    Map<String, Stream<?>> plansByMessage =
        Map.of(
            "flights is empty", Stream.of(),
            "limit of 256", orders.stream(),
            "flights[2] repeats the reference", Stream.of(0, 1, 0).map(orders::get),
            "limit of 200000 cells",
                IntStream.range(0, 100)
                    .mapToObj(index ->
                        Map.of(
                            "operator",
                            operator,
                            "reference",
                            "survey-" + index,
                            "reservations",
                            List.of(parents))));

    plansByMessage.forEach((message, plans) ->
        assertThatThrownBy(
                () -> postBatch(operator, "", plans.map(plan -> Map.of("plan", plan)).toList()))
            .hasMessageContaining(message));
    assertThat(authority.listUnreplacedPlans(operator, null).plans()).isEmpty();
  }

  @Test
  void grpcBatchTakesRatesOfClimbAndDescent() throws IOException {
    SkywayProto.FlightBatchRequest.Builder batch =
        SkywayProto.FlightBatchRequest.newBuilder().setMaxDelaySeconds(600);
    for (double rate : List.of(1.0, 5.0, 0.0)) {
      SkywayProto.FlightRequest.Builder flight =
          batch
              .addFlightsBuilder()
              .setCoordinates(
                  "{\"type\": \"LineString\", \"coordinates\": [[-100, 28], [-100, 28.01]]}")
              .setAltitudeM(100)
              .setSpeedMps(20)
              .setClimbMps(rate)
              .setDescentMps(rate);
      flight.getPlanBuilder().setOperator("acme").setReference("rate " + rate);
      flight.getStartBuilder().setSeconds(Instant.now().getEpochSecond() / 60 * 60 + 1810);
    }

    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 1, cluster.signToken("acme"))) {
      List<SkywayProto.FlightResult> results =
          grpc.stub.submitFlights(batch.build()).getResultsList();

      // The route takes 56 s, and the climb and descent 200 s or 40 s.
      assertThat(results.subList(0, 2))
          .map(result -> PlanId.parseResponseId(result.getFlight().getVerdict().getId()))
          .map(id -> PlanSize.countSlots(authority.readPlan(id).plan().findFlightWindow(), 60))
          .containsExactly(5L, 2L);
      assertThat(results.getLast().getError().getMessage()).contains("climb_mps is 0");
    }
  }

  @Test
  void commandFilesBatchesAndReportsEachOrder() throws IOException {
    List<Plan> orders = createOrders(29, 5);

    CommandResult result =
        cluster.runAs(
            orders.getFirst().operator(),
            "submit",
            "--json",
            "--max-delay-s=180",
            "--concurrency=4",
            cluster.writePlans(orders.toArray(Plan[]::new)));

    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(result.parseLines())
        .map(line -> line.path("reference").asText() + " " + line.path("status").asText())
        .containsExactly("0 admitted", "1 admitted", "2 admitted", "3 admitted", "4 excluded");
  }

  private JsonNode postBatch(String operator, String query, List<?> flights) {
    return clients
        .getClient(operator)
        .callNode(
            cluster.cluster.getTopology().nodes().getFirst(),
            "/v1/flights/batch" + query,
            ResponseJson.formatResponse(Map.of("flights", flights)),
            JsonNode.class);
  }

  private static List<Plan> createOrders(int latitude, int orderCount) {
    Plan route = createRoute(latitude, 1800, 1);
    return IntStream.range(0, orderCount)
        .mapToObj(index -> route.withReference(Integer.toString(index)))
        .toList();
  }

  private static Plan withOneUnit(Plan order) {
    return new Plan(
        order.operator(),
        order.reference(),
        1,
        60,
        false,
        order.reservations(),
        List.of(),
        List.of());
  }
}
