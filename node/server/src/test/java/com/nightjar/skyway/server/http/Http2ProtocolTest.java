package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.model.OccupancyEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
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
        Connection connection = new Connection(server)) {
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
        Connection connection = new Connection(server)) {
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
        Connection connection = new Connection(server)) {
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
        Connection connection = new Connection(server)) {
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
        Connection connection = new Connection(server)) {
      CompletableFuture<Void> resumption = server.getReplica().pauseAnswers();
      connection.writeRequest(1, "/v1/plans", PLAN);
      connection.writeHeaders(3, createHeaders("HEAD", "/v1/health"), true);
      assertThat(connection.readEvent()).isEqualTo("3 200 end");
      server.drainConnections();
      assertThat(connection.readEvent()).isEqualTo("0 go away");
      assertThatIOException().isThrownBy(() -> new Connection(server).close());
      resumption.complete(null);
      assertThat(connection.readEvents(2).getLast()).startsWith("1 ").contains("admitted");
    }
  }

  @Test
  void answersRequestInProgressAfterResetOfStreamThatCrossedGoAway() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        Connection connection = new Connection(server)) {
      CompletableFuture<Void> resumption = server.getReplica().pauseAnswers();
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
    try (Connection connection = new Connection(server)) {
      try (server) {
        CompletableFuture<Void> resumption = server.getReplica().pauseAnswers();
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
        Connection connection = new Connection(server)) {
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
        Connection connection = new Connection(server)) {
      connection.writeHeaders(1, new DefaultHttp2Headers().scheme("http").path("/"), true);
      assertThat(connection.readEvent()).isEqualTo("1 reset");
    }
  }

  @Test
  void resetsIdleStreamButNotOneThatWaitsForVerdict() throws Exception {
    try (TestServer server = TestServer.startInsecure(Duration.ofMillis(500));
        Connection connection = new Connection(server)) {
      CompletableFuture<Void> resumption = server.getReplica().pauseAnswers();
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
        Connection connection = new Connection(server)) {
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
        Connection connection = new Connection(server)) {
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

  private static Http2Headers createHeaders(String method, String path) {
    return new DefaultHttp2Headers().method(method).scheme("http").authority("x").path(path);
  }

  /** A client that enlarges a flow-control window only in {@link #writeWindowUpdate}. */
  private static final class Connection implements AutoCloseable {
    private static final int END_STREAM = 1;
    private static final int END_HEADERS = 4;

    private final Socket socket;
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();

    Connection(TestServer server) throws IOException {
      socket = new Socket(InetAddress.getLoopbackAddress(), server.getNode().apiPort());
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      writeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
    }

    void writeRequest(int streamId, String path, byte[] body) throws IOException, Http2Exception {
      writeHeaders(streamId, createHeaders("POST", path), false);
      writeData(streamId, body, true);
    }

    void writeHeaders(int streamId, Http2Headers headers, boolean isLast)
        throws IOException, Http2Exception {
      ByteBuf block = Unpooled.buffer();
      encoder.encodeHeaders(streamId, headers, block);
      writeFrame(
          Http2FrameTypes.HEADERS,
          END_HEADERS | (isLast ? END_STREAM : 0),
          streamId,
          ByteBufUtil.getBytes(block));
    }

    void writeData(int streamId, byte[] data, boolean isLast) throws IOException {
      writeFrame(Http2FrameTypes.DATA, isLast ? END_STREAM : 0, streamId, data);
    }

    void writeReset(int streamId) throws IOException {
      writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});
    }

    void writeWindowUpdate(int streamId, int byteCount) throws IOException {
      byte[] payload = ByteBuffer.allocate(Integer.BYTES).putInt(byteCount).array();
      writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, payload);
    }

    /** Returns the next frame that concerns a request, as its stream and a description. */
    String readEvent() throws IOException, Http2Exception {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      int lengthAndType = input.readInt();
      String suffix = (input.readByte() & END_STREAM) != 0 ? " end" : "";
      int streamId = input.readInt();
      byte[] payload = input.readNBytes(lengthAndType >>> 8);
      return switch ((byte) lengthAndType) {
        case Http2FrameTypes.DATA ->
            streamId + " " + new String(payload, StandardCharsets.UTF_8) + suffix;
        case Http2FrameTypes.HEADERS ->
            streamId
                + " "
                + decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(payload)).status()
                + suffix;
        case Http2FrameTypes.RST_STREAM -> streamId + " reset";
        case Http2FrameTypes.GO_AWAY -> "0 go away";
        default -> readEvent();
      };
    }

    List<String> readEvents(int count) throws IOException, Http2Exception {
      List<String> events = new ArrayList<>();
      while (events.size() < count) {
        events.add(readEvent());
      }
      return events;
    }

    /** Skips to the head of the next response. */
    String readStatus() throws IOException, Http2Exception {
      String event = readEvent();
      return event.matches("\\d+ \\d{3}") ? event : readStatus();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }

    private void writeFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
      ByteBuffer frame = ByteBuffer.allocate(9 + payload.length);
      frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(streamId).put(payload);
      socket.getOutputStream().write(frame.array());
    }
  }
}
