package com.nightjar.skyway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.VersionEdit;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.TimeAgreement;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write saves nothing after its deadline, and is refused only if it has saved nothing. */
@Timeout(60)
final class WriteAttemptTest {

  private static final Plan FLIGHT = TestServer.createFlight("acme", "a", 1);
  private static final byte[] SYNC_OF_TWO_ZONES =
      """
      {"operator": "city", "source": "parks", "zones": {"type": "FeatureCollection", "features": [
       {"type": "Feature", "properties": {"name": "east"}, "geometry": {"type": "Polygon",
        "coordinates": [[[-96.7, 32.9], [-96.699, 32.9], [-96.699, 32.901], [-96.7, 32.9]]]}},
       {"type": "Feature", "properties": {"name": "west"}, "geometry": {"type": "Polygon",
        "coordinates": [[[-96.8, 32.9], [-96.799, 32.9], [-96.799, 32.901], [-96.8, 32.9]]]}}]}}
      """
          .getBytes(UTF_8);

  @AutoClose private TestServer server;
  private TestClient client;
  private long serviceMillis;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startInsecure();
    server.getReplica().setTimeAgreement(TimeAgreement.CONFIRMED);
    client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
    serviceMillis = server.getReplica().getServiceMicros() / 1000;
  }

  @Test
  void refusesExpiredRequestUnlessItHasStoredVerdict() throws Exception {
    TestClient.Reply refusal = withTimeout(-1).sendPost("/v1/plans", FLIGHT);
    refusal.assertError(503, "not saved");
    assertThat(refusal.getHeader("Skyway-Time")).isEqualTo(Long.toString(serviceMillis));

    SubmitAnswer verdict = withTimeout(40_000).submitPlan(FLIGHT);
    assertThat(withTimeout(-1).submitPlan(FLIGHT)).isEqualTo(verdict);
  }

  @Test
  void neitherStatesNorTrustsTimeBeforeVoting() throws Exception {
    server.getReplica().setTimeAgreement(TimeAgreement.UNKNOWN);

    TestClient.Reply refusal = withTimeout(40_000).sendPost("/v1/plans", FLIGHT);
    refusal.assertError(503, "not saved");
    assertThat(refusal.getHeader("Skyway-Time")).isNull();
  }

  @Test
  void refusesMalformedDeadline() throws Exception {
    client
        .withHeader("Skyway-Deadline", "soon")
        .sendPost("/v1/plans", FLIGHT)
        .assertError(400, "Skyway-Deadline is \"soon\"");
  }

  @Test
  void reportsRefusalOfSyncOnlyIfNoPlanIsSaved() throws Exception {
    withTimeout(-1).sendPost("/v1/zones/sync", SYNC_OF_TWO_ZONES).assertError(503, "not saved");

    AtomicInteger submissionCount = new AtomicInteger();
    server
        .getReplica()
        .interceptSubmissions(_ -> {
          if (submissionCount.incrementAndGet() > 1) {
            throw Submission.createExpiredError();
          }
        });
    TestClient.Reply reply = client.sendPost("/v1/zones/sync", SYNC_OF_TWO_ZONES);
    reply.assertError(504, "deadline");
    assertThat(reply.response().body()).doesNotContain("not saved");
  }

  @Test
  void judgesEachFlightOfBatchByItsOwnPlans() throws Exception {
    server
        .getReplica()
        .interceptSubmissions(submission -> {
          if (PlanCodec.decodeHeader(submission.encodedPlan().content()).reference().equals("b")) {
            throw Submission.createExpiredError();
          }
        });
    List<Map<String, Plan>> flights =
        Stream.of("a", "b", "c")
            .map(reference -> Map.of("plan", TestServer.createFlight("acme", reference, 1)))
            .toList();

    FlightBatchAnswer answer =
        client
            .sendPost("/v1/flights/batch", ResponseJson.formatResponse(Map.of("flights", flights)))
            .parseSuccess(FlightBatchAnswer.class);
    assertThat(answer.results())
        .map(result -> result.error() == null ? "saved" : result.error().code())
        .containsExactly("saved", "unavailable", "saved");
  }

  @ParameterizedTest
  @CsvSource({"the window has ended, 400", "contact needs cluster version 5, 503"})
  void withholdsOnlyRefusalThatConcurrentFinalizationCanReverse(String message, int expectedStatus)
      throws Exception {
    SerialReplica replica = server.getReplica();

    replica.interceptSubmissions(_ -> {
      replica.savePlan(
          new ConfigurationChange(0, new VersionEdit(ClusterVersion.LATEST.getNumber()))
              .toPlan("admin", "finalize"));

      throw RequestException.createInvalid("%s", message);
    });

    client.sendPost("/v1/plans", FLIGHT).assertError(expectedStatus, message);
    assertThat(replica.getConfiguration().getVersion()).isOne();
  }

  private TestClient withTimeout(long timeoutMillis) {
    return client.withHeader("Skyway-Deadline", Long.toString(serviceMillis + timeoutMillis));
  }
}
