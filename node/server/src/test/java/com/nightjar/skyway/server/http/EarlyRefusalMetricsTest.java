package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.security.Scope;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class EarlyRefusalMetricsTest {
  @Test
  void recoveringNodeRefusesAndCountsSubmissionWithoutReadingIt(@TempDir Path directory)
      throws Exception {
    try (TestServer server = TestServer.startSecure(directory)) {
      TestClient authority =
          TestClient.connect(server, HttpClient.Version.HTTP_1_1)
              .withToken(server.signToken("faa", Scope.values()));
      authority.submitPlan(TestServer.createFlight("faa", "flight", 1));
      server.getReplica().setFailure(new RequestException(ErrorCode.UNAVAILABLE, "recovering"));

      TestClient.Reply reply = authority.sendPost("/v1/plans", new byte[] {'{'});

      reply.assertError(503, "the node does not serve; recovering");
      assertThat(reply.getHeader("retry-after")).isEqualTo("1");
      assertThat(authority.sendGet("/metrics").response().body())
          .contains("skyway_api_submissions_total 2");
    }
  }

  @Test
  void countsEachEarlyRefusalOnceIfItsTokenIsValid(@TempDir Path directory) throws Exception {
    try (TestServer server = TestServer.startSecure(directory)) {
      TestClient tokenless = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
      TestClient authority = tokenless.withToken(server.signToken("faa", Scope.values()));
      Plan plan = TestServer.createFlight("faa", "flight", 1);
      authority.submitPlan(plan);
      for (TestClient client : List.of(authority, tokenless)) {
        client.sendPost("/v1/plans?x=1", plan).assertError(400, "unknown query parameter");
        client.sendGet("/v1/state?x=1").assertError(400, "unknown query parameter");
        client
            .withHeader("Skyway-Session", "zz")
            .sendPost("/v1/plans", plan)
            .assertError(400, "Skyway-Session");
        client
            .sendPost("/v1/plans", new byte[PlanValidator.MAX_REQUEST_BYTES + 1])
            .assertError(413, "limit");
      }

      assertThat(authority.sendGet("/metrics").response().body())
          .contains("skyway_api_submissions_total 4", "skyway_api_refused_submissions_total 3");
      assertThat(authority.sendGet("/v1/status").response().body())
          .contains("\"api_submissions\":4", "\"api_refused_submissions\":3");
    }
  }
}
