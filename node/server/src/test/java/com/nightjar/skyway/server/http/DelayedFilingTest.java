package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Another plan is saved between the search for a delay and the submission. */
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

  @Test
  void cancelsItsBookingIfAnotherCopyCameFirst() throws Exception {
    FlightAnswer answer = submitAfter(delayFlight(3));

    assertThat(answer.plan().reservations()).isEqualTo(delayFlight(3).reservations());
    assertThat(
            client
                .sendGet("/v1/plans?operator=acme&reference=a")
                .parseSuccess(ListingAnswer.class)
                .plans())
        .extracting(ListedPlan::active)
        .containsExactly(true, false);
  }

  private FlightAnswer submitAfter(Plan concurrentPlan) throws Exception {
    server.getReplica().saveBeforeNextSubmission(concurrentPlan);
    return client
        .sendPost(
            "/v1/flights?max_delay_seconds=600", AnswerJson.formatAnswer(Map.of("plan", FLIGHT)))
        .parseSuccess(FlightAnswer.class);
  }

  private static Plan delayFlight(int slotCount) {
    Window window = TestServer.WINDOW.shiftWindow(slotCount * 60 * Window.NANOS_PER_SECOND);
    return FLIGHT.withEffects(
        List.of(new Reservation(CellSet.of(TestServer.CELL), 1, window)), List.of(), List.of());
  }
}
