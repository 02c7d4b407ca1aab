package com.nightjar.skyway.client;

import static com.nightjar.skyway.client.MockCluster.writeError;
import static com.nightjar.skyway.client.MockCluster.writeJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whatever first brings a client a token of the restored cluster, one call reports the loss. */
@Timeout(60)
class LostSessionTest {
  private static final String LOST_TOKEN = Positions.formatPosition(5);
  private static final String NEW_TOKEN = Positions.formatPosition(9);
  private static final Plan FLIGHT =
      new PlanReader(AirspaceConfig.DEFAULT)
          .parsePlan(
              """
              {"operator": "acme", "reference": "a", "reservations": [{"cells": ["8926cb91287ffff"],
               "layers": [1], "start": "2027-01-01T00:00:00Z", "end": "2027-01-01T00:01:00Z"}]}
              """
                  .getBytes(UTF_8));

  @AutoClose private MockCluster cluster;
  @AutoClose private SkywayClient client;
  private ClientConfig config;

  @BeforeEach
  void connectClient(@TempDir Path directory) throws IOException {
    cluster = new MockCluster();
    config = cluster.createConfig().withSessionFile(directory.resolve("sessions"));
    client = SkywayClient.connect(config);
  }

  @Test
  void reportsLossAfterOtherProcessStoredNewToken() {
    fileLostPlan();
    restoreCluster();
    try (SkywayClient command = SkywayClient.connect(config)) {
      assertLossIsReportedOnce(command);
    }
    assertLossIsReportedOnce(client);
  }

  @Test
  void reportsLossAfterLocalLookup() {
    fileLostPlan();
    restoreCluster();
    assertThat(client.findLocalPlans("acme", "a")).hasSize(1);
    assertLossIsReportedOnce(client);
  }

  @Test
  void reportsLossAfterTokenOfOtherClient() {
    fileLostPlan();
    restoreCluster();
    client.getSession().advanceToken(NEW_TOKEN);
    assertLossIsReportedOnce(client);
  }

  @Test
  void reportsLossAfterWriteThatSpansRestore() {
    cluster.responder =
        (_, exchange) -> {
          fileLostPlan();
          restoreCluster();
          writeError(exchange, ErrorCode.UNAVAILABLE);
        };
    assertLossIsReportedOnce(client);
  }

  @Test
  void reportsLossAfterBatchThatSpansRestore() {
    fileLostPlan();
    cluster.responder =
        (_, exchange) -> {
          restoreCluster();
          ErrorAnswer result = ErrorAnswer.of(new RequestException(ErrorCode.OUTCOME_UNKNOWN, ""));
          writeJson(exchange, 200, Map.of("results", List.of(result)));
        };
    assertThat(client.submitFlights(List.of(FLIGHT), Duration.ZERO).getFirst().exceptionNow())
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    assertLossIsReportedOnce(client);
  }

  private void fileLostPlan() {
    cluster.responder = (_, exchange) -> writeVerdict(exchange, LOST_TOKEN);
    client.submitPlan(FLIGHT);
  }

  private void restoreCluster() {
    cluster.lostTokens.add(LOST_TOKEN);
    cluster.responder =
        (request, exchange) -> {
          if (request.body().isEmpty()) {
            writeJson(exchange, 200, Map.of("plans", List.of(Map.of("position", NEW_TOKEN))));
          } else {
            writeVerdict(exchange, NEW_TOKEN);
          }
        };
  }

  private static void assertLossIsReportedOnce(SkywayClient client) {
    assertThatThrownBy(() -> client.submitPlan(FLIGHT))
        .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
    assertThat(client.submitPlan(FLIGHT).status()).isEqualTo(PlanStatus.ADMITTED);
    assertThat(client.getSession().getToken()).isEqualTo(NEW_TOKEN);
  }

  private static void writeVerdict(HttpExchange exchange, String token) throws IOException {
    writeJson(
        exchange,
        200,
        new SubmitAnswer(new PlanId(1, 2, 3), PlanStatus.ADMITTED, token, token, null));
  }
}
