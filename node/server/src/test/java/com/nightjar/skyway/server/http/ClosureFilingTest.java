package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ClosureAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Other plans between the steps of a closure. The replica's positions start at the Unix epoch, so
 * they lag the service time as after a downtime.
 */
@Timeout(60)
class ClosureFilingTest {
  private static final Plan REQUEST = createClosure(0, 3600);
  private static final Plan REPETITION = createClosure(0, 3660);

  private final List<PlanFilter> filters = new CopyOnWriteArrayList<>();
  private volatile boolean advancesPositions = true;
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
        replica.advancePositions(advancesPositions ? 1 : 0);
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

  @Test
  void firstClosureIsAnsweredWithinItsLease() throws Exception {
    advancesPositions = false;

    assertThat(closeArea(Instant.EPOCH).active()).isTrue();
  }

  /** The second copy has missed the first freeze, and its node fails before it merges them. */
  @ParameterizedTest
  @CsvSource({"2, 3602", "-120, 3480", "-120, 3600"})
  void reopeningListsAFreezeThatArrivesWithinTheLease(long startOffset, long endOffset)
      throws Exception {
    Plan concurrentPlan = createClosure(startOffset, endOffset);
    replica.savePlan(REQUEST);
    replica.interceptQueries((_, bound) -> {
      if (Positions.getMicros(bound.position()) >= 250_000) {
        replica.savePlan(concurrentPlan);
      }
    });

    assertThat(readClosure(REQUEST).plans())
        .containsExactly(computeId(REQUEST), computeId(concurrentPlan));
  }

  @Test
  void separateClosureFollowsTheLeaseOfAnOverlappingOne() throws Exception {
    replica.savePlan(createClosure(600, 3600));
    replica.interceptQueries((_, bound) ->
        replica.advancePositions(Positions.getMicros(bound.position()) >= 250_000 ? 1 : 0));

    closeArea(Instant.EPOCH.plusSeconds(10));

    assertThat(readClosure(REQUEST).plans()).containsExactly(computeId(REQUEST));
  }

  /**
   * The request has missed two leases. It has read the area just before the other one closed it.
   */
  @Test
  void reopeningListsAFreezeThatArrivesAtTheEndOfTheLongestLease() throws Exception {
    List<Long> leaseEnds = new CopyOnWriteArrayList<>();
    replica.interceptSubmissions(submission -> {
      leaseEnds.add(submission.until());
      throw new RequestException(ErrorCode.UNAVAILABLE, "the plan got no position in time");
    });
    client.sendPost("/v1/closures?as_of=" + Instant.EPOCH, ResponseJson.formatResponse(REQUEST));
    assertThat(leaseEnds).hasSize(3);
    replica.interceptSubmissions(_ -> {});
    replica.savePlan(createClosure(2, 3602));
    replica.advancePositions(4);
    replica.interceptQueries((_, bound) -> {
      if (bound.position() >= leaseEnds.getLast()) {
        replica.savePlan(REQUEST);
      }
    });

    assertThat(readClosure(createClosure(2, 3602)).plans()).contains(computeId(REQUEST));
  }

  private ClosureAnswer readClosure(Plan plan) throws Exception {
    return client.sendGet("/v1/closures/" + computeId(plan)).parseBody(ClosureAnswer.class);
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

  private static Plan createClosure(long startOffset, long endOffset) {
    long startSeconds = TestServer.WINDOW.getStartSeconds();
    Window window = Window.ofSeconds(startSeconds + startOffset, startSeconds + endOffset);
    return Plan.ofConstraints(
        "city", "fire", List.of(new Constraint.Freeze(window, CellSet.of(TestServer.CELL))));
  }
}
