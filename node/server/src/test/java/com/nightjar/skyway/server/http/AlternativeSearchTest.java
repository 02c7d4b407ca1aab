package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class AlternativeSearchTest {
  /** The replica changes during the search, and then no longer answers at the earlier position. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 41"})
  void answerReflectsItsAppliedSet(boolean isCancellation, int expectedSlot) throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
      PlanId firstId = client.submitPlan(createBlocker(0, 5)).id();
      client.submitPlan(createBlocker(5, 40));
      Plan change =
          isCancellation
              ? TestServer.createCancellation("bolt", firstId)
              : createBlocker(40, 41).withReference("rival");
      AtomicInteger dryRunCount = new AtomicInteger();
      AtomicLong forgottenPosition = new AtomicLong(-1);
      server
          .getReplica()
          .interceptQueries((query, bound) -> {
            if (query instanceof Query.DryRun && dryRunCount.incrementAndGet() == 3) {
              server.getReplica().savePlan(change);
              forgottenPosition.set(bound.position());
            }
            if (bound.equals(ReadBound.ofExact(forgottenPosition.get()))) {
              throw new RequestException(ErrorCode.UNAVAILABLE, "the position is too old");
            }
          });

      AlternativesAnswer answer =
          client
              .sendPost("/v1/plans/alternatives?max_delay_seconds=3600", createBlocker(0, 1))
              .parseSuccess(AlternativesAnswer.class);

      assertThat(answer.appliedSet().through())
          .isGreaterThanOrEqualTo(client.submitPlan(change).position());
      assertThat(answer.delay().delaySeconds()).isEqualTo(60L * expectedSlot);
    }
  }

  @Test
  void findsOwnBookingInFullCell() throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
      client.submitPlan(createBlocker(0, 40));
      client.submitPlan(createBlocker(40, 41));

      AlternativesAnswer answer =
          client
              .sendPost("/v1/plans/alternatives?max_delay_seconds=3600", createBlocker(0, 1))
              .parseSuccess(AlternativesAnswer.class);

      assertThat(answer.delay().delaySeconds()).isEqualTo(40 * 60);
    }
  }

  @Test
  void flightOnTheGroundHoldsNothingDuringDelay() throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
      Plan blocker = createBlocker(1, 5);
      long slotSeconds = blocker.findFlightWindow().getStartSeconds() - 60;
      server.getReplica().setServiceSeconds(slotSeconds);
      List<Reservation> route =
          Amendments.clipReservations(
              createBlocker(0, 2).reservations(),
              Window.ofSeconds(slotSeconds + 30, slotSeconds + 90));
      PlanId id =
          client
              .submitPlan(
                  blocker.withEffects(
                      Amendments.clipReservations(route, createBlocker(0, 1).findFlightWindow()),
                      List.of(),
                      List.of()))
              .id();
      client.submitPlan(blocker);

      assertThat(
              client
                  .sendPost(
                      "/v1/plans/alternatives", blocker.withEffects(route, List.of(), List.of(id)))
                  .parseSuccess(AlternativesAnswer.class)
                  .delay())
          .isNotNull();
    }
  }

  @Test
  void movesNoPassedSlotOfAmendment() throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
      PlanId id = client.submitPlan(createBlocker(0, 91)).id();
      client.submitPlan(createBlocker(95, 96));
      long nowSeconds = createBlocker(90, 91).findFlightWindow().getStartSeconds();
      server.getReplica().setServiceSeconds(nowSeconds);
      List<Reservation> route =
          List.of(
              createBlocker(0, 91).reservations().getFirst(),
              createBlocker(95, 96).reservations().getFirst());

      AlternativesAnswer answer =
          client
              .sendPost(
                  "/v1/plans/alternatives?max_delay_seconds=60",
                  createBlocker(0, 1).withEffects(route, List.of(), List.of(id)))
              .parseSuccess(AlternativesAnswer.class);

      assertThat(answer.delay().plan().findFlightWindow().getStartSeconds()).isEqualTo(nowSeconds);
    }
  }

  private static Plan createBlocker(long startSlot, long endSlot) {
    long baseSeconds = TestServer.WINDOW.getStartSeconds() / 60 * 60;
    Window window = Window.ofSeconds(baseSeconds + 60 * startSlot, baseSeconds + 60 * endSlot);
    return TestServer.createFlight("bolt", "blocker", 4)
        .withEffects(
            List.of(new Reservation(CellSet.of(TestServer.CELL), 1, window)), List.of(), List.of());
  }
}
