package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.service.ApiServices;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's ordinary work never ends here, so a request that waits for it gets no answer. */
@Timeout(60)
class UrgentRequestTest {
  private static final Instant START = Instant.ofEpochSecond(TestServer.WINDOW.getStartSeconds());

  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  @TempDir private Path directory;
  private TestServer server;
  private ApiServices services;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startSecure(directory);
    services = server.getServices();
  }

  @AfterEach
  void stopServer() {
    end.complete(true);
    server.close();
  }

  @Test
  void convertsEmergencyWhileOperatorsOwnQueueIsFull() throws Exception {
    fillReadQueue("acme");

    submitFlight("acme", /* isEmergency= */ false).assertError(429, "waiting reads");
    assertThat(submitFlight("acme", /* isEmergency= */ true).getStatus()).isEqualTo(200);
  }

  @Test
  void servesOthersWhileOneOperatorOccupiesTheWorkers() throws Exception {
    for (int index = 0; index < 100; index++) {
      services.workers().getExecutor("acme").execute(end::join);
    }

    assertThat(submitFlight("acme", /* isEmergency= */ true).getStatus()).isEqualTo(200);
    assertThat(submitFlight("bolt", /* isEmergency= */ false).getStatus()).isEqualTo(200);
    assertThat(connectClient("monitor", Scope.MONITOR).sendGet("/metrics").getStatus())
        .isEqualTo(200);
  }

  @Test
  void filesBatchOfEmergenciesWhileOperatorsOwnQueueIsFull() throws Exception {
    fillReadQueue("acme");
    String body = "{\"flights\": [%s]}".formatted(createFlight("acme", /* isEmergency= */ true));

    assertThat(sendPost("acme", "/v1/flights/batch", body).response().body()).contains("admitted");
  }

  @Test
  void closesParentCellWhileOtherRequestsHoldAllExpandedCells() throws Exception {
    for (int index = 0; index < 128; index++) {
      var _ = services.bufferBudget().reserveExpansion("operator-" + index, 1 << 17, false);
    }
    String body =
        """
        {"operator": "city", "reference": "a",
         "constraints": [{"type": "freeze", "cells": ["8726cb912ffffff"], "start": "%s"}]}\
        """
            .formatted(START);

    assertThat(sendPost("city", "/v1/plans", body).getStatus()).isEqualTo(200);
    sendPost("city", "/v1/plans/check", body).assertError(429, "H3 parents");
  }

  private void fillReadQueue(String account) {
    for (int index = 0; index < 5_000; index++) {
      var _ = services.scheduler().runStep(account, false, () -> end, _ -> 0);
    }
  }

  private TestClient.Reply submitFlight(String operator, boolean isEmergency) throws Exception {
    return sendPost(operator, "/v1/flights", createFlight(operator, isEmergency));
  }

  private static String createFlight(String operator, boolean isEmergency) {
    return """
    {"plan": {"operator": "%s", "reference": "a", "emergency": %s},
     "coordinates": {"type": "LineString", "coordinates": [[-96.8, 32.8], [-96.79, 32.8]]},
     "start": "%s", "altitude_m": 70, "speed_mps": 15}\
    """
        .formatted(operator, isEmergency, START);
  }

  private TestClient.Reply sendPost(String operator, String path, String body) throws Exception {
    return connectClient(operator, Scope.EMERGENCY, Scope.CONSTRAINTS)
        .sendPost(path, body.getBytes(StandardCharsets.UTF_8));
  }

  private TestClient connectClient(String operator, Scope... scopes) throws Exception {
    return TestClient.connect(server, HttpClient.Version.HTTP_2)
        .withToken(server.signToken(operator, scopes));
  }
}
