package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.service.ApiServices;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No client can make a node hold unfinished requests or unread answers without bound. */
@Timeout(180)
final class BufferLimitsTest {
  private static final byte[] FRAME = new byte[16 << 10];

  private static final String GRPC_PATH = "/skyway.v1.Skyway/GetPlan";

  @TempDir private Path directory;
  private TestServer server;
  private String token;
  private int streamId = -1;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startSecure(directory);
    token = server.signToken("acme", Scope.PLANS);
    // The token is verified once, so that all later requests are charged to its operator.
    assertThat(connectClient(token).sendGet("/v1/state").getStatus()).isEqualTo(200);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsLargePlanBesideUnfinishedBodiesOfAnotherClient(boolean hasToken) throws Exception {
    try (Http2TestConnection connection = connectHttp()) {
      for (int count = 0; count < 320; count++) {
        startRequest(connection, "POST", "/v1/plans", hasToken ? token : null);
        for (int frame = 0; frame < (count < 256 ? 32 : 4); frame++) {
          connection.writeData(streamId, FRAME, false);
        }
      }
      readThroughProbe(connection);

      TestClient otherOperatorClient = connectClient(server.signToken("bolt", Scope.PLANS));
      assertThat(otherOperatorClient.sendGet("/v1/state").getStatus()).isEqualTo(200);
      assertThat(otherOperatorClient.submitPlan(createLargeFlight("bolt", "a")).status())
          .isEqualTo(PlanStatus.ADMITTED);
    }
  }

  @Test
  void acceptsLargePlanBesideUnfinishedBodiesOfThreeOperators() throws Exception {
    try (Http2TestConnection connection = connectHttp()) {
      for (String operator : List.of("acme", "cargo", "drop")) {
        String operatorToken = server.signToken(operator, Scope.PLANS);
        connectClient(operatorToken).sendGet("/v1/state");
        for (int count = 0; count < 170; count++) {
          startRequest(connection, "POST", "/v1/plans", operatorToken);
          for (int frame = 0; frame < (count < 130 ? 32 : 3); frame++) {
            connection.writeData(streamId, FRAME, false);
          }
        }
        readThroughProbe(connection);
      }

      TestClient otherOperatorClient = connectClient(server.signToken("bolt", Scope.PLANS));
      assertThat(otherOperatorClient.sendGet("/v1/state").getStatus()).isEqualTo(200);
      assertThat(otherOperatorClient.submitPlan(createLargeFlight("bolt", "a")).status())
          .isEqualTo(PlanStatus.ADMITTED);
    }
  }

  @Test
  void refusesOnlyGrpcStreamsWhoseWindowsExceedQuota() throws Exception {
    try (Http2TestConnection connection =
        Http2TestConnection.connectSecurely(server, server.getNode().grpcPort())) {
      for (int count = 0; count < 2051; count++) {
        startRequest(connection, "POST", "/skyway.v1.Skyway/SubmitPlans", token);
      }

      assertThat(connection.readEvent()).isEqualTo((streamId - 2) + " 200 end");
    }
  }

  @Test
  void closesGrpcConnectionThatContinuesRefusedMessageBehindUnreadResult() throws Exception {
    try (Http2TestConnection connection =
        Http2TestConnection.connectSecurely(server, server.getNode().grpcPort())) {
      // With an initial window of 0, the first result stays unsent, and the status waits behind it.
      connection.writeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[] {0, 4, 0, 0, 0, 0});
      startRequest(connection, "POST", "/skyway.v1.Skyway/SubmitPlans", token);
      connection.writeData(streamId, new byte[5], false);
      assertThat(connection.readEvent()).isEqualTo("1 200");
      connection.writeData(streamId, ByteBuffer.allocate(5).putInt(1, 1 << 30).array(), false);

      assertThatIOException()
          .isThrownBy(() -> {
            for (int frame = 0; frame < 6400; frame++) {
              connection.writeData(streamId, FRAME, false);
            }
          });
    }
  }

  @Test
  void refusesOversizedHttp2HeadersAndKeepsConnection() throws Exception {
    try (Http2TestConnection connection = connectHttp()) {
      startRequest(connection, "HEAD", "/v1/state", "a".repeat(24_000));

      assertThat(readThroughProbe(connection)).containsExactly("1 400 end");
    }
  }

  @Test
  void countsNoPartOfAnAnswerAgainstItsRemainder() {
    try (ApiServices services = server.createServices()) {
      BufferBudget.Lease lease = services.bufferBudget().createLease();
      RequestContext context =
          new RequestContext(Caller.UNRESTRICTED, 0, Runnable::run, 0, lease, null);
      OccupancyAnswer answer = new OccupancyAnswer(List.of(), AppliedSet.of(0));
      lease.reserveResponse(context.account(), 150 << 20);

      services.responseBudget().reserveResponse(context, answer).run();

      RequestContext other = new RequestContext(Caller.UNRESTRICTED, 0, Runnable::run, 0);
      assertThatThrownBy(() -> services.responseBudget().reserveResponse(other, answer))
          .hasMessageContaining("half");
    }
  }

  @Test
  void refusesSmallUnfinishedBodiesPastQuota() throws Exception {
    try (Http2TestConnection connection = connectHttp()) {
      List<String> events = List.of();
      for (int count = 1; count <= 4000 && events.isEmpty(); count++) {
        startRequest(connection, "POST", "/v1/plans", token);
        connection.writeData(streamId, FRAME, false);
        events = count % 50 == 0 ? readThroughProbe(connection) : events;
      }

      assertThat(events).anyMatch(event -> event.endsWith(" 429"));
    }
  }

  @Test
  void closesTokenlessConnectionWhoseUnfinishedHeadersExceedQuota() throws Exception {
    try (Http2TestConnection connection = connectHttp()) {
      assertThatIOException()
          .isThrownBy(() -> {
            for (int count = 0; count < 4000; count++) {
              startRequest(connection, "POST", "/" + "x".repeat(15_000), null);
            }
            readThroughProbe(connection);
          })
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/plans/ID",
        "/v1/plans?include=plan",
        "/v1/grid?center=8926cb91287ffff&rings=57"
      })
  void refusesReadsOfOperatorWithTooManyUnreadAnswers(String path) throws Exception {
    TestClient client = connectClient(token);
    PlanId id = client.submitPlan(createLargeFlight("acme", "a")).id();
    client.submitPlan(createLargeFlight("acme", "b"));
    String target = path.replace("ID", id.toString());
    try (Http2TestConnection connection = connectHttp()) {
      String status = "";
      for (int count = 0; count < 300 && !status.endsWith(" 429"); count++) {
        startRequest(connection, "GET", target, token);
        status = connection.readStatus();
      }
      assertThat(status).endsWith(" 429");

      for (int openId = 1; openId <= streamId; openId += 2) {
        connection.writeReset(openId);
      }
      startRequest(connection, "GET", target, token);
      assertThat(connection.readStatus()).endsWith(" 200");
    }
  }

  @Test
  void refusesGrpcCallWithoutTokenAtItsHeadersAndClosesConnectionThatKeepsThemOpen()
      throws Exception {
    try (Http2TestConnection connection =
        Http2TestConnection.connectSecurely(server, server.getNode().grpcPort())) {
      startRequest(connection, "POST", GRPC_PATH, null);
      assertThat(connection.readEvent()).isEqualTo("1 200 end");

      for (int count = 0; count < 20; count++) {
        startRequest(connection, "POST", GRPC_PATH, null);
      }

      assertThatIOException()
          .isThrownBy(() -> connection.readEvents(100))
          .isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void refusesUnfinishedGrpcMessagesPastQuota() throws Exception {
    try (Http2TestConnection connection =
        Http2TestConnection.connectSecurely(server, server.getNode().grpcPort())) {
      List<String> events = new ArrayList<>();
      for (int count = 0; count < 200 && events.isEmpty(); count++) {
        startRequest(connection, "POST", GRPC_PATH, token);
        connection.writeData(streamId, ByteBuffer.allocate(5).putInt(1, 1_000_000).array(), false);
        for (int frame = 0; frame < 28; frame++) {
          connection.writeData(streamId, FRAME, false);
        }
        startRequest(connection, "POST", GRPC_PATH, token);
        connection.writeData(streamId, new byte[5], true);
        for (String event = connection.readEvent();
            !event.equals(streamId + " 200 end");
            event = connection.readEvent()) {
          events.add(event);
        }
      }

      assertThat(events).startsWith((streamId - 2) + " 200 end");
    }
  }

  @Test
  void endsGrpcCallWhoseRequestNeverArrives() throws Exception {
    try (TestServer insecure = TestServer.startInsecure(Duration.ofSeconds(3));
        Http2TestConnection connection =
            new Http2TestConnection(
                new Socket(InetAddress.getLoopbackAddress(), insecure.getNode().grpcPort()))) {
      startRequest(connection, "POST", GRPC_PATH, null);

      assertThat(connection.readEvent()).isEqualTo("1 200 end");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesHttp1ConnectionsWhoseWaitingHeadsExceedQuota(boolean isPipelined) throws Exception {
    List<SocketChannel> sockets = new ArrayList<>();
    try (TestServer insecure = TestServer.startInsecure(Duration.ofMinutes(10));
        Selector selector = Selector.open()) {
      var _ = insecure.getReplica().pauseResponses();
      String fields = "GET /v1/live HTTP/1.1\r\n" + "a:b\r\n".repeat(5000);
      byte[] head =
          (isPipelined ? "GET /v1/state HTTP/1.1\r\n\r\n" + fields + "\r\n" : fields)
              .getBytes(StandardCharsets.US_ASCII);
      for (int count = 0; count < 100; count++) {
        SocketChannel socket =
            SocketChannel.open(
                new InetSocketAddress(
                    InetAddress.getLoopbackAddress(), insecure.getNode().apiPort()));
        sockets.add(socket);
        socket.write(ByteBuffer.wrap(head));
        socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
      }

      // No request is answered, so only a close makes a socket readable.
      assertThat(selector.select(20_000)).isPositive();
    } finally {
      for (SocketChannel socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void resetsGrpcStreamsWhoseUnrequestedMessagesExceedTheirWindows() throws Exception {
    try (Http2TestConnection connection =
        Http2TestConnection.connectSecurely(server, server.getNode().grpcPort())) {
      // With an initial window of 0, no result is sent, so each call stops requesting plans.
      connection.writeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[] {0, 4, 0, 0, 0, 0});
      connection.writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]);
      for (int count = 0; count < 200; count++) {
        startRequest(connection, "POST", "/skyway.v1.Skyway/SubmitPlans", token);
        for (int frame = 0; frame < 56; frame++) {
          connection.writeData(streamId, FRAME, false);
        }
      }

      // The remaining streams hold less than 64 MiB.
      Set<String> resets = new HashSet<>();
      while (resets.size() < 130) {
        String event = connection.readEvent();
        assertThat(event).isNotEqualTo("0 go away");
        if (event.endsWith(" reset")) {
          resets.add(event);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allowsLargeHeaderTableOnlyAfterValidToken(boolean hasToken) throws Exception {
    try (Http2TestConnection connection = connectHttp()) {
      connection.writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]);
      startRequest(connection, "HEAD", "/v1/state", hasToken ? token : null);
      assertThat(connection.readEvent()).isEqualTo(hasToken ? "1 200 end" : "1 401 end");
      if (hasToken) {
        connection.writeFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, new byte[0]);
      }

      // A table size of 64 KiB, which Netty's encoder never sends, and HEAD /v1/live.
      connection.writeFrame(
          Http2FrameTypes.HEADERS,
          Http2Flags.END_HEADERS | Http2Flags.END_STREAM,
          3,
          HexFormat.of().parseHex("3fe1ff030204484541448704082f76312f6c697665"));

      assertThat(connection.readEvent()).isEqualTo(hasToken ? "3 200 end" : "0 go away");
    }
  }

  private TestClient connectClient(String clientToken) throws Exception {
    return TestClient.connect(server, HttpClient.Version.HTTP_1_1).withToken(clientToken);
  }

  private Http2TestConnection connectHttp() throws Exception {
    return Http2TestConnection.connectSecurely(server, server.getNode().apiPort());
  }

  private void startRequest(
      Http2TestConnection connection, String method, String path, String requestToken)
      throws Exception {
    Http2Headers headers =
        new DefaultHttp2Headers().method(method).scheme("https").authority("x").path(path);
    if (path.startsWith("/skyway.")) {
      headers.add("content-type", "application/grpc").add("te", "trailers");
    }
    if (requestToken != null) {
      headers.add("authorization", "Bearer " + requestToken);
    }
    streamId += 2;
    connection.writeHeaders(streamId, headers, !method.equals("POST"));
  }

  /** Returns the events that precede the answer to a new request. */
  private List<String> readThroughProbe(Http2TestConnection connection) throws Exception {
    startRequest(connection, "HEAD", "/v1/live", null);
    List<String> events = new ArrayList<>();
    for (String event = connection.readEvent();
        !event.equals(streamId + " 200 end");
        event = connection.readEvent()) {
      events.add(event);
    }
    return events;
  }

  /** Returns a flight of about 700 kB as JSON. */
  private static Plan createLargeFlight(String operator, String reference) {
    return TestServer.createFlight(operator, reference, 1)
        .withEffects(
            LongStream.range(0, 7000)
                .mapToObj(step ->
                    new Reservation(
                        CellSet.of(TestServer.CELL),
                        1,
                        TestServer.WINDOW.shiftWindow(step * Window.NANOS_PER_SECOND)))
                .toList(),
            List.of(),
            List.of());
  }
}
