package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.Http2TestConnection.createHeaders;
import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.model.OccupancyEntry;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** HTTP/2 by prior knowledge: framing, resets and timeouts, through plain sockets. */
@Timeout(60)
class Http2ProtocolTest {
  private static final byte[] PLAN = PlanWriter.DEFAULT.formatPlan(createFlight("acme", "a", 1));

  @Test
  void answersRequestWithoutBody() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      connection.writeHeaders(1, createHeaders("GET", "/v1/health"), true);
      assertThat(connection.readEvents(2))
          .containsExactly("1 200", "1 {\"status\":\"serving\"} end");
      connection.writeHeaders(3, createHeaders("HEAD", "/v1/health"), true);
      assertThat(connection.readEvent()).isEqualTo("3 200 end");
    }
  }

  @Test
  void decodesHeadersFromTableAboveDefaultSize() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      connection.writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]);
      connection.encoder.maxHeaderTableSize(64 << 10);
      for (int index = 0; index < 200; index++) {
        int streamId = 2 * index + 1;
        connection.writeHeaders(
            streamId,
            createHeaders("HEAD", "/v1/health").add("padding", index % 100 + "x".repeat(400)),
            true);
        assertThat(connection.readEvent()).isEqualTo(streamId + " 200 end");
      }
    }
  }

  @Test
  void keepsInterleavedBodiesApart() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      connection.writeHeaders(
          1, createHeaders("POST", "/v1/plans").add("expect", "100-continue"), false);
      assertThat(connection.readEvent()).isEqualTo("1 100");
      connection.writeData(1, Arrays.copyOf(PLAN, 20), false);
      connection.writeRequest(3, "/v1/occupancy", TestClient.AREA);
      assertThat(connection.readEvents(2).getLast()).startsWith("3 {\"entries\":[]");
      connection.writeData(1, Arrays.copyOfRange(PLAN, 20, PLAN.length), false);
      connection.writeHeaders(1, new DefaultHttp2Headers().add("trailer-name", "x"), true);
      assertThat(connection.readEvents(2).getLast()).startsWith("1 ").contains("admitted");
    }
  }

  @Test
  void refusesDeclaredBodyPastLimitAndServesNextStream() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      connection.writeHeaders(
          1, createHeaders("POST", "/v1/plans").addInt("content-length", 2 << 20), false);
      assertThat(connection.readEvents(2).getFirst()).isEqualTo("1 413");
      connection.writeData(1, PLAN, false);
      connection.writeRequest(3, "/v1/plans", PLAN);
      assertThat(connection.readEvent()).isEqualTo("3 200");
    }
  }

  @Test
  void sendsGoAwayAtShutdownAndAnswersRequestInProgress() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      CompletableFuture<Void> resumption = server.getReplica().pauseResponses();
      connection.writeRequest(1, "/v1/plans", PLAN);
      connection.writeHeaders(3, createHeaders("HEAD", "/v1/health"), true);
      assertThat(connection.readEvent()).isEqualTo("3 200 end");
      server.drainConnections();
      assertThat(connection.readEvent()).isEqualTo("0 go away");
      assertThatIOException().isThrownBy(() -> new Http2TestConnection(server).close());
      resumption.complete(null);
      assertThat(connection.readEvents(2).getLast()).startsWith("1 ").contains("admitted");
    }
  }

  @Test
  void answersRequestInProgressAfterResetOfStreamThatCrossedGoAway() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      CompletableFuture<Void> resumption = server.getReplica().pauseResponses();
      connection.writeRequest(1, "/v1/plans", PLAN);
      connection.writeHeaders(3, createHeaders("HEAD", "/v1/live"), true);
      assertThat(connection.readEvent()).isEqualTo("3 200 end");
      server.drainConnections();
      assertThat(connection.readEvent()).isEqualTo("0 go away");
      connection.writeHeaders(5, createHeaders("POST", "/v1/plans"), false);
      connection.writeReset(5);
      connection.writeHeaders(7, createHeaders("HEAD", "/v1/live"), true);
      String laterEvent = connection.readEvent();
      resumption.complete(null);
      assertThat(List.of(laterEvent, connection.readEvent())).containsExactly("7 200 end", "1 200");
    }
  }

  @Test
  void drainsUntilDelayedResponseIsWritten() throws Exception {
    TestServer server = TestServer.startInsecure();
    try (Http2TestConnection connection = new Http2TestConnection(server)) {
      try (server) {
        CompletableFuture<Void> resumption = server.getReplica().pauseResponses();
        connection.writeRequest(1, "/v1/plans", PLAN);
        connection.writeHeaders(3, createHeaders("HEAD", "/v1/live"), true);
        assertThat(connection.readEvent()).isEqualTo("3 200 end");
        server.drainConnections();
        assertThat(connection.readEvent()).isEqualTo("0 go away");
        assertThat(server.waitForResponses(Duration.ofMillis(100))).isFalse();
        resumption.complete(null);
        assertThat(server.waitForResponses(Duration.ofMinutes(1))).isTrue();
      }
      assertThat(connection.readEvents(2).getLast()).startsWith("1 ").contains("admitted");
    }
  }

  @Test
  void keepsConnectionAfterManyCancelledStreams() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      for (int streamId = 1; streamId < 2_000; streamId += 2) {
        connection.writeHeaders(streamId, createHeaders("POST", "/v1/plans"), false);
        connection.writeReset(streamId);
      }
      connection.writeRequest(2_001, "/v1/plans", PLAN);
      assertThat(connection.readEvent()).isEqualTo("2001 200");
    }
  }

  @Test
  void resetsStreamWithoutMethod() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      connection.writeHeaders(1, new DefaultHttp2Headers().scheme("http").path("/"), true);
      assertThat(connection.readEvent()).isEqualTo("1 reset");
    }
  }

  @Test
  void resetsIdleStreamButNotOneThatWaitsForVerdict() throws Exception {
    try (TestServer server = TestServer.startInsecure(Duration.ofMillis(500));
        Http2TestConnection connection = new Http2TestConnection(server)) {
      CompletableFuture<Void> resumption = server.getReplica().pauseResponses();
      connection.writeRequest(1, "/v1/plans", PLAN);
      connection.writeRequest(3, "/v1/plans", PLAN);
      connection.writeReset(3);
      connection.writeHeaders(5, createHeaders("POST", "/v1/plans"), false);
      assertThat(connection.readEvent()).isEqualTo("5 reset");
      resumption.complete(null);
      assertThat(connection.readEvents(3)).startsWith("1 200").endsWith("0 go away");
    }
  }

  @Test
  void releasesUnreadAnswerWhenItsStreamIsReset() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Http2TestConnection connection = new Http2TestConnection(server)) {
      server
          .getReplica()
          .setOccupancy(
              Collections.nCopies(
                  1_000_000, new OccupancyEntry(TestServer.CELL, 0, 30_000_000, 1, 4)));
      // Four such answers fill the budget.
      for (int streamId = 1; streamId < 12; streamId += 2) {
        connection.writeRequest(streamId, "/v1/occupancy", TestClient.AREA);
        assertThat(connection.readStatus()).isEqualTo(streamId + " 200");
        connection.writeReset(streamId);
      }
    }
  }

  @Test
  void closesConnectionWhoseClientStopsReading() throws Exception {
    try (TestServer server = TestServer.startInsecure(Duration.ofMillis(300));
        Http2TestConnection connection = new Http2TestConnection(server)) {
      server
          .getReplica()
          .setOccupancy(
              Collections.nCopies(
                  1_000_000, new OccupancyEntry(TestServer.CELL, 0, 30_000_000, 1, 4)));
      connection.writeRequest(1, "/v1/occupancy", TestClient.AREA);
      connection.writeWindowUpdate(0, 1 << 30);
      connection.writeWindowUpdate(1, 1 << 30);

      // The answer fills the socket, so the stream's reset cannot be sent. A write fails once the
      // server has closed the connection.
      assertThatIOException()
          .isThrownBy(() -> {
            for (int count = 0; count < 200; count++) {
              connection.writeWindowUpdate(0, 1);
              Thread.sleep(100);
            }
          });
    }
  }
}
