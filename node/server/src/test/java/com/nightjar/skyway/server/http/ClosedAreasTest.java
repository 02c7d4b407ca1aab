package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.ApiServices;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpClient;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The periods of weekly closures, of which one answer can have a million. */
@Timeout(120)
final class ClosedAreasTest {
  private static final CellSet CELLS = CellSet.of(TestServer.CELL);
  private static final WeeklySchedule SCHEDULE =
      WeeklySchedule.of(
          "America/Chicago",
          Stream.of(new int[] {79_230, 5_400}, new int[] {5_410, 9_000}, new int[] {40_000, 40_001})
              .flatMap(times ->
                  WeeklySchedule.Period.repeatOnDays(
                      List.of(DayOfWeek.values()), times[0], times[1])
                      .stream())
              .toList());

  /** The windows include both changes of the UTC offset. */
  @ParameterizedTest
  @ValueSource(strings = {"2027-03-01T05:00:30Z", "2027-10-25T12:00:00Z"})
  void listsExactlyTheRunsOfCoveredSlots(Instant start) throws Exception {
    Window window = Window.ofSeconds(start.getEpochSecond(), start.getEpochSecond() + 29 * 86_400);
    Constraint freeze = createFreeze(window, "");
    try (TestServer server = TestServer.startInsecure()) {
      server.getReplica().savePlan(createPlan(List.of(freeze)));

      List<ClosedArea> closed =
          TestClient.connect(server, HttpClient.Version.HTTP_1_1)
              .sendPost("/v1/occupancy", new AreaRequest(CELLS, window).formatArea())
              .parseSuccess(OccupancyAnswer.class)
              .closed();

      Airspace airspace = TestServer.AIRSPACE;
      assertThat(closed.stream().flatMap(area -> Stream.of(area.start(), area.end())).toList())
          .isEqualTo(
              LongStream.rangeClosed(airspace.getStartSlot(window), airspace.getEndSlot(window))
                  .filter(slot ->
                      freeze.coversSlot(slot, airspace) != freeze.coversSlot(slot - 1, airspace))
                  .mapToObj(slot -> Instant.ofEpochSecond(airspace.getSlotStartSeconds(slot)))
                  .toList());
    }
  }

  @Test
  void sendsTrailingListInBoundedChunks() throws Exception {
    List<String> reasons = Collections.nCopies(10_000, "x".repeat(500));
    try (TestServer server = TestServer.startInsecure();
        ApiServices services = server.createServices();
        JsonArrayStream stream =
            new JsonArrayStream(
                "entries",
                List.of(1),
                Map.of("closed", reasons, "count", 2),
                services.scheduler(),
                new RequestContext(Caller.UNRESTRICTED, 0, Runnable::run, 0),
                () -> {})) {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      BodyStream.Chunk chunk;
      do {
        chunk = stream.readChunk().get();
        assertThat(chunk.content().readableBytes()).isLessThan(200 << 10);
        body.writeBytes(ByteBufUtil.getBytes(chunk.content()));
      } while (!chunk.isLast());

      assertThat(ResponseJson.MAPPER.readValue(body.toByteArray(), Object.class))
          .isEqualTo(Map.of("entries", List.of(1), "closed", reasons, "count", 2));
    }
  }

  @Test
  void chargesPeriodsOfUnreadResponses() throws Exception {
    Window window = Window.createOpenEnded(TestServer.WINDOW.startNanos());
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      server
          .getReplica()
          .savePlan(
              createPlan(
                  IntStream.range(0, 64)
                      .mapToObj(index -> createFreeze(window, "reason " + index))
                      .toList()));

      String status = "";
      for (int streamId = 1; streamId < 240 && !status.endsWith(" 429"); streamId += 2) {
        connection.writeRequest(
            streamId,
            "/v1/occupancy",
            new AreaRequest(
                    CELLS,
                    Window.ofSeconds(
                        window.getStartSeconds(), window.getStartSeconds() + 30 * 86_400))
                .formatArea());
        status = connection.readStatus();
      }

      assertThat(status).endsWith(" 429");
    }
  }

  @Test
  void streamsClearanceWithManyPeriods() throws Exception {
    Window window =
        Window.ofSeconds(
            TestServer.WINDOW.getStartSeconds(), TestServer.WINDOW.getStartSeconds() + 6 * 86_400);
    try (TestServer server = TestServer.startInsecure()) {
      TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
      PlanId id =
          client
              .submitPlan(
                  TestServer.createFlight("acme", "a", 1)
                      .withEffects(
                          List.of(new Reservation(CELLS, 1, window)), List.of(), List.of()))
              .id();
      server
          .getReplica()
          .savePlan(
              createPlan(
                  IntStream.range(0, 64)
                      .mapToObj(index -> createFreeze(window, "reason " + index))
                      .toList()));

      TestClient.Reply reply = client.sendGet("/v1/plans/" + id + "/clearance");

      assertThat(reply.getHeader("transfer-encoding")).isEqualTo("chunked");
      ClearanceAnswer answer = reply.parseSuccess(ClearanceAnswer.class);
      assertThat(answer.denial()).isEqualTo(ClearanceAnswer.Denial.CLOSED);
      assertThat(answer.closed()).hasSizeGreaterThan(700);
    }
  }

  private static Constraint createFreeze(Window window, String reason) {
    return new Constraint.Freeze(new Constraint.Terms(window, SCHEDULE, reason), CELLS, 1);
  }

  private static Plan createPlan(List<Constraint> constraints) {
    return TestServer.createFlight("city", "night", 1)
        .withEffects(List.of(), constraints, List.of());
  }
}
