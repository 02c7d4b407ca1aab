package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

final class RequestLogTest {
  private final Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
  private final RequestLog log =
      new RequestLog(new EventRecordingLogger(new SubstituteLogger("test", events, false), events));

  @Test
  void logsPhasesOfFirstSlowRequestAndLimitsRateOfOthers() throws InterruptedException {
    Response response = Response.createJson(200, Map.of());
    RequestTrace slow = new RequestTrace("order-7");
    Thread.sleep(500);

    log.recordResponse(new RequestTrace("order-8"), response);
    for (int count = 0; count < 100; count++) {
      log.recordResponse(slow, response);
    }

    assertThat(events).hasSizeLessThan(50);
    assertThat(events.element().getMessage())
        .contains("slow request", "request_id=order-7", "token_ms", "admission_ms", "replica_ms");
  }
}
