package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.flight.CoordinateFields;
import com.nightjar.skyway.server.flight.FlightRequest;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.RequestDeadline;
import com.nightjar.skyway.server.request.WriteAttempt;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.ApiServices;
import java.lang.management.ManagementFactory;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other plans and attempts are saved while a request searches for a delay, or after it. */
@Timeout(60)
class DelayedFilingTest {
  private static final Plan FLIGHT = createFlight("acme", "a", 4);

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

  @Test
  void takesNextSlotAfterLosingTheFirst() throws Exception {
    FlightAnswer answer = submitAfter(createFlight("bolt", "rival", 4));

    assertThat(answer.verdict().active()).isTrue();
    assertThat(answer.plan().reservations()).isEqualTo(delayFlight(1).reservations());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void booksOnceIfAttemptOutlivesItsRequest(int submissionNumber) throws Exception {
    Plan blocker = createFlight("bolt", "blocker", 4);
    server.getReplica().savePlan(blocker);
    server.getReplica().delaySubmission(submissionNumber);
    assertThat(sendFlight(FLIGHT, 600).getStatus()).isEqualTo(504);
    cancelPlan(blocker);

    FlightAnswer answer = sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class);
    server.getReplica().applyDelayedSubmission();

    assertThat(listAdmittedIds()).containsExactly(answer.verdict().id());
  }

  @ParameterizedTest
  @CsvSource({"0, true", "120, true", "0, false", "120, false"})
  void resendWithLowerLimitBooksOnce(int maxDelaySeconds, boolean isAttemptInTransit)
      throws Exception {
    List<Plan> blockers = saveBlockers(5);
    if (isAttemptInTransit) {
      server.getReplica().delaySubmission(2);
    }
    assertThat(sendFlight(FLIGHT, 600).getStatus()).isEqualTo(isAttemptInTransit ? 504 : 200);
    cancelPlan(blockers.get(1));

    FlightAnswer answer = sendFlight(FLIGHT, maxDelaySeconds).parseSuccess(FlightAnswer.class);
    if (isAttemptInTransit) {
      server.getReplica().applyDelayedSubmission();
    }

    assertThat(answer.plan()).isEqualTo(delayFlight(5));
    assertThat(answer.warnings()).singleElement().asString().contains("an earlier request");
    assertThat(listAdmittedIds()).containsExactly(answer.verdict().id());
  }

  @Test
  void booksOnceIfLateAttemptHasShorterDelay() throws Exception {
    server.getReplica().delaySubmission(1);
    assertThat(sendFlight(FLIGHT, 600).getStatus()).isEqualTo(504);
    Plan blocker = createFlight("bolt", "blocker", 4);
    server.getReplica().savePlan(blocker);

    FlightAnswer answer = sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class);
    cancelPlan(blocker);
    server.getReplica().applyDelayedSubmission();

    assertThat(answer.plan()).isEqualTo(delayFlight(1));
    assertThat(listAdmittedIds())
        .containsExactly(PlanCodec.encodePlan(delayFlight(1), TestServer.AIRSPACE).id());
  }

  @Test
  void booksOnceIfClockStepMovesCandidateBeyondHorizon() throws Exception {
    Plan blocker = delayFlight(1).withReference("blocker");
    server.getReplica().savePlan(blocker);
    server.getReplica().savePlan(createFlight("bolt", "blocker", 4));
    // The first copy's attempt at a delay of two slots stays in flight.
    server.getReplica().delaySubmission(2);
    assertThat(sendFlight(FLIGHT, 600).getStatus()).isEqualTo(504);
    cancelPlan(blocker);
    long steppedMicros =
        TimeUnit.SECONDS.toMicros(
            TestServer.WINDOW.getEndSeconds() + 90 - PlanValidator.MAX_FUTURE_SECONDS);
    server
        .getReplica()
        .interceptSubmissions(submission ->
            PlanValidator.validateWindowEnd(
                submission.encodedPlan().decodePlan().findFlightWindow(), steppedMicros));

    int status = sendFlight(FLIGHT, 600).getStatus();
    server.getReplica().applyDelayedSubmission();

    assertThat(listAdmittedIds())
        .containsExactly(PlanCodec.encodePlan(delayFlight(2), TestServer.AIRSPACE).id());
    assertThat(status).isEqualTo(503);
  }

  @Test
  void skipsCandidateThatExpiresByClockOfItsHomePartition() throws Exception {
    server.getReplica().savePlan(createFlight("bolt", "blocker", 4));
    server
        .getReplica()
        .interceptSubmissions(submission -> {
          if (submission.deadline().unixMicros()
              == FilingDeadline.of(delayFlight(1)).unixMicros()) {
            throw submission.deadline().createError();
          }
        });

    assertThat(sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class).plan())
        .isEqualTo(delayFlight(2));
  }

  @Test
  void reportsPendingCandidateAsUnknownOutcome() {
    // The request's wait for verdicts is already over.
    RequestContext context =
        new RequestContext(
            Caller.UNRESTRICTED,
            0,
            Runnable::run,
            System.nanoTime() - TimeUnit.MINUTES.toNanos(2),
            null,
            new WriteAttempt(RequestDeadline.ofArrival(System.nanoTime())));
    FlightRequest request = FlightRequest.of(FLIGHT, new CoordinateFields());
    ApiServices services = server.createServices();
    try {
      assertThatThrownBy(() -> services.flights().submitDelayedFlight(context, request, 0).join())
          .cause()
          .hasMessageContaining("is pending")
          .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    } finally {
      services.close();
    }
  }

  @Test
  void higherLimitAfterExclusionTakesShortestDelay() throws Exception {
    List<Plan> blockers = saveBlockers(5);
    assertThat(sendFlight(FLIGHT, 240).parseSuccess(FlightAnswer.class).verdict().status())
        .isEqualTo(PlanStatus.EXCLUDED);
    cancelPlan(blockers.get(2));

    assertThat(sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class).plan())
        .isEqualTo(delayFlight(2));
    assertThat(sendFlight(FLIGHT, 240).parseSuccess(FlightAnswer.class).plan())
        .isEqualTo(delayFlight(2));
  }

  @Test
  void excludedLastDelayHidesNoEarlierOne() throws Exception {
    server.getReplica().savePlan(delayFlight(10).withReference("blocker"));
    server.getReplica().savePlan(delayFlight(10));

    assertThat(sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class).plan()).isEqualTo(FLIGHT);
  }

  @ParameterizedTest
  @CsvSource({"300, false", "600, false", "600, true"})
  void earlierStartBooksNothingBesideAttemptOfLaterStart(int maxDelaySeconds, boolean isTaken)
      throws Exception {
    server.getReplica().savePlan(delayFlight(10).withReference("blocker"));
    server.getReplica().delaySubmission(2);
    assertThat(sendFlight(delayFlight(10), 600).getStatus()).isEqualTo(504);
    if (isTaken) {
      server.getReplica().savePlan(delayFlight(11).withReference("blocker"));
    }

    FlightAnswer answer = sendFlight(FLIGHT, maxDelaySeconds).parseSuccess(FlightAnswer.class);
    server.getReplica().applyDelayedSubmission();

    assertThat(answer.plan()).isEqualTo(delayFlight(isTaken ? 0 : 11));
    assertThat(listAdmittedIds()).containsExactly(answer.verdict().id());
  }

  /** Whatever the order of the choices, no flight may remain that fits at a shorter delay. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void batchUnderCapsLeavesNoShorterDelay(int seed) throws Exception {
    Random random = new Random(seed);
    Window hour =
        Window.ofSeconds(
            TestServer.WINDOW.getStartSeconds(), TestServer.WINDOW.getStartSeconds() + 3600);
    CellSet hub = CellSet.of(TestServer.CELL);
    List<Constraint> caps =
        List.of(
            new Constraint.NoiseCap(hour, hub, 70),
            new Constraint.CapacityCap(hour, hub, 1, 3 + seed % 2));
    server.getReplica().savePlan(Plan.ofConstraints("caa", "caps", caps));
    server.getReplica().savePlan(createOrder("rival", 1, 64, 1));
    List<Plan> orders =
        IntStream.range(0, 16)
            .mapToObj(index ->
                createOrder(
                    "order-" + index,
                    1 + random.nextInt(4) / 3,
                    List.of(50, 62, 65, 68, 68).get(random.nextInt(5)),
                    0))
            .toList();

    FlightBatchAnswer batch =
        client
            .sendPost(
                "/v1/flights/batch?max_delay_seconds=300",
                ResponseJson.formatResponse(
                    Map.of("flights", orders.stream().map(plan -> Map.of("plan", plan)).toList())))
            .parseSuccess(FlightBatchAnswer.class);

    for (FlightAnswer result :
        batch.results().stream().map(FlightBatchAnswer.Result::flight).toList()) {
      long slotCount =
          result.delaySeconds() / 60 + (result.verdict().status() == PlanStatus.ADMITTED ? 0 : 1);
      for (int slot = 0; slot < slotCount; slot++) {
        Plan probe = createOrder("probe", result.plan().units(), result.plan().noiseDb(), slot);
        assertThat(
                client
                    .sendPost("/v1/plans/check", ResponseJson.formatResponse(probe))
                    .parseSuccess(CheckAnswer.class)
                    .status())
            .as("%s in slot %d", result.plan().reference(), slot)
            .isEqualTo(PlanStatus.EXCLUDED);
      }
    }
  }

  @Test
  void refusesOnlyTheFlightOfBatchThatRepeatsField() throws Exception {
    String plan =
        new String(
            ResponseJson.formatResponse(createOrder("order", 1, 50, 0)), StandardCharsets.UTF_8);
    String body = "{\"flights\": [{\"plan\": %s, \"plan\": %1$s}, \"text\", {\"plan\": %1$s}]}";

    List<FlightBatchAnswer.Result> results =
        client
            .sendPost("/v1/flights/batch", body.formatted(plan).getBytes(StandardCharsets.UTF_8))
            .parseSuccess(FlightBatchAnswer.class)
            .results();

    assertThat(results.get(0).error().message()).isEqualTo("plan is repeated");
    assertThat(results.get(1).error().message()).contains("\"text\"");
    assertThat(results.get(2).flight().verdict().status()).isEqualTo(PlanStatus.ADMITTED);
  }

  private static Plan createOrder(String reference, int units, int noiseDb, int slotCount) {
    return new Plan(
        "acme",
        reference,
        units,
        noiseDb,
        false,
        delayFlight(slotCount).reservations(),
        List.of(),
        List.of());
  }

  @Test
  void findsBookingUnderIdOfEarlierDefaultNoise() throws Exception {
    Plan flight = new Plan("acme", "a", 1, 70, false, FLIGHT.reservations(), List.of(), List.of());
    Plan booking = flight.withEffects(delayFlight(3).reservations(), List.of(), List.of());
    server
        .getReplica()
        .savePlan(
            booking,
            AirspaceJson.parseAirspace(
                ResponseJson.formatResponse(Map.of("default_noise_db", 75))));

    assertThat(sendFlight(flight, 600).parseSuccess(FlightAnswer.class).plan()).isEqualTo(booking);
  }

  @Test
  void concludesNothingWithoutMajority() throws Exception {
    server.getReplica().savePlan(createFlight("bolt", "blocker", 4));
    server.getReplica().loseMajority();

    assertThat(sendFlight(FLIGHT, 60).getStatus()).isEqualTo(503);
    assertThat(server.getReplica().getSubmissionCount()).isZero();
  }

  @Test
  void exclusionAtHorizonStaysTheOutcomeAsHorizonMoves() throws Exception {
    long nowSeconds = TestServer.WINDOW.getEndSeconds() + 150 - PlanValidator.MAX_FUTURE_SECONDS;
    server.getReplica().setServiceSeconds(nowSeconds);
    IntStream.range(0, 3)
        .forEach(
            index -> server.getReplica().savePlan(delayFlight(index).withReference("blocker")));

    FlightAnswer answer = sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class);
    server.getReplica().setServiceSeconds(nowSeconds + 600);

    assertThat(answer.plan()).isEqualTo(delayFlight(2));
    assertThat(sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class).verdict())
        .isEqualTo(answer.verdict());
  }

  @Test
  void findsBookingAboveStalledListing() throws Exception {
    server.getReplica().stallListings(/* hasStableMajority= */ true);
    server.getReplica().savePlan(delayFlight(3));

    assertThat(sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class).plan())
        .isEqualTo(delayFlight(3));
  }

  @Test
  void waitingRequestsKeepNoCopyForEachDelay() throws Exception {
    Plan flight =
        FLIGHT.withEffects(
            LongStream.range(0, 8000)
                .mapToObj(nanos ->
                    new Reservation(
                        CellSet.of(TestServer.CELL), 1, TestServer.WINDOW.shiftWindow(nanos)))
                .toList(),
            List.of(),
            List.of());
    long startBytes = measureLiveBytes();
    AtomicLong waitingBytes = new AtomicLong();
    server.getReplica().runBeforeNextSubmission(() -> waitingBytes.set(measureLiveBytes()));

    assertThat(sendFlight(flight, 7200).getStatus()).isEqualTo(200);

    // 121 copies take more than 50 MB.
    assertThat(waitingBytes.get()).isBetween(1L, startBytes + 30_000_000);
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private List<Plan> saveBlockers(int slotCount) {
    List<Plan> blockers =
        IntStream.range(0, slotCount)
            .mapToObj(index -> delayFlight(index).withReference("blocker"))
            .toList();
    blockers.forEach(server.getReplica()::savePlan);
    return blockers;
  }

  private void cancelPlan(Plan plan) {
    server
        .getReplica()
        .savePlan(
            TestServer.createCancellation(
                plan.operator(), PlanCodec.encodePlan(plan, TestServer.AIRSPACE).id()));
  }

  private List<PlanId> listAdmittedIds() throws Exception {
    return client
        .sendGet("/v1/plans?operator=acme&reference=a")
        .parseSuccess(ListingAnswer.class)
        .plans()
        .stream()
        .filter(plan -> plan.status() == PlanStatus.ADMITTED)
        .map(ListedPlan::id)
        .toList();
  }

  private TestClient.Reply sendFlight(Plan flight, int maxDelaySeconds) throws Exception {
    return client.sendPost(
        "/v1/flights?max_delay_seconds=" + maxDelaySeconds,
        ResponseJson.formatResponse(Map.of("plan", flight)));
  }

  private FlightAnswer submitAfter(Plan concurrentPlan) throws Exception {
    server.getReplica().saveBeforeNextSubmission(concurrentPlan);
    return sendFlight(FLIGHT, 600).parseSuccess(FlightAnswer.class);
  }

  private static Plan delayFlight(int slotCount) {
    Window window = TestServer.WINDOW.shiftWindow(slotCount * 60 * Window.NANOS_PER_SECOND);
    return FLIGHT.withEffects(
        List.of(new Reservation(CellSet.of(TestServer.CELL), 1, window)), List.of(), List.of());
  }
}
