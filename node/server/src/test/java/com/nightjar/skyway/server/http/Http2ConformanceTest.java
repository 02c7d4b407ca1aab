package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.Http2TestConnection.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.server.http.Http2TestConnection.Frame;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stream states, flow control and limits of RFC 9113, through plain sockets. */
@Timeout(120)
class Http2ConformanceTest {
  private static TestServer server;
  private Http2TestConnection connection;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startInsecure();
    server
        .getReplica()
        .setOccupancy(
            Collections.nCopies(5_000, new OccupancyEntry(TestServer.CELL, 0, 30_000_000, 1, 4)));
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @BeforeEach
  void openConnection() throws IOException {
    connection = new Http2TestConnection(server);
  }

  @AfterEach
  void closeConnection() throws IOException {
    connection.close();
  }

  @Test
  void sendsOnlyWhatStreamWindowPermits() throws Exception {
    writeInitialWindow(connection, 0);
    connection.writeHeaders(1, createHeaders("GET", "/v1/health"), true);
    assertThat(connection.readEvent()).isEqualTo("1 200");
    connection.writeWindowUpdate(1, 4);
    assertThat(connection.readEvent()).isEqualTo("1 {\"st");
    writeInitialWindow(connection, 5);
    assertThat(connection.readEvent()).isEqualTo("1 atus\"");
    // The window becomes -5, and then 1.
    writeInitialWindow(connection, 0);
    connection.writeWindowUpdate(1, 6);
    assertThat(connection.readEvent()).isEqualTo("1 :");
    writeInitialWindow(connection, 100);
    assertThat(connection.readEvent()).isEqualTo("1 \"serving\"} end");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void completesConcurrentResponsesWithinRandomWindows(int seed) throws Exception {
    Random random = new Random(seed);
    Map<Integer, Integer> windows = new HashMap<>(Map.of(0, 65_535));
    Map<Integer, String> bodies = new HashMap<>();
    for (int streamId = 1; streamId < 10; streamId += 2) {
      windows.put(streamId, 65_535);
      connection.writeRequest(streamId, "/v1/occupancy", TestClient.AREA);
    }
    while (windows.size() > 1) {
      Frame frame = connection.readFrame();
      if (frame.type() != Http2FrameTypes.DATA) {
        continue;
      }
      assertThat(frame.payload().remaining()).isLessThanOrEqualTo(16_384);
      bodies.merge(frame.streamId(), frame.getText(), String::concat);
      for (int streamId : new int[] {0, frame.streamId()}) {
        int window = windows.merge(streamId, -frame.payload().remaining(), Integer::sum);
        assertThat(window).isNotNegative();
        if (window == 0) {
          windows.put(streamId, 1 + random.nextInt(100_000));
          connection.writeWindowUpdate(streamId, windows.get(streamId));
        }
      }
      if (frame.isLast()) {
        windows.remove(frame.streamId());
      }
    }
    assertThat(bodies.get(1).split("\"cell\"", -1)).hasSize(5_001);
    assertThat(bodies.values()).hasSize(5).containsOnly(bodies.get(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "100000", "-1", "x"})
  void resetsStreamWithWrongContentLength(String length) throws Exception {
    connection.writeHeaders(
        1, createHeaders("POST", "/v1/occupancy").add("content-length", length), false);
    connection.writeData(1, TestClient.AREA, true);
    assertThat(connection.readEvent()).isEqualTo("1 reset");
    connection.writeHeaders(3, createHeaders("GET", "/v1/health"), true);
    assertThat(connection.readStatus()).isEqualTo("3 200");
  }

  @Test
  void resetsStreamWithMalformedHeader() throws Exception {
    connection.writeHeaders(1, createHeaders("POST", "/v1/plans").add("connection", "x"), false);
    assertThat(connection.readEvent()).isEqualTo("1 reset");
    connection.writeHeaders(3, createHeaders("GET", "/v1/health"), true);
    assertThat(connection.readStatus()).isEqualTo("3 200");
  }

  @Test
  void refusesStreamAboveLimit() throws Exception {
    for (int index = 0; index <= 4096; index++) {
      connection.writeHeaders(2 * index + 1, createHeaders("POST", "/v1/plans"), false);
    }
    assertThat(connection.readEvent()).isEqualTo("8193 reset");
    connection.writeReset(1);
    connection.writeHeaders(8195, createHeaders("HEAD", "/v1/health"), true);
    assertThat(connection.readEvent()).isEqualTo("8195 200 end");
    connection.writeHeaders(8197, createHeaders("HEAD", "/v1/health"), true);
    assertThat(connection.readEvent()).isEqualTo("8197 200 end");
  }

  @ParameterizedTest
  @ValueSource(strings = {"even stream", "idle data", "idle reset", "idle window", "overflow"})
  void closesConnectionAfterViolation(String violation) throws Exception {
    switch (violation) {
      case "even stream" -> connection.writeHeaders(2, createHeaders("GET", "/v1/health"), true);
      case "idle data" -> connection.writeData(1, new byte[1], true);
      case "idle reset" -> connection.writeReset(1);
      case "idle window" -> connection.writeWindowUpdate(1, 1);
      default -> connection.writeWindowUpdate(0, Integer.MAX_VALUE);
    }
    assertThat(connection.readEvent()).isEqualTo("0 go away");
    assertThatIOException().isThrownBy(connection::readEvent).isInstanceOf(EOFException.class);
  }

  @Test
  void closesConnectionAfterExcessiveResets() {
    assertThatIOException()
        .isThrownBy(() -> {
          for (int streamId = 1; streamId < 2_000_000; streamId += 2) {
            connection.writeHeaders(streamId, createHeaders("POST", "/v1/plans"), false);
            connection.writeReset(streamId);
          }
        });
  }

  @Test
  void closesConnectionThatReadsNoPingAcknowledgement() {
    assertThatIOException()
        .isThrownBy(() -> {
          for (int count = 0; count < 3_000_000; count++) {
            connection.writeFrame(Http2FrameTypes.PING, 0, 0, new byte[8]);
          }
        });
  }

  /** Each sequence must end in the acknowledgement of a ping, or in a protocol error. */
  @Test
  void survivesRandomFrames() throws Exception {
    int caseCount = Integer.getInteger("skyway.fuzz.cases", 500);
    int openCount = 0;
    for (int seed = 0; seed < caseCount; seed++) {
      try (Http2TestConnection fuzzed = new Http2TestConnection(server)) {
        writeRandomFrames(fuzzed, new Random(seed));
        Frame frame = fuzzed.readFrame();
        while (frame.type() != Http2FrameTypes.GO_AWAY
            && !(frame.type() == Http2FrameTypes.PING && frame.payload().getLong(0) == 0)) {
          frame = fuzzed.readFrame();
        }
        if (frame.type() == Http2FrameTypes.PING) {
          openCount++;
        } else {
          assertThat(Http2Error.valueOf(frame.payload().getInt(4)))
              .as("seed %d: %s", seed, frame.getText())
              .isNotIn(Http2Error.NO_ERROR, Http2Error.INTERNAL_ERROR);
        }
      } catch (SocketException _) {
        // A close with unread input resets the connection, which can discard the GOAWAY.
      }
    }
    assertThat(openCount).isBetween(caseCount / 10, caseCount * 9 / 10);
    connection.writeRequest(1, "/v1/occupancy", TestClient.AREA);
    assertThat(connection.readEvent()).isEqualTo("1 200");
  }

  private static void writeRandomFrames(Http2TestConnection connection, Random random)
      throws Exception {
    int lastStreamId = 1;
    connection.writeHeaders(1, createHeaders("POST", "/v1/plans"), false);
    for (int count = 0; count < 30; count++) {
      int streamId = 1 + 2 * random.nextInt(lastStreamId / 2 + 1);
      byte[] payload = new byte[random.nextInt(13)];
      random.nextBytes(payload);
      switch (random.nextInt(24) / 3) {
        case 0 -> connection.writeRequest(lastStreamId += 2, "/v1/plans", payload);
        case 1, 2 ->
            connection.writeHeaders(
                lastStreamId += 2, createHeaders("GET", "/v1/airspace"), random.nextBoolean());
        case 3 -> connection.writeData(streamId, payload, random.nextBoolean());
        case 4 -> connection.writeReset(streamId);
        case 5 -> connection.writeWindowUpdate(streamId, 1 << random.nextInt(31));
        case 6 -> writeInitialWindow(connection, random.nextInt(200));
        default ->
            connection.writeFrame(
                (byte) random.nextInt(30),
                random.nextInt(256),
                streamId * random.nextInt(2),
                payload);
      }
    }
    connection.writeFrame(Http2FrameTypes.PING, 0, 0, new byte[8]);
  }

  private static void writeInitialWindow(Http2TestConnection connection, int byteCount)
      throws IOException {
    ByteBuffer setting = ByteBuffer.allocate(6);
    setting.putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE).putInt(byteCount);
    connection.writeFrame(Http2FrameTypes.SETTINGS, 0, 0, setting.array());
  }
}
