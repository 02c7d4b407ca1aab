package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import java.net.http.HttpClient;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Other plans between the steps of a closure. The replica's positions start at the Unix epoch, so
 * they lag the service time as after a downtime.
 */
@Timeout(60)
class ClosureFilingTest {
  private static final Plan REQUEST = createClosure(3600);
  private static final Plan REPETITION = createClosure(3660);

  private final List<PlanFilter> filters = new CopyOnWriteArrayList<>();
  private TestServer server;
  private TestClient client;
  private SerialReplica replica;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startInsecure();
    client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
    replica = server.getReplica();
    replica.interceptQueries((query, _) -> {
      if (query instanceof Query.Listing listing) {
        filters.add(listing.filter());
        replica.advancePositions(1);
      }
    });
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void requestThatPausesAfterItsReadDoesNotCloseAReopenedArea() throws Exception {
    replica.runBeforeNextSubmission(() -> closeAndReopenArea(1));

    PlanAnswer answer = closeArea(Instant.EPOCH);

    assertThat(answer.id()).isEqualTo(computeId(REPETITION));
    assertThat(answer.active()).isFalse();
  }

  @Test
  void requestThatPausesAfterItsReadClosesAnUnchangedArea() throws Exception {
    replica.runBeforeNextSubmission(() -> replica.advancePositions(10));

    assertThat(closeArea(Instant.EPOCH).active()).isTrue();
  }

  @Test
  void onlyAReopeningThatWasFiledAfterAsOfStopsTheRequest() throws Exception {
    closeAndReopenArea(100);

    assertThat(closeArea(Instant.ofEpochSecond(95)).active()).isFalse();
    assertThat(closeArea(Instant.ofEpochSecond(105)).active()).isTrue();
  }

  @Test
  void readsNoFlightsOfTheArea() throws Exception {
    closeArea(Instant.EPOCH);

    assertThat(filters).isNotEmpty().allMatch(PlanFilter.ByLabel.class::isInstance);
  }

  private void closeAndReopenArea(long delaySeconds) {
    replica.savePlan(REPETITION);
    replica.advancePositions(delaySeconds);
    replica.savePlan(TestServer.createCancellation("city", computeId(REPETITION)));
  }

  private PlanAnswer closeArea(Instant asOf) throws Exception {
    return client
        .sendPost("/v1/closures?as_of=" + asOf, ResponseJson.formatResponse(REQUEST))
        .parseBody(PlanAnswer.class);
  }

  private static PlanId computeId(Plan plan) {
    return PlanCodec.encodePlan(plan, TestServer.AIRSPACE).id();
  }

  private static Plan createClosure(long durationSeconds) {
    long startSeconds = TestServer.WINDOW.getStartSeconds();
    Window window = Window.ofSeconds(startSeconds, startSeconds + durationSeconds);
    return Plan.ofConstraints(
        "city", "fire", List.of(new Constraint.Freeze(window, CellSet.of(TestServer.CELL))));
  }
}
