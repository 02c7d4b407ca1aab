package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Timestamp;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.CompactCells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.server.grpc.PlanEncoder;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files the largest realistic plans across two shards. Each test has its own latitude. */
class LargePlanClusterTest {
  private static final Instant START = Instant.now().plusSeconds(600);
  private static final Window WINDOW =
      Window.ofSeconds(START.getEpochSecond(), START.getEpochSecond() + 3600);

  private static SecureCluster cluster;
  private static SkywayClient client;
  private static GrpcTestClient grpc;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 2);
    client = SkywayClient.connect(cluster.createConfig("authority", 0));
    grpc = new GrpcTestClient(cluster, 3, cluster.signToken("authority"));
  }

  @AfterAll
  static void checkBackupAndStopCluster(@TempDir Path directory) throws Exception {
    try {
      CommandResult backup =
          cluster.runAs("authority", "backup", "--output=" + directory.resolve("backup"));
      assertThat(backup.output()).as(backup.toString()).contains(client.readState().digest());
    } finally {
      grpc.close();
      client.close();
      cluster.nodes.stopAllNodes();
    }
  }

  @Test
  void admitsRouteOf200Kilometres() throws Exception {
    assertOneFlight(
        "route",
        "{'type':'LineString','coordinates':[[-100,30],[-97.92,30]]}",
        START,
        START.plusSeconds(13_600));
  }

  @Test
  void admitsSurveyOf90SquareKilometresForFourHours() throws Exception {
    assertOneFlight(
        "survey",
        "{'type':'Polygon','coordinates':[[[-100,31],[-99.9,31],[-99.9,31.085],[-100,31.085],[-100,31]]]}",
        START,
        START.plusSeconds(14_400));
  }

  @Test
  void sendsAndReturnsPlansOfManySmallSetsWithinRequestLimit() throws Exception {
    CellSet cells = CompactCells.expandCells(CellSet.of(Cells.H3.latLngToCell(45, -100, 5)), 9);
    long startSeconds = START.getEpochSecond() / 60 * 60;
    List<Window> windows =
        LongStream.range(0, 30)
            .mapToObj(index ->
                Window.ofSeconds(startSeconds + 600 * index, startSeconds + 600 * index + 10))
            .toList();
    List<Reservation> route =
        windows.stream().map(window -> new Reservation(cells, 1, window)).toList();
    List<Constraint> freezes =
        windows.stream().<Constraint>map(window -> new Constraint.Freeze(window, cells)).toList();
    Plan flight = new Plan("authority", "passes", 1, 0, false, route, List.of(), List.of());
    Plan closure = Plan.ofConstraints("authority", "daily", freezes);

    SubmitAnswer verdict = client.submitPlan(flight);
    assertThat(client.submitFlight(flight, Duration.ZERO).verdict().id()).isEqualTo(verdict.id());
    PlanId closureId = client.submitPlan(closure).id();

    assertThat(client.readPlan(verdict.id()).plan().reservations())
        .containsExactlyInAnyOrderElementsOf(route);
    assertThat(client.readPlan(closureId).plan().constraints())
        .containsExactlyInAnyOrderElementsOf(freezes);
    assertThat(client.readJson("/v1/plans/" + closureId, JsonNode.class).get("plan").toString())
        .hasSizeLessThan(PlanValidator.MAX_REQUEST_BYTES);
  }

  @Test
  void admitsRoundTrip() throws Exception {
    String legs =
        """
        {'type':'FeatureCollection','features':[
          {'type':'Feature','properties':{'start_time':'%s','end_time':'%s'},
           'geometry':{'type':'LineString','coordinates':[[-100,32],[-99.4,32]]}},
          {'type':'Feature','properties':{'start_time':'%s','end_time':'%s'},
           'geometry':{'type':'LineString','coordinates':[[-99.4,32],[-100,32]]}}]}
        """
            .formatted(
                START, START.plusSeconds(3600), START.plusSeconds(7200), START.plusSeconds(10_800));
    assertOneFlight("trip", legs, null, null);
  }

  @Test
  void closesAndReads48000SquareKilometres() throws Exception {
    PlanId flightId =
        client.submitPlan(SecureCluster.createFlight("authority", "inside", 40, 1, false)).id();
    String zone =
        cluster.writeFile(
            "{'type':'Polygon','coordinates':[[[-101.27,39],[-98.73,39],[-98.73,41],[-101.27,41],[-101.27,39]]]}"
                .replace('\'', '"'));
    String json = CommandResult.runCommand("import", zone, "--operator=authority").output();
    Plan closure =
        new PlanReader(AirspaceConfig.DEFAULT).parsePlan(json.getBytes(StandardCharsets.UTF_8));
    CellSet cells = PlanParts.listCells(closure);
    assertThat(cells.size()).isGreaterThan(400_000);
    SubmitAnswer answer = client.submitPlan(closure);
    assertOnePlan(closure, answer);
    assertThat(client.listActivePlans(cells, WINDOW))
        .extracting(ListedPlan::id)
        .containsExactly(flightId, answer.id());
    assertThat(client.listAreaHistory(cells, WINDOW, true))
        .extracting(ListedPlan::id)
        .containsExactly(flightId, answer.id());
    SkywayProto.Area.Builder area =
        SkywayProto.Area.newBuilder()
            .addAllCells(
                PlanEncoder.encodePlan(closure).getConstraints(0).getFreeze().getCellsList())
            .setWindow(
                PlanEncoder.encodePlan(client.readPlan(flightId).plan())
                    .getReservations(0)
                    .getWindow());
    assertThat(
            grpc.stub
                .listAreaHistory(
                    SkywayProto.InquiryRequest.newBuilder()
                        .setArea(area)
                        .setSession(answer.session())
                        .build())
                .getPlansCount())
        .isEqualTo(2);
    assertThat(
            client
                .submitPlan(SecureCluster.createFlight("authority", "late", 40.9, 1, false))
                .conflict()
                .core())
        .containsExactly(answer.id());
    assertThatThrownBy(() -> client.readOccupancy(cells, WINDOW))
        .hasMessageContaining("limit of 10000");
  }

  @ParameterizedTest
  @CsvSource({
    "reservations, 0, 60, limit of 10000 distinct cells",
    "reservations, 5, 86400, limit of 1000000 (cell",
    "constraints, 0, 60, limit of 10000 index entries"
  })
  void namesTheLimitThatAParentExceeds(String field, int resolution, int seconds, String message) {
    String json =
        "{'operator':'authority','reference':'r','%s':[{%s,'cells':['%s'],'start':'%s','end':'%s'}]}"
            .formatted(
                field,
                field.equals("constraints") ? "'type':'freeze'" : "'layers':[0]",
                Cells.H3.latLngToCellAddress(45, -100, resolution),
                START,
                START.plusSeconds(seconds));
    assertThatThrownBy(() ->
            postJson(
                "/v1/plans",
                json.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
                SubmitAnswer.class))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContaining(message);
  }

  private static void assertOneFlight(String reference, String geometry, Instant start, Instant end)
      throws Exception {
    Plan header = new Plan("authority", reference, 4, 60, false, List.of(), List.of(), List.of());
    String coordinates = geometry.replace('\'', '"');
    FlightAnswer answer =
        postJson(
            "/v1/flights",
            ResponseJson.formatResponse(
                new FlightCoordinates(
                    header,
                    ResponseJson.MAPPER.readTree(coordinates),
                    start,
                    end,
                    90.0,
                    20.0,
                    null)),
            FlightAnswer.class);
    assertThat(PlanSize.countTriples(answer.plan().reservations(), client.getAirspace()))
        .isGreaterThan(10_000);
    SkywayProto.FlightRequest.Builder request =
        SkywayProto.FlightRequest.newBuilder()
            .setPlan(PlanEncoder.encodePlan(header))
            .setCoordinates(coordinates)
            .setAltitudeM(90)
            .setSpeedMps(20);
    if (start != null) {
      request.setStart(encodeTime(start)).setEnd(encodeTime(end));
    }
    assertThat(grpc.stub.submitFlight(request.build()).getVerdict().getPosition())
        .isEqualTo(answer.verdict().position());
    assertOnePlan(answer.plan(), answer.verdict());
    assertThat(
            client
                .readJson("/v1/plans/" + answer.verdict().id() + "/certificate", JsonNode.class)
                .findValue("worst_case_units")
                .asInt())
        .isEqualTo(4);
    Plan conflictingPlan = answer.plan().withReference("rival");
    SubmitAnswer exclusion = client.submitPlan(conflictingPlan);
    assertThat(exclusion.conflict().core()).containsExactly(answer.verdict().id());
    assertThat(
            client
                .readJson("/v1/plans/" + exclusion.id() + "/explanation", JsonNode.class)
                .path("summary")
                .asText())
        .contains("8 units");
    assertThat(client.findAlternatives(conflictingPlan, Duration.ofMinutes(5)).delay()).isNull();
  }

  private static void assertOnePlan(Plan plan, SubmitAnswer answer) {
    assertThat(answer.status()).isEqualTo(PlanStatus.ADMITTED);
    assertThat(client.submitPlan(plan).position()).isEqualTo(answer.position());
    assertThat(
            IntStream.of(Zones.listCellZones(PlanParts.listCells(plan)))
                .map(cluster.cluster.getShardMap()::getShard)
                .distinct())
        .hasSize(2);
    assertThat(
            grpc.stub
                .submitPlan(
                    SkywayProto.SubmitRequest.newBuilder()
                        .setPlan(PlanEncoder.encodePlan(plan))
                        .build())
                .getPosition())
        .isEqualTo(answer.position());
    assertThat(client.findPlansWithContent("authority", plan.reference()))
        .extracting(listed -> client.computePlanId(listed.plan()))
        .containsExactly(answer.id());
    for (String read : List.of("explanation", "order")) {
      assertThat(
              client
                  .readJson("/v1/plans/" + answer.id() + "/" + read, JsonNode.class)
                  .findValuesAsText("position"))
          .contains(answer.position());
    }
  }

  private static Timestamp encodeTime(Instant time) {
    return Timestamp.newBuilder()
        .setSeconds(time.getEpochSecond())
        .setNanos(time.getNano())
        .build();
  }

  private static <T> T postJson(String path, byte[] body, Class<T> type) {
    return client.callNode(cluster.cluster.getTopology().nodes().getFirst(), path, body, type);
  }
}
