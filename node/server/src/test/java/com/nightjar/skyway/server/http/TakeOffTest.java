package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClearanceAnswer.Denial;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.TimeAgreement;
import java.net.http.HttpClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the answers say about a flight's take-off, at chosen service times. */
@Timeout(60)
class TakeOffTest {
  private static final Plan FLIGHT = TestServer.createFlight("acme", "a", 4);
  private static final long START_SECONDS = TestServer.WINDOW.getStartSeconds();

  private TestServer server;
  private TestClient client;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startInsecure();
    client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"-600, TOO_EARLY", "-30, TOO_EARLY", "-29,", "59,", "60, ENDED"})
  void clearsOnlyAfterValidFrom(long offsetSeconds, @Nullable Denial expectedDenial)
      throws Exception {
    PlanId id = client.submitPlan(FLIGHT).id();
    server.getReplica().setServiceSeconds(START_SECONDS + offsetSeconds);

    ClearanceAnswer answer = readClearance(id);

    assertThat(answer.denial()).isEqualTo(expectedDenial);
    assertThat(answer.cleared()).isEqualTo(expectedDenial == null);
    assertThat(answer.validFrom()).isEqualTo(Instant.ofEpochSecond(START_SECONDS - 30));
  }

  @ParameterizedTest
  @CsvSource({"5,", "6, ENDED"})
  void clearanceEndsWithTheFlightAndNotWithItsSlot(
      long offsetSeconds, @Nullable Denial expectedDenial) throws Exception {
    Window window = Window.ofSeconds(START_SECONDS, START_SECONDS + 6);
    Reservation leg = new Reservation(createLeg(0).cells(), 1, window);
    PlanId id = client.submitPlan(FLIGHT.withEffects(List.of(leg), List.of(), List.of())).id();
    server.getReplica().setServiceSeconds(START_SECONDS + offsetSeconds);

    assertThat(readClearance(id).denial()).isEqualTo(expectedDenial);
  }

  @Test
  void clearsNothingUntilPositionsCoverTheDeadline() throws Exception {
    PlanId id = client.submitPlan(FLIGHT).id();
    server.getReplica().setServiceSeconds(START_SECONDS - 20);
    server.getReplica().setPositionLagSeconds(10);

    client.sendGet("/v1/plans/" + id + "/clearance").assertError(503, "a withdrawal");
  }

  /** The second leg begins at 600 s. */
  @ParameterizedTest
  @CsvSource({
    "59, -30,",
    "60, 570, TOO_EARLY",
    "570, 570, TOO_EARLY",
    "571, 570,",
    "660, 570, ENDED"
  })
  void statesValidFromOfTheNextLegDuringAStop(
      long offsetSeconds, long validFromSeconds, @Nullable Denial expectedDenial) throws Exception {
    List<Reservation> legs = List.of(createLeg(0), createLeg(1));
    PlanId id = client.submitPlan(FLIGHT.withEffects(legs, List.of(), List.of())).id();
    server.getReplica().setServiceSeconds(START_SECONDS + offsetSeconds);

    ClearanceAnswer answer = readClearance(id);

    assertThat(answer.denial()).isEqualTo(expectedDenial);
    assertThat(answer.validFrom())
        .isEqualTo(Instant.ofEpochSecond(START_SECONDS + validFromSeconds));
  }

  @Test
  void clearsNoLaterLegUntilPositionsCoverItsDeadline() throws Exception {
    List<Reservation> legs = List.of(createLeg(0), createLeg(1));
    PlanId id = client.submitPlan(FLIGHT.withEffects(legs, List.of(), List.of())).id();
    server.getReplica().setServiceSeconds(START_SECONDS + 580);
    assertThat(readClearance(id).cleared()).isTrue();
    server.getReplica().setPositionLagSeconds(10);

    client.sendGet("/v1/plans/" + id + "/clearance").assertError(503, "shift");
  }

  @ParameterizedTest
  @CsvSource({"-600, DISPUTED_AS_EARLY", "0, DISPUTED_AS_EARLY", "0, DISPUTED", "60, DISPUTED"})
  void judgesNoTakeOffByDisputedTime(long offsetSeconds, TimeAgreement agreement) throws Exception {
    PlanId id = client.submitPlan(FLIGHT).id();
    server.getReplica().setServiceSeconds(START_SECONDS + offsetSeconds);
    server.getReplica().setTimeAgreement(agreement);

    client.sendGet("/v1/plans/" + id + "/clearance").assertError(503, "clocks disagree");
    server.getReplica().savePlan(TestServer.createCancellation("acme", id));
    assertThat(readClearance(id).denial()).isEqualTo(Denial.REPLACED);
  }

  @Test
  void deniesStoredPartOfSplitFlight() throws Exception {
    PlanId id = PlanCodec.encodePlan(FLIGHT, TestServer.AIRSPACE).id();
    server
        .getReplica()
        .savePlan(
            FLIGHT.withAnnotations(
                PlanAnnotations.NONE.withFlightParts(List.of(id, new PlanId(1, 2, 3)))));
    server.getReplica().setServiceSeconds(START_SECONDS);

    assertThat(readClearance(id).denial()).isEqualTo(Denial.UNMERGED_PART);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void closureOverAnyLegDeniesClearanceDespiteEqualReferences(int legIndex) throws Exception {
    List<Reservation> legs = IntStream.range(0, 3).mapToObj(TakeOffTest::createLeg).toList();
    for (int index = 0; index < 256; index++) {
      server
          .getReplica()
          .savePlan(FLIGHT.withEffects(List.of(createLeg(3 + index)), List.of(), List.of()));
    }
    PlanId id = client.submitPlan(FLIGHT.withEffects(legs, List.of(), List.of())).id();
    PlanId freezeId = submitFreeze(legs.get(legIndex));

    for (long offsetSeconds : List.of(-600L, 0L)) {
      server.getReplica().setServiceSeconds(START_SECONDS + offsetSeconds);
      ClearanceAnswer answer = readClearance(id);
      assertThat(answer.denial()).isEqualTo(Denial.CLOSED);
      assertThat(answer.closed()).extracting(ClosedArea::plan).containsExactly(freezeId);
    }
  }

  @Test
  void tellsEmergencyWhichClosuresItCrosses() throws Exception {
    PlanId freezeId = submitFreeze(FLIGHT.reservations().getFirst());
    submitFreeze(createLeg(0));
    Plan emergency =
        new Plan("medic", "a", 1, 60, true, FLIGHT.reservations(), List.of(), List.of());
    server.getReplica().setServiceSeconds(START_SECONDS);

    SubmitAnswer verdict = client.submitPlan(emergency);
    ClearanceAnswer clearance = readClearance(verdict.id());

    assertThat(clearance.cleared()).isTrue();
    assertThat(clearance.closed()).extracting(ClosedArea::plan).containsExactly(freezeId);
    assertThat(verdict.closed()).isEqualTo(clearance.closed());
    assertThat(submitFlight(Map.of("plan", emergency)).verdict().closed())
        .isEqualTo(clearance.closed());
  }

  @Test
  void reportsDelayAndTakeOff() throws Exception {
    client.submitPlan(FLIGHT.withReference("blocker"));
    server.getReplica().setServiceSeconds(START_SECONDS);

    FlightAnswer answer = submitFlight(Map.of("plan", FLIGHT));

    assertThat(answer.delaySeconds()).isEqualTo(60);
    assertThat(answer.takeOff()).isEqualTo(Instant.ofEpochSecond(START_SECONDS + 60));
    assertThat(readClearance(answer.verdict().id()).denial()).isEqualTo(Denial.TOO_EARLY);
  }

  @Test
  void takeOffOfCoordinatesIsTheirStartAndNotThatOfTheFirstSlot() throws Exception {
    Instant start = Instant.ofEpochSecond(START_SECONDS + 2);
    Map<String, Object> route =
        Map.of(
            "type",
            "LineString",
            "coordinates",
            List.of(List.of(-96.797, 32.777), List.of(-96.776, 32.789)));
    List<FlightAnswer> answers = new ArrayList<>();
    for (String reference : List.of("first", "second")) {
      Map<String, Object> plan = Map.of("operator", "acme", "reference", reference, "units", 4);
      answers.add(
          submitFlight(
              Map.of(
                  "plan",
                  plan,
                  "coordinates",
                  route,
                  "start",
                  start,
                  "altitude_m",
                  70,
                  "speed_mps",
                  15)));
    }

    assertThat(answers.getLast().delaySeconds()).isPositive();
    assertThat(answers)
        .allSatisfy(answer ->
            assertThat(answer.takeOff()).isEqualTo(start.plusSeconds(answer.delaySeconds())));
  }

  private FlightAnswer submitFlight(Map<String, Object> request) throws Exception {
    return client
        .sendPost("/v1/flights?max_delay_seconds=1800", ResponseJson.formatResponse(request))
        .parseSuccess(FlightAnswer.class);
  }

  private PlanId submitFreeze(Reservation leg) throws Exception {
    Constraint freeze = new Constraint.Freeze(leg.window(), leg.cells());
    return client.submitPlan(FLIGHT.withEffects(List.of(), List.of(freeze), List.of())).id();
  }

  private ClearanceAnswer readClearance(PlanId id) throws Exception {
    return client.sendGet("/v1/plans/" + id + "/clearance").parseSuccess(ClearanceAnswer.class);
  }

  private static Reservation createLeg(int index) {
    return new Reservation(
        CellSet.of(Cells.H3.latLngToCell(30 + 0.05 * index, -100, 9)),
        1,
        TestServer.WINDOW.shiftWindow(index * 600 * Window.NANOS_PER_SECOND));
  }
}
