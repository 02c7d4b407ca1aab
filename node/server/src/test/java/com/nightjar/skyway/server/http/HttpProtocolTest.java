package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.OccupancyEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Framing, flow control and timeouts, through plain sockets. */
@Timeout(60)
class HttpProtocolTest {
  private static final String LAST_REQUEST =
      "GET /v1/health HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n";

  private TestServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = TestServer.startInsecure();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    StringBuilder requests = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      requests
          .append(formatSubmission("r" + index, ""))
          .append("GET /missing HTTP/1.1\r\nHost: x\r\n\r\n");
      expected.addAll(List.of("200", "404"));
    }
    expected.add("200");

    assertThat(listStatuses(exchangeText(requests + LAST_REQUEST))).isEqualTo(expected);
  }

  @Test
  void closesConnectionWithTooManyPipelinedRequests() throws IOException {
    CompletableFuture<Void> resumption = server.getReplica().pauseResponses();
    String requests = formatSubmission("a", "") + "GET / HTTP/1.1\r\n\r\n".repeat(128);

    assertThat(exchangeText(requests)).isEmpty();
    resumption.complete(null);
  }

  @Test
  void disablesProxyBufferingOfFeedAndAnswersHeadRequestWithoutEvents() throws IOException {
    assertThat(exchangeText("HEAD /v1/feed HTTP/1.1\r\nHost: x\r\n\r\n" + LAST_REQUEST))
        .startsWith("HTTP/1.1 200")
        .contains("x-accel-buffering: no\r\n")
        .contains("\r\n\r\nHTTP/1.1 200");
  }

  @Test
  void echoesValidRequestIdAndNamesErrors() throws IOException {
    String request = "GET /v1/health HTTP/1.1\r\nHost: x\r\nX-Request-Id: %s\r\n\r\n";
    assertThat(exchangeText(request.replace("%s", "order-7") + LAST_REQUEST))
        .containsOnlyOnce("x-request-id: order-7\r\n");
    assertThat(exchangeText(request.replace("%s", "<b>") + LAST_REQUEST)).doesNotContain("<b>");
    assertThat(exchangeText(LAST_REQUEST.replace("health", "missing")))
        .containsPattern("x-request-id: [0-9a-f]{16}\r\n");
  }

  @Test
  void answersHeadRequestWithoutContent() throws IOException {
    assertThat(exchangeText("HEAD /v1/health HTTP/1.1\r\nHost: x\r\n\r\n" + LAST_REQUEST))
        .startsWith("HTTP/1.1 200")
        .contains("\r\n\r\nHTTP/1.1 200");
  }

  @Test
  void encodesPlainSuccessAsNettyDoes() {
    EmbeddedChannel channel = new EmbeddedChannel(new HttpResponseEncoder());
    channel.writeOutbound(
        Http1Responses.createMessage(Response.createJson(200, "text"), true, false));
    ByteBuf expected = Unpooled.wrappedBuffer(channel.outboundMessages().toArray(ByteBuf[]::new));
    ByteBuf actual =
        Http1Responses.encodePlainSuccess(Response.createJson(200, "text"), channel.alloc());

    assertThat(actual.toString(StandardCharsets.UTF_8))
        .isEqualTo(expected.toString(StandardCharsets.UTF_8));
    actual.release();
    expected.release();
  }

  @Test
  void readsChunkedBodyThatArrivesByteByByte() throws IOException {
    String body = formatBody("a");
    String request =
        "POST /v1/plans HTTP/1.1\r\nHost: x\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
            .formatted(body.length(), body);
    try (Socket socket = openSocket(server)) {
      socket.setTcpNoDelay(true);
      for (byte value : request.getBytes(StandardCharsets.UTF_8)) {
        socket.getOutputStream().write(value);
      }
      assertThat(readToEnd(socket)).contains("\"status\":\"admitted\"");
    }
  }

  @Test
  void sendsContinueOnlyForBodyWithinLimit() throws IOException {
    String[] parts = formatSubmission("a", "Expect: 100-continue\r\n").split("(?<=\r\n\r\n)", 2);
    try (Socket socket = openSocket(server)) {
      assertThat(readStatusLine(socket, parts[0])).isEqualTo("HTTP/1.1 100");
      writeText(socket, parts[1] + LAST_REQUEST);
      assertThat(listStatuses(readToEnd(socket))).containsExactly("200", "200");
    }
    try (Socket socket = openSocket(server)) {
      String head =
          "POST /v1/plans HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n";
      assertThat(readStatusLine(socket, head)).isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void refusesChunkedBodyPastLimitBeforeItEnds() throws IOException {
    try (Socket socket = openSocket(server)) {
      String head =
          "POST /v1/plans HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\nfffffff\r\n";
      assertThat(readStatusLine(socket, head + " ".repeat(2 << 20))).isEqualTo("HTTP/1.1 413");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nonsense\r\n\r\n",
        "POST /v1/plans HTTP/1.1\r\nHost: x\r\nContent-Length: -1\r\n\r\n",
        "GET /v1/plans?after=%zz HTTP/1.1\r\nHost: x\r\n\r\n"
      })
  void refusesMalformedRequest(String request) throws IOException {
    try (Socket socket = openSocket(server)) {
      assertThat(readStatusLine(socket, request)).isEqualTo("HTTP/1.1 400");
    }
  }

  @Test
  void answersClientThatHasClosedItsOutput() throws IOException {
    try (Socket socket = openSocket(server)) {
      writeText(socket, formatSubmission("a", "") + formatSubmission("b", ""));
      socket.shutdownOutput();
      assertThat(listStatuses(readToEnd(socket))).containsExactly("200", "200");
    }
  }

  @Test
  void closesIdleConnectionButNotOneThatWaitsForVerdict() throws IOException {
    try (TestServer strictServer = TestServer.startInsecure(Duration.ofMillis(500));
        Socket waiting = openSocket(strictServer)) {
      CompletableFuture<Void> resumption = strictServer.getReplica().pauseResponses();
      writeText(waiting, formatSubmission("a", ""));
      try (Socket stalled = openSocket(strictServer)) {
        writeText(stalled, "POST /v1/plans HTTP/1.1\r\nHost: x\r\nContent-Length: 10\r\n\r\n{");
        assertThat(readToEnd(stalled)).isEmpty();
      }
      resumption.complete(null);
      assertThat(listStatuses(readToEnd(waiting))).containsExactly("200");
    }
  }

  @Test
  void servesOthersAndBoundsMemoryWhileLargeAnswersAreUnread() throws Exception {
    server
        .getReplica()
        .setOccupancy(
            Collections.nCopies(
                1_000_000, new OccupancyEntry(TestServer.CELL, 0, 30_000_000, 1, 4)));
    TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
    HttpRequest.Builder read =
        client
            .createRequest("/v1/occupancy")
            .POST(HttpRequest.BodyPublishers.ofByteArray(TestClient.AREA));
    List<HttpResponse<InputStream>> responses = new ArrayList<>();
    // Three answers exceed the half of the budget that one account may hold.
    for (int index = 0; index < 4; index++) {
      responses.add(client.openStream(read));
    }

    assertThat(responses).extracting(HttpResponse::statusCode).containsExactly(200, 200, 200, 429);
    assertThat(client.submitPlan(createFlight("acme", "a", 1)).status())
        .isEqualTo(PlanStatus.ADMITTED);
    assertThat(
            ResponseJson.MAPPER
                .readValue(responses.getFirst().body(), OccupancyAnswer.class)
                .entries()
                .size())
        .isEqualTo(1_000_000);
    assertThat(client.openStream(read).statusCode()).isEqualTo(200);
  }

  private static String formatBody(String reference) {
    return new String(
        PlanWriter.DEFAULT.formatPlan(createFlight("acme", reference, 1)), StandardCharsets.UTF_8);
  }

  private static String formatSubmission(String reference, String extraHeaders) {
    String body = formatBody(reference);
    return "POST /v1/plans HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(extraHeaders, body.length(), body);
  }

  private String exchangeText(String requests) throws IOException {
    try (Socket socket = openSocket(server)) {
      writeText(socket, requests);
      return readToEnd(socket);
    }
  }

  private static Socket openSocket(TestServer target) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), target.getNode().apiPort());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
  }

  private static String readStatusLine(Socket socket, String request) throws IOException {
    writeText(socket, request);
    return new String(
        socket.getInputStream().readNBytes("HTTP/1.1 200".length()), StandardCharsets.UTF_8);
  }

  private static String readToEnd(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static List<String> listStatuses(String responses) {
    return Pattern.compile("HTTP/1\\.1 (\\d{3})")
        .matcher(responses)
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
